package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Status;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import org.junit.jupiter.api.Test;

class CallBudgetTest {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private final CallBudget budget = createBudget(/* maxCallCount= */ 1);

  @Test
  void admitsACallWhileRefusedOnesAreOpen() {
    CallBudget.Account admitted = openAccount();
    CallBudget.Account refused = openAccount();
    assertThatThrownBy(refused::checkAdmitted).hasMessageContaining("limit of 1 calls");

    admitted.releaseReference();

    openAccount().checkAdmitted();
    refused.releaseReference();
    assertThatThrownBy(openAccount()::checkAdmitted).hasMessageContaining("limit of 1 calls");
  }

  @Test
  void boundsStalledAndOtherCallsTogether() {
    CallBudget.Account first = openAccount();
    assertThat(first.tryStall()).isTrue();
    CallBudget.Account second = openAccount();
    second.checkAdmitted();
    assertThat(second.tryStall()).isFalse();

    assertThatThrownBy(openAccount()::checkAdmitted).hasMessageContaining("limit of 1 calls");
    first.releaseReference();
    second.releaseReference();
    assertThat(second.tryStall()).isFalse();
    assertThat(budget.getStalledCount()).isZero();

    CallBudget.Account third = openAccount();
    third.checkAdmitted();
    assertThat(third.tryStall()).isTrue();
    openAccount().checkAdmitted();
    assertThatThrownBy(openAccount()::checkAdmitted).hasMessageContaining("limit of 1 calls");
  }

  @Test
  void keepsHalfOfTheBytesFromCallsForUnavailableShards() {
    CallBudget.Account account = openAccount();
    account.chargeBytes(MAX_BUFFERED_BYTES / 2 + 1);
    assertThat(account.tryStall()).isFalse();
    account.releaseBytes(1);
    assertThat(account.tryStall()).isTrue();
  }

  @Test
  void keepsTheBytesOfWorkThatStartsWhileItsStreamEnds() {
    CallBudget.Account account = openAccount();
    account.runWithReference(
        () -> {
          account.chargeBytes(100);
          account.streamClosed(Status.CANCELLED);
          account.addReference();
        });
    assertThat(budget.getBufferedBytes()).isEqualTo(100);

    account.releaseReference();

    assertThat(budget.getBufferedBytes()).isZero();
    account.runWithReference(
        () -> assertThatThrownBy(account::checkAdmitted).hasMessageContaining("has ended"));
    assertThat(budget.getCallCount()).isZero();
  }

  private static CallBudget createBudget(int maxCallCount) {
    return new CallBudget(
        new GatewaySettings(
            new NodeAddress("127.0.0.1", 0),
            ConnectString.parse("127.0.0.1:1"),
            /* isListenerPlaintext= */ false,
            /* isInsecure= */ false,
            /* loopCount= */ 1,
            maxCallCount,
            MAX_BUFFERED_BYTES));
  }

  private CallBudget.Account openAccount() {
    return openAccount(budget);
  }

  private static CallBudget.Account openAccount(CallBudget owner) {
    return (CallBudget.Account) owner.newServerStreamTracer("method", new Metadata());
  }
}
