package io.intervalkv.peers.foundationdb;

import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.Transaction;
import io.intervalkv.peers.store.PeerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The attempts of one request: a read version, concurrent reads, and a commit. */
@SuppressWarnings("FutureReturnValueIgnored") // Every error reaches handleError.
final class FoundationDbExecution {
  private static final int NOT_COMMITTED_CODE = 1020;

  private final PeerRequest request;
  private final byte[] shipmentKey;
  private final ConcurrencyLimiter limiter;
  private Transaction transaction;

  FoundationDbExecution(
      PeerRequest request,
      byte[] shipmentKey,
      Transaction transaction,
      ConcurrencyLimiter limiter) {
    this.limiter = limiter;
    this.request = request;
    this.shipmentKey = shipmentKey;
    this.transaction = transaction;
  }

  void startAttempt() {
    if (!request.startAttempt()) {
      // Another thread releases the permit, because a queue of expired requests would recurse.
      CompletableFuture.runAsync(this::releaseResources);
      return;
    }
    // No attempt reads a key after writing it.
    transaction.options().setReadYourWritesDisable();
    List<CompletableFuture<byte[]>> reads = new ArrayList<>();
    for (int resourceIndex : request.getResourceIndexes()) {
      reads.add(transaction.get(FoundationDbKeys.createResourceKey(resourceIndex)));
    }
    if (request.isRelease()) {
      reads.add(transaction.get(shipmentKey));
    }
    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> commitWrites(reads))
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                releaseResources();
              } else {
                handleError(error);
              }
            });
  }

  private CompletableFuture<Void> commitWrites(List<CompletableFuture<byte[]>> reads) {
    PeerRequest.Updates updates =
        request.computeUpdates(
            position -> reads.get(position).join(),
            request.isRelease() && reads.getLast().join() != null);
    if (updates == null) {
      return CompletableFuture.completedFuture(null);
    }
    for (int index = 0; index < updates.values().length; index++) {
      transaction.set(
          FoundationDbKeys.createResourceKey(updates.resourceIndexes()[index]),
          updates.values()[index]);
    }
    if (request.isRelease()) {
      transaction.clear(shipmentKey);
    } else {
      transaction.set(shipmentKey, request.encodeShipment());
    }
    return transaction.commit().thenRun(request::handleCommit);
  }

  private void handleError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (!(cause instanceof FDBException exception)) {
      request.handleFatalError(error);
      releaseResources();
    } else if (exception.isRetryableNotCommitted()) {
      request.handleAbort(
          exception.getCode() == NOT_COMMITTED_CODE ? "not_committed" : formatCode(exception));
      // The library's own backoff and reset.
      transaction
          .onError(exception)
          .thenAccept(
              resetTransaction -> {
                transaction = resetTransaction;
                startAttempt();
              })
          .exceptionally(
              retryError -> {
                handleError(retryError);
                return null;
              });
    } else {
      request.handleFailure(formatCode(exception));
      releaseResources();
    }
  }

  private void releaseResources() {
    transaction.close();
    limiter.releasePermit();
  }

  private static String formatCode(FDBException exception) {
    return "error " + exception.getCode();
  }
}
