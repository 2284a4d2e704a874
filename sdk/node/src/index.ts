// Serializable transactions on IntervalKV, through its gRPC gateway. See docs/packages.md.
export {
  type Body,
  type CallOptions,
  Database,
  type DatabaseOptions,
  type TransactionOptions,
} from './database.js';
export { DatabaseError, type ErrorCode } from './errors.js';
export type { ReadOptions, ScanOptions, Transaction } from './transaction.js';
export type {
  Bytes,
  Change,
  ChangePage,
  Feed,
  IdempotencyKey,
  IdempotentResult,
  Key,
  KeyInput,
  Row,
  Value,
} from './types.js';
