// Runs the calls of forms.py on the Node.js package. Each line of stdin and stdout is a JSON message.
import { createInterface } from 'node:readline';
import { Database } from 'intervalkv';

const { GatewayPool } = await import(new URL('gateways.js', import.meta.resolve('intervalkv')));
const outcomeQueries = [];
const objects = [Database, { takeOutcomeQueries: () => outcomeQueries.splice(0) }];
const bodyResolvers = new Map();

// The package has no public hook for the unknown outcomes that it resolves.
const { runUnaryCall } = GatewayPool.prototype;
GatewayPool.prototype.runUnaryCall = async function (index, method, request, deadline) {
  const response = await runUnaryCall.call(this, index, method, request, deadline);
  if (method === 'GetOutcome') outcomeQueries.push([Buffer.from(request), Buffer.from(response)]);
  return response;
};

function encodeValue(key, value) {
  if (typeof value === 'bigint') return { $integer: String(value) };
  return this[key] instanceof Uint8Array ? { $bytes: this[key].toString('base64') } : value;
}

function decodeValue(_, value) {
  if (value?.$integer !== undefined) return BigInt(value.$integer);
  return value?.$bytes !== undefined ? Buffer.from(value.$bytes, 'base64') : (value ?? undefined);
}

function sendMessage(message) {
  process.stdout.write(`${JSON.stringify(message, encodeValue)}\n`);
}

/** The caller runs the body, and then sends a `finishBody` message. */
function createBody(id) {
  return async (transaction) => {
    sendMessage({ id, transaction: objects.push(transaction) - 1 });
    const { result, hasFailed } = await new Promise((resolve) => bodyResolvers.set(id, resolve));
    if (hasFailed) throw Object.assign(new Error(), { name: 'BodyError' });
    return result;
  };
}

async function runMethod({ id, target, method, args }) {
  try {
    const member = objects[target][method];
    const values = args.map((value) => (value === '$body' ? createBody(id) : value));
    const result = await (member.apply ? member.apply(objects[target], values) : member);
    const isHandle = result instanceof Database || result?.[Symbol.asyncIterator];
    sendMessage({ id, result: isHandle ? objects.push(result) - 1 : result });
  } catch (error) {
    sendMessage({ id, error: { ...error, name: error.name, message: error.message } });
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const message = JSON.parse(line, decodeValue);
  if (message.method === 'finishBody') bodyResolvers.get(message.id)(message);
  else void runMethod(message);
}
