package io.intervalkv.simulation.workload;

import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Write;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt has buffered for one key, modelled apart from the client.
 *
 * @param overwrite the last put or delete
 * @param add the sum of the adds after it
 */
record OwnWrite(@Nullable Write overwrite, @Nullable Add add) {
  static final OwnWrite NONE = new OwnWrite(null, null);

  /** Returns null if the sum of the deltas overflows. */
  @Nullable OwnWrite withAdd(Add next) {
    if (add == null) {
      return new OwnWrite(overwrite, next);
    }
    BigInteger delta = BigInteger.valueOf(add.delta()).add(BigInteger.valueOf(next.delta()));
    return delta.bitLength() >= Long.SIZE
        ? null
        : new OwnWrite(
            overwrite,
            new Add(
                add.key(),
                delta.longValue(),
                Math.max(add.min(), next.min()),
                Math.min(add.max(), next.max())));
  }

  /** Returns the state after the add, or null if that depends on the stored value. */
  @Nullable Write computeResult() {
    return overwrite == null || add == null
        ? overwrite
        : new Write(overwrite.key(), overwrite.valueId() + add.delta(), true);
  }

  /** Returns whether the add fails on the attempt's own put or delete. */
  boolean hasLocalFailure() {
    return overwrite != null
        && add != null
        && !(overwrite.isCounter() && add.isAllowedAt(BigInteger.valueOf(overwrite.valueId())));
  }
}
