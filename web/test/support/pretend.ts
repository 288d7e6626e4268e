// A round whose keys the tests hold, so that they can sign whatever a node could.

import { concat, fromHex, toHex, u16, u32, u64, utf8 } from "../../src/crypto/bytes.ts";
import { readKey } from "../../src/crypto/encryption.ts";
import { G } from "../../src/crypto/group.ts";
import { hash, tagged } from "../../src/crypto/hash.ts";
import { publicKey, sign } from "../../src/crypto/signature.ts";
import type { Form, Manifest } from "../../src/protocol/api.ts";
import { type OpenRound, assuranceDigest } from "../../src/protocol/assurance.ts";
import { consentDigest } from "../../src/protocol/extension.ts";
import { noticeDigest } from "../../src/protocol/notices.ts";
import { voteMessage } from "../../src/protocol/receipt.ts";
import { type Reason, refusalDigest } from "../../src/protocol/refusal.ts";
import { readRound } from "../../src/protocol/round.ts";
import { leaf } from "../../src/protocol/submission.ts";

/** Every kind of question, with a set in each of its two encodings. */
export const FORM = {
  comment_bytes: 140,
  comments: "together",
  questions: [
    {
      title: "Should the Federation accept the pay offer?",
      options: ["Accept", "Reject", "Reopen talks"],
      kind: "one",
    },
    {
      title: "Who should chair the council?",
      options: ["Candidate A", "Candidate B", "Candidate C", "Candidate D"],
      kind: { ranked: { max: 3 } },
    },
    {
      title: "What should we campaign on next year?",
      options: ["Pensions", "Safe staffing", "Training", "Flexible hours", "Childcare"],
      kind: { up_to: { max: 3 } },
    },
    {
      title: "When could you attend the congress?",
      options: "March April May June July August September October November".split(" "),
      kind: { up_to: { max: 2 } },
    },
  ],
} satisfies Form;

const seed = (node: number) => hash(u32(node));
const node = (number: number) => ({
  name: `Region ${number}`,
  key: toHex(publicKey(seed(number))),
  url: `https://node${number}.example`,
  board: "",
  blobs: "",
});

export const manifest: Manifest = {
  version: 5,
  title: "Annual ballot",
  tolerate: 3,
  servers: [0, 1, 2, 3, 4, 5, 6, 7, 8].map(node),
  witnesses: [9, 10].map(node),
  form: FORM,
  members: 2_400_000,
  issuing: { issuers: [{ name: "The organiser", key: "" }], late_members: 0, reissues: 0 },
  times: {
    deal_by_ms: 4_000_000_000_000,
    tolerance_ms: 1_000,
    open_ms: 4_000_000_000_000,
    close_ms: 4_000_599_990_000,
    cutoff_ms: 4_000_600_000_000,
    latest_cutoff_ms: 4_000_700_000_000,
  },
  min_inputs: 100,
  nonce: "",
  roll: "",
  assumed_known: 0,
  batches: 9,
  min_cell: 1,
  strict_secrecy: false,
};

export const round = readRound(utf8(JSON.stringify(manifest)));

export const keyBytes = (secret: bigint) =>
  concat(
    ...Array.from({ length: round.width }, (_, j) => G.multiply(secret + BigInt(j)).toBytes()),
  );

export const key = readKey(keyBytes(100n));
export const credential = {
  round: round.id,
  member: 7,
  issuer: 0,
  version: 0,
  signingSeed: seed(1000),
};

/**
 * A receipt for the only entry of a block, signed by the first `signers` nodes. With `later` blocks,
 * they sign only the last of those.
 */
export function certify(
  entry: Uint8Array,
  signers = round.quorum,
  later = 0,
  board = round.id,
): Uint8Array {
  const [one, zeros] = [fromHex("0100000000000000"), (length: number) => new Uint8Array(length)];
  const header = concat(one, one, zeros(32), one, u32(1), leaf(entry));
  const descendants = new Uint8Array(later * header.length);
  let last = tagged("parmix v3 header", header);
  for (let at = 0; at < later; at++) {
    const next = concat(u64(at + 2), one, last, one, u32(0), zeros(32));
    descendants.set(next, at * header.length);
    last = tagged("parmix v3 header", next);
  }
  const message = voteMessage(board, 1n, 0n, last);
  const votes = Array.from({ length: signers }, (_, n) => concat(u16(n), sign(seed(n), message)));
  const certificate = concat(one, zeros(8), u32(signers), ...votes);
  const finality = concat(u32(later), descendants, certificate);
  return concat(u32(entry.length), entry, header, u32(0), u32(0), finality);
}

/** The entry of a statement that holds one string of bytes, such as a key (1) or a share of the coin (2). */
export const statement = (kind: number, bytes: Uint8Array) =>
  concat(Uint8Array.of(1, 0, 0, kind), u32(bytes.length), bytes, new Uint8Array(64));

export function refusal(server: number, submission: Uint8Array, reason: Reason) {
  const signature = sign(seed(server), refusalDigest(round, submission, { server, reason }));
  return { server, body: { reason }, signature: toHex(signature) };
}

export function notice(server: number, reason = "No quorum", signer = server, of = round) {
  const body = { reason, time_ms: manifest.times.cutoff_ms };
  return { server, body, signature: toHex(sign(seed(signer), noticeDigest(of, server, body))) };
}

export function extension(cutoff_ms: number, signers: number[]) {
  const signature = (server: number) =>
    toHex(sign(seed(server), consentDigest(round, server, cutoff_ms)));
  return {
    cutoff_ms,
    signatures: signers.map((server) => ({ server, signature: signature(server) })),
  };
}

/** What `signers` assure of an open round, for a tree of one nonce. */
export function assured(open: OpenRound, nonce: Uint8Array, signers: number[], at_ms = Date.now()) {
  const signature = (server: number) =>
    toHex(sign(seed(server), assuranceDigest(open, server, at_ms, leaf(nonce))));
  return {
    withdrawn: open.withdrawn.map(([place, question, option]) => ({
      constituency: place < 0 ? null : place,
      question,
      option,
    })),
    by: signers.map((server) => ({ server, body: { at_ms }, signature: signature(server) })),
    index: 0,
    count: 1,
    path: [],
  };
}
