package io.intervalkv.gateway;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.netty.NettyServerBuilder;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.tls.ReloadingSslContext;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import io.intervalkv.transport.tls.TlsIdentity;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Applies the TLS set-up and the peer check of a node to the gateway's listener. It validates the
 * chain of each connection, and checks its role and its expiry for each call and each request.
 */
final class CallerAuthenticator extends ServerTransportFilter implements ServerInterceptor {
  /** A caller then reconnects without a failed call, and so presents its renewed certificate. */
  private static final Duration MAX_CONNECTION_AGE = Duration.ofMinutes(10);

  private static final Attributes.Key<StatusOr<TlsIdentity>> CALLER_KEY =
      Attributes.Key.create("intervalkv-caller");

  /** The name in the caller's certificate. It has no value on a plaintext listener. */
  static final Context.Key<String> CALLER_NAME_KEY = Context.key("intervalkv-caller-name");

  private final TlsDirectory tls;

  /** Throws an {@link IllegalArgumentException} if callers would refuse the certificate. */
  CallerAuthenticator(TlsDirectory tls) {
    tls.loadCredentials().checkGatewayListener();
    this.tls = tls;
  }

  void secureListener(NettyServerBuilder builder) {
    builder
        .sslContext(
            new JdkSslContext(
                new ReloadingSslContext(tls),
                /* isClient= */ false,
                /* ciphers= */ null,
                IdentityCipherSuiteFilter.INSTANCE_DEFAULTING_TO_SUPPORTED_CIPHERS,
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    ApplicationProtocolNames.HTTP_2),
                ClientAuth.REQUIRE,
                new String[] {TlsCredentials.PROTOCOL},
                /* startTls= */ false))
        .maxConnectionAge(MAX_CONNECTION_AGE.toSeconds(), TimeUnit.SECONDS)
        .addTransportFilter(this)
        .intercept(this);
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    SSLSession session = Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    StatusOr<TlsIdentity> caller;
    try {
      caller = StatusOr.fromValue(tls.loadCredentials().authenticatePeer(session));
    } catch (SSLPeerUnverifiedException | CertificateException exception) {
      caller = StatusOr.fromStatus(Status.UNAUTHENTICATED.withDescription(exception.getMessage()));
    }
    return attributes.toBuilder().set(CALLER_KEY, caller).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    StatusOr<TlsIdentity> caller = Objects.requireNonNull(call.getAttributes().get(CALLER_KEY));
    Status status = caller.hasValue() ? checkAccess(caller.getValue()) : caller.getStatus();
    if (!status.isOk()) {
      call.close(status, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    CallBudget.Account account = CallBudget.getCurrentAccount();
    Context context = Context.current().withValue(CALLER_NAME_KEY, caller.getValue().principal());
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, call, headers, next)) {
      @Override
      public void onMessage(Q request) {
        Status requestStatus = checkAccess(caller.getValue());
        if (requestStatus.isOk()) {
          super.onMessage(request);
        } else {
          // Only the loop of its session may close a call that has started.
          account.refuseCall(Code.FAILED, String.valueOf(requestStatus.getDescription()));
        }
      }
    };
  }

  private static Status checkAccess(TlsIdentity caller) {
    try {
      caller.checkValidity();
    } catch (CertificateException exception) {
      return Status.UNAUTHENTICATED.withDescription(exception.getMessage());
    }
    return caller.role().includesRole(AccessRole.CLIENT)
        ? Status.OK
        : Status.PERMISSION_DENIED.withDescription(
            "the gateway requires the role client, but the certificate has the role "
                + caller.role());
  }
}
