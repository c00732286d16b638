// Two-chain BFT on the node's clock. A block is final once it and its child of the very next round are certified.
//
// Validators send their votes to the next leader, who sends everyone the certificate and puts it in its block.
// A validator votes once in a round, and only for a block whose certificate is as late as any that it has seen.
// A round is one slot. While nothing becomes final it gets longer, until the votes have the time to come.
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
  /** The last slot of the latest round with a vote. */
  votedIn: number;
  ledIn: number;
  latest?: Certificate;
  final?: string;
}

/** A vote may be lost, so it is sent up to this often, until its certificate comes. */
const [VOTE_COPIES, VOTE_GAP_MS] = [4, 25];
/** A round takes up to an eighth of the slots that have passed without finality, and at most so many. */
const [PATIENCE, LONGEST_ROUND] = [8, 64];

export class Consensus {
  readonly promises: Promises;
  private path: string;
  private saved = Promise.resolve();
  private nextSave?: Promise<void>;
  /** The slot that last made a block final, or else the first that this process has seen. */
  private progressIn?: number;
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

  /** All who wait behind one write share the next, so a slow disk makes no queue. */
  private save(): Promise<void> {
    const write = () => {
      this.nextSave = undefined;
      return replace(this.path, JSON.stringify(this.promises));
    };
    return (this.nextSave ??= this.saved = this.saved.then(write, write));
  }

  /** A power of two, so that engines which differ on it still agree on where the longer rounds begin. */
  private roundAt(slot: number): number {
    const share = (slot - (this.progressIn ??= slot)) / PATIENCE;
    return Math.min(2 ** Math.floor(Math.log2(Math.max(share, 1))), LONGEST_ROUND);
  }

  async lead(slot: number, choose: (parent?: string) => Promise<string[]>): Promise<void> {
    const round = this.roundAt(slot);
    if (slot % round !== 0 || slot <= Math.max(this.promises.ledIn, this.promises.votedIn)) return;
    this.promises.ledIn = slot;
    const certificate = this.promises.latest;
    const contents: Contents = { certificate, round, transactions: await choose(certificate?.id) };
    await this.save();
    await this.node.publish(slot, certificate?.id, Buffer.from(JSON.stringify(contents)));
  }

  async onBlock(id: string): Promise<void> {
    const { certificate, slot, round } = await this.blocks.get(id);
    if (certificate && !this.quorum.certifies(certificate)) return;
    const isSafe =
      slot > this.promises.votedIn && slotCertified(certificate) >= slotCertified(this.promises.latest);
    // A leader must not hold the chain up with a needlessly long round.
    const willVote = round <= 2 * this.roundAt(slot) && isSafe;
    if (willVote) this.promises.votedIn = slot + round - 1;
    // This takes the certificate before it first waits, so the vote's record has it.
    const noted = certificate && this.onCertificate(certificate);
    await Promise.all([noted, willVote && this.vote(id, slot + round)]);
  }

  private async vote(id: string, nextRound: number): Promise<void> {
    if (!this.config.seat || !this.secret) return;
    const [{ index }, slot] = [this.config.seat, slotOf(id)];
    const [{ leaders }] = await Promise.all([
      this.node.call('GetLeaders', { firstSlot: nextRound, count: 1 }),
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
    const isNews = (id: string) => !this.promises.final || slotOf(this.promises.final) < slotOf(id);
    const parent = child.certificate?.id;
    if (!parent || !isNews(parent)) return;
    const { slot, round } = await this.blocks.get(parent);
    if (slot + round !== child.slot || !isNews(parent)) return;
    [this.promises.final, this.progressIn] = [parent, child.slot];
    await this.save();
    await this.onFinal(parent);
  }
}
