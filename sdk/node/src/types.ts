// Keys, rows, changes and results.
import type * as proto from './generated/gateway.js';

/** A string stands for its UTF-8 bytes. */
export type Bytes = string | Uint8Array;

/** A byte string, or a counter. */
export type Value = Buffer | bigint;

/** The partition selects the shard, and the sort key orders the rows of a partition. */
export interface Key {
  partition: Buffer;
  sort: Buffer;
  namespace: string;
}

/** Bytes alone name a partition of the namespace `default`, with an empty sort key. */
export type KeyInput = Bytes | { partition: Bytes; sort?: Bytes; namespace?: string };

export interface Row {
  key: Key;
  value: Value;
  /** 0 if none is recorded, and -1 for a write of the same attempt. */
  writeVersion: bigint;
  /** Counts from the Unix epoch, and is 0 for a row without a time to live. */
  expiryMicros: bigint;
}

/** Names one request, such as an order, within the operation `scope`. */
export interface IdempotencyKey {
  scope: string;
  name: string;
  /** The content. A repetition with other bytes fails with IDEMPOTENCY_MISMATCH. */
  request?: Bytes;
}

/** If `isReplayed` is set, `value` and `version` are those of an earlier commit. */
export interface IdempotentResult {
  value: Buffer;
  version: bigint;
  isReplayed: boolean;
}

/** The start of a change feed, or of one of `partCount` parts of its keys. */
export interface Feed {
  namespace?: string;
  allNamespaces?: boolean;
  /** By default, the feed starts at the oldest retained change. */
  afterVersion?: bigint;
  part?: number;
  partCount?: number;
}

export interface Change {
  key: Key;
  version: bigint;
  /** Undefined for a delete. */
  value: Value | undefined;
  expiryMicros: bigint;
}

/** This page and the earlier ones have every change through the version `watermark`. */
export interface ChangePage {
  changes: Change[];
  cursor: string;
  watermark: bigint;
  isCaughtUp: boolean;
}

export const EMPTY = Buffer.alloc(0);

/** Plain JavaScript has no type checker, and a misspelled bound or sort key must not be ignored. */
export function checkFields<T extends object>(fields: T, ...names: (keyof T & string)[]): T {
  for (const name in fields) {
    if (!names.includes(name)) {
      throw new TypeError(`expected only the fields ${names.join(', ')}, but got ${name}`);
    }
  }
  return fields;
}

/** Returns a copy, because the request is encoded later. */
export function encodeBytes(bytes: Bytes): Buffer {
  if (typeof bytes === 'string' || bytes instanceof Uint8Array) return Buffer.from(bytes);
  throw new TypeError(`expected a string or a Uint8Array, but got ${typeof bytes}`);
}

export function encodeKey(key: KeyInput): Key {
  if (typeof key !== 'object' || key instanceof Uint8Array) {
    return { partition: encodeBytes(key), sort: EMPTY, namespace: 'default' };
  }
  checkFields(key, 'partition', 'sort', 'namespace');
  const sort = key.sort === undefined ? EMPTY : encodeBytes(key.sort);
  return { partition: encodeBytes(key.partition), sort, namespace: key.namespace || 'default' };
}

/** @internal */
export function decodeKey({ partition = EMPTY, sort = EMPTY, namespace }: proto.Key = {}): Key {
  return { partition, sort, namespace: namespace || 'default' };
}

/** @internal */
export function decodePage(page: proto.ChangePage = {}): ChangePage {
  const changes = (page.changes ?? []).map((change) => ({
    key: decodeKey(change.key),
    version: change.version ?? 0n,
    value: change.data ?? change.counter,
    expiryMicros: change.expiryMicros ?? 0n,
  }));
  const { cursor = '', watermark = 0n, caughtUp: isCaughtUp = false } = page;
  return { changes, cursor, watermark, isCaughtUp };
}
