// Transactions on their way: from a user to an RPC node, on to a validator, and from there to the coming leaders.
import type { Block } from './blocks.js';
import { type Config, Topic } from './config.js';
import type { Kestrel } from './kestrel.js';

const MOST_BLOCK_BYTES = 1_000_000;
/** Only the oldest transactions are on their way. If all were sent again and again, an overload would feed itself. */
const WINDOW_BYTES = 4 * MOST_BLOCK_BYTES;
const MOST_POOLED_BYTES = 64 * MOST_BLOCK_BYTES;
/** A user's transaction is sent again if it is not final after this long. It may then be executed twice. */
const RESEND_MS = 2000;

/** What a transaction takes of a block. */
const sizeOf = (transaction: string): number => Buffer.byteLength(JSON.stringify(transaction)) + 1;

/** Transactions in the order in which they came, each with its size and the time at which it was last sent. */
class Queue {
  readonly entries = new Map<string, { size: number; sentAt: number }>();
  private bytes = 0;

  isFull = (): boolean => this.bytes >= MOST_POOLED_BYTES;

  /** Returns false for one that fits no block. */
  add(transaction: string): boolean {
    const size = sizeOf(transaction);
    if (size <= MOST_BLOCK_BYTES && !this.entries.has(transaction)) {
      this.entries.set(transaction, { size, sentAt: 0 });
      this.bytes += size;
    }
    return size <= MOST_BLOCK_BYTES;
  }

  delete(transaction: string): boolean {
    this.bytes -= this.entries.get(transaction)?.size ?? 0;
    return this.entries.delete(transaction);
  }
}

export class Pool {
  /** What this validator may put in its next block. */
  private offered = new Queue();
  /** What this node's users have submitted. */
  private submitted = new Queue();
  private batches = 0;

  constructor(
    private config: Config,
    private node: Kestrel,
  ) {}

  submit(transaction: string): void {
    if (!this.submitted.add(transaction))
      throw new Error(`a transaction of ${sizeOf(transaction)} bytes fits no block`);
  }

  /** Whether users should wait before they submit more. */
  isFull(): boolean {
    return this.submitted.isFull();
  }

  async sendSubmitted(): Promise<void> {
    const [due, now]: [string[], number] = [[], Date.now()];
    let room = WINDOW_BYTES;
    for (const [transaction, entry] of this.submitted.entries) {
      if ((room -= entry.size) < 0) break;
      if (entry.sentAt + RESEND_MS >= now) continue;
      entry.sentAt = now;
      due.push(transaction);
    }
    if (due.length === 0) return;
    const { upstreams } = this.config;
    if (!upstreams) return this.onBatch(due, false);
    const to = Buffer.from(upstreams[this.batches++ % upstreams.length], 'hex');
    await this.node.call('SendMessage', {
      to,
      topic: Topic.transactions,
      data: Buffer.from(JSON.stringify(due)),
    });
  }

  async onBatch(transactions: string[], isFromValidator: boolean): Promise<void> {
    for (const it of transactions) if (typeof it === 'string' && !this.offered.isFull()) this.offered.add(it);
    if (isFromValidator) return;
    const data = Buffer.from(JSON.stringify(transactions));
    await this.node.call('SendToLeaders', { slots: 3, topic: Topic.transactions, data });
  }

  /** Takes a block's worth of what the unexecuted ancestors of that block do not have. */
  choose(ancestors: Block[]): string[] {
    const taken = new Set(ancestors.flatMap((it) => it.transactions));
    const chosen: string[] = [];
    let room = MOST_BLOCK_BYTES;
    for (const [transaction, { size }] of this.offered.entries) {
      if (size > room || taken.has(transaction)) continue;
      room -= size;
      chosen.push(transaction);
    }
    return chosen;
  }

  /** Forgets a final block's transactions, and returns those that were submitted here. */
  settle({ transactions }: Block): string[] {
    transactions.forEach((it) => this.offered.delete(it));
    return transactions.filter((it) => this.submitted.delete(it));
  }
}
