package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.RestoreRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardHeaderTest {
  @Test
  void keepsTheBytesOfAHeaderWithoutSections() {
    byte[] bytes = writeRequiredFields().toByteArray();

    ShardHeader header = ShardHeader.decode(new BinaryReader(bytes));

    assertThat(header.restore()).isEqualTo(RestoreRecord.INITIAL);
    assertThat(header.encodeToBytes()).isEqualTo(bytes);
  }

  @Test
  void keepsTheRestoreSection() {
    RestoreRecord restore = new RestoreRecord(2, RestoreRecord.Phase.WRITING, 3, 4, 5, "id", "/b");
    BinaryWriter writer = writeRequiredFields();
    writer.writeByte(1);
    restore.encode(writer);

    ShardHeader header = ShardHeader.decode(new BinaryReader(writer.toByteArray()));

    assertThat(header.restore()).isEqualTo(restore);
    assertThat(header.encodeToBytes()).isEqualTo(writer.toByteArray());
  }

  @Test
  void refusesAnUnknownSection() {
    BinaryWriter writer = writeRequiredFields();
    writer.writeByte(200);

    assertThatThrownBy(() -> ShardHeader.decode(new BinaryReader(writer.toByteArray())))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("unknown shard header section 200");
  }

  private static BinaryWriter writeRequiredFields() {
    BinaryWriter writer = new BinaryWriter(64);
    writer.writeLong(17);
    new CreationTimeSet().encode(writer);
    LoggedBounds.INITIAL.encode(writer);
    writer.writeList(List.of());
    return writer;
  }
}
