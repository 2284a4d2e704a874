// Decides whether an idempotent call may continue after a fence, which a failed call commits.
import type * as proto from './generated/gateway.js';

const MAX_KEY_COUNT = 10_000;
/** A fence can expire after 10 minutes. */
const MAX_CALL_AGE_MS = 540_000;
/** A time service can accelerate the gateway's monotonic clock by up to 1/10. */
const MIN_CLOCK_RATIO = 7 / 8;

/** The versions of the fences that responses have reported, by scope and name. */
export type KnownFences = Map<string, bigint>;

/** Is shared by all streams of one call, because each is as old as the call. */
export class FenceCheck {
  readonly #knownFences: KnownFences;
  readonly #key: string;
  readonly #precedingVersion: bigint;
  readonly #startMonotonicMs = performance.now();
  readonly #startWallMs = Date.now();

  constructor(knownFences: KnownFences, scope: string, name: string) {
    this.#knownFences = knownFences;
    this.#key = JSON.stringify([scope, name]);
    this.#precedingVersion = knownFences.get(this.#key) ?? 0n;
  }

  mayHaveOutlivedFence(): boolean {
    return this.#measureAgeMs() >= MAX_CALL_AGE_MS;
  }

  /** Returns whether the fence precedes the call. */
  recordFence({ version = 0n, knownMs = 0n }: proto.Fence): boolean {
    const fences = this.#knownFences;
    if (version > (fences.get(this.#key) ?? 0n)) {
      fences.delete(this.#key);
      fences.set(this.#key, version);
      if (fences.size > MAX_KEY_COUNT) fences.delete(fences.keys().next().value ?? '');
    }
    return (
      version <= this.#precedingVersion || Number(knownMs) * MIN_CLOCK_RATIO > this.#measureAgeMs()
    );
  }

  /** The wall clock also counts a suspension of this machine. */
  #measureAgeMs(): number {
    return Math.max(performance.now() - this.#startMonotonicMs, Date.now() - this.#startWallMs);
  }
}
