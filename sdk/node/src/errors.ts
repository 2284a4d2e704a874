import * as proto from './generated/gateway.js';
import { decodeKey, type Key } from './types.js';

/** The name of an `Error.Code` of gateway.proto. */
export type ErrorCode = Exclude<keyof typeof proto.Error_Code, 'CODE_UNSPECIFIED' | 'UNRECOGNIZED'>;

/** A call has failed. It has written nothing, unless `mayHaveCommitted` is set. */
export class DatabaseError extends Error {
  override readonly name = 'DatabaseError';
  readonly code: ErrorCode;
  /** The key that caused the error. */
  readonly key: Key | undefined;
  /** For `getOutcome`. A request with an idempotency key has none, and is repeated instead. */
  readonly transactionId: string | undefined;

  constructor(
    code: ErrorCode,
    message: string,
    details: { key?: Key; transactionId?: string; cause?: unknown } = {},
  ) {
    super(message, details);
    this.code = code;
    this.key = details.key;
    this.transactionId = details.transactionId;
  }

  get mayHaveCommitted(): boolean {
    return this.code === 'OUTCOME_UNKNOWN' || this.code === 'OUTCOME_EXPIRED';
  }
}

/** @internal */
export function decodeError(error: proto.Error): DatabaseError {
  // A later gateway may send a code that this build does not know.
  const code = ((error.code && proto.Error_Code[error.code]) || 'FAILED') as ErrorCode;
  return new DatabaseError(code, error.message ?? '', { key: error.key && decodeKey(error.key) });
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
