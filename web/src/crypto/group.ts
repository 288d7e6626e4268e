// Points, scalars, and bytes as points (sections 1.1 and 1.4 of the specification).

import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { attempt, concat, ensure } from "./bytes.ts";
import { xof } from "./hash.ts";

export type Point = InstanceType<typeof ristretto255.Point>;

export const G: Point = ristretto255.Point.BASE;
export const scalars = ristretto255.Point.Fn;
export const WORD = 32;
export const BYTES_PER_POINT = 30;

const MOST_TRIES = 1 << 14;

const tryPoint = (bytes: Uint8Array) => attempt(() => ristretto255.Point.fromBytes(bytes));

export function readPoint(bytes: Uint8Array): Point {
  const point = tryPoint(bytes);
  ensure(point, "point");
  return point;
}

export function readScalar(bytes: Uint8Array): bigint {
  const scalar = bytesToNumberLE(bytes);
  ensure(scalar < scalars.ORDER, "proof");
  return scalar;
}

/** `scalar(xof(tag, parts))`. */
export function drawScalar(tag: string, ...parts: Uint8Array[]): bigint {
  return scalars.create(bytesToNumberLE(xof(tag, 64, ...parts)));
}

export function encodePiece(piece: Uint8Array): Point {
  for (let k = 0; k < MOST_TRIES; k++) {
    const point = tryPoint(concat(Uint8Array.of(2 * (k % 128)), piece, Uint8Array.of(k >> 7)));
    if (point) return point;
  }
  throw new Error("no point carries these bytes");
}

export const decodePiece = (point: Point) => point.toBytes().subarray(1, 1 + BYTES_PER_POINT);

/** Whether encoding gives this very point. Thousands of others carry the same bytes. */
export const isLeast = (point: Point) => encodePiece(decodePiece(point)).equals(point);
