// Loaded before an engine. From one SIGUSR2 until the next, its votes and certificates leave late.
import { setTimeout as sleep } from 'node:timers/promises';
import { Kestrel } from '../src/kestrel.js';

let isSlow = false;
process.on('SIGUSR2', () => (isSlow = !isSlow));

// eslint-disable-next-line @typescript-eslint/unbound-method -- it is called with its object
const { call } = Kestrel.prototype;
Kestrel.prototype.call = async function (this: Kestrel, ...args: Parameters<typeof call>) {
  if (isSlow && args[0] === 'SendVote') await sleep(Number(process.env.VOTE_DELAY_MS));
  return call.apply(this, args) as Promise<unknown>;
} as typeof call;
