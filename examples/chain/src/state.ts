// The chain's state, and its snapshots. A transaction is any line of text, and writes its hash somewhere in the state.
import { createHash, subtle } from 'node:crypto';
import { join } from 'node:path';
import type { Block } from './blocks.js';
import type { Config } from './config.js';
import { readIfAny, replace } from './files.js';

/** The last block that was executed. `hash` covers all transactions so far. */
export interface Head {
  id?: string;
  slot: number;
  height: number;
  hash: string;
}

export interface Snapshot {
  head: Head;
  digest: string;
  bytes: Buffer;
}

export const digestOf = async (bytes: Buffer): Promise<string> =>
  Buffer.from(await subtle.digest('SHA-256', bytes)).toString('hex');

export class State {
  head: Head = { slot: -1, height: 0, hash: '' };
  /** The latest two, so that a joiner can finish the one that it has begun. */
  snapshots: Snapshot[] = [];
  private bytes: Buffer;
  private path: string;

  constructor(private config: Config) {
    this.bytes = Buffer.alloc(config.stateBytes);
    this.path = join(config.folder, 'snapshot');
    const file = readIfAny(this.path);
    if (file) {
      const label = JSON.parse(file.subarray(config.stateBytes).toString()) as Omit<Snapshot, 'bytes'>;
      this.restore({ ...label, bytes: file.subarray(0, config.stateBytes) });
    }
  }

  private restore(snapshot: Snapshot): void {
    [this.head, this.snapshots] = [snapshot.head, [snapshot]];
    snapshot.bytes.copy(this.bytes);
  }

  private store({ head, digest, bytes }: Snapshot): Promise<void> {
    return replace(this.path, bytes, JSON.stringify({ head, digest }));
  }

  /** The slot before which blocks may be forgotten. A joiner, or a peer that was down, fetches those since the older snapshot. */
  keptFrom(): number | undefined {
    return this.snapshots.at(-2)?.head.slot;
  }

  async adopt(snapshot: Snapshot): Promise<void> {
    await this.store(snapshot);
    this.restore(snapshot);
  }

  /** Returns the snapshot that the block has made, if any, once that is on disk. */
  async execute({ id, slot, transactions }: Block): Promise<Snapshot | undefined> {
    const all = createHash('sha256').update(this.head.hash).update(id);
    for (const transaction of transactions) {
      const hash = createHash('sha256').update(transaction).digest();
      hash.copy(this.bytes, hash.readUInt32LE() % this.bytes.length);
      all.update(hash);
    }
    this.head = { id, slot, height: this.head.height + 1, hash: all.digest('hex') };
    if (this.head.height % this.config.blocksPerSnapshot !== 0) return;
    const snapshot = { head: this.head, bytes: Buffer.from(this.bytes), digest: await digestOf(this.bytes) };
    await this.store(snapshot);
    this.snapshots = [...this.snapshots.slice(-1), snapshot];
    return snapshot;
  }
}
