package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.transport.Handshake;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdministratorReserveTest {
  private static final Handshake APPLICATION =
      new Handshake(Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE);

  private final ConnectionBudget budget = new ConnectionBudget(new ConnectionLimits(1, 1));

  @ParameterizedTest
  @CsvSource({"MONITOR,false", "CLIENT,false", "ADMINISTRATOR,true", "NODE,true"})
  void admitsOnlyAdministratorsAboveTheSharedLimit(AccessRole role, boolean isAdmitted) {
    assertThat(admitConnection(APPLICATION, AccessRole.CLIENT)).isTrue();
    assertThat(admitConnection(APPLICATION.toAdministrative(), role)).isEqualTo(isAdmitted);
  }

  private boolean admitConnection(Handshake handshake, AccessRole role) {
    Channel channel = new EmbeddedChannel();
    assertThat(budget.addHandshake(channel)).isNull();
    return budget.admitChannel(channel, handshake, role) == null;
  }
}
