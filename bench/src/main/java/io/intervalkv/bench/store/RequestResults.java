package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.OutcomeUnknownException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Classifies the end of a {@code runTransactionForResultAsync} call. */
public final class RequestResults {
  private RequestResults() {}

  /**
   * @param error null after a success; rethrown unless it is a {@link DatabaseException}
   */
  public static RequestResult convertResult(@Nullable Throwable error, int attemptCount) {
    if (error == null) {
      return new RequestResult(RequestResult.Status.COMMITTED, attemptCount);
    }
    if (!(error instanceof DatabaseException)) {
      throw new CompletionException(error);
    }
    return new RequestResult(
        error instanceof OutcomeUnknownException
            ? RequestResult.Status.UNKNOWN
            : RequestResult.Status.FAILED,
        attemptCount,
        error.getClass().getSimpleName());
  }
}
