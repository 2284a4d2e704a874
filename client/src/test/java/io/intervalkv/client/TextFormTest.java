package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import org.junit.jupiter.api.Test;

class TextFormTest extends ScriptedSessionFixture {
  @Test
  void parsesTextFormsAndRefusesOthers() {
    TransactionId id = new TransactionId(-1, new AttemptId(5, Long.MIN_VALUE, -2));
    SessionToken token = new SessionToken(-1, 77);
    assertThat(TransactionId.parse(id.toString())).isEqualTo(id);
    assertThat(SessionToken.parse(token.toString())).isEqualTo(token);
    assertThatThrownBy(() -> TransactionId.parse(token.toString()))
        .hasMessageContaining("hexadecimal");
    assertThatThrownBy(() -> SessionToken.parse(id.toString())).hasMessageContaining("hexadecimal");
    assertThatThrownBy(() -> database.getOutcomeAsync(id))
        .hasMessageContaining("belongs to cluster");
  }
}
