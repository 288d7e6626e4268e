// A page's signed word that its member may be about to cast, or no longer is. See docs/spec-closing.md.

import { concat, u32, u64 } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { sign } from "../crypto/signature.ts";
import type { Manifest } from "./api.ts";
import { type Credential, halvesOf } from "./credential.ts";

export type Attendance = "here" | "left";

/** Up to so many slots, every page counts, and none may depend on one server. */
const SMALL_ROLL = 2_000;

export const presenceDigest = (round: Uint8Array, unsigned: Uint8Array) =>
  tagged("parmix v5 presence", round, unsigned);

/** It names the round and the time, and says nothing of the answers. */
export function signPresence(credential: Credential, atMs: number, attendance: Attendance) {
  const halves = halvesOf(credential);
  const state = attendance === "here" ? 0 : 1;
  const versions = halves.map(({ version }) => version);
  const unsigned = concat(u32(credential.member), u64(atMs), Uint8Array.of(state, ...versions));
  const digest = presenceDigest(credential.round, unsigned);
  return concat(unsigned, ...halves.map((half) => sign(half.signingSeed, digest)));
}

/** From which screen on a page says that it is here. Servers that may not wait need no presence. */
export function presentFrom({ times, members, issuing, electors }: Manifest) {
  if (!times.auto_extend_ms) return undefined;
  return (electors?.members ?? members + issuing.late_members) <= SMALL_ROLL ? "ballot" : "review";
}
