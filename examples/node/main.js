// Usage: node main.js [GATEWAY_ADDRESS...]
import { reserveResources, setCapacity } from './reservations.js';
import { Session } from './session.js';

const session = new Session(process.argv.length > 2 ? process.argv.slice(2) : ['127.0.0.1:7300']);
try {
  await setCapacity(session, ['bin/41', 'bin/42', 'truck/7/09:00', 'truck/7/10:00'], 1);
  console.log('A:', await reserveResources(session, 'A', ['bin/41', 'truck/7/09:00']));
  console.log('B:', await reserveResources(session, 'B', ['bin/42', 'truck/7/09:00']));
  console.log('C:', await reserveResources(session, 'C', ['bin/42', 'truck/7/10:00']));
} finally {
  session.close();
}
