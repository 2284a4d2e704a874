// A session over one or more gateways, with the retry loop and the handling of unknown outcomes.
import { randomUUID, X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { isDeepStrictEqual } from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';

const PROTO_PATH = fileURLToPath(new URL('gateway.proto', import.meta.url));
const { Gateway } = grpc.loadPackageDefinition(
  protoLoader.loadSync(PROTO_PATH, { longs: String, enums: String, oneofs: true, arrays: true }),
).intervalkv.v1;

// A paused gateway keeps its connections open, and its kernel accepts new ones.
const GATEWAY_TIMEOUT_MS = 2000;
const PROBE_INTERVAL_MS = 1200;
// No keepalive pings: after a GOAWAY, grpc-js fails to send one, and then drops the running calls.
const CHANNEL_OPTIONS = {
  // A new channel must not reuse the connection of the one that it replaces.
  'grpc.use_local_subchannel_pool': 1,
  'grpc.max_receive_message_length': 20 * 1024 * 1024,
  'grpc.max_reconnect_backoff_ms': 1000,
};
// The gateway sends these before it starts a call, and a repetition has the same certificate.
const CERTIFICATE_REFUSALS = [grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED];
const { IDLE, CONNECTING, TRANSIENT_FAILURE } = grpc.connectivityState;
const UNCONNECTED_STATES = [IDLE, CONNECTING, TRANSIENT_FAILURE];
const PEM_CERTIFICATE = /-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g;
// The OIDs of clientAuth and anyExtendedKeyUsage.
const CLIENT_KEY_USAGES = ['1.3.6.1.5.5.7.3.2', '2.5.29.37.0'];
const CLIENT_ROLE = /^OU=(client|proxy|administrator|node)$/;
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

  /** Returns for each key a Buffer, a BigInt if it is a counter, or undefined if it is absent. */
  async getAllForUpdate(keys) {
    const response = await this.#sendOperation({ read: { updateKeys: keys.map(encodeKey) } });
    return response.rows.rows.map((row) => (row.value === 'counter' ? BigInt(row.counter) : row.data));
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

/** Returns a function that returns the credentials of the latest valid content of `tlsDirectory`. */
function createCredentialsLoader(tlsDirectory) {
  if (!tlsDirectory) {
    const credentials = grpc.credentials.createInsecure();
    return () => credentials;
  }
  const readFiles = () =>
    ['ca.crt', 'tls.key', 'tls.crt'].map((name) => readFileSync(join(tlsDirectory, name)));
  let contents = readFiles();
  let credentials = grpc.credentials.createSsl(...contents);
  return () => {
    try {
      const newContents = readFiles();
      if (!isDeepStrictEqual(newContents, contents) && isChainValid(newContents)) {
        credentials = grpc.credentials.createSsl(...newContents);
        contents = newContents;
      }
    } catch {
      // A file may be incomplete while it is copied. The previous credentials stay in use.
    }
    return credentials;
  };
}

/** Returns whether the chain authenticates a caller at this time. createSsl does not check that. */
export function isChainValid([authorities, , certificateChain]) {
  const parseCertificates = (pem) =>
    [...String(pem).matchAll(PEM_CERTIFICATE)].map(([text]) => new X509Certificate(text));
  const isCurrent = ({ validFrom, validTo }) =>
    Date.parse(validFrom) <= Date.now() && Date.now() <= Date.parse(validTo);
  const [holder, ...intermediates] = parseCertificates(certificateChain);
  if (!holder || !isCurrent(holder) || !hasClientRole(holder)) return false;
  if (holder.keyUsage?.every((usage) => !CLIENT_KEY_USAGES.includes(usage))) return false;
  const issuers = new Set(parseCertificates(authorities).filter(isCurrent));
  // The loop also visits the issuers that it adds, so the intermediates may have any order.
  for (const { publicKey } of issuers) {
    if (holder.verify(publicKey)) return true;
    for (const candidate of intermediates.filter(isCurrent)) {
      if (candidate.ca && candidate.verify(publicKey)) issuers.add(candidate);
    }
  }
  return false;
}

/** Like a gateway, this reads only the alphabetically first attribute of a multi-valued RDN. */
function hasClientRole({ subject }) {
  const attributes = subject.split('\n').map((rdn) => rdn.split(' + ').sort()[0]);
  const units = attributes.filter((attribute) => attribute.startsWith('OU='));
  return units.length === 1 && CLIENT_ROLE.test(units[0]);
}

/** The channel to one gateway. Cancels its calls if the gateway stops answering. */
class GatewayChannel {
  hasFailed = false;
  #address;
  #loadCredentials;
  #credentials;
  #client;
  #calls = new Set();
  #isProbing = false;
  #clusterProbe;
  #timer = setInterval(() => this.#probeGateway(), PROBE_INTERVAL_MS).unref();

  constructor(address, loadCredentials) {
    this.#address = address;
    this.#loadCredentials = loadCredentials;
    this.#replaceClient();
  }

  /** Returns the call that `starter` creates with the gRPC client. */
  startCall(starter) {
    const state = this.#client.getChannel().getConnectivityState(false);
    if (UNCONNECTED_STATES.includes(state) && this.#loadCredentials() !== this.#credentials) {
      this.#replaceClient();
    }
    const call = starter(this.#client);
    this.#calls.add(call);
    call.on('status', () => this.#calls.delete(call));
    return call;
  }

  /** Returns a `Transact` stream and the iterator of its responses. */
  openStream(deadline) {
    const stream = this.startCall((client) => client.transact({ deadline }));
    // The iterator reports errors too, but only while a response is awaited.
    stream.on('error', () => {});
    return { stream, responses: stream[Symbol.asyncIterator]() };
  }

  /** Returns whether the gateway can read a key. Concurrent callers share one read. */
  probeCluster() {
    this.#clusterProbe ??= this.#readRandomKey()
      .catch(() => false)
      .finally(() => (this.#clusterProbe = undefined));
    return this.#clusterProbe;
  }

  close() {
    clearInterval(this.#timer);
    this.#calls.clear();
    this.#client.close();
  }

  async #readRandomKey() {
    const { stream, responses } = this.openStream(Date.now() + GATEWAY_TIMEOUT_MS);
    stream.end({ read: { keys: [encodeKey(randomUUID())] } });
    return (await responses.next()).value?.result === 'rows';
  }

  /** A gateway refuses the empty query at once, also while it is overloaded or shuts down. */
  #probeGateway() {
    if (this.#calls.size === 0 || this.#isProbing) return;
    this.#isProbing = true;
    this.#client.getOutcome({}, { deadline: Date.now() + GATEWAY_TIMEOUT_MS }, (error) => {
      this.#isProbing = false;
      if (error?.code !== grpc.status.DEADLINE_EXCEEDED || this.#calls.size === 0) return;
      this.#calls.forEach((call) => call.cancel());
      this.#replaceClient();
    });
  }

  /** Calls that the previous client has sent continue. */
  #replaceClient() {
    this.#client?.close();
    this.#credentials = this.#loadCredentials();
    this.#client = new Gateway(this.#address, this.#credentials, CHANNEL_OPTIONS);
  }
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
    const loadCredentials = createCredentialsLoader(tlsDirectory);
    this.#gateways = addresses.map((address) => new GatewayChannel(address, loadCredentials));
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
        return await this.#runStream(gatewayIndex, body, deadline);
      } catch (error) {
        if (!(error instanceof StreamBroken)) throw error;
        if (Date.now() < deadline) await this.#failOver(gatewayIndex);
        else await this.#handleTimeout(gatewayIndex);
        if (CERTIFICATE_REFUSALS.includes(error.cause?.code)) {
          throw new DatabaseError({ code: 'FAILED', message: error.message });
        }
        if (Date.now() >= deadline) {
          throw new DatabaseError({ code: 'UNAVAILABLE', message: error.message });
        }
      }
    }
  }

  /** Returns whether the attempt committed. Any failure, also after `close`, is OUTCOME_UNKNOWN. */
  async resolveOutcome(transactionId) {
    try {
      return await this.#queryOutcome(transactionId);
    } catch (error) {
      const message = `transaction ${transactionId}: ${error?.message}`;
      throw new DatabaseError({ code: 'OUTCOME_UNKNOWN', message }, transactionId);
    }
  }

  close() {
    this.#gateways.forEach((gateway) => gateway.close());
  }

  async #queryOutcome(transactionId) {
    const deadline = Date.now() + this.#timeoutMs;
    for (;;) {
      const gatewayIndex = this.#gatewayIndex;
      const gateway = this.#gateways[gatewayIndex];
      const response = await new Promise((resolve) => {
        gateway.startCall((client) =>
          client.getOutcome({ transactionId }, { deadline }, (error, result) =>
            resolve(result ?? { error }),
          ),
        );
      });
      if (!response.error) {
        this.#advanceToken(response.sessionToken);
        this.#onResolution(transactionId, response.result === 'committed');
        return response.result === 'committed';
      }
      await this.#failOver(gatewayIndex);
      if (Date.now() >= deadline) throw new Error(response.error.message);
    }
  }

  /** Throws StreamBroken only if no attempt of the stream has committed, or ever will. */
  async #runStream(gatewayIndex, body, deadline) {
    let call; // Opened by the first request, because a gateway waits only 10 s for that.
    try {
      for (let retryCount = 0; ; retryCount++) {
        const transaction = new Transaction((request) => {
          const options = call ? undefined : this.#createOptions(deadline);
          call ??= this.#gateways[gatewayIndex].openStream(deadline + DEADLINE_MARGIN_MS);
          call.stream.write({ options, retryCount, ...request });
          return this.#readResponse(gatewayIndex, call.responses);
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
      call?.stream.end(); // Rolls back an attempt that has not committed.
    }
  }

  #createOptions(deadline) {
    const timeoutMs = deadline - Date.now();
    if (timeoutMs >= 1) return { timeoutMs, sessionToken: this.token };
    const message = `the timeout of ${this.#timeoutMs} ms expired before the first request`;
    throw new DatabaseError({ code: 'UNAVAILABLE', message });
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

  async #readResponse(gatewayIndex, responses) {
    const { value: response, done } = await responses.next().catch((error) => {
      throw new StreamBroken(error.message, { cause: error });
    });
    if (done) throw new StreamBroken('the gateway ended the stream');
    this.#advanceToken(response.sessionToken);
    if (response.result === 'retry') throw new AttemptAborted(response.retry.reason);
    if (response.result !== 'error') return response;
    if (response.error.code === 'OUTCOME_UNKNOWN') await this.#selectGateway(gatewayIndex);
    if (response.error.code === 'UNAVAILABLE') await this.#handleTimeout(gatewayIndex);
    throw new DatabaseError(response.error, response.transactionId);
  }

  #advanceToken(token) {
    if (token > this.token) this.token = token;
  }

  /**
   * Leaves a gateway that may have lost its link to the cluster. A slow body or an unavailable shard
   * causes the same errors, so a gateway that has failed before must first pass a probe.
   */
  async #selectGateway(failedIndex) {
    this.#gateways[failedIndex].hasFailed = true;
    for (let offset = 1; offset < this.#gateways.length; offset++) {
      if (this.#gatewayIndex !== failedIndex) return;
      const index = (failedIndex + offset) % this.#gateways.length;
      const gateway = this.#gateways[index];
      const isUsable = !gateway.hasFailed || (await gateway.probeCluster());
      if (isUsable && this.#gatewayIndex === failedIndex) this.#gatewayIndex = index;
    }
  }

  /** Slow probes continue in the background, because the caller's timeout has expired. */
  async #handleTimeout(failedIndex) {
    await Promise.race([this.#selectGateway(failedIndex), sleep(BACKOFF_MS)]);
  }

  async #failOver(failedIndex) {
    this.#gateways[failedIndex].hasFailed = true;
    if (this.#gatewayIndex === failedIndex) {
      this.#gatewayIndex = (failedIndex + 1) % this.#gateways.length;
    }
    await sleep(Math.random() * BACKOFF_MS);
  }
}

function encodeKey(partition) {
  return { partition: Buffer.from(partition) };
}
