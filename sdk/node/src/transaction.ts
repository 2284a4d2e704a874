// The reads and writes of one attempt.
import { DatabaseError } from './errors.js';
import type * as proto from './generated/gateway.js';
import type { Stream } from './stream.js';
import {
  type Bytes,
  checkFields,
  EMPTY,
  encodeBytes,
  encodeKey,
  type KeyInput,
  type Row,
  type Value,
} from './types.js';

const MAX_PAGE_ROW_COUNT = 1000;

export interface ReadOptions {
  /** Writers of the key then take turns instead of aborting. */
  forUpdate?: boolean;
}

/** Selects the sort keys from `start` to before `end` that begin with `prefix`. */
export interface ScanOptions {
  namespace?: string;
  prefix?: Bytes;
  start?: Bytes;
  end?: Bytes;
  reverse?: boolean;
  limit?: number;
}

/**
 * One attempt, which is valid only during its body. Writes are sent with the next read or the
 * commit, and later reads see them. After a failed read it cannot commit, even if the body goes on.
 */
export class Transaction {
  /** @internal */
  hasWrites = false;
  readonly #stream: Stream;
  #writes: proto.Write[] = [];
  #lastResponse: Promise<proto.TransactResponse> | undefined;
  #isFinished = false;

  /** @internal */
  constructor(stream: Stream) {
    this.#stream = stream;
  }

  /** Returns undefined for an absent key. */
  async get(key: KeyInput, options?: ReadOptions): Promise<Buffer | undefined> {
    const [value] = await this.getAll([key], options);
    if (typeof value !== 'bigint') return value;
    throw new DatabaseError('FAILED', 'the key holds a counter', { key: encodeKey(key) });
  }

  async getCounter(key: KeyInput, options?: ReadOptions): Promise<bigint | undefined> {
    const [value] = await this.getAll([key], options);
    if (typeof value !== 'object') return value;
    throw new DatabaseError('NOT_A_COUNTER', 'the key holds a byte string', {
      key: encodeKey(key),
    });
  }

  /** Reads all keys in one round trip. `forUpdate` applies to all, or has a flag for each. */
  async getAll(
    keys: readonly KeyInput[],
    options: { forUpdate?: boolean | readonly boolean[] } = {},
  ): Promise<(Value | undefined)[]> {
    const { forUpdate = false } = checkFields(options, 'forUpdate');
    const flags = keys.map((_, index) => (Array.isArray(forUpdate) ? forUpdate[index] : forUpdate));
    const updateKeys = keys.filter((_, index) => flags[index]).map(encodeKey);
    const plainKeys = keys.filter((_, index) => !flags[index]).map(encodeKey);
    const { rows = [] } = await this.#sendRead({ read: { updateKeys, keys: plainKeys } });
    let [updateIndex, plainIndex] = [0, updateKeys.length];
    return flags.map((isForUpdate) => {
      const row = rows[isForUpdate ? updateIndex++ : plainIndex++] as proto.Row;
      return row.data ?? row.counter;
    });
  }

  /** Yields the rows of a partition in the order of their sort keys, and reads them in pages. */
  async *scan(partition: Bytes, options: ScanOptions = {}): AsyncGenerator<Row, void> {
    checkFields(options, 'namespace', 'prefix', 'start', 'end', 'reverse', 'limit');
    const { namespace, prefix = EMPTY, start = EMPTY, end, reverse } = options;
    let remainingCount = options.limit ?? Number.MAX_SAFE_INTEGER;
    if (!Number.isInteger(remainingCount) || remainingCount < 0) {
      throw new RangeError(`expected an integer limit >= 0, but got ${remainingCount}`);
    }
    const key = encodeKey({ partition, namespace });
    let scan: proto.Scan | undefined = {
      partition: key,
      prefix: encodeBytes(prefix),
      startSort: encodeBytes(start),
      endSort: end === undefined ? undefined : encodeBytes(end),
      reverse,
    };
    while (scan && remainingCount > 0) {
      const limit = Math.min(remainingCount, MAX_PAGE_ROW_COUNT);
      const page: proto.Rows = await this.#sendRead({ scan: { ...scan, limit } });
      for (const {
        sort = EMPTY,
        data,
        counter,
        writeVersion = 0n,
        expiryMicros = 0n,
      } of page.rows ?? []) {
        remainingCount--;
        yield {
          key: { ...key, sort },
          value: (data ?? counter) as Value,
          writeVersion,
          expiryMicros,
        };
      }
      scan = page.continuation;
    }
  }

  /** The row is deleted after `ttlMs`. */
  put(key: KeyInput, value: Bytes, options: { ttlMs?: number } = {}): void {
    const { ttlMs } = checkFields(options, 'ttlMs');
    if (ttlMs !== undefined && !(ttlMs > 0 && Number.isFinite(ttlMs))) {
      throw new RangeError(`expected a finite ttlMs > 0, but got ${ttlMs}`);
    }
    if (ttlMs === undefined) {
      this.#addWrite({ key: encodeKey(key), put: encodeBytes(value) });
    } else {
      const putExpiring = { value: encodeBytes(value), ttlMs: encodeInteger(Math.ceil(ttlMs)) };
      this.#addWrite({ key: encodeKey(key), putExpiring });
    }
  }

  /** Creates or replaces a signed 64-bit counter. */
  putCounter(key: KeyInput, value: bigint | number): void {
    this.#addWrite({ key: encodeKey(key), putCounter: encodeInteger(value) });
  }

  /** Adds to a counter, without a conflict with other adds. The commit checks the bounds. */
  add(
    key: KeyInput,
    delta: bigint | number,
    bounds: { minimum?: bigint | number; maximum?: bigint | number } = {},
  ): void {
    const { minimum, maximum } = checkFields(bounds, 'minimum', 'maximum');
    const [min, max] = [minimum, maximum].map((bound) =>
      bound === undefined ? undefined : encodeInteger(bound),
    );
    this.#addWrite({ key: encodeKey(key), add: { delta: encodeInteger(delta), min, max } });
  }

  delete(key: KeyInput): void {
    this.#addWrite({ key: encodeKey(key), delete: {} });
  }

  /** @internal Each request follows the response to the last one, and shares its failure. */
  sendRequest(request: proto.TransactRequest): Promise<proto.TransactResponse> {
    request.writes = this.#writes;
    this.#writes = [];
    const send = () => this.#stream.sendRequest(request);
    this.#lastResponse = this.#lastResponse ? this.#lastResponse.then(send) : send();
    return this.#lastResponse;
  }

  /** @internal The failure of the attempt replaces a result or an error of the body. */
  async runBody<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T> {
    try {
      return await body(this);
    } finally {
      this.#isFinished = true;
      await this.#lastResponse;
    }
  }

  #sendRead(request: proto.TransactRequest): Promise<proto.Rows> {
    this.#requireRunning();
    return this.sendRequest(request).then((response) => response.rows as proto.Rows);
  }

  #addWrite(write: proto.Write): void {
    this.#requireRunning();
    this.#writes.push(write);
    this.hasWrites = true;
  }

  #requireRunning(): void {
    if (this.#isFinished) throw new Error('the transaction is used after its body has ended');
  }
}

function encodeInteger(value: bigint | number): bigint {
  if (
    typeof value === 'bigint' ? BigInt.asIntN(64, value) === value : Number.isSafeInteger(value)
  ) {
    return BigInt(value);
  }
  throw new RangeError(`expected a safe integer or a signed 64-bit bigint, but got ${value}`);
}
