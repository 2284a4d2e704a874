// Decides whether an idempotent call may continue after a fence, which a failed call commits.
import type * as proto from './generated/gateway.js';

/** A longer session token ends with the receipt of a fence. */
export const TOKEN_LENGTH = 33;
const MAX_KEY_COUNT = 10_000;
/** A fence can expire after 10 minutes. */
const MAX_CALL_AGE_MS = 540_000;
/** A time service can accelerate the gateway's monotonic clock by up to 1/10. */
const MIN_CLOCK_RATIO = 7 / 8;

type KnownFence = Readonly<{ version: bigint; receipt: string }>;
const NO_FENCE: KnownFence = { version: 0n, receipt: '' };

/** The latest fences that responses have reported, by scope and name. */
export type KnownFences = Map<string, KnownFence>;

/** Is shared by all streams of one call, because each is as old as the call. */
export class FenceCheck {
  readonly #knownFences: KnownFences;
  readonly #key: string;
  readonly #precedingFence: KnownFence;
  readonly #startMonotonicMs = performance.now();
  readonly #startWallMs = Date.now();

  constructor(knownFences: KnownFences, scope: string, name: string) {
    this.#knownFences = knownFences;
    this.#key = JSON.stringify([scope, name]);
    this.#precedingFence = knownFences.get(this.#key) ?? NO_FENCE;
  }

  mayHaveOutlivedFence(): boolean {
    return this.#measureAgeMs() >= MAX_CALL_AGE_MS;
  }

  /** Records the fence in `response`. Returns false if that may be later than the call. */
  checkResponse(response: proto.TransactResponse, retryCount: number): boolean {
    if (response.fence) {
      const { version = 0n, knownMs = 0n } = response.fence;
      this.#addFence(version, '');
      return (
        version <= this.#precedingFence.version ||
        Number(knownMs) * MIN_CLOCK_RATIO > this.#measureAgeMs()
      );
    }
    // A gateway of 0.3.0 names the fence only by its receipt, which later retries repeat.
    const receipt = response.sessionToken?.slice(TOKEN_LENGTH);
    if (!receipt || retryCount > 0) return true;
    this.#addFence(0n, receipt);
    return receipt === this.#precedingFence.receipt;
  }

  #addFence(version: bigint, receipt: string): void {
    const fences = this.#knownFences;
    const known = fences.get(this.#key) ?? NO_FENCE;
    if (version <= known.version && !receipt) return;
    fences.delete(this.#key);
    fences.set(this.#key, {
      version: version > known.version ? version : known.version,
      receipt: receipt || known.receipt,
    });
    if (fences.size > MAX_KEY_COUNT) fences.delete(fences.keys().next().value ?? '');
  }

  /** The wall clock also counts a suspension of this machine. */
  #measureAgeMs(): number {
    return Math.max(performance.now() - this.#startMonotonicMs, Date.now() - this.#startWallMs);
  }
}
