// Runs the cases of run.py on the Node.js package, which must be built. Argument: ADDRESS.
import { randomBytes, randomInt } from 'node:crypto';
import { createInterface } from 'node:readline';
import { Database } from '../node/dist/index.js';

const database = await Database.open(process.argv[2]);
for await (const line of createInterface({ input: process.stdin })) {
  const [keyCount, valueBytes, concurrency, seconds] = line.split(' ').map(Number);
  const [value, deadline] = [randomBytes(valueBytes), Date.now() + 1000 * seconds];
  const drawKey = () => `${valueBytes}/${randomInt(keyCount > 1 ? 1_000_000 : 16)}`;
  const book = async (transaction) => {
    const keys = Array.from({ length: keyCount }, drawKey);
    await transaction.getAll(keys, { forUpdate: true });
    for (const key of keys) transaction.put(key, value);
  };
  let count = 0;
  const runWorker = async () => {
    for (; Date.now() < deadline; count++) await database.runTransaction(book);
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
  console.log(String(count));
}
