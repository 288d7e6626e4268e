// One server's signed word that a submission will never be on the board.

import { ensure, fromHex, u16 } from "../crypto/bytes.ts";
import { hash, tagged } from "../crypto/hash.ts";
import { verify } from "../crypto/signature.ts";
import type { Round } from "./round.ts";

/** In the order in which the signed form numbers them. */
const REASONS = [
  "malformed",
  "not-on-roll",
  "bad-signature",
  "bad-point",
  "bad-proof",
  "already-submitted",
  "repeated",
  "closed",
  "replaced",
  "revoked",
  "too-many-reissues",
  "on-paper",
] as const;

export type Reason = (typeof REASONS)[number];

export interface Refusal {
  server: number;
  reason: Reason;
}

export function refusalDigest(round: Round, submission: Uint8Array, refusal: Refusal): Uint8Array {
  const reason = Uint8Array.of(REASONS.indexOf(refusal.reason));
  return tagged("parmix v3 refusal", round.id, u16(refusal.server), hash(submission), reason);
}

export function checkRefusal(round: Round, submission: Uint8Array, answer: Uint8Array): Refusal {
  const { server, body, signature } = JSON.parse(new TextDecoder().decode(answer));
  const refusal: Refusal = { server, reason: body.reason };
  // "1" and 1 would name one key, and count as two servers.
  const key = Number.isInteger(server) && round.manifest.servers[server]?.key;
  ensure(key && REASONS.includes(refusal.reason), "not a refusal");
  const digest = refusalDigest(round, submission, refusal);
  ensure(verify(fromHex(key), digest, fromHex(signature)), "the refusal is forged");
  return refusal;
}
