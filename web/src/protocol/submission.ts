// What a member sends: 2·version ‖ u32(member) ‖ ciphertext ‖ proof ‖ signature. With two issuers, the
// second half's version follows the proof, and each half signs.

import { Reader, concat, ensure, u32 } from "../crypto/bytes.ts";
import { bodyLength, chain } from "../crypto/encryption.ts";
import { tagged } from "../crypto/hash.ts";
import { SIGNATURE_LEN, sign } from "../crypto/signature.ts";
import { ALPHABET, type Credential, halvesOf } from "./credential.ts";
import type { Round } from "./round.ts";
import { BY_PROXY } from "./voters.ts";

const CODE_LEN = 24;
const HEAD_LEN = 1 + 4;
const PROOF_LEN = 64;
/** What follows the ciphertext, with one issuer and with two. */
const TAIL_LENS = [PROOF_LEN + SIGNATURE_LEN, PROOF_LEN + 1 + 2 * SIGNATURE_LEN];

/** A submission without its signature. */
export interface Unsigned {
  member: number;
  body: Uint8Array;
  /** Whether it names the keys of the holder of that member's proxy. */
  isProxy?: boolean;
}

export function signSubmission(credential: Credential, body: Uint8Array): Uint8Array {
  const { version, member, second, isProxy } = credential;
  const versions = Uint8Array.from(second ? [second.version] : []);
  const unsigned = concat(
    Uint8Array.of(2 * version),
    u32(member + (isProxy ? BY_PROXY : 0)),
    body,
    versions,
  );
  const digest = signedDigest(credential.round, unsigned, versions.length);
  return concat(unsigned, ...halvesOf(credential).map((half) => sign(half.signingSeed, digest)));
}

/** What each half signs. `moreIssuers` is how many versions follow the proof. */
export function signedDigest(round: Uint8Array, unsigned: Uint8Array, moreIssuers: number) {
  return tagged(
    "parmix v3 submission signature",
    round,
    withChain(unsigned, PROOF_LEN + moreIssuers),
  );
}

/** An entry's leaf in its block (section 2.2 of the specification). */
export function leaf(entry: Uint8Array): Uint8Array {
  const fits = (tail: number) => {
    const points = (entry.length - HEAD_LEN - tail) / 32;
    return Number.isInteger(points) && points >= 2 && entry[0]! % 2 === 0;
  };
  const tail = TAIL_LENS.find(fits);
  if (tail === undefined) return tagged("parmix v3 leaf", entry);
  return tagged("parmix v3 submission leaf", withChain(entry, tail));
}

/** `bytes`, with the digest of their ciphertext in its place. */
function withChain(bytes: Uint8Array, tail: number): Uint8Array {
  const ciphertext = bytes.subarray(HEAD_LEN, -tail);
  return concat(bytes.subarray(0, HEAD_LEN), chain(ciphertext), bytes.subarray(-tail));
}

/** Checks the shape only. */
export function readSubmission(round: Round, bytes: Uint8Array): Unsigned {
  const reader = new Reader(bytes);
  ensure(reader.u8() % 2 === 0, "not a submission");
  const [named, body] = [reader.u32(), reader.take(bodyLength(round.width))];
  const isProxy = named >= BY_PROXY && !!round.manifest.proxies;
  reader.take(round.manifest.issuing.issuers.length * (1 + SIGNATURE_LEN) - 1);
  reader.end();
  return isProxy ? { member: named - BY_PROXY, body, isProxy } : { member: named, body };
}

/** The version that a submission names for each half. */
export function versionsOf(round: Round, bytes: Uint8Array): { version: number }[] {
  const versions = [bytes[0]! / 2, bytes[HEAD_LEN + bodyLength(round.width)]!];
  return round.manifest.issuing.issuers.map((_, issuer) => ({ version: versions[issuer]! }));
}

/** A name that a person can compare, and that is fixed before the ballot is signed or opened. */
export function ballotCode(round: Round, { member, body }: Unsigned): string {
  const digest = tagged("parmix v3 ballot code", round.id, u32(member), body);
  const letters = Array.from(digest.subarray(0, CODE_LEN), (byte) => ALPHABET[byte % 32]);
  return letters.join("").replace(/.{4}(?!$)/g, "$& ");
}
