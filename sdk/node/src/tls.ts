// The credentials of a TLS directory, which follow the renewal of its files.
import type { X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { duplexPair } from 'node:stream';
import tls from 'node:tls';
import { isDeepStrictEqual } from 'node:util';
import { describeError } from './errors.js';

const CHECK_INTERVAL_MS = 1000;
const CLIENT_ROLE = /^OU=(client|proxy|administrator|node)$/;
// The DER form of a key usage extension whose first bit, digitalSignature, is clear. OpenSSL accepts
// keyAgreement instead, but a gateway does not.
const USAGE_WITHOUT_SIGNATURE = /^(..)*0603551d0f(0101..)?04..03....[0-7]/;

interface Files {
  ca: Buffer;
  key: Buffer;
  cert: Buffer;
}

export class TlsDirectory {
  readonly #path: string;
  #files: Files;
  #context: tls.SecureContext;
  #nextCheckTime = performance.now() + CHECK_INTERVAL_MS;

  private constructor(path: string, files: Files, context: tls.SecureContext) {
    this.#path = path;
    this.#files = files;
    this.#context = context;
  }

  /** Rejects if the files do not authenticate a caller. */
  static async open(path: string): Promise<TlsDirectory> {
    try {
      const files = await readFiles(path);
      return new TlsDirectory(path, files, await createCheckedContext(files));
    } catch (cause) {
      throw new Error(`${path} has no usable client certificate: ${describeError(cause)}`, {
        cause,
      });
    }
  }

  /** Returns that of the latest valid content, and checks the files in the background. */
  getContext(): tls.SecureContext {
    if (performance.now() >= this.#nextCheckTime) {
      this.#nextCheckTime = Number.POSITIVE_INFINITY;
      void this.#reloadFiles();
    }
    return this.#context;
  }

  async #reloadFiles(): Promise<void> {
    try {
      const files = await readFiles(this.#path);
      if (!isDeepStrictEqual(files, this.#files)) {
        this.#context = await createCheckedContext(files);
        this.#files = files;
      }
    } catch {
      // The files may be incomplete during a copy. The previous context stays in use.
    }
    this.#nextCheckTime = performance.now() + CHECK_INTERVAL_MS;
  }
}

async function readFiles(path: string): Promise<Files> {
  const read = (name: string) => readFile(join(path, name));
  return { ca: await read('ca.crt'), key: await read('tls.key'), cert: await read('tls.crt') };
}

/** Lets OpenSSL verify the chain as a gateway would, in a handshake without a socket. */
async function createCheckedContext(files: Files): Promise<tls.SecureContext> {
  // As in Java, each certificate of ca.crt is trusted, also an intermediate one.
  const options = { ...files, minVersion: 'TLSv1.3', allowPartialTrustChain: true } as const;
  const secureContext = tls.createSecureContext(options);
  const server = tls.createServer({ ...options, requestCert: true, rejectUnauthorized: false });
  // A server ignores allowPartialTrustChain, except in a context that the client selects by name.
  const servername = 'localhost';
  server.addContext(servername, secureContext);
  const [clientSide, serverSide] = duplexPair();
  server.on('tlsClientError', (error) => server.emit('error', error));
  server.emit('connection', serverSide);
  const client = tls.connect({
    socket: clientSide,
    servername,
    secureContext,
    rejectUnauthorized: false,
  });
  client.on('error', () => serverSide.destroy());
  try {
    const [peer] = (await once(server, 'secureConnection')) as [tls.TLSSocket];
    if (!peer.authorized) throw new Error(String(peer.authorizationError));
    checkHolder(peer.getPeerX509Certificate());
    return secureContext;
  } finally {
    client.destroy();
    serverSide.destroy();
  }
}

function checkHolder(certificate: X509Certificate | undefined): void {
  if (!certificate || USAGE_WITHOUT_SIGNATURE.test(certificate.raw.toString('hex'))) {
    throw new Error('the certificate lacks the key usage digitalSignature');
  }
  // A gateway reads only the alphabetically first attribute of a multi-valued name.
  const attributes = certificate.subject.split('\n').map((name) => name.split(' + ').sort()[0]);
  const units = attributes.filter((attribute) => attribute?.startsWith('OU='));
  if (units.length !== 1 || !CLIENT_ROLE.test(units[0] ?? '')) {
    throw new Error('the certificate lacks the role client');
  }
}
