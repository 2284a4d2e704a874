// Tests a session against mock gateways that use certificates of `intervalkv certificates`.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';
import { isChainValid, Session } from './session.js';

const LAUNCHER = fileURLToPath(new URL('../../bin/intervalkv', import.meta.url));
const { Gateway } = grpc.loadPackageDefinition(
  protoLoader.loadSync(fileURLToPath(new URL('gateway.proto', import.meta.url))),
).intervalkv.v1;

/** Returns a TLS directory under a new authority. */
function issueCertificate(parentDirectory, name) {
  const authority = join(parentDirectory, `${name}-authority`);
  const tlsDirectory = join(parentDirectory, name);
  execFileSync(LAUNCHER, ['certificates', 'create-authority', `--directory=${authority}`]);
  const flags = [`--authority=${authority}`, `--directory=${tlsDirectory}`, '--host=localhost'];
  execFileSync(LAUNCHER, ['certificates', 'issue', '--role=client', ...flags]);
  return tlsDirectory;
}

/** The mock requires a client certificate, and reports each transaction as committed. */
async function startMockGateway(context, tlsDirectory, requestedPort) {
  const readFile = (name) => readFileSync(join(tlsDirectory, name));
  const keyPair = { private_key: readFile('tls.key'), cert_chain: readFile('tls.crt') };
  const credentials = grpc.ServerCredentials.createSsl(readFile('ca.crt'), [keyPair], true);
  const server = new grpc.Server();
  context.after(() => server.forceShutdown());
  server.addService(Gateway.service, { getOutcome: (_, reply) => reply(null, { committed: {} }) });
  const bindServer = promisify(server.bindAsync.bind(server));
  return { server, port: await bindServer(`127.0.0.1:${requestedPort}`, credentials) };
}

test('reloads the TLS directory for a new connection, unless it is invalid', async (context) => {
  const parentDirectory = mkdtempSync(join(tmpdir(), 'intervalkv-'));
  context.after(() => rmSync(parentDirectory, { recursive: true }));
  const tlsDirectory = issueCertificate(parentDirectory, 'old');
  const rotatedDirectory = issueCertificate(parentDirectory, 'new');
  const { server, port } = await startMockGateway(context, tlsDirectory, 0);
  const options = { tlsDirectory, timeoutMs: 30_000 };
  const sessions = [0, 1].map(() => new Session([`localhost:${port}`], options));
  context.after(() => sessions.forEach((session) => session.close()));

  writeFileSync(join(tlsDirectory, 'ca.crt'), '');
  assert.equal(await sessions[0].resolveOutcome('id'), true);
  cpSync(join(rotatedDirectory, 'ca.crt'), join(tlsDirectory, 'ca.crt'));
  assert.equal(await sessions[1].resolveOutcome('id'), true);

  server.forceShutdown();
  await startMockGateway(context, rotatedDirectory, port);
  cpSync(rotatedDirectory, tlsDirectory, { recursive: true });
  assert.equal(await sessions[0].resolveOutcome('id'), true);
});

/** Returns the PEM text of the certificates of test-certificates.pem that `names` lists. */
function readCertificates(names) {
  const text = readFileSync(new URL('test-certificates.pem', import.meta.url), 'utf8');
  const findSection = (name) => text.split('# ').find((section) => section.startsWith(`${name}:`));
  return names.map((name) => findSection(name) ?? assert.fail(`no certificate ${name}`)).join('');
}

for (const [isValid, authorities, chain] of [
  [true, ['root'], ['client', 'lower', 'upper']],
  [true, ['root'], ['client', 'upper', 'root', 'lower']],
  [true, ['other-root', 'root'], ['client', 'lower', 'upper']],
  [true, ['root'], ['administrator']],
  [false, ['root'], []],
  [false, ['root'], ['client', 'lower']],
  [false, ['other-root'], ['client', 'lower', 'upper', 'root']],
  [false, ['root'], ['leaf-signed', 'administrator']],
  [false, ['root'], ['server-only']],
  [false, ['root'], ['monitor']],
  [false, ['root'], ['two-units']],
  [false, ['root'], ['multi-valued']],
]) {
  test(`the chain [${chain}] is ${isValid ? 'valid' : 'invalid'} under [${authorities}]`, () => {
    assert.equal(isChainValid([readCertificates(authorities), '', readCertificates(chain)]), isValid);
  });
}
