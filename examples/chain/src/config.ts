// What an engine is told about itself and its chain.
import type { Epoch } from '../generated/kestrel/v1/Epoch.js';

export interface Validator {
  /** Its node's key, in hex. */
  node: string;
  /** The key that signs its votes, as PEM. All validators have the same stake. */
  voter: string;
}

export interface Config {
  api: string;
  tokenFile: string;
  /** Where the engine keeps its votes and its latest snapshot. */
  folder: string;
  validators: Validator[];
  /** The epochs that follow the validator file's, with keys in base64. They stand in for the chain's governance. */
  epochs: Epoch[];
  stateBytes: number;
  blocksPerSnapshot: number;
  /** At a validator: its place in `validators`, and its secret key for votes. */
  seat?: { index: number; secret: string };
  /** At an RPC node: its upstreams' keys. It begins with their snapshot. */
  upstreams?: string[];
}

/** Votes and messages each have their own topics. */
export const Topic = { vote: 1, certificate: 2, transactions: 1, snapshots: 2 } as const;
