// State sync: a joiner asks peers for their snapshots' labels, and then for the pieces of one.
import { type Config, Topic } from './config.js';
import type { Kestrel } from './kestrel.js';
import { digestOf, type Snapshot } from './state.js';

const PIECE_BYTES = 4 << 20;

/** Without a digest it asks for the labels. */
export interface Question {
  digest?: string;
  from?: number;
}

export function answer(snapshots: Snapshot[], { digest, from = 0 }: Question): Buffer | undefined {
  if (digest) return snapshots.find((it) => it.digest === digest)?.bytes.subarray(from, from + PIECE_BYTES);
  return Buffer.from(JSON.stringify(snapshots.map(({ head, digest }) => JSON.stringify({ head, digest }))));
}

/** Fetches the latest snapshot for which over a third of the validators vouch, since one of those is honest. */
export async function fetchSnapshot(node: Kestrel, config: Config, peers: string[]): Promise<Snapshot> {
  const ask = async (peer: string, question: Question): Promise<Buffer> => {
    const data = Buffer.from(JSON.stringify(question));
    return (await node.call('Ask', { to: Buffer.from(peer, 'hex'), topic: Topic.snapshots, data })).data;
  };
  const lists = await Promise.allSettled(
    peers.map(async (it) => new Set(JSON.parse(String(await ask(it, {}))) as string[])),
  );
  const labels = lists.map((it) => (it.status === 'fulfilled' ? it.value : new Set<string>()));
  const holders = (label: string) => peers.filter((_, index) => labels[index].has(label));
  const vouched = labels
    .flatMap((it) => [...it])
    .filter((it) => 3 * holders(it).length > config.validators.length);
  const offers = vouched.map((it) => ({
    ...(JSON.parse(it) as Omit<Snapshot, 'bytes'>),
    holders: holders(it),
  }));
  const offer = offers.sort((a, b) => a.head.height - b.head.height).at(-1);
  if (!offer) throw new Error('too few upstreams offer one snapshot');

  // One peer gives all the pieces, so that a liar spoils only the attempts that draw it.
  const { head, digest } = offer;
  const peer = offer.holders[Math.floor(Math.random() * offer.holders.length)];
  const starts = Array.from(
    { length: Math.ceil(config.stateBytes / PIECE_BYTES) },
    (_, nth) => nth * PIECE_BYTES,
  );
  const pieces: Buffer[] = [];
  for (const from of starts) pieces.push(await ask(peer, { digest, from }));
  const bytes = Buffer.concat(pieces);
  if ((await digestOf(bytes)) !== digest) throw new Error(`${peer} has sent a false snapshot`);
  return { head, digest, bytes };
}
