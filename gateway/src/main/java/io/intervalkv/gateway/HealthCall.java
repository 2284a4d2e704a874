package io.intervalkv.gateway;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.gateway.health.HealthCheckResponse;
import io.intervalkv.gateway.health.HealthCheckResponse.ServingStatus;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.transport.netty.ServiceProbe;
import java.util.concurrent.CompletableFuture;

/** One {@code grpc.health.v1.Health/Check} call. */
final class HealthCall extends UnaryCall<HealthCheckResponse> {
  private final ServiceProbe probe;

  HealthCall(
      ServiceProbe probe,
      SessionLoop session,
      CallBudget.Account account,
      CallTimer timer,
      ServerCallStreamObserver<HealthCheckResponse> observer) {
    super(session, account, timer, observer);
    this.probe = probe;
  }

  @Override
  CompletableFuture<HealthCheckResponse> executeRequest(EncodedRequest request) {
    String service = request.parseHealthQuery().getService();
    if (!service.isEmpty() && !service.equals(GatewayGrpc.SERVICE_NAME)) {
      closeWithoutAnswer(
          Status.NOT_FOUND.withDescription("the only service is " + GatewayGrpc.SERVICE_NAME));
    }
    return probe
        .findReadinessError()
        .thenApplyAsync(error -> createResponse(error.isEmpty()), session.loop()::execute);
  }

  /** Taking an overloaded gateway out of service would overload the others too. */
  @Override
  HealthCheckResponse encodeFailure(Throwable failure) {
    return createResponse(Responses.encodeError(failure).getCode() == Code.OVERLOADED);
  }

  private static HealthCheckResponse createResponse(boolean isServing) {
    return HealthCheckResponse.newBuilder()
        .setStatus(isServing ? ServingStatus.SERVING : ServingStatus.NOT_SERVING)
        .build();
  }
}
