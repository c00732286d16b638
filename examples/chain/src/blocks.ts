// Blocks, and the certificates that chain them.
import { createPublicKey, type KeyObject, verify } from 'node:crypto';
import type { Validator } from './config.js';
import { type Kestrel, slotOf } from './kestrel.js';

/** Signatures of a block's id, in hex, by their validators' places. */
export interface Certificate {
  id: string;
  votes: Record<number, string>;
}

/** What a leader publishes, as JSON. The certificate is its parent's, and only a child of genesis has none. */
export interface Contents {
  certificate?: Certificate;
  /** For how many slots, from its own on, its voters promise to vote for no other block. */
  round: number;
  transactions: string[];
}

export type Block = Contents & { id: string; slot: number };

export const slotCertified = (certificate?: Certificate): number =>
  certificate ? slotOf(certificate.id) : -1;

export class Quorum {
  private keys: KeyObject[];

  constructor(validators: Validator[]) {
    this.keys = validators.map((it) => createPublicKey(it.voter));
  }

  isVote(id: string, index: number, signature = ''): boolean {
    return verify(null, Buffer.from(id, 'hex'), this.keys[index], Buffer.from(signature, 'hex'));
  }

  certifies({ id, votes }: Certificate): boolean {
    return (
      3 * this.keys.filter((_, index) => this.isVote(id, index, votes[index])).length > 2 * this.keys.length
    );
  }
}

/** The blocks that have been read and are not yet executed. */
export class Blocks {
  private held = new Map<string, Block>();

  constructor(private node: Kestrel) {}

  async get(id: string): Promise<Block> {
    const held = this.held.get(id);
    if (held) return held;
    const { data, parent } = await this.node.read(id);
    const { certificate, round, transactions } = JSON.parse(data.toString()) as Contents;
    const hasRound = Number.isSafeInteger(round) && round >= 1;
    if (certificate?.id !== parent || !hasRound || !transactions.every((it) => typeof it === 'string')) {
      throw new Error(`block ${id} is malformed`);
    }
    const block = { id, slot: slotOf(id), certificate, round, transactions };
    this.held.set(id, block);
    return block;
  }

  /** The block `tip` and its ancestors after `slot`, oldest first. */
  async chain(tip: string | undefined, slot: number): Promise<Block[]> {
    const chain: Block[] = [];
    for (let id = tip; id && slotOf(id) > slot; id = chain.at(-1)?.certificate?.id)
      chain.push(await this.get(id));
    return chain.reverse();
  }

  dropBefore(slot: number): void {
    for (const [id, block] of this.held) if (block.slot < slot) this.held.delete(id);
  }
}
