// T+1 servers' word that a round is open, and who has withdrawn, given after the page asked.
// See "Assurances" in docs/spec-clients.md.

import { concat, ensure, fromHex, u16, u32, u64 } from "../crypto/bytes.ts";
import { hash, tagged } from "../crypto/hash.ts";
import type { Assured } from "./api.ts";
import { checkSigners } from "./extension.ts";
import { rootOfPath } from "./receipt.ts";
import type { Round } from "./round.ts";

/** How far an assurance's date may be from the page's clock. A device that is further off must learn the time. */
const ACCEPTED_MS = 20_000;

/** A constituency, or -1 for the common questions; a question; and an option. */
export type Withdrawn = [number, number, number];

export function assuranceDigest(
  round: Round,
  server: number,
  atMs: number,
  all: Withdrawn[],
  root: Uint8Array,
) {
  const named = hash(concat(...all.flat().map(u32)));
  return tagged("parmix v5 assurance", round.id, u16(server), u64(atMs), named, root);
}

/** Returns all who have withdrawn. */
export function checkAssured(
  round: Round,
  { withdrawn, by, index, count, path }: Assured,
  nonce: Uint8Array,
  nowMs: number,
): Withdrawn[] {
  const root = rootOfPath(
    nonce,
    index,
    count,
    path.map((it) => fromHex(it)),
  );
  // These are the numbers that are hashed, however a liar has written them.
  const all = withdrawn.map(
    (it) => [it.constituency ?? -1, it.question, it.option].map((n) => n | 0) as Withdrawn,
  );
  checkSigners(round, by, round.threshold, ({ server, body }) => {
    ensure(Math.abs(body.at_ms - nowMs) <= ACCEPTED_MS, "an assurance is stale");
    return assuranceDigest(round, server, body.at_ms, all, root);
  });
  return all;
}
