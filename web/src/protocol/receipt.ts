// Proof that an entry is final on the board: a member's receipt, or the certificate of the key.

import { Reader, attempt, concat, ensure, equalBytes, utf8 } from "../crypto/bytes.ts";
import { type PublicKey, readKey } from "../crypto/encryption.ts";
import { tagged } from "../crypto/hash.ts";
import { SIGNATURE_LEN, verify } from "../crypto/signature.ts";
import type { Round } from "./round.ts";
import { type Unsigned, leaf, readSubmission } from "./submission.ts";

const HEADER_LEN = 92;
const STATEMENT_TAG = 1;
const KEY_STATEMENT = 1;
const [ACT_TAG, MARKER_TAG, OPENING_TAG] = [0x07, 0x09, 0x0b];
const CLOSE_ACT = 8;
/** In the place of a certificate's view, this says that an anchor follows. */
const ANCHORED = 2n ** 64n - 1n;
const EPOCH = 0n;

/** A chain of blocks, and the board that certifies it. */
type Chain = Pick<Round, "id" | "board" | "keys" | "quorum">;

type Header = ReturnType<typeof readHeader>;

/** An entry that a quorum of the board has made final. */
interface Certified {
  entry: Uint8Array;
  timeMs: number;
  signers: number;
}

/** A receipt that was checked. */
export interface Receipt extends Certified, Unsigned {
  bytes: Uint8Array;
}

export function checkReceipt(round: Round, bytes: Uint8Array): Receipt {
  const proven = certified(round, bytes);
  return { bytes, ...proven, ...readSubmission(round, proven.entry) };
}

/** A block holds only valid entries, so a key that is in one is the round's key. */
export function checkKey(round: Round, bytes: Uint8Array): PublicKey {
  const reader = new Reader(certified(round, bytes).entry);
  const [tag, , kind] = [reader.u8(), reader.u16(), reader.u8()];
  ensure(tag === STATEMENT_TAG && kind === KEY_STATEMENT, "it certifies another kind of entry");
  const key = readKey(reader.take(reader.u32()));
  reader.take(SIGNATURE_LEN);
  reader.end();
  ensure(key.points.length === round.width, "the key has the wrong width");
  return key;
}

/** The stage of the register that a round's opening began. */
export function checkOpening(round: Chain, bytes: Uint8Array): number {
  const reader = new Reader(certified(round, bytes).entry);
  ensure(reader.u8() === OPENING_TAG, "it certifies another kind of entry");
  return reader.u32();
}

/** The close that a chair has set. */
export function checkClose(round: Chain, bytes: Uint8Array): number {
  const reader = new Reader(certified(round, bytes).entry);
  const head = concat(Uint8Array.of(ACT_TAG, CLOSE_ACT), round.id);
  ensure(equalBytes(reader.take(head.length), head), "it certifies another kind of entry");
  return Number(reader.u64());
}

export const isCertifiedIn = (round: Chain, bytes: Uint8Array) =>
  attempt(() => certified(round, bytes)) !== undefined;

function certified(round: Chain, bytes: Uint8Array): Certified {
  const reader = new Reader(bytes);
  return checkInclusion(round, reader.take(reader.u32()), reader.take(reader.left));
}

/** Section 2.5 of the specification. */
export function checkInclusion(round: Chain, entry: Uint8Array, inclusion: Uint8Array): Certified {
  const reader = new Reader(inclusion);
  const final = readFinality(round, readPath(entry, reader), reader);
  reader.end();
  return { entry, ...final };
}

/** Reads a header and a path, which must lead from `entry` to that header's root. */
function readPath(entry: Uint8Array, reader: Reader): Header {
  const header = readHeader(reader);
  const [index, path] = [reader.u32(), reader.list(() => reader.take(32))];
  ensure(equalBytes(rootOfPath(entry, index, header.count, path), header.root), "not included");
  return header;
}

/** Whether a page of blocks begins with a final one above `height`. Only its header is checked. */
export function provesBlockAfter(round: Round, page: Uint8Array, height: number): boolean {
  const reader = new Reader(page);
  ensure(reader.u32() > 0, "no block");
  const header = readHeader(reader);
  for (let entry = 0; entry < header.count; entry++) reader.take(reader.u32());
  readFinality(round, header, reader);
  return header.height > height;
}

/** Reads a header's descendants, and returns the last of them. */
function readDescendants(header: Header, reader: Reader): Header {
  let last = header;
  for (const next of reader.list(() => readHeader(reader))) {
    ensure(equalBytes(next.parent, last.digest) && next.height === last.height + 1n, "no chain");
    last = next;
  }
  return last;
}

function readFinality(round: Chain, header: Header, reader: Reader) {
  let last = readDescendants(header, reader);
  // On a register, a block of the board holds a marker, which names the round and its section.
  if (!equalBytes(round.id, round.board)) {
    ensure(reader.u64() === ANCHORED, "it has no anchor");
    const marker = concat(Uint8Array.of(MARKER_TAG), round.id, last.bytes);
    last = readDescendants(readPath(marker, reader), reader);
  }
  const message = voteMessage(round.board, reader.u64(), reader.u64(), last.digest);
  const votes = reader.list(() => ({ node: reader.u16(), signature: reader.take(SIGNATURE_LEN) }));

  ensure(votes.length >= round.quorum, "no quorum");
  let previous = -1;
  for (const { node, signature } of votes) {
    const key = round.keys[node];
    ensure(key && node > previous, "its signers are unknown or out of order");
    ensure(verify(key, message, signature), "a vote is forged");
    previous = node;
  }
  return { timeMs: Number(header.timeMs), signers: votes.length };
}

function readHeader(from: Reader) {
  const bytes = from.take(HEADER_LEN);
  const reader = new Reader(bytes);
  return {
    bytes,
    digest: tagged("parmix v3 header", bytes),
    height: reader.u64(),
    view: reader.u64(),
    parent: reader.take(32),
    timeMs: reader.u64(),
    count: reader.u32(),
    root: reader.take(32),
  };
}

export function rootOfPath(entry: Uint8Array, index: number, count: number, path: Uint8Array[]) {
  ensure(index < count, "not included");
  let digest = leaf(entry);
  let used = 0;
  for (; count > 1; index >>>= 1, count = Math.ceil(count / 2)) {
    if (index % 2 === 0 && index + 1 === count) continue;
    const sibling = path[used++];
    ensure(sibling, "not included");
    digest = tagged("parmix v3 branch", ...(index % 2 ? [sibling, digest] : [digest, sibling]));
  }
  ensure(used === path.length, "not included");
  return digest;
}

/** The bytes that a node signs to finalize a block. The consensus engine dictates their layout. */
export function voteMessage(round: Uint8Array, view: bigint, parent: bigint, block: Uint8Array) {
  const namespace = concat(utf8("parmix v3 board"), round, utf8("_FINALIZE"));
  const numbers = [EPOCH, view, parent].map(varint);
  return concat(varint(BigInt(namespace.length)), namespace, ...numbers, block);
}

function varint(number: bigint): Uint8Array {
  const bytes = [];
  for (; number >= 0x80n; number >>= 7n) bytes.push(Number(number & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(number));
}
