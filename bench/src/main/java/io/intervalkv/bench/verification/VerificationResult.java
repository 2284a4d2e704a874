package io.intervalkv.bench.verification;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the verification of a run examined and found.
 *
 * @param unknownCount attempts whose outcome was queried, those of killed clients included
 * @param unknownCommittedCount how many of those had committed
 * @param historyKeyRatio the share of the keys whose history was checked
 * @param historyTransactionCount counts a transaction once for each machine that checked some of
 *     its keys
 * @param violationDescriptions the first violations
 */
public record VerificationResult(
    long resourceCount,
    long shipmentIdCount,
    long liveShipmentCount,
    long unknownCount,
    long unknownCommittedCount,
    double historyKeyRatio,
    long historyTransactionCount,
    long violationCount,
    List<String> violationDescriptions) {
  /** Combines the parts of two machines. */
  public VerificationResult addPart(VerificationResult other) {
    return new VerificationResult(
        resourceCount + other.resourceCount,
        shipmentIdCount + other.shipmentIdCount,
        liveShipmentCount + other.liveShipmentCount,
        unknownCount + other.unknownCount,
        unknownCommittedCount + other.unknownCommittedCount,
        historyKeyRatio,
        historyTransactionCount + other.historyTransactionCount,
        violationCount + other.violationCount,
        Stream.concat(violationDescriptions.stream(), other.violationDescriptions.stream())
            .limit(Violations.MAX_DESCRIPTION_COUNT)
            .toList());
  }
}
