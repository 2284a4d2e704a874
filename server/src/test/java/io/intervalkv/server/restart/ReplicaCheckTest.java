package io.intervalkv.server.restart;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCheckTest {
  @ParameterizedTest
  @CsvSource({"INTACT,false", "INTACT,true", "SUSPECT,false", "SUSPECT,true"})
  void namesEachConditionOfAConfirmation(DataCondition condition, boolean isWitnessAbsent) {
    String description =
        ReplicaCheck.describeWait(
            condition, isWitnessAbsent ? Endpoints.createEndpoint(2, 0) : Endpoints.NONE);

    assertThat(description.contains("may have lost commits"))
        .isEqualTo(condition == DataCondition.SUSPECT);
    assertThat(description.contains("promised its vote to node 2")).isEqualTo(isWitnessAbsent);
  }
}
