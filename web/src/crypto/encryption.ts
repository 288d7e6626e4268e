// A member's ciphertext and its proof (section 1.7 of the specification).

import { chunks, concat, ensure, u32, utf8 } from "./bytes.ts";
import {
  BYTES_PER_POINT,
  G,
  type Point,
  WORD,
  decodePiece,
  drawScalar,
  encodePiece,
  isLeast,
  readPoint,
  readScalar,
  scalars,
} from "./group.ts";
import { hash, tagged } from "./hash.ts";

const TAG = "parmix v3 submission";

export interface PublicKey {
  points: Point[];
  digest: Uint8Array;
}

/** What a proof is bound to. */
export interface Context {
  round: Uint8Array;
  key: PublicKey;
  member: number;
}

export interface Encrypted {
  /** The ciphertext, then the proof. */
  body: Uint8Array;
  /** Whoever has this can read the ciphertext. */
  r: Uint8Array;
}

export const bodyLength = (width: number) => WORD * (width + 3);

export function readKey(bytes: Uint8Array): PublicKey {
  const points = chunks(bytes, WORD).map(readPoint);
  ensure(points.length > 0 && !points.some((point) => point.is0()), "point");
  return { points, digest: hash(bytes) };
}

/** A ciphertext's digest. The chain runs from its last point, so an auditor can do without the comment. */
export function chain(ciphertext: Uint8Array): Uint8Array {
  let link: Uint8Array = new Uint8Array(WORD);
  for (const point of chunks(ciphertext, WORD).reverse()) link = hash(concat(point, link));
  return link;
}

/** `seed` must be 32 fresh random bytes. */
export function encrypt(context: Context, plaintext: Uint8Array, seed: Uint8Array): Encrypted {
  const { points } = context.key;
  const message = chunks(plaintext, BYTES_PER_POINT).map(encodePiece);
  ensure(message.length === points.length, "length");

  const r = drawPrivate(prefix(context), "r", seed, plaintext);
  const masked = message.map((m, j) => m.add(points[j]!.multiply(r)));
  const ciphertext = concat(...[G.multiply(r), ...masked].map((point) => point.toBytes()));

  const transcript = statement(context, ciphertext);
  const k = drawPrivate(transcript, "k", scalars.toBytes(r));
  const commitment = G.multiply(k).toBytes();
  const s = scalars.add(k, scalars.mul(challenge(transcript, commitment), r));
  return { body: concat(ciphertext, commitment, scalars.toBytes(s)), r: scalars.toBytes(r) };
}

/** Checks the proof, and returns the ciphertext. The error is `length`, `point` or `proof`. */
export function check(context: Context, body: Uint8Array): [Point, ...Point[]] {
  ensure(body.length === bodyLength(context.key.points.length), "length");
  const ciphertext = body.subarray(0, -2 * WORD);
  const commitment = body.subarray(-2 * WORD, -WORD);
  const [first, ...others] = chunks(ciphertext, WORD).map(readPoint);
  const K = readPoint(commitment);
  ensure(first && !first.is0(), "point");

  const s = readScalar(body.subarray(-WORD));
  const c = challenge(statement(context, ciphertext), commitment);
  ensure(G.multiplyUnsafe(s).equals(K.add(first.multiplyUnsafe(c))), "proof");
  return [first, ...others];
}

/** The plaintext that the servers would find in `body`, if `r` is its randomizer. */
export function open(context: Context, { body, r }: Encrypted): Uint8Array {
  const [first, ...others] = check(context, body);
  const scalar = readScalar(r);
  ensure(G.multiplyUnsafe(scalar).equals(first), "proof");
  const mask = (j: number) => context.key.points[j]!.multiplyUnsafe(scalar);
  const message = others.map((point, j) => point.subtract(mask(j)));
  // The tally spoils answers whose points are not least, and an honest page makes no such point.
  ensure(message.every(isLeast), "point");
  return concat(...message.map(decodePiece));
}

const prefix = ({ round, key, member }: Context) => concat(round, key.digest, u32(member));

function statement(context: Context, ciphertext: Uint8Array): Uint8Array {
  return concat(prefix(context), chain(ciphertext), G.toBytes(), ciphertext.subarray(0, WORD));
}

function challenge(transcript: Uint8Array, commitment: Uint8Array): bigint {
  return drawScalar(TAG, transcript, commitment, utf8("c"));
}

function drawPrivate(transcript: Uint8Array, letter: string, ...secret: Uint8Array[]): bigint {
  return drawScalar("parmix v3 private", tagged(TAG, transcript), ...secret, utf8(letter));
}
