// The pool and the state by themselves, beside a node that only notes what it is sent.
import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import type { Block } from '../src/blocks.js';
import type { Config } from '../src/config.js';
import { type Kestrel, later } from '../src/kestrel.js';
import { Pool } from '../src/pool.js';
import { State } from '../src/state.js';

const idIn = (slot: number) => '00'.repeat(24) + slot.toString(16).padStart(2, '0') + '00'.repeat(7);
const block = (slot: number, transactions: string[] = []): Block => ({
  id: idIn(slot),
  slot,
  round: 1,
  transactions,
});

function poolAndBatches(config: Partial<Config>): [Pool, string[][]] {
  const batches: string[][] = [];
  const call = (_: string, { data }: { data: Buffer }) => batches.push(JSON.parse(String(data)) as string[]);
  return [new Pool(config as Config, { call } as unknown as Kestrel), batches];
}

// Bug 3450.
void test('a transaction that fits no block is refused, and one that must wait holds up no other', async () => {
  const [pool] = poolAndBatches({});
  const [huge, first, second] = ['h'.repeat(1_000_000), 'a'.repeat(600_000), 'b'.repeat(600_000)];
  assert.throws(() => pool.submit(huge), /fits no block/);
  await pool.onBatch([huge, first, second, 'small'], true);
  assert.deepEqual(pool.choose([]), [first, 'small']);
  assert.deepEqual(pool.choose([block(1, [first, 'small'])]), [second]);
});

// Bug 3455.
void test('only the oldest few blocks of a backlog are on their way, and a full backlog stops the users', async () => {
  const [pool, batches] = poolAndBatches({ upstreams: ['00'] });
  const all = Array.from({ length: 700 }, (_, nth) => String(nth).padEnd(99_997));
  all.forEach((it) => pool.submit(it));
  assert(pool.isFull());
  await pool.sendSubmitted();
  await pool.sendSubmitted();
  pool.settle(block(1, all.slice(0, 100)));
  await pool.sendSubmitted();
  assert.deepEqual(batches, [all.slice(0, 40), all.slice(100, 140)]);
  assert(!pool.isFull());
});

// Bug 3451.
void test('no block may be forgotten until there are two snapshots', async (context) => {
  const folder = mkdtempSync(join(tmpdir(), 'chain-'));
  context.after(() => rmSync(folder, { recursive: true }));
  const state = new State({ folder, stateBytes: 100, blocksPerSnapshot: 2 } as Config);
  const kept = [];
  for (let slot = 1; slot <= 6; slot++)
    kept.push(await state.execute(block(slot)).then(() => state.keptFrom()));
  assert.deepEqual(kept, [undefined, undefined, undefined, 2, 2, 4]);
});

// Bug 3452.
void test('of two final blocks, the later is named', () => {
  const pairs = [later(idIn(5), idIn(9)), later(idIn(9), idIn(5)), later(undefined, idIn(9)), later()];
  assert.deepEqual(pairs, [idIn(9), idIn(9), idIn(9), undefined]);
});
