// An encrypted ballot, which can be cast or opened, and never both.

import { Reader, concat, ensure, fromBase64Url, toBase64Url, u32 } from "../crypto/bytes.ts";
import { type Encrypted, type PublicKey, encrypt, open } from "../crypto/encryption.ts";
import { WORD } from "../crypto/group.ts";
import type { Credential } from "./credential.ts";
import { type Ballot, constituencyOf, decode, encode } from "./form.ts";
import type { Round } from "./round.ts";
import { ballotCode, signSubmission } from "./submission.ts";

/** It has no dot or colon, which a phone's own scanner would take for part of an address. */
const OPENING_PREFIX = "test-";

export class SealedBallot {
  readonly code: string;
  readonly #credential: Credential;
  #encrypted: Encrypted | undefined;

  constructor(round: Round, key: PublicKey, credential: Credential, ballot: Ballot) {
    const { member } = credential;
    const seed = crypto.getRandomValues(new Uint8Array(32));
    const plaintext = encode(round.manifest.form, ballot, constituencyOf(round.manifest, member));
    this.#credential = { ...credential, round: round.id };
    this.#encrypted = encrypt({ round: round.id, key, member }, plaintext, seed);
    this.code = ballotCode(round, { member, body: this.#encrypted.body });
  }

  /** Signs it, and forgets how to open it. */
  cast(): Uint8Array {
    return signSubmission(this.#credential, this.#consume().body);
  }

  /** The text that lets anyone read it. It was never signed, so nobody who sees this can cast it. */
  open(): string {
    const { round, member } = this.#credential;
    const { body, r } = this.#consume();
    return OPENING_PREFIX + toBase64Url(concat(round, u32(member), r, body));
  }

  #consume(): Encrypted {
    const encrypted = this.#encrypted;
    ensure(encrypted, "this ballot was already cast or opened");
    this.#encrypted = undefined;
    return encrypted;
  }
}

export interface Opening extends Encrypted {
  round: Uint8Array;
  member: number;
}

export function readOpening(text: string): Opening {
  ensure(text.startsWith(OPENING_PREFIX), "not an opening");
  const reader = new Reader(fromBase64Url(text.slice(OPENING_PREFIX.length)));
  const [round, member, r] = [reader.take(32), reader.u32(), reader.take(WORD)];
  return { round, member, r, body: reader.take(reader.left) };
}

/** What would have been counted, or nothing if it would have been spoiled. */
export function openedBallot(round: Round, key: PublicKey, opening: Opening): Ballot | undefined {
  const context = { round: round.id, key, member: opening.member };
  const constituency = constituencyOf(round.manifest, opening.member);
  return decode(round.manifest.form, open(context, opening), constituency);
}
