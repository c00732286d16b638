// Two-chain BFT on the node's clock. A block is final once it and its child of the very next slot are certified.
//
// Validators send their votes to the next leader, who sends everyone the certificate and puts it in its block.
// A validator votes once in a slot, and only for a block whose certificate is as late as any that it has seen.
import { createPrivateKey, type KeyObject, sign } from 'node:crypto';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Blocks, type Certificate, type Contents, Quorum, slotCertified } from './blocks.js';
import { type Config, Topic } from './config.js';
import { readIfAny, replace } from './files.js';
import { type Kestrel, slotOf } from './kestrel.js';

export interface Vote {
  id: string;
  index: number;
  signature: string;
}

/** What is on disk before the engine votes, publishes or names a root. */
interface Promises {
  votedIn: number;
  ledIn: number;
  latest?: Certificate;
  final?: string;
}

/** A vote may be lost, so it is sent up to this often, until its certificate comes. */
const [VOTE_COPIES, VOTE_GAP_MS] = [4, 25];

export class Consensus {
  readonly promises: Promises;
  private path: string;
  private saved = Promise.resolve();
  private quorum: Quorum;
  private secret?: KeyObject;
  /** Each validator's latest vote. */
  private votes = new Map<number, Vote>();

  constructor(
    private config: Config,
    private node: Kestrel,
    private blocks: Blocks,
    private onFinal: (id: string) => Promise<void>,
  ) {
    this.path = join(config.folder, 'promises.json');
    this.promises = JSON.parse(readIfAny(this.path)?.toString() ?? '{"votedIn":-1,"ledIn":-1}') as Promises;
    this.quorum = new Quorum(config.validators);
    this.secret = config.seat && createPrivateKey(config.seat.secret);
  }

  private save(): Promise<void> {
    return (this.saved = this.saved.then(() => replace(this.path, JSON.stringify(this.promises))));
  }

  async lead(slot: number, choose: (parent?: string) => Promise<string[]>): Promise<void> {
    if (slot <= this.promises.ledIn) return;
    this.promises.ledIn = slot;
    const certificate = this.promises.latest;
    const contents: Contents = { certificate, transactions: await choose(certificate?.id) };
    await this.save();
    await this.node.publish(slot, certificate?.id, Buffer.from(JSON.stringify(contents)));
  }

  async onBlock(id: string): Promise<void> {
    const { certificate, slot } = await this.blocks.get(id);
    if (certificate && !this.quorum.certifies(certificate)) return;
    const isSafe =
      slot > this.promises.votedIn && slotCertified(certificate) >= slotCertified(this.promises.latest);
    if (isSafe) this.promises.votedIn = slot;
    // This takes the certificate before it first waits, so the vote's record has it.
    const noted = certificate && this.onCertificate(certificate);
    await Promise.all([noted, isSafe && this.vote(id)]);
  }

  private async vote(id: string): Promise<void> {
    if (!this.config.seat || !this.secret) return;
    const [{ index }, slot] = [this.config.seat, slotOf(id)];
    const [{ leaders }] = await Promise.all([
      this.node.call('GetLeaders', { firstSlot: slot + 1, count: 1 }),
      this.save(),
    ]);
    const vote = { id, index, signature: sign(null, Buffer.from(id, 'hex'), this.secret).toString('hex') };
    if (leaders[0].toString('hex') === this.config.validators[index].node) return this.onVote(vote);
    for (let copy = 0; copy < VOTE_COPIES && slotCertified(this.promises.latest) < slot; copy++) {
      await this.node.call('SendVote', {
        to: leaders[0],
        topic: Topic.vote,
        data: Buffer.from(JSON.stringify(vote)),
      });
      await sleep(VOTE_GAP_MS);
    }
  }

  async onVote(vote: Vote): Promise<void> {
    const { id, index, signature } = vote;
    const before = this.votes.get(index)?.id;
    if ((before && slotOf(before) >= slotOf(id)) || !this.quorum.isVote(id, index, signature)) return;
    this.votes.set(index, vote);
    const alike = [...this.votes.values()].filter((it) => it.id === id);
    const certificate = { id, votes: Object.fromEntries(alike.map((it) => [it.index, it.signature])) };
    if (slotOf(id) <= slotCertified(this.promises.latest) || !this.quorum.certifies(certificate)) return;
    const data = Buffer.from(JSON.stringify(certificate));
    await Promise.all([
      this.onCertificate(certificate),
      this.node.call('SendVote', { topic: Topic.certificate, data }),
    ]);
  }

  async onCertificate(certificate: Certificate): Promise<void> {
    if (
      slotCertified(certificate) <= slotCertified(this.promises.latest) ||
      !this.quorum.certifies(certificate)
    )
      return;
    this.promises.latest = certificate;
    const child = await this.blocks.get(certificate.id);
    const [parent, final] = [child.certificate?.id, this.promises.final];
    if (!parent || slotOf(parent) + 1 !== child.slot || (final && slotOf(final) >= slotOf(parent))) return;
    this.promises.final = parent;
    await this.save();
    await this.onFinal(parent);
  }
}
