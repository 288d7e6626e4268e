// What an issuer sends a member: a link, and a code to type. Section 3.3 of the specification.

import {
  Reader,
  attempt,
  concat,
  ensure,
  equalBytes,
  fromBase64Url,
  fromHex,
  toBase64Url,
  utf8,
} from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import type { HalfState } from "./api.ts";

const BODY_LEN = 17;
const [CODE_CHECK_LEN, LINK_CHECK_LEN] = [3, 5];
/** Crockford's, which has no letters that are mistaken for digits. */
export const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
export const CODE_LEN = 32;
const LINK_LEN = 72;
/** The longest text that is searched for a link. */
const MOST_TEXT_BYTES = 8192;

/** What one issuer sent. */
export interface Half {
  /** In a link, the first register of a line. To sign, the round of the ballot takes its place. */
  round: Uint8Array;
  member: number;
  issuer: number;
  version: number;
  /** The seed of the key that is on the roll, or that a change put in its place. */
  signingSeed: Uint8Array;
}

/** The right to submit: the first issuer's half, and the second's if there is one. */
export interface Credential extends Half {
  second?: Half;
  /** Whether the keys are not those of `member`, but of the holder of their proxy. */
  isProxy?: boolean;
}

export const halvesOf = (credential: Credential): Half[] =>
  credential.second ? [credential, credential.second] : [credential];

/** Why a credential no longer works. A signed refusal does not say which half was replaced. */
export type Changed = "on-paper" | "revoked" | "replaced" | "replaced-first" | "replaced-second";

export const isChanged = (word: string): word is Changed =>
  /^(on-paper|revoked|replaced)/.test(word);

/** What has become of a credential, if its slot has these halves on the board. */
export function changeTo(credential: Credential, slot: Partial<HalfState>[]): Changed | undefined {
  const halves = halvesOf(credential);
  if (halves.some(({ issuer }) => slot[issuer]?.paper === true)) return "on-paper";
  if (halves.every(({ issuer }) => slot[issuer]?.revoked === true)) return "revoked";
  if (credential.isProxy) return;
  const old = halves.find(({ issuer, version }) => version < (slot[issuer]?.version ?? 0));
  return old && (old.issuer === 0 ? "replaced-first" : "replaced-second");
}

const check = (round: Uint8Array, body: Uint8Array, length: number) =>
  tagged("parmix v3 credential check", round, body).subarray(0, length);

/** Reads what follows the # of a link. */
export function readCredential(text: string): Half {
  const reader = new Reader(fromBase64Url(text));
  const [round, body] = [reader.take(32), reader.take(BODY_LEN)];
  const found = reader.take(LINK_CHECK_LEN);
  reader.end();
  ensure(equalBytes(found, check(round, body, LINK_CHECK_LEN)), "it is mistyped");
  const fields = new Reader(body);
  const [member, half] = [fields.u32(), fields.u8()];
  const signingSeed = tagged("parmix v3 credential", body);
  return { round, member, issuer: half >> 7, version: half & 127, signingSeed };
}

/** What follows the # of the one link in a text, among whatever a mail program or a keyboard has added. */
export function findLink(text: string): string | undefined {
  if (utf8(text).length > MOST_TEXT_BYTES) return;
  const unescape = (run: string) =>
    new TextDecoder().decode(fromHex(run.replaceAll("%", "").toLowerCase()));
  const letters = text
    .replace(/(%[\da-f]{2})+/gi, unescape)
    .normalize("NFKD")
    .replace(/\u2014/g, "--")
    .replace(/[\u2010-\u2013\u2212]/g, "-")
    .replace(/[^\w-]/g, "");
  const found = new Set<string>();
  for (let start = 0; start + LINK_LEN <= letters.length; start++) {
    const link = letters.slice(start, start + LINK_LEN);
    if (attempt(() => readCredential(link))) found.add(link);
  }
  return found.size === 1 ? [...found][0] : undefined;
}

/** Unicode keeps the digits of each script in a row from 0 to 9, and some such rows adjoin. */
const plainDigits = (text: string): string =>
  text.replace(/\p{Nd}/gu, (digit) => {
    let place = 0;
    while (/\p{Nd}/u.test(String.fromCodePoint(digit.codePointAt(0)! - place - 1))) place++;
    return String(place % 10);
  });

/** The letters and digits of a typed code, with look-alikes read as what they resemble. */
export const codeLetters = (typed: string): string =>
  plainDigits(typed.normalize("NFKD"))
    .replace(/[^\p{L}\p{N}]/gu, "")
    .toUpperCase()
    .replace(/O/g, "0")
    .replace(/[IL]/g, "1");

/** What follows the # of the link that stands for the same credential as a typed code. */
export function linkOfCode(round: Uint8Array, typed: string): string {
  const values = Array.from(codeLetters(typed), (letter) => ALPHABET.indexOf(letter));
  ensure(values.length === CODE_LEN && !values.includes(-1), "it is not a code");
  const bits = values.map((value) => value.toString(2).padStart(5, "0")).join("");
  const bytes = Uint8Array.from(bits.match(/.{8}/g)!, (byte) => parseInt(byte, 2));
  const [body, found] = [bytes.subarray(0, BODY_LEN), bytes.subarray(BODY_LEN)];
  ensure(equalBytes(found, check(round, body, CODE_CHECK_LEN)), "it is mistyped");
  return toBase64Url(concat(round, body, check(round, body, LINK_CHECK_LEN)));
}

/** A typed voter number, or NaN. `Number` alone would read a space as 0, and "1e3" as a thousand. */
export function readVoterNumber(typed: string): number {
  const digits = plainDigits(typed.normalize("NFKC"))
    .trim()
    .replace(/^(#|n[o°]\.?) ?/i, "");
  return /^(\d+|\d{1,3}( \d{3})+)$/.test(digits) ? Number(digits.replaceAll(" ", "")) : NaN;
}
