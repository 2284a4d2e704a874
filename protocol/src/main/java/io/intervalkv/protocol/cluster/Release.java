package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * The program that a node runs.
 *
 * @param build what {@code --version} prints, which differs for any two states of the sources
 */
public record Release(String build, FormatRange formats) implements Encodable {
  /** That of a member which has not started since releases are recorded. */
  public static final Release UNKNOWN =
      new Release("unknown", new FormatRange(FormatRange.NO_VERSION, FormatRange.NO_VERSION));

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeString(build);
    formats.encode(writer);
  }

  public static Release decode(BinaryReader reader) {
    return new Release(reader.readString(), FormatRange.decode(reader));
  }
}
