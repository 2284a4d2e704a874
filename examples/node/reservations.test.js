// Starts its own gateways for the cluster at INTERVALKV_CONNECT, and writes to that cluster.
import assert from 'node:assert/strict';
import { execFile, spawn } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { connect, createServer } from 'node:net';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';
import { reserveResources, setCapacity } from './reservations.js';
import { Session } from './session.js';

const HOST = '127.0.0.1';
const LAUNCHER = fileURLToPath(new URL('../../bin/intervalkv', import.meta.url));
const CONNECT_STRING = process.env.INTERVALKV_CONNECT;
const TIMEOUT_MS = 60_000;
let standby;

async function listenOnFreePort(server) {
  await once(server.listen(0, HOST), 'listening');
  return server.address().port;
}

async function startGateway() {
  const portProbe = createServer();
  const port = await listenOnFreePort(portProbe);
  await once(portProbe.close(), 'close');
  const address = `${HOST}:${port}`;
  const flags = [`--connect=${CONNECT_STRING}`, `--listen=${address}`, '--loops=1'];
  const child = spawn(LAUNCHER, ['gateway', ...flags, `--parent-pid=${process.pid}`], {
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  const exit = once(child, 'exit');
  await Promise.race([once(child.stdout, 'data'), exit]);
  assert.equal(child.exitCode, null);
  return { address, port, child, exit };
}

async function pauseProcess(child) {
  child.kill('SIGSTOP');
  while (!(await readFile(`/proc/${child.pid}/status`, 'utf8')).includes('(stopped)'));
}

/** Returns a session that prefers `address`, and the outcomes that it had to resolve. */
function openSession(context, address) {
  const outcomes = [];
  const session = new Session([address, standby.address], {
    timeoutMs: TIMEOUT_MS,
    onResolution: (transactionId, isCommitted) => outcomes.push({ transactionId, isCommitted }),
  });
  context.after(() => session.close());
  return { session, outcomes };
}

function createNames(count) {
  return Array.from({ length: count }, () => randomUUID());
}

async function readValues(session, keys) {
  const values = await session.runTransaction((transaction) => transaction.getAllForUpdate(keys));
  return values.map((value) => value?.toString());
}

before(async () => {
  assert.ok(CONNECT_STRING, 'set INTERVALKV_CONNECT to the connect string of a test cluster');
  standby = await startGateway();
});

after(async () => {
  standby.child.kill('SIGTERM');
  assert.deepEqual(await standby.exit, [0, null]);
});

test('main.js prints the documented output', async () => {
  const script = fileURLToPath(new URL('main.js', import.meta.url));
  const { stdout } = await promisify(execFile)(process.execPath, [script, standby.address]);
  assert.equal(stdout, 'A: true\nB: false\nC: true\n');
});

test('a counter is not read as an absent key', async (context) => {
  const { session } = openSession(context, standby.address);
  const keys = createNames(3);
  for (const [index, amount] of ['0', '9007199254740993'].entries()) {
    const flags = ['--counter', `--connect=${CONNECT_STRING}`, '--timeout=60'];
    await promisify(execFile)(LAUNCHER, ['put', keys[index], amount, ...flags]);
  }
  const values = await session.runTransaction((transaction) => transaction.getAllForUpdate(keys));
  assert.deepEqual(values, [0n, 9007199254740993n, undefined]);
});

test('a conflict runs the body again', async (context) => {
  const { session } = openSession(context, standby.address);
  const [resource] = createNames(1);
  const seenValues = [];
  await session.runTransaction(async (transaction) => {
    seenValues.push(`${(await transaction.getAllForUpdate([resource]))[0]}`);
    if (seenValues.length === 1) await setCapacity(session, [resource], 5);
    transaction.put(resource, `after ${seenValues.at(-1)}`);
  });
  assert.deepEqual(await readValues(session, [resource]), ['after 5']);
});

for (const isCommitDelivered of [true, false]) {
  test(`a lost commit ${isCommitDelivered ? 'response' : 'request'} books once`, async (context) => {
    const [resource, shipment] = createNames(2);
    const { session: directSession } = openSession(context, standby.address);
    await setCapacity(directSession, [resource], 5);
    // Only the commit request contains the shipment's name.
    const proxy = createServer((downstream) => {
      const upstream = connect(standby.port, HOST);
      [downstream, upstream].forEach((socket) => socket.on('error', () => {}));
      upstream.pipe(downstream);
      downstream.on('close', () => upstream.destroy());
      downstream.on('data', async (chunk) => {
        if (!chunk.includes(shipment)) return upstream.write(chunk);
        upstream.unpipe(downstream);
        if (isCommitDelivered) {
          upstream.write(chunk);
          while ((await readValues(directSession, [resource]))[0] === '5');
        }
        return downstream.destroy();
      });
    });
    context.after(() => proxy.close());
    const { session, outcomes } = openSession(context, `${HOST}:${await listenOnFreePort(proxy)}`);

    assert.equal(await reserveResources(session, shipment, [resource]), true);
    assert.equal(outcomes.length, 1);
    assert.equal(outcomes[0].isCommitted, isCommitDelivered);
    assert.deepEqual(await readValues(session, [resource]), ['4']);
  });
}

for (const phase of ['connection', 'read', 'commit']) {
  test(`fails over from a gateway that pauses before the ${phase}`, async (context) => {
    const [resource] = createNames(1);
    const gateway = await startGateway();
    context.after(() => gateway.child.kill('SIGKILL'));
    const { session, outcomes } = openSession(context, gateway.address);
    if (phase !== 'connection') await readValues(session, [resource]);

    if (phase !== 'commit') await pauseProcess(gateway.child);
    await session.runTransaction(async (transaction) => {
      const [value] = await transaction.getAllForUpdate([resource]);
      await pauseProcess(gateway.child);
      transaction.put(resource, `${Number(value ?? 0) + 1}`);
    });
    gateway.child.kill('SIGCONT');

    assert.deepEqual(
      outcomes.map((outcome) => outcome.isCommitted),
      phase === 'commit' ? [false] : [],
    );
    const { session: resumedSession } = openSession(context, gateway.address);
    assert.deepEqual(await readValues(resumedSession, [resource]), ['1']);
  });
}

test('a transaction commits while its gateway shuts down gracefully', async (context) => {
  const [resource] = createNames(1);
  const gateway = await startGateway();
  context.after(() => gateway.child.kill('SIGKILL'));
  const { session, outcomes } = openSession(context, gateway.address);

  await session.runTransaction(async (transaction) => {
    await transaction.getAllForUpdate([resource]);
    gateway.child.kill('SIGTERM');
    await sleep(3000); // Includes checks of the gateway's liveness.
    transaction.put(resource, '1');
  });

  assert.deepEqual(outcomes, []);
  assert.deepEqual(await gateway.exit, [0, null]);
});

/** Returns the address of a gateway whose `Transact` method is `transact`. */
async function startFakeGateway(context, transact) {
  const server = new grpc.Server();
  const definition = protoLoader.loadSync(fileURLToPath(new URL('gateway.proto', import.meta.url)));
  server.addService(definition['intervalkv.v1.Gateway'], { transact });
  const credentials = grpc.ServerCredentials.createInsecure();
  const port = await promisify(server.bindAsync).call(server, `${HOST}:0`, credentials);
  context.after(() => server.forceShutdown());
  return `${HOST}:${port}`;
}

test('leaves a gateway that cannot reach the cluster', async (context) => {
  const address = await startFakeGateway(context, (stream) => {
    stream.write({ error: { code: 'UNAVAILABLE', message: 'the read timed out' } });
    stream.end();
  });
  const { session } = openSession(context, address);

  await assert.rejects(readValues(session, createNames(1)), { code: 'UNAVAILABLE' });
  assert.deepEqual(await readValues(session, createNames(1)), [undefined]);
});

/** The mock answers with UNAVAILABLE while `isCutOff` is set, and otherwise with the value `name`. */
async function startMockGateway(context, name, isCutOff) {
  const mock = { isCutOff, streamCount: 0, responseBarrier: undefined };
  mock.address = await startFakeGateway(context, (stream) => {
    mock.streamCount++;
    stream.once('data', async () => {
      await mock.responseBarrier?.();
      const rows = { rows: [{ data: Buffer.from(name) }] };
      stream.write(mock.isCutOff ? { error: { code: 'UNAVAILABLE' } } : { rows });
      stream.end();
    });
  });
  return mock;
}

function openMockSession(context, mocks, timeoutMs = TIMEOUT_MS) {
  const session = new Session(mocks.map((mock) => mock.address), { timeoutMs });
  context.after(() => session.close());
  return session;
}

test('returns to a failed gateway only if it reaches the cluster', async (context) => {
  const first = await startMockGateway(context, 'first', true);
  const second = await startMockGateway(context, 'second', true);
  const session = openMockSession(context, [first, second]);
  await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });
  await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });

  second.isCutOff = false;
  assert.deepEqual(await readValues(session, ['key']), ['second']);

  [first.isCutOff, second.isCutOff] = [false, true];
  const deadline = Date.now() + TIMEOUT_MS;
  let values;
  while (!values && Date.now() < deadline) values = await readValues(session, ['key']).catch(() => {});
  assert.deepEqual(values, ['first']);
});

test('does not return to a failed gateway if a stream breaks after the timeout', async (context) => {
  const first = await startMockGateway(context, 'first', true);
  let streamCount = 0;
  const address = await startFakeGateway(context, (stream) => {
    if (++streamCount > 1) return stream.write({ rows: { rows: [{ data: Buffer.from('second') }] } });
    const getRealTime = Date.now;
    context.mock.method(Date, 'now', () => getRealTime() + TIMEOUT_MS);
    return stream.end();
  });
  const session = openMockSession(context, [first, { address }]);
  await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });

  await assert.rejects(readValues(session, ['key']), { message: /ended the stream/ });
  assert.deepEqual(await readValues(session, ['key']), ['second']);
});

test('a late error of a former gateway does not change the gateway', async (context) => {
  const first = await startMockGateway(context, 'first', true);
  const second = await startMockGateway(context, 'second', true);
  const third = await startMockGateway(context, 'third', false);
  const session = openMockSession(context, [first, second, third]);
  first.responseBarrier = async () => {
    first.responseBarrier = undefined;
    await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });
    await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });
    second.isCutOff = false;
  };

  await assert.rejects(readValues(session, ['key']), { code: 'UNAVAILABLE' });
  assert.deepEqual(await readValues(session, ['key']), ['third']);
});

test('opens no stream before the first request of a body', async (context) => {
  const mock = await startMockGateway(context, 'first', false);
  const session = openMockSession(context, [mock]);

  await session.runTransaction(async (transaction) => {
    await readValues(session, ['key']); // A stream of the outer body would arrive before this one.
    assert.equal(mock.streamCount, 1);
    await transaction.getAllForUpdate(['key']);
  });
  assert.equal(mock.streamCount, 2);
});

test('sends no first request after the timeout', async (context) => {
  const session = openMockSession(context, [await startMockGateway(context, 'first', false)], 1);

  const result = session.runTransaction(async (transaction) => {
    await sleep(10);
    transaction.put('key', '1');
  });
  await assert.rejects(result, { code: 'UNAVAILABLE', message: /1 ms expired before the first/ });
});

for (const trigger of ['close', 'onResolution']) {
  test(`an outcome stays unknown if ${trigger} fails its resolution`, async (context) => {
    const { session: directSession } = openSession(context, standby.address);
    const writeKey = (transaction) => {
      transaction.put(randomUUID(), '');
      return transaction;
    };
    const { id: transactionId } = await directSession.runTransaction(writeKey);
    const address = await startFakeGateway(context, (stream) => {
      stream.on('data', ({ commit }) => {
        if (commit && trigger === 'close') session.close();
        stream.write({ transactionId, ...(commit && { error: { code: 'OUTCOME_UNKNOWN' } }) });
      });
    });
    const session = new Session([address, standby.address], {
      timeoutMs: TIMEOUT_MS,
      onResolution: () => {
        throw new Error('onResolution failed');
      },
    });
    context.after(() => session.close());

    await assert.rejects(session.runTransaction(writeKey), { code: 'OUTCOME_UNKNOWN', transactionId });
  });
}

test('reports a refused certificate without a retry', async (context) => {
  const address = await startFakeGateway(context, (stream) => {
    stream.emit('error', { code: grpc.status.UNAUTHENTICATED, details: 'the certificate expired' });
  });
  const { session } = openSession(context, address);

  await assert.rejects(readValues(session, createNames(1)), { code: 'FAILED', message: /expired/ });
});

test('a gateway that is killed during commits loses and repeats no booking', async (context) => {
  const [workerCount, bookingsPerWorker, capacity] = [32, 20, 4];
  const gateway = await startGateway();
  context.after(() => gateway.child.kill('SIGKILL'));
  const { session, outcomes } = openSession(context, gateway.address);
  const resources = createNames(256);
  await setCapacity(session, resources, capacity);

  // The kill follows a body, so at least that attempt's commit has no response.
  let bodyCount = 0;
  const killingSession = {
    runTransaction: (body) =>
      session.runTransaction(async (transaction) => {
        const value = await body(transaction);
        if (value && ++bodyCount === 200) gateway.child.kill('SIGKILL');
        return value;
      }),
  };
  const bookings = [];
  await Promise.all(
    Array.from({ length: workerCount }, async (_, workerIndex) => {
      for (const [index, shipment] of createNames(bookingsPerWorker).entries()) {
        const number = workerIndex * bookingsPerWorker + index;
        const picks = [number, number * 7 + 1].map((pick) => resources[pick % resources.length]);
        const isReserved = await reserveResources(killingSession, shipment, picks);
        bookings.push({ shipment, picks, isReserved });
      }
    }),
  );

  assert.deepEqual(await gateway.exit, [null, 'SIGKILL']);
  assert.ok(outcomes.length > 0);
  const committedCount = outcomes.filter((outcome) => outcome.isCommitted).length;
  context.diagnostic(`${outcomes.length} unknown outcomes, ${committedCount} of them committed`);
  for (const { transactionId, isCommitted } of [...outcomes]) {
    assert.equal(await session.resolveOutcome(transactionId), isCommitted);
  }
  const shipmentKeys = bookings.map(({ shipment }) => `shipment/${shipment}`);
  assert.deepEqual(
    await readValues(session, shipmentKeys),
    bookings.map(({ picks, isReserved }) => (isReserved ? JSON.stringify(picks) : undefined)),
  );
  const takenUnits = bookings.flatMap(({ picks, isReserved }) => (isReserved ? picks : []));
  const expectedCapacities = resources.map(
    (resource) => capacity - takenUnits.filter((unit) => unit === resource).length,
  );
  assert.deepEqual((await readValues(session, resources)).map(Number), expectedCapacities);
  assert.equal(Math.min(...expectedCapacities), 0);
});
