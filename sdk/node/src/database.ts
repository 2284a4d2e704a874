// The retry loop, and the resolution of unknown outcomes.
import { setTimeout as sleep } from 'node:timers/promises';
import { DatabaseError, decodeError, describeError, type ErrorCode } from './errors.js';
import { FenceCheck, type KnownFences, TOKEN_LENGTH } from './fences.js';
import { GatewayPool } from './gateways.js';
import * as proto from './generated/gateway.js';
import { CallError } from './grpc.js';
import { AttemptAborted, CallFenced, Stream, StreamBroken } from './stream.js';
import { TlsDirectory } from './tls.js';
import { Transaction } from './transaction.js';
import {
  type Bytes,
  type ChangePage,
  checkFields,
  decodePage,
  EMPTY,
  encodeBytes,
  type Feed,
  type IdempotencyKey,
  type IdempotentResult,
} from './types.js';

const MAX_TIMEOUT_MS = 120_000;
const MAX_BACKOFF_MS = 50;
const FEED_POLL_INTERVAL_MS = 100;
const TRANSIENT_CODES: ErrorCode[] = ['UNAVAILABLE', 'OVERLOADED', 'OUTCOME_UNKNOWN'];

export type Body<T> = (transaction: Transaction) => T | Promise<T>;

export interface CallOptions {
  /** For the call with all its attempts. The default is that of the database, or 10,000. */
  timeoutMs?: number;
}

export interface DatabaseOptions extends CallOptions {
  /** Has a client certificate from `intervalkv certificates issue`. */
  tlsDirectory?: string;
}

export interface TransactionOptions extends CallOptions {
  /** A `sessionToken`. The transaction sees all that its session had read or committed. */
  after?: string;
  /** Names the transaction in slow-transaction logs. */
  tag?: string;
}

/** A session over one or more gateways. Use one per process. */
export class Database {
  readonly #gateways: GatewayPool;
  readonly #timeoutMs: number;
  readonly #knownFences: KnownFences = new Map();
  #sessionToken = '';

  private constructor(gateways: GatewayPool, timeoutMs: number) {
    this.#gateways = gateways;
    this.#timeoutMs = timeoutMs;
  }

  /**
   * Checks the TLS directory. The first call connects.
   *
   * @param addresses `host:port`, in an array or separated by commas
   */
  static async open(
    addresses: string | readonly string[] = '127.0.0.1:7300',
    options: DatabaseOptions = {},
  ): Promise<Database> {
    const { tlsDirectory, timeoutMs = 10_000 } = checkFields(options, 'tlsDirectory', 'timeoutMs');
    const list =
      typeof addresses === 'string' ? addresses.split(/[,\s]+/).filter(Boolean) : addresses;
    const tls = tlsDirectory === undefined ? undefined : await TlsDirectory.open(tlsDirectory);
    return new Database(new GatewayPool([...list], tls), checkTimeout(timeoutMs));
  }

  /** Covers all that this session has read or committed. */
  get sessionToken(): string {
    return this.#sessionToken;
  }

  /**
   * Runs `body`, commits its writes, and returns its result. The body can run several times, so it
   * must have no other effect. At most one run commits.
   */
  runTransaction<T>(body: Body<T>, options: TransactionOptions = {}): Promise<T> {
    return this.#runStreams(body, {}, options);
  }

  /** Runs a body that only reads, at one version. It has no conflicts. */
  runSnapshot<T>(body: Body<T>, options: TransactionOptions = {}): Promise<T> {
    return this.#runStreams(body, { snapshot: true }, options);
  }

  /**
   * Commits `body` once for `key`, and returns the result of that commit to each repetition. After
   * OUTCOME_UNKNOWN, repeat the call. After any other error, no call with this key and request has
   * committed, or can commit.
   */
  async runIdempotent(
    key: IdempotencyKey,
    body: Body<Bytes>,
    options: TransactionOptions = {},
  ): Promise<IdempotentResult> {
    const { scope, name, request = EMPTY } = key;
    let deadline: number;
    try {
      checkFields(key, 'scope', 'name', 'request');
      deadline = this.#startCall(options);
    } catch (cause) {
      // An earlier call with the key may have committed.
      const message = `repeat the request "${name}": ${describeError(cause)}`;
      throw new DatabaseError('OUTCOME_UNKNOWN', message, { cause });
    }
    const idempotencyKey = { scope, name, request: encodeBytes(request) };
    const causes: string[] = [];
    const fenceCheck = new FenceCheck(this.#knownFences, scope, name);
    for (;;) {
      const stream = this.#createStream({ idempotencyKey }, options, deadline);
      stream.fenceCheck = fenceCheck;
      try {
        return await commitRequest(stream, body);
      } catch (error) {
        if (stream.replay) {
          const { result: value = EMPTY, version = 0n } = stream.replay;
          return { value, version, isReplayed: true };
        }
        if (stream.isSettled) throw error;
        // The last cause is often only the timeout, so the first one is kept too.
        causes.splice(1, 1, describeError(error));
        const isRefused =
          hasCode(error, 'PERMISSION_DENIED') || stream.lastFailure instanceof CallFenced;
        if (isRefused || !(await this.#waitForRetry(deadline))) {
          const message = `repeat the request "${name}": ${causes.join('; last: ')}`;
          throw new DatabaseError('OUTCOME_UNKNOWN', message, { cause: error });
        }
      } finally {
        stream.close();
      }
    }
  }

  /** Returns whether the transaction has committed. Each DatabaseError has `mayHaveCommitted`. */
  async getOutcome(transactionId: string, options: CallOptions = {}): Promise<boolean> {
    return this.#queryOutcome(transactionId, this.#startCall(options));
  }

  /** Returns the first page of a feed, or the page after a `ChangePage.cursor`. */
  async readChanges(start: Feed | string, options: CallOptions = {}): Promise<ChangePage> {
    if (start === '') throw new RangeError('expected a cursor, but got an empty string');
    const fields =
      typeof start === 'string'
        ? { cursor: start }
        : checkFields(start, 'namespace', 'allNamespaces', 'afterVersion', 'part', 'partCount');
    const request = proto.ReadChangesRequest.encode(fields).finish();
    const deadline = this.#startCall(options);
    const response = await this.#runQuery(
      'ReadChanges',
      request,
      proto.ReadChangesResponse,
      deadline,
    );
    return decodePage(response.page);
  }

  /** Yields pages without end. An empty one still advances the watermark. */
  async *followChanges(
    start: Feed | string,
    options?: CallOptions,
  ): AsyncGenerator<ChangePage, void> {
    for (let position = start; ;) {
      const page = await this.readChanges(position, options);
      yield page;
      position = page.cursor;
      if (page.isCaughtUp) await sleep(FEED_POLL_INTERVAL_MS);
    }
  }

  /** Ends the running calls. Those that are committing fail with OUTCOME_UNKNOWN. */
  close(): void {
    this.#gateways.close();
  }

  /** Opens another stream only if no attempt of the last one has committed, or ever will. */
  async #runStreams<T>(body: Body<T>, mode: proto.TransactionOptions, options: TransactionOptions) {
    const deadline = this.#startCall(options);
    for (let cause = ''; ;) {
      const stream = this.#createStream(mode, options, deadline);
      stream.earlierCause = cause;
      try {
        return await runAttempts(stream, async (transaction) => {
          const result = await transaction.runBody(body);
          if (transaction.hasWrites) await this.#commitAttempt(stream, transaction, options);
          return result;
        });
      } catch (error) {
        if (!(error instanceof StreamBroken && error === stream.lastFailure)) throw error;
        cause = error.message;
        if (!(await this.#waitForRetry(deadline))) {
          throw new DatabaseError('UNAVAILABLE', error.message);
        }
      } finally {
        stream.close();
      }
    }
  }

  async #commitAttempt(stream: Stream, transaction: Transaction, options: CallOptions) {
    // Without the id, the loss of the response could not be resolved.
    if (!stream.transactionId) await transaction.sendRequest({});
    const { transactionId } = stream;
    try {
      await transaction.sendRequest({ commit: {} });
    } catch (error) {
      if (!(error instanceof StreamBroken || hasCode(error, 'OUTCOME_UNKNOWN'))) throw error;
      const deadline = performance.now() + (options.timeoutMs ?? this.#timeoutMs);
      if (await this.#queryOutcome(transactionId, deadline)) return;
      stream.lastFailure = new StreamBroken(describeError(error));
      throw stream.lastFailure;
    }
  }

  async #queryOutcome(transactionId: string, deadline: number): Promise<boolean> {
    try {
      const request = proto.GetOutcomeRequest.encode({ transactionId }).finish();
      const response = await this.#runQuery(
        'GetOutcome',
        request,
        proto.GetOutcomeResponse,
        deadline,
      );
      if (!response.committed && !response.aborted) throw new Error('the response has no result');
      this.#observeToken(response.sessionToken);
      return response.committed !== undefined;
    } catch (cause) {
      // No error of the query says anything about the outcome.
      const code = hasCode(cause, 'OUTCOME_EXPIRED') ? 'OUTCOME_EXPIRED' : 'OUTCOME_UNKNOWN';
      const message = `the outcome of transaction ${transactionId} is unknown: ${describeError(cause)}`;
      throw new DatabaseError(code, message, { transactionId, cause });
    }
  }

  /** Repeats a unary call, on the gateways in turn, until it has a final answer. */
  async #runQuery<R extends { error?: proto.Error }>(
    method: string,
    request: Uint8Array,
    responseType: proto.MessageFns<R>,
    deadline: number,
  ): Promise<R> {
    for (;;) {
      const { index } = this.#gateways;
      let failure: DatabaseError;
      try {
        const data = await this.#gateways.runUnaryCall(index, method, request, deadline);
        const response = responseType.decode(data);
        if (!response.error) return response;
        failure = decodeError(response.error);
      } catch (error) {
        const isRefusal = error instanceof CallError && error.isCertificateRefusal;
        failure = new DatabaseError(
          isRefusal ? 'PERMISSION_DENIED' : 'UNAVAILABLE',
          describeError(error),
        );
      }
      if (!TRANSIENT_CODES.includes(failure.code)) throw failure;
      this.#gateways.reportBrokenCall(index);
      if (!(await this.#waitForRetry(deadline))) throw failure;
    }
  }

  #createStream(
    mode: proto.TransactionOptions,
    { after = '', tag }: TransactionOptions,
    deadline: number,
  ) {
    const sessionToken = after > this.#sessionToken ? after : this.#sessionToken;
    return new Stream(this.#gateways, { ...mode, sessionToken, tag }, deadline, this.#observeToken);
  }

  readonly #observeToken = (token = ''): void => {
    // The suffix names a fence, which it would let the running calls pass.
    if (token > this.#sessionToken) this.#sessionToken = token.slice(0, TOKEN_LENGTH);
  };

  /** Returns the deadline of a new call. */
  #startCall(options: TransactionOptions): number {
    const { timeoutMs = this.#timeoutMs } = checkFields(options, 'timeoutMs', 'after', 'tag');
    if (this.#gateways.isClosed) throw new Error('the database is closed');
    return performance.now() + checkTimeout(timeoutMs);
  }

  async #waitForRetry(deadline: number): Promise<boolean> {
    await sleep(Math.random() * MAX_BACKOFF_MS);
    return !this.#gateways.isClosed && performance.now() < deadline;
  }
}

async function runAttempts<T>(stream: Stream, runAttempt: Body<T>): Promise<T> {
  for (;;) {
    try {
      return await runAttempt(new Transaction(stream));
    } catch (error) {
      if (!isRetry(stream, error)) throw error;
    }
  }
}

/** Rolls back after an error, which settles the request if the gateway answers. */
function commitRequest(stream: Stream, body: Body<Bytes>): Promise<IdempotentResult> {
  return runAttempts(stream, async (transaction) => {
    try {
      const value = encodeBytes(await transaction.runBody(body));
      const { committed } = await transaction.sendRequest({ commit: { result: value } });
      return { value, version: (committed as proto.Committed).version ?? 0n, isReplayed: false };
    } catch (error) {
      if (!isRetry(stream, error) && !stream.hasEnded) await stream.sendRequest({ rollback: {} });
      throw error;
    }
  });
}

function isRetry(stream: Stream, error: unknown): boolean {
  return error instanceof AttemptAborted && error === stream.lastFailure;
}

function hasCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof DatabaseError && error.code === code;
}

function checkTimeout(timeoutMs: number): number {
  if (timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS && typeof timeoutMs === 'number')
    return timeoutMs;
  throw new RangeError(`expected 0 < timeoutMs <= ${MAX_TIMEOUT_MS}, but got ${timeoutMs}`);
}
