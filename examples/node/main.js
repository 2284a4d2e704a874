// Usage: node main.js [--tls-directory D] [GATEWAY_ADDRESS...]
import { parseArgs } from 'node:util';
import { reserveResources, setCapacity } from './reservations.js';
import { Session } from './session.js';

const { values: flags, positionals: addresses } = parseArgs({
  options: { 'tls-directory': { type: 'string' } },
  allowPositionals: true,
});
const session = new Session(addresses.length > 0 ? addresses : ['127.0.0.1:7300'], {
  tlsDirectory: flags['tls-directory'],
});
try {
  await setCapacity(session, ['bin/41', 'bin/42', 'truck/7/09:00', 'truck/7/10:00'], 1);
  console.log('A:', await reserveResources(session, 'A', ['bin/41', 'truck/7/09:00']));
  console.log('B:', await reserveResources(session, 'B', ['bin/42', 'truck/7/09:00']));
  console.log('C:', await reserveResources(session, 'C', ['bin/42', 'truck/7/10:00']));
} finally {
  session.close();
}
