package io.intervalkv.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectStringTest {
  @Test
  void distinguishesAUnixSocketFromAHostNamedUnix() {
    String text = "unix:/run/a:1,unix:7200?cluster-id=00000000000000c1";

    assertThat(ConnectString.parse(text).seeds())
        .containsExactly(new NodeAddress("/run/a:1", 0), new NodeAddress("unix", 7200));
    assertThat(ConnectString.parse(text)).hasToString(text);
  }

  @Test
  void refusesAnInvalidSocketPath() {
    for (String path : new String[] {"", "/", "relative", "/a\0b", "/" + "a".repeat(106)}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ConnectString.parse("unix:" + path))
          .withMessageContaining("absolute path");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:1,b:2?cluster-id=00000000000000c1&tls-directory=/r&d/a=b?",
        "a:1,b:2?tls-directory=/r&d/a=b?&cluster-id=00000000000000C1"
      })
  void parsesParametersInAnyOrder(String text) {
    ConnectString expected =
        new ConnectString(NodeAddress.parseList("a:1,b:2"), 0xC1, Path.of("/r&d/a=b?"));

    assertThat(ConnectString.parse(text)).isEqualTo(expected);
    assertThat(ConnectString.parse(expected.toString())).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:1?",
        "a:1?cluster-id=",
        "a:1?cluster-id=c1",
        "a:1?cluster-id=0000000000000000",
        "a:1?cluster_id=00000000000000c1",
        "a:1?cluster-id=00000000000000c1&timeout=5",
        "a:1?cluster-id=00000000000000c1&cluster-id=00000000000000c2"
      })
  void refusesInvalidParameter(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConnectString.parse(text))
        .withMessageContaining("cluster-id");
  }
}
