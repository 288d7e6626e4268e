// T+1 servers' word that a round is open, who has withdrawn and when its chair closes it, given after the page asked.
// See "Assurances" in docs/spec-clients.md.

import { concat, ensure, fromHex, u16, u32, u64 } from "../crypto/bytes.ts";
import { hash, tagged } from "../crypto/hash.ts";
import type { Assured } from "./api.ts";
import { checkSigners } from "./extension.ts";
import { rootOfPath } from "./receipt.ts";
import type { Register } from "./register.ts";

/** How far an assurance's date may be from the device's clock. A device that is further off must ask T+1 servers. */
const ACCEPTED_MS = 20_000;

/** A constituency, or -1 for the common questions; a question; and an option. */
export type Withdrawn = [number, number, number];

/** What assurances say of a round, besides that it is open. */
export interface OpenRound {
  id: Uint8Array;
  withdrawn: Withdrawn[];
  /** The close that its chair has set. */
  closeMs: number | undefined;
}

export function assuranceDigest(round: OpenRound, server: number, atMs: number, root: Uint8Array) {
  const close = round.closeMs === undefined ? [] : [u64(round.closeMs)];
  const named = hash(concat(...round.withdrawn.flat().map(u32), ...close));
  return tagged("parmix v5 assurance", round.id, u16(server), u64(atMs), named, root);
}

/** Returns all who have withdrawn, and the latest time that a signer has told. */
export function checkAssured(
  { file, threshold }: Register,
  round: Omit<OpenRound, "withdrawn">,
  assured: Assured,
  nonce: Uint8Array,
) {
  const { by, index, count } = assured;
  const path = assured.path.map((sibling) => fromHex(sibling));
  const root = rootOfPath(nonce, index, count, path);
  // These are the numbers that are hashed, however a liar has written them.
  const withdrawn = assured.withdrawn.map(
    (it) => [it.constituency ?? -1, it.question, it.option].map((n) => n | 0) as Withdrawn,
  );
  checkSigners(file.servers, by, threshold, ({ server, body }) => {
    ensure(Math.abs(body.at_ms - Date.now()) <= ACCEPTED_MS, "an assurance is stale");
    return assuranceDigest({ ...round, withdrawn }, server, body.at_ms, root);
  });
  return { withdrawn, latestMs: Math.max(...by.map(({ body }) => body.at_ms)) };
}
