package io.intervalkv.simulation.cluster;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.network.SimulatedNetwork;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import io.intervalkv.transport.routing.NonceRetry;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A machine that runs one process with the production client. It does not restart. */
public final class SimulatedClient {
  private final int clientId;
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final ConnectString connectString;

  SimulatedClient(
      int clientId, Machine machine, SimulatedNetwork network, ConnectString connectString) {
    this.clientId = clientId;
    this.process = new SimulatedProcess(machine, 1);
    this.network = network;
    this.connectString = connectString;
    network.attachProcess(process);
  }

  public int getClientId() {
    return clientId;
  }

  public Machine getMachine() {
    return process.getMachine();
  }

  public SimulatedEventLoop getLoop() {
    return process.getLoops().getFirst();
  }

  public boolean isRunning() {
    return process.isRunning();
  }

  /** Opens a session. Only its asynchronous methods are available. */
  public CompletableFuture<Database> connect(DatabaseOptions options) {
    return Database.connectOnLoop(
        getLoop(), network.createConnector(getLoop()), connectString, options);
  }

  /** Sends one request to the metadata shard. The result is empty after a timeout. */
  public CompletableFuture<Optional<Reply>> sendMembershipRequest(
      ClusterMap map, Request.MembershipRequest request, Duration timeout) {
    return submitRequest(
        map,
        (router, handler) ->
            NonceRetry.sendRequest(
                router,
                ClusterMap.METADATA_SHARD_ID,
                request,
                getLoop().getMonotonicNanos() + timeout.toNanos(),
                handler));
  }

  /** Sends {@code request} without the checks of a session. The result is empty after a timeout. */
  public CompletableFuture<Optional<Reply>> sendRequest(
      ClusterMap map, int shardId, Request request) {
    return submitRequest(
        map,
        (router, handler) ->
            router.sendRequest(
                shardId,
                request,
                getLoop().getMonotonicNanos() + DatabaseOptions.DEFAULT.timeout().toNanos(),
                handler));
  }

  private CompletableFuture<Optional<Reply>> submitRequest(
      ClusterMap map, BiConsumer<ShardRouter, ShardRequester.ReplyHandler> sender) {
    CompletableFuture<Optional<Reply>> result = new CompletableFuture<>();
    ShardRouter router =
        new ShardRouter(getLoop(), network.createConnector(getLoop()), map, Endpoints.NONE);
    ShardRequester.ReplyHandler handler =
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            router.close();
            result.complete(Optional.of(reply));
          }

          @Override
          public void handleTimeout(String lastError) {
            router.close();
            result.complete(Optional.empty());
          }
        };
    getLoop().execute(() -> sender.accept(router, handler));
    return result;
  }

  /** Ends the process. The nodes see its connections close. */
  public void kill() {
    process.stop();
  }

  /** Ends the process without any sign to the nodes. */
  public void cutPower() {
    getMachine().setPowered(false);
    process.stop();
  }
}
