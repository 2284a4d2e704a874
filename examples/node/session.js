// A session over one or more gateways, with the retry loop and the handling of unknown outcomes.
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';

const PROTO_PATH = fileURLToPath(new URL('gateway.proto', import.meta.url));
const { Gateway } = grpc.loadPackageDefinition(
  protoLoader.loadSync(PROTO_PATH, { longs: String, enums: String, oneofs: true, arrays: true }),
).intervalkv.v1;

// A paused gateway keeps its connections open, and its kernel accepts new ones.
const GATEWAY_TIMEOUT_MS = 2000;
const CHANNEL_OPTIONS = {
  // The gateway allows one ping a second.
  'grpc.keepalive_time_ms': 1200,
  'grpc.keepalive_timeout_ms': GATEWAY_TIMEOUT_MS,
  'grpc.max_receive_message_length': 20 * 1024 * 1024,
  'grpc.max_reconnect_backoff_ms': 1000,
};
const BACKOFF_MS = 50;
// Lets the gateway time out first, because its error names the cause.
const DEADLINE_MARGIN_MS = 1000;

/** `code` is an `Error.Code` of gateway.proto. Only OUTCOME_UNKNOWN may have written. */
export class DatabaseError extends Error {
  constructor({ code, message, key }, transactionId) {
    super(`${code}: ${message}`);
    Object.assign(this, { code, key, transactionId });
  }
}

/** The gateway has begun another attempt on the same stream. */
class AttemptAborted extends Error {}

/** The stream ended without an answer. */
class StreamBroken extends Error {}

/** One attempt. Await each read before the next one, and do not catch its errors. */
class Transaction {
  id = '';
  hasWrites = false;
  #writes = [];
  #sendRequest;

  constructor(sendRequest) {
    this.#sendRequest = sendRequest;
  }

  /** Returns a Buffer for each key, or undefined for an absent key. */
  async getAllForUpdate(keys) {
    const response = await this.#sendOperation({ read: { updateKeys: keys.map(encodeKey) } });
    return response.rows.rows.map((row) => row.data);
  }

  /** Sent with the next read or with the commit. */
  put(key, value) {
    this.#writes.push({ key: encodeKey(key), put: Buffer.from(value) });
    this.hasWrites = true;
  }

  /** Obtains the id if no read has supplied it, so that a lost commit response can be resolved. */
  async fetchId() {
    if (!this.id) await this.#sendOperation({});
  }

  async commit() {
    await this.#sendOperation({ commit: {} });
  }

  async #sendOperation(operation) {
    const response = await this.#sendRequest({ writes: this.#writes.splice(0), ...operation });
    this.id = response.transactionId;
    return response;
  }
}

function createCredentials(tlsDirectory) {
  if (!tlsDirectory) {
    return grpc.credentials.createInsecure();
  }
  const files = ['ca.crt', 'tls.key', 'tls.crt'];
  return grpc.credentials.createSsl(...files.map((name) => readFileSync(join(tlsDirectory, name))));
}

/** Cancels `call` while its gateway does not complete a connection, which no keepalive detects. */
function limitConnectTime(gateway, call) {
  const timer = setInterval(() => {
    const state = gateway.getChannel().getConnectivityState(false);
    if (state === grpc.connectivityState.CONNECTING) call.cancel();
  }, GATEWAY_TIMEOUT_MS);
  call.on('status', () => clearInterval(timer));
}

export class Session {
  /** Orders this session's transactions, whichever gateway runs them. */
  token = '';
  #gateways;
  #gatewayIndex = 0;
  #timeoutMs;
  #onResolution;

  /**
   * `onResolution(transactionId, isCommitted)` reports each unknown outcome that was resolved.
   * `tlsDirectory` holds a client certificate from `intervalkv certificates issue`.
   */
  constructor(addresses, { timeoutMs = 10_000, onResolution = () => {}, tlsDirectory } = {}) {
    const credentials = createCredentials(tlsDirectory);
    this.#gateways = addresses.map((address) => new Gateway(address, credentials, CHANNEL_OPTIONS));
    this.#timeoutMs = timeoutMs;
    this.#onResolution = onResolution;
  }

  /**
   * Runs `body`, commits, and returns the body's value. The body may run several times, so it must
   * have no effects outside the transaction. At most one attempt commits.
   */
  async runTransaction(body) {
    const deadline = Date.now() + this.#timeoutMs;
    for (;;) {
      const gatewayIndex = this.#gatewayIndex;
      try {
        return await this.#runStream(this.#gateways[gatewayIndex], body, deadline);
      } catch (error) {
        if (!(error instanceof StreamBroken)) throw error;
        await this.#failOver(gatewayIndex);
        if (Date.now() >= deadline) {
          throw new DatabaseError({ code: 'UNAVAILABLE', message: error.message });
        }
      }
    }
  }

  /** Returns whether the attempt committed. Throws OUTCOME_UNKNOWN if no gateway can tell in time. */
  async resolveOutcome(transactionId) {
    const deadline = Date.now() + this.#timeoutMs;
    for (;;) {
      const gatewayIndex = this.#gatewayIndex;
      const gateway = this.#gateways[gatewayIndex];
      const response = await new Promise((resolve) => {
        const call = gateway.getOutcome({ transactionId }, { deadline }, (error, result) =>
          resolve(result ?? { error }),
        );
        limitConnectTime(gateway, call);
      });
      if (!response.error) {
        this.#advanceToken(response.sessionToken);
        this.#onResolution(transactionId, response.result === 'committed');
        return response.result === 'committed';
      }
      await this.#failOver(gatewayIndex);
      if (Date.now() >= deadline) {
        const message = `transaction ${transactionId}: ${response.error.message}`;
        throw new DatabaseError({ code: 'OUTCOME_UNKNOWN', message }, transactionId);
      }
    }
  }

  close() {
    this.#gateways.forEach((gateway) => gateway.close());
  }

  /** Throws StreamBroken only if no attempt of the stream has committed, or ever will. */
  async #runStream(gateway, body, deadline) {
    const stream = gateway.transact({ deadline: deadline + DEADLINE_MARGIN_MS });
    limitConnectTime(gateway, stream);
    // The iterator reports errors too, but only while a response is awaited.
    stream.on('error', () => {});
    const responses = stream[Symbol.asyncIterator]();
    let options = { timeoutMs: Math.max(1, deadline - Date.now()), sessionToken: this.token };
    try {
      for (let retryCount = 0; ; retryCount++) {
        const transaction = new Transaction((request) => {
          stream.write({ options, retryCount, ...request });
          options = undefined;
          return this.#readResponse(responses);
        });
        try {
          const value = await body(transaction);
          if (transaction.hasWrites) await this.#commitAttempt(transaction);
          return value;
        } catch (error) {
          if (!(error instanceof AttemptAborted)) throw error;
        }
      }
    } finally {
      stream.end(); // Rolls back an attempt that has not committed.
    }
  }

  async #commitAttempt(transaction) {
    await transaction.fetchId();
    try {
      await transaction.commit();
    } catch (error) {
      if (!(error instanceof StreamBroken || error.code === 'OUTCOME_UNKNOWN')) throw error;
      if (!(await this.resolveOutcome(transaction.id))) throw new StreamBroken(error.message);
    }
  }

  async #readResponse(responses) {
    const { value: response, done } = await responses.next().catch((error) => {
      throw new StreamBroken(error.message);
    });
    if (done) throw new StreamBroken('the gateway ended the stream');
    this.#advanceToken(response.sessionToken);
    if (response.result === 'retry') throw new AttemptAborted(response.retry.reason);
    if (response.result === 'error') throw new DatabaseError(response.error, response.transactionId);
    return response;
  }

  #advanceToken(token) {
    if (token > this.token) this.token = token;
  }

  async #failOver(failedIndex) {
    this.#gatewayIndex = (failedIndex + 1) % this.#gateways.length;
    await sleep(Math.random() * BACKOFF_MS);
  }
}

function encodeKey(partition) {
  return { partition: Buffer.from(partition) };
}
