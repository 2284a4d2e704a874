package io.intervalkv.bench.verification;

import java.util.List;
import java.util.OptionalInt;

/**
 * What the verification of a run examined and found.
 *
 * @param unknownCount attempts whose outcome was queried, those of killed clients included
 * @param unknownCommittedCount how many of those had committed
 * @param historyTransactionCount empty if the history checker did not run
 * @param violationDescriptions the first violations
 */
public record VerificationResult(
    long resourceCount,
    long shipmentIdCount,
    long liveShipmentCount,
    long unknownCount,
    long unknownCommittedCount,
    OptionalInt historyTransactionCount,
    long violationCount,
    List<String> violationDescriptions) {}
