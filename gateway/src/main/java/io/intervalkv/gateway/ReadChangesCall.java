package io.intervalkv.gateway;

import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.gateway.v1.ReadChangesRequest;
import io.intervalkv.gateway.v1.ReadChangesResponse;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.util.concurrent.CompletableFuture;

/** One {@code ReadChanges} call. */
final class ReadChangesCall extends UnaryCall<ReadChangesResponse> {
  /** With the excess of a page of large values, a response stays below the message limit. */
  private static final int TARGET_BYTES = 1 << 20;

  /** What a call can hold before its size is known; see {@link ChangeFeeds#readChanges}. */
  private static final int MAX_PAGE_BYTES = 2 * TARGET_BYTES + Limits.MAX_VALUE_BYTES;

  ReadChangesCall(
      SessionLoop session,
      CallBudget.Account account,
      CallTimer timer,
      ServerCallStreamObserver<ReadChangesResponse> observer) {
    super(session, account, timer, observer);
  }

  @Override
  CompletableFuture<ReadChangesResponse> executeRequest(EncodedRequest request) {
    ChangeFeeds feeds = session.database().getFeeds();
    account.chargeBytes(MAX_PAGE_BYTES);
    account.checkAdmitted();
    return createCursor(feeds, request.parseChangesQuery())
        .thenCompose(cursor -> feeds.readChangesAsync(cursor, TARGET_BYTES))
        .thenApply(
            page -> {
              ReadChangesResponse response =
                  ReadChangesResponse.newBuilder().setPage(Responses.encodeChanges(page)).build();
              account.releaseBytes(MAX_PAGE_BYTES);
              account.chargeBytes(response.getSerializedSize());
              account.checkAdmitted();
              return response;
            });
  }

  @Override
  ReadChangesResponse encodeFailure(Throwable failure) {
    return ReadChangesResponse.newBuilder().setError(Responses.encodeError(failure)).build();
  }

  private static CompletableFuture<FeedCursor> createCursor(
      ChangeFeeds feeds, ReadChangesRequest request) {
    if (!request.getCursor().isEmpty()) {
      if (!request.equals(ReadChangesRequest.newBuilder().setCursor(request.getCursor()).build())) {
        throw new IllegalArgumentException("cursor excludes the other fields of the request");
      }
      return CompletableFuture.completedFuture(FeedCursor.parse(request.getCursor()));
    }
    int partCount = request.getPartCount() == 0 ? 1 : request.getPartCount();
    ArgumentChecks.checkRange("part", request.getPart(), 0, partCount - 1L);
    String namespace = decodeNamespace(request);
    CompletableFuture<FeedCursor> cursor =
        request.getAfterVersion() == 0
            ? feeds.createCursorAsync(namespace)
            : feeds.createCursorAsync(namespace, request.getAfterVersion());
    return cursor.thenApply(whole -> whole.divide(partCount).get(request.getPart()));
  }

  private static String decodeNamespace(ReadChangesRequest request) {
    if (request.getNamespace().isEmpty()) {
      return request.getAllNamespaces() ? ChangeFeeds.ALL_NAMESPACES : Key.DEFAULT_NAMESPACE;
    }
    if (request.getAllNamespaces()) {
      throw new IllegalArgumentException("all_namespaces excludes namespace");
    }
    return request.getNamespace();
  }
}
