// The client side of gRPC, on node:http2. See journal/language-packages.md.
import http2 from 'node:http2';
import { unescape as decodePercents } from 'node:querystring';
import type { SecureContext } from 'node:tls';

export const MAX_MESSAGE_BYTES = 20 << 20;
/** A paused gateway keeps its connections open, and its kernel accepts new ones. */
export const GATEWAY_TIMEOUT_MS = 2000;
const CHECK_INTERVAL_MS = 100;
/** The gateway allows one ping a second. */
const PING_INTERVAL_MS = 1200;
/**
 * A ping waits behind an upload. So each such part of one is followed by empty settings, whose
 * acknowledgement shows that the gateway is reading.
 */
const UPLOAD_PART_BYTES = 32 << 10;
const WINDOW_BYTES = 32 << 20;
const PREFIX_BYTES = 5;
/** PERMISSION_DENIED and UNAUTHENTICATED. A repetition would have the same certificate. */
const CERTIFICATE_REFUSALS = ['7', '16'];

/** The call has ended without a further message. */
export class CallError extends Error {
  readonly isCertificateRefusal: boolean;

  constructor(message: string, status = '') {
    super(message);
    this.isCertificateRefusal = CERTIFICATE_REFUSALS.includes(status);
  }
}

/** One HTTP/2 stream, with at most one pending exchange. */
export class Call {
  readonly deadline: number;
  readonly #address: string;
  readonly #stream: http2.ClientHttp2Stream;
  readonly #onEnd: () => void;
  readonly #messages: Buffer[] = [];
  #chunks: Buffer[] = [];
  #receivedBytes = 0;
  #requiredBytes = PREFIX_BYTES;
  #error: CallError | undefined;
  #wakeCaller: (() => void) | undefined;

  constructor(
    address: string,
    stream: http2.ClientHttp2Stream,
    deadline: number,
    onEnd: () => void,
  ) {
    this.deadline = deadline;
    this.#address = address;
    this.#stream = stream;
    this.#onEnd = onEnd;
    // Trailers can be reported before the data that precedes them.
    let trailers: http2.IncomingHttpHeaders = {};
    const storeTrailers = (headers: http2.IncomingHttpHeaders) => {
      trailers = headers;
    };
    stream.on('response', storeTrailers).on('trailers', storeTrailers);
    stream.on('data', (chunk: Buffer) => this.#handleData(chunk));
    stream.on('error', (error) => this.cancel(error.message));
    const handleEnd = () => {
      if (this.#error) return;
      const status = String(trailers['grpc-status'] ?? '');
      const message = decodePercents(String(trailers['grpc-message'] ?? ''));
      this.cancel(status ? `gRPC status ${status}: ${message}` : 'the stream has closed', status);
    };
    // The error of a connection follows the end of its streams, and names the cause.
    stream.on('end', () => (trailers['grpc-status'] ? handleEnd() : setImmediate(handleEnd)));
    stream.on('close', handleEnd);
  }

  /** Sends `message`, and returns the next message of the gateway. Rejects with a CallError. */
  async exchangeMessages(message: Uint8Array, isLast = false): Promise<Buffer> {
    // An ended call may still have its last message.
    if (!this.#error && this.#stream.writable) {
      const frame = Buffer.allocUnsafe(PREFIX_BYTES + message.length);
      frame.writeUInt32BE(message.length, frame.writeUInt8(0));
      frame.set(message, PREFIX_BYTES);
      this.#writeParts(frame, isLast);
    }
    if (this.#messages.length === 0 && !this.#error) {
      await new Promise<void>((resolve) => {
        this.#wakeCaller = resolve;
      });
    }
    const response = this.#messages.shift();
    if (!response) throw this.#error;
    return response;
  }

  /** Ends the call. Without a reason, nothing waits for it. */
  cancel(reason?: string, status?: string): void {
    if (this.#error) return;
    this.#error = reason ? new CallError(`${this.#address}: ${reason}`, status) : CANCELLED;
    // Unlike `close`, this resets the stream without waiting for unsent data.
    this.#stream.destroy();
    this.#onEnd();
    this.#wakeCaller?.();
  }

  /** The gateway answers only a whole request or ends the stream, so no other request overtakes. */
  #writeParts(bytes: Buffer, isLast: boolean): void {
    if (bytes.length > UPLOAD_PART_BYTES) {
      this.#stream.write(bytes.subarray(0, UPLOAD_PART_BYTES), (error) => {
        const { session } = this.#stream;
        if (error || !session || session.destroyed || !this.#stream.writable) return;
        session.settings({});
        this.#writeParts(bytes.subarray(UPLOAD_PART_BYTES), isLast);
      });
    } else if (isLast) {
      this.#stream.end(bytes);
    } else {
      this.#stream.write(bytes);
    }
  }

  #handleData(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#receivedBytes += chunk.length;
    while (this.#receivedBytes >= this.#requiredBytes) {
      const buffer =
        this.#chunks.length === 1 ? (this.#chunks[0] as Buffer) : Buffer.concat(this.#chunks);
      const length = buffer.readUInt32BE(1);
      if (buffer[0] !== 0 || length > MAX_MESSAGE_BYTES) {
        this.cancel(`a message of ${length} bytes is compressed or too large`);
        return;
      }
      const end = PREFIX_BYTES + length;
      if (buffer.length < end) {
        this.#chunks = [buffer];
        this.#requiredBytes = end;
        return;
      }
      this.#messages.push(buffer.subarray(PREFIX_BYTES, end));
      this.#chunks = buffer.length === end ? [] : [buffer.subarray(end)];
      this.#receivedBytes -= end;
      this.#requiredBytes = PREFIX_BYTES;
      this.#wakeCaller?.();
    }
  }
}

/** Shared, because the stack trace of an error costs as much as a request. */
const CANCELLED = new CallError('the call was cancelled');

/** A connection that accepts calls at once. It keeps the process alive only while it has some. */
export class Connection {
  readonly #address: string;
  readonly #session: http2.ClientHttp2Session;
  readonly #calls = new Set<Call>();
  #timer: NodeJS.Timeout | undefined;
  /** Counts checks and not time, so that a blocked event loop is no evidence against the gateway. */
  #quietCheckCount = PING_INTERVAL_MS / CHECK_INTERVAL_MS;
  #lastBytesRead = 0;
  #isDraining = false;

  constructor(address: string, secureContext: SecureContext | undefined, onClose: () => void) {
    this.#address = address;
    const options = {
      secureContext,
      // Flow control bounds the parts of uploads in flight. The default of 10 would end the session.
      maxOutstandingSettings: 1 << 20,
      // The default of 10 MB would refuse further streams during a large write.
      maxSessionMemory: 1 << 20,
      settings: { enablePush: false, initialWindowSize: WINDOW_BYTES, maxFrameSize: 1 << 20 },
    };
    const session = http2.connect(`${secureContext ? 'https' : 'http'}://${address}`, options);
    this.#session = session;
    session.unref();
    session.on('connect', () => session.destroyed || session.setLocalWindowSize(WINDOW_BYTES));
    session.on('error', (error) => this.close(error.message));
    session.on('close', () => {
      this.close('the gateway closed the connection');
      onClose();
    });
  }

  get isUsable(): boolean {
    return !this.#isDraining && !this.#session.closed && !this.#session.destroyed;
  }

  startCall(path: string, deadline: number): Call {
    const headers = {
      ':method': 'POST',
      ':path': path,
      'content-type': 'application/grpc',
      te: 'trailers',
    };
    const stream = this.#session.request(headers);
    const call = new Call(this.#address, stream, deadline, () => {
      this.#calls.delete(call);
      if (this.#calls.size > 0) return;
      this.#timer?.unref();
      if (this.#isDraining) this.#session.destroy();
    });
    stream.on('error', (error: NodeJS.ErrnoException) => {
      if (error.code === 'ERR_HTTP2_OUT_OF_STREAMS') this.drain();
    });
    this.#calls.add(call);
    this.#timer ??= setInterval(() => this.#checkTimeouts(), CHECK_INTERVAL_MS);
    this.#timer.ref();
    return call;
  }

  /** Closes the connection after its last call. */
  drain(): void {
    this.#isDraining = true;
    if (this.#calls.size === 0) this.#session.destroy();
  }

  close(reason: string): void {
    for (const call of this.#calls) call.cancel(reason);
    this.#session.destroy();
  }

  #checkTimeouts(): void {
    const now = performance.now();
    for (const call of this.#calls) {
      if (call.deadline < now) call.cancel('no answer before the timeout');
    }
    if (this.#calls.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      return;
    }
    // After a GOAWAY, Node.js sends no ping, so only the deadlines detect a pause.
    if (this.#session.closed || this.#session.destroyed) return;
    const { bytesRead } = this.#session.socket;
    this.#quietCheckCount = bytesRead > this.#lastBytesRead ? 0 : this.#quietCheckCount + 1;
    this.#lastBytesRead = bytesRead;
    const quietMs = this.#quietCheckCount * CHECK_INTERVAL_MS;
    if (quietMs === PING_INTERVAL_MS) {
      this.#session.ping(() => {});
    } else if (quietMs > PING_INTERVAL_MS + GATEWAY_TIMEOUT_MS) {
      this.close(`no answer for ${GATEWAY_TIMEOUT_MS} ms`);
    }
  }
}
