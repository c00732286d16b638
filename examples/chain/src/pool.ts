// Transactions on their way: from a user to an RPC node, on to a validator, and from there to the coming leaders.
import type { Block } from './blocks.js';
import { type Config, Topic } from './config.js';
import type { Kestrel } from './kestrel.js';

const MOST_BLOCK_BYTES = 1_000_000;
const MOST_POOLED = 100_000;
/** A user's transaction is sent again if it is not final after this long. It may then be executed twice. */
const RESEND_MS = 2000;

export class Pool {
  /** What this validator may put in its next block. */
  private offered = new Set<string>();
  /** What this node's users have submitted, and when each was last sent. */
  private submitted = new Map<string, number>();
  private batches = 0;

  constructor(
    private config: Config,
    private node: Kestrel,
  ) {}

  submit(transaction: string): void {
    this.submitted.set(transaction, 0);
  }

  async sendSubmitted(): Promise<void> {
    const due = [...this.submitted].filter(([, sentAt]) => sentAt + RESEND_MS < Date.now()).map(([it]) => it);
    if (due.length === 0) return;
    due.forEach((it) => this.submitted.set(it, Date.now()));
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
    for (const it of transactions)
      if (typeof it === 'string' && this.offered.size < MOST_POOLED) this.offered.add(it);
    if (isFromValidator) return;
    const data = Buffer.from(JSON.stringify(transactions));
    await this.node.call('SendToLeaders', { slots: 3, topic: Topic.transactions, data });
  }

  /** Takes a block's worth of what the unexecuted ancestors of that block do not have. */
  choose(ancestors: Block[]): string[] {
    const taken = new Set(ancestors.flatMap((it) => it.transactions));
    let room = MOST_BLOCK_BYTES;
    return [...this.offered].filter(
      (it) => !taken.has(it) && (room -= Buffer.byteLength(JSON.stringify(it)) + 1) > 0,
    );
  }

  /** Forgets a final block's transactions, and returns those that were submitted here. */
  settle({ transactions }: Block): string[] {
    transactions.forEach((it) => this.offered.delete(it));
    return transactions.filter((it) => this.submitted.delete(it));
  }
}
