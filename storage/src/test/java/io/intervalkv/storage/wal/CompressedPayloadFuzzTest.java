package io.intervalkv.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Restores the input as a payload that follows 64 zeros in its file. */
public class CompressedPayloadFuzzTest {
  private static final int FILE_OFFSET = 64;

  public static void fuzzerTestOneInput(byte[] input) {
    var _ = isRestorable(input);
  }

  private static boolean isRestorable(byte[] input) {
    try (StorageFile file = new InMemoryDirectory(1).createFile("segment")) {
      file.writeBytes(0, new byte[FILE_OFFSET], 0, FILE_OFFSET);
      file.writeBytes(FILE_OFFSET, input, 0, input.length);
      var _ = CompressedPayload.restorePayload(input, file, FILE_OFFSET);
      return true;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/CompressedPayload.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    assertThat(isRestorable(HexFormat.of().parseHex(hexInput)))
        .isEqualTo(description.startsWith("valid"));
  }
}
