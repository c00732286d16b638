// Takes the chain through its life on real nodes: a joiner with users, a crash, slow votes, shorter slots, and forgetting.
import assert from 'node:assert/strict';
import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { generateKeyPairSync } from 'node:crypto';
import { once } from 'node:events';
import * as fs from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { parseArgs } from 'node:util';
import { status } from '@grpc/grpc-js';
import type { Config } from '../src/config.js';
import { Kestrel } from '../src/kestrel.js';
import type { Line } from '../src/main.js';

const { values: options } = parseArgs({
  options: {
    blocks: { type: 'string', default: '320' },
    'slot-ms': { type: 'string', default: '200' },
    'blocks-per-snapshot': { type: 'string', default: '40' },
    port: { type: 'string', default: '7920' },
  },
});
const [BLOCKS, PER_SNAPSHOT, PORT] = [options.blocks, options['blocks-per-snapshot'], options.port].map(
  Number,
);
const [VALIDATORS, RPC, STATE_BYTES] = [4, 4, 50_000_000];
const KESTREL = process.env.KESTREL ?? 'kestrel';

const work = fs.mkdtempSync(join(tmpdir(), 'chain-'));
const file = (index: number, name: string) => join(work, `node-${index}`, name);
const kestrel = (...args: unknown[]) => execFileSync(KESTREL, args.map(String), { encoding: 'utf8' }).trim();
const running = new Map<string, ChildProcess>();
process.on('exit', (code) => {
  running.forEach((it) => it.kill('SIGKILL'));
  if (code) console.error(`the logs are in ${work}`);
  else fs.rmSync(work, { recursive: true, maxRetries: 5 });
});
process.on('SIGINT', () => process.exit(1)).on('SIGTERM', () => process.exit(1));

/** The slot time is halved from this slot on, which comes after the users have begun. */
const [SLOT_MS, CHANGE] = [Number(options['slot-ms']), 5 * PER_SNAPSHOT];
const shape = ['--nodes', VALIDATORS, '--followers', 1, '--slot-ms', SLOT_MS, '--last-slot', CHANGE - 1];
kestrel('init', work, '--port', PORT, ...shape);
const genesis = Number(
  /genesis_unix_ms = (\d+)/.exec(fs.readFileSync(join(work, 'validators.toml'), 'utf8'))![1],
);
const voters = Array.from({ length: VALIDATORS }, () =>
  generateKeyPairSync('ed25519', {
    publicKeyEncoding: { type: 'spki', format: 'pem' },
    privateKeyEncoding: { type: 'pkcs8', format: 'pem' },
  }),
);
const validators = voters.map((it, index) => ({
  node: kestrel('keygen', '--show', file(index, 'node.key')),
  voter: it.publicKey,
}));
const faster = {
  firstSlot: CHANGE,
  lastSlot: 1e9,
  slotMs: SLOT_MS / 2,
  startUnixMs: genesis + CHANGE * SLOT_MS,
  validators: validators.map((it, index) => ({
    key: Buffer.from(it.node, 'hex').toString('base64'),
    stake: 1000,
    address: `127.0.0.1:${PORT + index}`,
  })),
};
for (let index = 0; index <= RPC; index++) {
  const settings = fs.readFileSync(file(index, 'node.toml'), 'utf8');
  fs.writeFileSync(file(index, 'node.toml'), `allow_forgetting = true\nawait_start = true\n${settings}`);
  const upstreams = validators
    .filter((_, nth) => settings.includes(`127.0.0.1:${PORT + nth}"`))
    .map((it) => it.node);
  const config: Config = {
    api: `127.0.0.1:${PORT + index}`,
    tokenFile: file(index, 'api.token'),
    folder: file(index, ''),
    validators,
    epochs: [faster],
    stateBytes: STATE_BYTES,
    blocksPerSnapshot: PER_SNAPSHOT,
    ...(index === RPC ? { upstreams } : { seat: { index, secret: voters[index].privateKey } }),
  };
  fs.writeFileSync(file(index, 'engine.json'), JSON.stringify(config));
}

/** What the first engine to get there has made of each height, and how far each has got. */
const [outcomes, heights] = [new Map<number, string>(), Array<number>(RPC + 1).fill(0)];
const [pending, waits] = [new Map<string, number>(), [] as number[]];

function note(index: number, { executed, synced }: Line) {
  if (synced)
    console.log(
      `the RPC node has synced ${STATE_BYTES / 1e6} MB at height ${synced.height}, in ${synced.ms} ms`,
    );
  if (!executed) return;
  const { height, hash, digest, submitted } = executed;
  if (!outcomes.has(height)) outcomes.set(height, hash + digest);
  assert.equal(hash + digest, outcomes.get(height), `engine ${index} differs at height ${height}`);
  heights[index] = height;
  for (const it of submitted) {
    waits.push(Date.now() - pending.get(it)!);
    pending.delete(it);
  }
}

function start(index: number) {
  const log = fs.openSync(file(index, 'log'), 'a');
  const main = fileURLToPath(new URL('../src/main.js', import.meta.url));
  const delay = ['--import', new URL('slow-votes.js', import.meta.url).href];
  const node = spawn(KESTREL, ['node', '--config', file(index, 'node.toml')], {
    stdio: ['ignore', log, log],
  });
  const engine = spawn(process.execPath, [...delay, main, file(index, 'engine.json')], {
    stdio: ['pipe', 'pipe', log],
    env: { ...process.env, VOTE_DELAY_MS: String(SLOT_MS) },
  });
  running.set(`node ${index}`, node).set(`engine ${index}`, engine);
  createInterface(engine.stdout!).on('line', (line) => {
    if (!line.startsWith('{"executed"')) fs.writeSync(log, `${line}\n`);
    note(index, JSON.parse(line) as Line);
  });
}

async function kill(name: string) {
  const child = running.get(name)!;
  child.kill('SIGKILL');
  await once(child, 'exit');
}

/** Waits for `is`, for as long as the chain grows and the wait has not lasted many snapshots. */
async function until(what: string, is: () => boolean) {
  let [height, grewAt] = [0, Date.now()];
  while (!is()) {
    if (height < outcomes.size) [height, grewAt] = [outcomes.size, Date.now()];
    assert(
      Date.now() < grewAt + 30_000 && height < BLOCKS + 20 * PER_SNAPSHOT,
      `never saw ${what}: ${heights.join()}`,
    );
    await sleep(20);
  }
}

const diskBytes = (index: number) =>
  1024 * parseInt(execFileSync('du', ['-sk', file(index, 'data')], { encoding: 'utf8' }));

for (let index = 0; index < VALIDATORS; index++) start(index);
await until('two snapshots', () => heights[0] > 2 * PER_SNAPSHOT);

start(RPC);
await until('the RPC node follow', () => heights[RPC] > 0);
let submitted = 0;
const users = setInterval(() => {
  const transaction = `transaction ${submitted++} `.padEnd(250, '.');
  pending.set(transaction, Date.now());
  running.get(`engine ${RPC}`)!.stdin!.write(`${transaction}\n`);
}, 5);

await until('a user served', () => waits.length > 100);
await Promise.all([kill('node 1'), kill('engine 1')]);
const killedAt = outcomes.size;
await until('the chain go on without a validator', () => outcomes.size > killedAt + 5);
start(1);
await until('that validator catch up', () => heights[1] > killedAt + 5);

const toggleSlowVotes = () =>
  validators.forEach((_, index) => running.get(`engine ${index}`)!.kill('SIGUSR2'));
toggleSlowVotes();
const slowedAt = outcomes.size;
await until('the chain go on while a round of votes takes over a slot', () => outcomes.size > slowedAt + 10);
toggleSlowVotes();

const sizes: number[] = [];
for (let tenth = 1; tenth <= 10; tenth++) {
  await until('every engine keep up', () => Math.min(...heights) >= (BLOCKS * tenth) / 10);
  sizes.push(diskBytes(0));
}
clearInterval(users);
await until('every transaction final', () => pending.size === 0);

for (const index of [0, RPC]) {
  const node = new Kestrel(`127.0.0.1:${PORT + index}`, file(index, 'api.token'));
  const { root, start, slotMs } = await node.call('GetStatus', {});
  assert(slotMs === SLOT_MS / 2 && root!.slot! > CHANGE, `node ${index} has not changed its slot time`);
  assert(root!.slot! - start!.slot! < root!.slot! / 2, `node ${index} has kept most of its history`);
  await assert.rejects(node.call('AwaitBlock', { id: Buffer.alloc(32) }), { code: status.OUT_OF_RANGE });
}
const at = (share: number) => waits.sort((a, b) => a - b)[Math.floor(waits.length * share)];
console.log(
  `${outcomes.size} blocks and ${waits.length} transactions: p50 ${at(0.5)} ms, p99 ${at(0.99)} ms`,
);
console.log(
  `a validator's folder at each tenth of the run, in MB: ${sizes.map((it) => (it / 1e6).toFixed(1)).join(', ')}`,
);
process.exit(0);
