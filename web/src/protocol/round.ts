// A manifest that is known by its hash, and what follows from it.

import { ensure, equalBytes, fromHex } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { type Manifest, type NoBallot, nodesOf } from "./api.ts";
import { width } from "./form.ts";

const VERSIONS = [3, 4, 5];

export interface Round {
  id: Uint8Array;
  /** What its board's certificates name: its register, or in version 3 the round itself. */
  board: Uint8Array;
  /** The manifest as it was hashed. */
  bytes: Uint8Array;
  manifest: Manifest;
  /** Each node's signing key. */
  keys: Uint8Array[];
  /** The votes that make a block final. */
  quorum: number;
  /** T+1: this many servers include an honest one. */
  threshold: number;
  width: number;
  /** The key with its certificate, if the page was built with it. */
  keyReceipt?: Uint8Array;
  enclosed?: Enclosed | undefined;
}

/** What came with a round's opening, and saves a request each. It is one server's word, and is checked when it is used. */
export interface Enclosed {
  /** The key with its certificate. */
  key?: Uint8Array;
  /** That server's answer to a look-up of `member`, when it came by `performance.now()`, and how long it took. */
  standing?:
    { server: number; member: number; said: NoBallot; heardMs: number; tookMs: number } | undefined;
}

/** How many of so many nodes must sign a block. */
export const quorumOf = (nodes: number): number => nodes - Math.floor((nodes - 1) / 3);

/** The close that goes with a cutoff. An extension moves both alike, and version 3 has one time for both. */
export function closeOf({ times }: Manifest, cutoffMs = times.cutoff_ms): number {
  return cutoffMs - (times.cutoff_ms - (times.close_ms || times.cutoff_ms));
}

/** With `expected`, it refuses the manifest of any other round. */
export function readRound(bytes: Uint8Array, expected?: Uint8Array): Round {
  const id = tagged("parmix v3 manifest", bytes);
  ensure(!expected || equalBytes(id, expected), "the manifest is of another round");
  const manifest: Manifest = JSON.parse(new TextDecoder().decode(bytes));
  ensure(VERSIONS.includes(manifest.version), "the manifest is for another protocol version");
  const keys = nodesOf(manifest).map((node) => fromHex(node.key));
  return {
    id,
    board: manifest.register ? fromHex(manifest.register) : id,
    bytes,
    manifest,
    keys,
    quorum: quorumOf(keys.length),
    threshold: manifest.tolerate + 1,
    width: width(manifest.form),
  };
}
