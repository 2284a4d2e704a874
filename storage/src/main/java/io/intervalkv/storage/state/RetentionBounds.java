package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The bounds below which a replica's data may be deleted. They never decrease.
 *
 * @param outcomeMicros one creation time per {@link OutcomeClass}, indexed by ordinal
 */
@SuppressWarnings("EnumOrdinal")
record RetentionBounds(long gcVersion, List<Long> outcomeMicros) implements Encodable {
  static final RetentionBounds INITIAL =
      new RetentionBounds(0, Collections.nCopies(OutcomeClass.values().length, 0L));

  long getOutcomeMicros(OutcomeClass outcomeClass) {
    return outcomeMicros.get(outcomeClass.ordinal());
  }

  RetentionBounds raiseGcVersion(long version) {
    return version > gcVersion ? new RetentionBounds(version, outcomeMicros) : this;
  }

  RetentionBounds raiseOutcomeMicros(OutcomeClass outcomeClass, long creationMicros) {
    if (creationMicros <= getOutcomeMicros(outcomeClass)) {
      return this;
    }
    List<Long> raisedMicros = new ArrayList<>(outcomeMicros);
    raisedMicros.set(outcomeClass.ordinal(), creationMicros);
    return new RetentionBounds(gcVersion, raisedMicros);
  }

  /** Returns the earlier of two bounds of one replica. */
  RetentionBounds selectEarlier(RetentionBounds other) {
    for (int index = 0; index < outcomeMicros.size(); index++) {
      if (other.outcomeMicros.get(index) < outcomeMicros.get(index)) {
        return other;
      }
    }
    return other.gcVersion < gcVersion ? other : this;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(gcVersion);
    writer.writeVarLong(outcomeMicros.size());
    outcomeMicros.forEach(writer::writeLong);
  }

  static RetentionBounds decode(BinaryReader reader) {
    RetentionBounds bounds =
        new RetentionBounds(reader.readLong(), reader.readList(BinaryReader::readLong));
    if (bounds.outcomeMicros.size() != INITIAL.outcomeMicros.size()) {
      throw new MalformedDataException(bounds + " does not have one time per outcome class");
    }
    return bounds;
  }
}
