package io.intervalkv.bench.verification;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Collects records for each machine, this one included, until one exchange delivers them. */
final class Outboxes {
  private final MachineGroup group;
  private final List<BinaryWriter> writers;

  Outboxes(MachineGroup group) {
    this.group = group;
    this.writers =
        Stream.generate(BinaryWriter::new).limit(group.getSettings().machineCount()).toList();
  }

  BinaryWriter getWriter(int machineIndex) {
    return writers.get(machineIndex);
  }

  /** Is collective. Calls {@code recordReader} once for each record for this machine. */
  void exchangeRecords(Consumer<BinaryReader> recordReader)
      throws IOException, InterruptedException {
    for (byte[] bytes :
        group.exchangeBytes(writers.stream().map(BinaryWriter::toByteArray).toList())) {
      for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
        recordReader.accept(reader);
      }
    }
  }
}
