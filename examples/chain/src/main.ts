// One engine, beside one node. It reads transactions from its input, one in a line, and prints what happens as JSON.
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { Blocks, type Certificate } from './blocks.js';
import { type Config, Topic } from './config.js';
import { Consensus, type Vote } from './consensus.js';
import { Kestrel, later, ref } from './kestrel.js';
import { Pool } from './pool.js';
import { type Head, State } from './state.js';
import { answer, fetchSnapshot, type Question } from './sync.js';

export interface Line {
  /** A block has been executed. */
  executed?: Head & { submitted: string[]; digest?: string };
  synced?: Head & { ms: number };
  error?: string;
}

const print = (line: Line): void => console.log(JSON.stringify(line));
const report = (error: unknown): void => print({ error: String(error) });
/** Whatever fails here is made up for by a later slot, or by the next attachment. */
const spawn = (task: () => unknown): void => void Promise.resolve().then(task).catch(report);
const parse = <T>(data: Buffer): T => JSON.parse(data.toString()) as T;

const config = parse<Config>(readFileSync(process.argv[2]));
const node = new Kestrel(config.api, config.tokenFile);
const [blocks, state, pool] = [new Blocks(node), new State(config), new Pool(config, node)];
const consensus = new Consensus(config, node, blocks, finalize);

let executing = Promise.resolve();
async function finalize(id: string): Promise<void> {
  await node.call('SetRoot', { block: ref(id) });
  executing = executing.then(() => executeUpTo(id)).catch(report);
}

async function executeUpTo(id: string): Promise<void> {
  for (const block of await blocks.chain(id, state.head.slot)) {
    const snapshot = await state.execute(block);
    print({ executed: { ...state.head, submitted: pool.settle(block), digest: snapshot?.digest } });
    blocks.dropBefore(block.slot);
    const slot = state.keptFrom();
    if (snapshot && slot) spawn(() => node.call('ForgetBefore', { slot }));
  }
}

async function leadOwnSlots(me: string): Promise<never> {
  for (let slot = 0; ; slot++) {
    try {
      const { slotTimes, slot: running } = await node.call('GetStatus', {});
      slot = Math.max(slot, running ?? 0);
      const { leaders } = await node.call('GetLeaders', { firstSlot: slot, count: 1 });
      const { firstSlot, startUnixNanos, slotNanos } = slotTimes.findLast((it) => it.firstSlot <= slot)!;
      await sleep((startUnixNanos + (slot - firstSlot) * slotNanos) / 1e6 - Date.now());
      if (leaders[0].toString('hex') !== me) continue;
      await consensus.lead(slot, async (parent) => pool.choose(await blocks.chain(parent, state.head.slot)));
    } catch (error) {
      report(error);
      slot = await sleep(100, -1);
    }
  }
}

createInterface(process.stdin).on('line', (it) => {
  spawn(() => pool.submit(it));
  if (pool.isFull()) process.stdin.pause();
});
setInterval(() => {
  if (!pool.isFull()) process.stdin.resume();
  spawn(() => pool.sendSubmitted());
}, 20);
if (config.seat) void leadOwnSlots(config.validators[config.seat.index].node);

await node.stayAttached(async (listen) => {
  for (const epoch of config.epochs) await node.call('AddEpoch', epoch);
  if (config.upstreams && !state.head.id) {
    const began = Date.now();
    await state.adopt(await fetchSnapshot(node, config, config.upstreams));
    print({ synced: { ...state.head, ms: Date.now() - began } });
  }
  const { root } = await node.call('GetStatus', {});
  // The engine goes back to its latest snapshot when it restarts, and then needs the blocks from there on.
  const start = state.snapshots.at(-1)?.head.id;
  if (!root && start) await node.call('StartFrom', { block: ref(start) });
  await node.call('SetRoot', { block: ref(later(consensus.promises.final, state.head.id)), last: true });
  if (config.seat) await node.call('AllowSigningFrom', { slot: consensus.promises.ledIn + 1 });

  listen(
    'Subscribe',
    {},
    ({ connected }) => connected && spawn(() => consensus.onBlock(connected.id.toString('hex'))),
  );
  listen('StreamVotes', { topic: Topic.certificate, fromUpstreams: !config.seat }, ({ data }) =>
    spawn(() => consensus.onCertificate(parse<Certificate>(data))),
  );
  if (!config.seat) return;
  listen('StreamVotes', { topic: Topic.vote }, ({ data }) =>
    spawn(() => consensus.onVote(parse<Vote>(data))),
  );
  listen('Listen', { topic: Topic.transactions }, ({ data, isValidator }) =>
    spawn(() => pool.onBatch(parse<string[]>(data), isValidator)),
  );
  listen('Listen', { topic: Topic.snapshots }, ({ data, question }) =>
    spawn(() => {
      const piece = answer(state.snapshots, parse<Question>(data));
      return node.call('Answer', { question, data: piece, decline: !piece });
    }),
  );
}, report);
