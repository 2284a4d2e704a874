package io.intervalkv.client.internal.read;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of an attempt's puts, deletes and adds on one key.
 *
 * @param isOverwrite whether a put or a delete replaces the stored value with {@code value}
 * @param value a tagged value; null for a delete, and if {@code isOverwrite} is false
 * @param add the sum of the adds after the last put or delete
 * @param overwrittenAdd the sum of the adds before the first put or delete. It has no effect, but
 *     its bounds must still hold for the stored value.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
public record BufferedWrite(
    boolean isOverwrite,
    byte @Nullable [] value,
    @Nullable CounterAdd add,
    @Nullable CounterAdd overwrittenAdd) {
  public static final BufferedWrite NONE = new BufferedWrite(false, null, null, null);

  public BufferedWrite withOverwrite(byte @Nullable [] newValue) {
    return new BufferedWrite(true, newValue, null, isOverwrite ? overwrittenAdd : add);
  }

  public BufferedWrite withAdd(Key key, CounterAdd next) {
    if (add == null) {
      return new BufferedWrite(isOverwrite, value, next, overwrittenAdd);
    }
    if (!isInRange(add.delta(), next.delta())) {
      throw new ArithmeticException("the sum of the deltas for key " + key + " overflows a long");
    }
    CounterAdd sum =
        new CounterAdd(
            add.delta() + next.delta(),
            Math.max(add.min(), next.min()),
            Math.min(add.max(), next.max()));
    return new BufferedWrite(isOverwrite, value, sum, overwrittenAdd);
  }

  /** Returns whether the key has no row after this write, whatever is stored. */
  public boolean isDelete() {
    return isOverwrite && value == null && add == null;
  }

  /** Returns the size that counts toward the limit. An add may become the write of a counter. */
  public int getPayloadBytes() {
    if (value != null) {
      return TaggedValues.getPayloadBytes(value);
    }
    return add == null ? 0 : Long.BYTES;
  }

  /**
   * Returns the tagged value after this write. Ignores the bounds, which apply to the final sum.
   *
   * @throws CounterException if an add has no result
   */
  public byte @Nullable [] computeValue(Key key, byte @Nullable [] storedValue) {
    byte[] base = isOverwrite ? value : storedValue;
    if (add == null) {
      return base;
    }
    CommitResult.Aborted violation = findViolation(key, base, createUnboundedAdd(add.delta()));
    if (violation != null) {
      throw new CounterException(violation);
    }
    return TaggedValues.encodeCounter(
        TaggedValues.decodeCounter(Objects.requireNonNull(base)) + add.delta());
  }

  /** Returns why {@code add} cannot be applied to the tagged value {@code base}, or null. */
  public static CommitResult.@Nullable Aborted findViolation(
      Key key, byte @Nullable [] base, @Nullable CounterAdd add) {
    if (add == null) {
      return null;
    }
    if (base == null) {
      return new CommitResult.Aborted(
          AbortReason.COUNTER_ABSENT, key, "the key is absent; create it with putCounter");
    }
    if (!TaggedValues.isCounter(base)) {
      return new CommitResult.Aborted(
          AbortReason.NOT_A_COUNTER, key, "the key holds a byte string");
    }
    return add.isAllowedAt(TaggedValues.decodeCounter(base))
        ? null
        : new CommitResult.Aborted(
            AbortReason.BOUND_VIOLATED,
            key,
            "the result is outside min=" + add.min() + " to max=" + add.max());
  }

  private static boolean isInRange(long first, long second) {
    return createUnboundedAdd(second).isAllowedAt(first);
  }

  private static CounterAdd createUnboundedAdd(long delta) {
    return new CounterAdd(delta, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
