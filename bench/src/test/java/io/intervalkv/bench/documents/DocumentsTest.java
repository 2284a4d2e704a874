package io.intervalkv.bench.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentsTest {
  private static final DocumentFormat FORMAT = new DocumentFormat(DocumentFormat.PARETO_SIZES);
  private static final DocumentGroup GROUP = new DocumentGroup(0, 0, 3);

  private final DocumentChecker checker = new DocumentChecker(FORMAT, 1);

  @Test
  void generatesSizesWithTheDocumentedRangeAndMean() {
    var sizes = IntStream.range(0, 1_000_000).map(FORMAT::computeSize).summaryStatistics();
    assertThat(sizes.getMin()).isBetween(1024, 1030);
    assertThat(sizes.getMax()).isBetween(1_000_000, 1 << 20);
    assertThat(sizes.getAverage()).isBetween(32_400.0, 33_400.0);
  }

  @Test
  void generatesIncompressibleValues() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (var output = new java.util.zip.DeflaterOutputStream(compressed)) {
      for (int index = 0; index < 4; index++) {
        output.write(new DocumentFormat(4096).encodeDocument(index, Revision.LOADED));
      }
    }
    assertThat(compressed.size()).isGreaterThan(4 * 4000);
  }

  @ParameterizedTest
  @CsvSource({"0, 12", "2000000, 8", "4194304, 3"})
  void partitionsDocumentsIntoGroupsThatFitOneTransaction(int fixedBytes, int maxGroupSize) {
    Dataset dataset = new Dataset(0, 1000, new DocumentFormat(fixedBytes));
    List<DocumentGroup> groups =
        IntStream.range(0, dataset.getGroupCount()).mapToObj(dataset::computeGroup).toList();
    assertThat(groups.stream().map(DocumentGroup::documentCount).distinct())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(3, maxGroupSize).boxed().toList());
    assertThat(groups.stream().flatMap(group -> dataset.createKeys(group).stream()))
        .containsExactlyElementsOf(
            IntStream.range(0, dataset.getDocumentCount()).mapToObj(dataset::createKey).toList());
  }

  @Test
  void resumesAtTheIncompleteSegmentsOfTheSameDatasetOnly() {
    Dataset dataset = new Dataset(0, 1000, FORMAT);
    byte[] value =
        SegmentProgress.createEmpty(dataset)
            .claimSegment()
            .claimSegment()
            .claimSegment()
            .completeSegment(0)
            .completeSegment(2)
            .encodeProgress();

    SegmentProgress first =
        SegmentProgress.decodeProgress(value, dataset).releaseClaims().claimSegment();
    assertThat(first.nextIndex() - 1).isEqualTo(1);
    assertThat(first.claimSegment().nextIndex() - 1).isEqualTo(3);
    for (Dataset other :
        List.of(new Dataset(0, 2000, FORMAT), new Dataset(0, 1000, new DocumentFormat(100)))) {
      assertThat(SegmentProgress.decodeProgress(value, other))
          .isEqualTo(SegmentProgress.createEmpty(other));
    }
  }

  @Test
  void acceptsConcurrentReadOfAnOlderRevision() {
    int minRevisionNumber = checker.getMinRevisionNumber(GROUP);
    checker.addRevision(GROUP, new Revision(1, 7));
    assertThat(checker.checkRead(GROUP, minRevisionNumber, encodeGroup(Revision.LOADED)))
        .contains(Revision.LOADED);
    assertThat(checker.getViolationCount()).isZero();
  }

  @Test
  void detectsStaleRead() {
    checker.addRevision(GROUP, new Revision(1, 7));
    assertViolation(encodeGroup(Revision.LOADED), "stale read");
  }

  @Test
  void detectsLostUpdate() {
    checker.addRevision(GROUP, new Revision(1, 7));
    assertViolation(encodeGroup(new Revision(1, 8)), "lost update");
  }

  @Test
  void detectsPartialUpdate() {
    List<Optional<byte[]>> values = encodeGroup(Revision.LOADED);
    values.set(2, encodeGroup(new Revision(1, 7)).get(2));
    assertViolation(values, "partial update");
  }

  @Test
  void detectsFlippedBit() {
    List<Optional<byte[]>> values = encodeGroup(Revision.LOADED);
    values.get(1).orElseThrow()[1000] ^= 1;
    assertViolation(values, "corrupt document: index 1");
  }

  @Test
  void detectsAbsentDocument() {
    List<Optional<byte[]>> values = encodeGroup(Revision.LOADED);
    values.set(0, Optional.empty());
    assertViolation(values, "absent document: index 0");
  }

  private void assertViolation(List<Optional<byte[]>> values, String expectedPrefix) {
    checker.checkRead(GROUP, checker.getMinRevisionNumber(GROUP), values);
    assertThat(checker.getViolationDescriptions())
        .singleElement()
        .asString()
        .startsWith(expectedPrefix);
  }

  private static List<Optional<byte[]>> encodeGroup(Revision revision) {
    return new ArrayList<>(
        IntStream.range(0, GROUP.documentCount())
            .mapToObj(index -> Optional.of(FORMAT.encodeDocument(index, revision)))
            .toList());
  }
}
