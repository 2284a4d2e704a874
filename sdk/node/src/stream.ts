// One Transact stream, which carries all attempts of a transaction.
import { DatabaseError, decodeError, describeError } from './errors.js';
import type { FenceCheck } from './fences.js';
import type { GatewayPool } from './gateways.js';
import * as proto from './generated/gateway.js';
import { type Call, CallError, MAX_MESSAGE_BYTES } from './grpc.js';

/** Lets the gateway time out first, because its error names the cause. */
const DEADLINE_MARGIN_MS = 1000;
/** The stream's timeout applies only after its first request, so a larger one follows an empty one. */
const MAX_FIRST_REQUEST_BYTES = 128 << 10;

/** Unwinds a body, because the gateway has begun another attempt on the same stream. */
export class AttemptAborted extends Error {}

/** A later call with the idempotency key may have reported that the request cannot commit. */
export class CallFenced extends Error {}

/** The stream ended without an answer. */
export class StreamBroken extends Error {}

export class Stream {
  transactionId = '';
  hasEnded = false;
  /** Whether no stream with the idempotency key has committed, or can commit. */
  isSettled = false;
  /** The commit of an earlier request with the same idempotency key. */
  replay: proto.Committed | undefined;
  /** Tells the errors of this stream from those of another that pass through its body. */
  lastFailure: unknown;
  /** Why the call's previous stream broke, which explains a timeout before this one opens. */
  earlierCause = '';
  fenceCheck: FenceCheck | undefined;
  readonly #gateways: GatewayPool;
  readonly #gatewayIndex: number;
  readonly #options: proto.TransactionOptions;
  readonly #deadline: number;
  readonly #observeToken: (token?: string) => void;
  #retryCount = 0;
  #call: Call | undefined;

  constructor(
    gateways: GatewayPool,
    options: proto.TransactionOptions,
    deadline: number,
    observeToken: (token?: string) => void,
  ) {
    this.#gateways = gateways;
    this.#gatewayIndex = gateways.index;
    this.#options = options;
    this.#deadline = deadline;
    this.#observeToken = observeToken;
  }

  /** Returns a response with rows, a commit, a rollback or no result, and otherwise rejects. */
  async sendRequest(request: proto.TransactRequest): Promise<proto.TransactResponse> {
    try {
      return this.#checkResponse(await this.#exchangeMessages(request));
    } catch (error) {
      this.lastFailure = error;
      throw error;
    }
  }

  /** Rolls back an attempt that has not begun to commit. */
  close(): void {
    this.#call?.cancel();
  }

  #checkResponse(response: proto.TransactResponse): proto.TransactResponse {
    const { rows, retry, committed, rolledBack, error } = response;
    this.transactionId = response.transactionId ?? '';
    // Other responses may echo a token of the caller that the cluster has not accepted.
    if (rows || committed) this.#observeToken(response.sessionToken);
    if (this.fenceCheck?.checkResponse(response, this.#retryCount) === false && retry) {
      // A rollback would write a fence, which would stop the next repetition too.
      this.close();
      this.hasEnded = true;
      throw new CallFenced('a call with this key has failed, possibly after this one began');
    }
    if (retry) {
      this.#retryCount++;
      throw new AttemptAborted(`the attempt has aborted with ${retry.reason}, and runs again`);
    }
    if (committed || rolledBack || error) this.hasEnded = true;
    if (rolledBack) this.isSettled = true;
    if (committed?.replayed) {
      this.replay = committed;
      throw new Error('an earlier request with this idempotency key has committed');
    }
    if (!error) return response;
    const failure = decodeError(error);
    // The gateway reports an invalid idempotency key without `settled`, because it can never commit.
    this.isSettled = error.settled || ['INVALID_REQUEST', 'LIMIT_EXCEEDED'].includes(failure.code);
    if (['UNAVAILABLE', 'OUTCOME_UNKNOWN'].includes(failure.code)) {
      this.#gateways.reportTimeout(this.#gatewayIndex);
    }
    throw failure;
  }

  async #exchangeMessages(request: proto.TransactRequest): Promise<proto.TransactResponse> {
    const isFirst = !this.#call;
    request.retryCount = this.#retryCount;
    if (isFirst) {
      // The stream opens only now, because a gateway waits just 10 s for its first request.
      const timeoutMs = Math.floor(this.#deadline - performance.now());
      if (timeoutMs < 1) {
        throw new DatabaseError(
          'UNAVAILABLE',
          this.earlierCause || 'the timeout expired before the first request',
        );
      }
      if (this.fenceCheck?.mayHaveOutlivedFence()) {
        this.hasEnded = true;
        throw new CallFenced('the call is so old that a later use of its key may have expired');
      }
      request.options = { ...this.#options, timeoutMs };
    }
    const message = proto.TransactRequest.encode(request).finish();
    if (message.length > MAX_MESSAGE_BYTES) {
      const reason = `the request has ${message.length} bytes, above ${MAX_MESSAGE_BYTES}`;
      throw new DatabaseError('LIMIT_EXCEEDED', reason);
    }
    if (isFirst && message.length > MAX_FIRST_REQUEST_BYTES && request.writes?.length) {
      this.#checkResponse(await this.#exchangeMessages({}));
      const { options: _options, ...laterRequest } = request;
      return this.#exchangeMessages(laterRequest);
    }
    try {
      const deadline = this.#deadline + DEADLINE_MARGIN_MS;
      this.#call ??= this.#gateways.startCall(this.#gatewayIndex, 'Transact', deadline);
      return proto.TransactResponse.decode(await this.#call.exchangeMessages(message));
    } catch (error) {
      this.hasEnded = true;
      if (isFirst && error instanceof CallError && error.isCertificateRefusal) {
        throw new DatabaseError('PERMISSION_DENIED', error.message);
      }
      if (performance.now() < this.#deadline) this.#gateways.reportBrokenCall(this.#gatewayIndex);
      else this.#gateways.reportTimeout(this.#gatewayIndex);
      throw new StreamBroken(describeError(error));
    }
  }
}
