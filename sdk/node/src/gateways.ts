// The connections to the gateways, and the choice of the gateway that new calls use.
import { randomUUID } from 'node:crypto';
import type { SecureContext } from 'node:tls';
import * as proto from './generated/gateway.js';
import { type Call, CallError, Connection, GATEWAY_TIMEOUT_MS } from './grpc.js';
import type { TlsDirectory } from './tls.js';
import { encodeKey } from './types.js';

const SERVICE_PATH = '/intervalkv.v1.Gateway/';

export class GatewayPool {
  /** Selects the gateway of new calls. */
  index = 0;
  isClosed = false;
  readonly #addresses: readonly string[];
  readonly #tls: TlsDirectory | undefined;
  readonly #connectionsByIndex = new Map<number, Connection>();
  /** Also has those that are draining. */
  readonly #openConnections = new Set<Connection>();
  readonly #failedIndexes = new Set<number>();
  #context: SecureContext | undefined;
  #isProbing = false;

  constructor(addresses: readonly string[], tls: TlsDirectory | undefined) {
    if (addresses.length === 0) throw new RangeError('expected at least one gateway address');
    for (const address of addresses) {
      if (!/^[^/@?#]+:[1-9]\d*$/.test(address) || !URL.canParse(`http://${address}`)) {
        throw new RangeError(`expected an address of the form host:port, but got "${address}"`);
      }
    }
    this.#addresses = addresses;
    this.#tls = tls;
  }

  /** Throws a CallError if the pool is closed. */
  startCall(index: number, method: string, deadline: number): Call {
    if (this.isClosed) throw new CallError('the database is closed');
    const context = this.#tls?.getContext();
    if (context !== this.#context) {
      this.#context = context;
      for (const connection of this.#openConnections) connection.drain();
    }
    const present = this.#connectionsByIndex.get(index);
    const connection = present?.isUsable ? present : this.#openConnection(index);
    return connection.startCall(SERVICE_PATH + method, deadline);
  }

  async runUnaryCall(index: number, method: string, request: Uint8Array, deadline: number) {
    const call = this.startCall(index, method, deadline);
    try {
      return await call.exchangeMessages(request, true);
    } finally {
      call.cancel();
    }
  }

  reportBrokenCall(index: number): void {
    this.#failedIndexes.add(index);
    if (this.index === index) this.index = (index + 1) % this.#addresses.length;
  }

  /**
   * Leaves a gateway that may have lost its link to the cluster. A slow body or an unavailable shard
   * causes the same errors, so a gateway that has failed before must first pass a probe.
   */
  reportTimeout(index: number): void {
    this.#failedIndexes.add(index);
    if (this.index !== index) return;
    const count = this.#addresses.length;
    const others = Array.from({ length: count - 1 }, (_, offset) => (index + offset + 1) % count);
    const unused = others.find((other) => !this.#failedIndexes.has(other));
    if (unused !== undefined) this.index = unused;
    else if (!this.#isProbing) void this.#selectWorkingGateway(index, others);
  }

  close(): void {
    this.isClosed = true;
    for (const connection of this.#openConnections) connection.close('the database is closed');
  }

  #openConnection(index: number): Connection {
    const connection = new Connection(this.#addresses[index] as string, this.#context, () =>
      this.#openConnections.delete(connection),
    );
    this.#connectionsByIndex.set(index, connection);
    this.#openConnections.add(connection);
    return connection;
  }

  async #selectWorkingGateway(failedIndex: number, candidates: number[]): Promise<void> {
    this.#isProbing = true;
    for (const index of candidates) {
      if ((await this.#readRandomKey(index).catch(() => false)) && this.index === failedIndex) {
        this.index = index;
        break;
      }
    }
    this.#isProbing = false;
  }

  async #readRandomKey(index: number): Promise<boolean> {
    const request = proto.TransactRequest.encode({ read: { keys: [encodeKey(randomUUID())] } });
    const deadline = performance.now() + GATEWAY_TIMEOUT_MS;
    const data = await this.runUnaryCall(index, 'Transact', request.finish(), deadline);
    const { rows, error } = proto.TransactResponse.decode(data);
    // A denial also comes from a node.
    return rows !== undefined || error?.code === proto.Error_Code.PERMISSION_DENIED;
  }
}
