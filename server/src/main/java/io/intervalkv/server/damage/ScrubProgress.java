package io.intervalkv.server.damage;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;

/**
 * Where the scrub of a loop continues. A pass covers the state, and then the log.
 *
 * @param completionMicros the wall clock at the end of the last pass that covered all files, or 0
 */
record ScrubProgress(boolean isInLog, ScrubPosition position, long completionMicros)
    implements Encodable {
  static final ScrubProgress INITIAL = new ScrubProgress(false, ScrubPosition.START, 0);

  ScrubProgress advanceBy(ScrubStep step, long nowMicros) {
    ScrubPosition nextPosition = step.nextPosition();
    return nextPosition != null
        ? new ScrubProgress(isInLog, nextPosition, completionMicros)
        : new ScrubProgress(!isInLog, ScrubPosition.START, isInLog ? nowMicros : completionMicros);
  }

  ScrubProgress restartPass() {
    return new ScrubProgress(false, ScrubPosition.START, completionMicros);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeBoolean(isInLog);
    writer.writeVarLong(position.fileNumber());
    writer.writeLong(completionMicros);
  }

  /** Continues at the start of a file, because a restored file may have other record boundaries. */
  static ScrubProgress decode(BinaryReader reader) {
    return new ScrubProgress(
        reader.readBoolean(), new ScrubPosition(reader.readVarLong(), 0), reader.readLong());
  }
}
