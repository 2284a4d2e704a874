package io.intervalkv.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeAddressTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:1,127.0.0.1,1",
    "node-1.example:65535,node-1.example,65535",
    "[::1]:7400,::1,7400"
  })
  void parsesAndFormatsAddresses(String text, String expectedHost, int expectedPort) {
    assertThat(NodeAddress.parse(text))
        .isEqualTo(new NodeAddress(expectedHost, expectedPort))
        .hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "a",
        "a:",
        ":1",
        "a:0",
        "a:65536",
        "a:-1",
        "a:99999999999",
        "::1:7400",
        "a b:1",
        "a:1,",
        "tcp://a:1"
      })
  void refusesInvalidAddresses(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> NodeAddress.parseList(text))
        .withMessageContaining("is not host:port");
  }

  @Test
  void ignoresSpacesInLists() {
    assertThat(NodeAddress.parseList("a:1, b:2 "))
        .containsExactly(new NodeAddress("a", 1), new NodeAddress("b", 2));
  }
}
