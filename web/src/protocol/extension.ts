// A later cutoff, signed by a majority of the servers.

import { ensure, fromHex, u16, u64 } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { verify } from "../crypto/signature.ts";
import type { Extension, Manifest } from "./api.ts";
import type { Round } from "./round.ts";

export const consentDigest = (round: Round, server: number, cutoffMs: number) =>
  tagged("parmix v3 extension", round.id, u16(server), u64(cutoffMs));

/** Throws unless so many different servers have each signed their own digest. */
export function checkSigners<T extends { server: number; signature: string }>(
  servers: Manifest["servers"],
  all: T[],
  least: number,
  digestOf: (signed: T) => Uint8Array,
): void {
  ensure(Array.isArray(all) && all.length >= least, "too few have signed");
  let previous = -1;
  for (const signed of all) {
    const { server, signature } = signed;
    const key = Number.isInteger(server) && server > previous && servers[server]?.key;
    ensure(key, "its signers are unknown or out of order");
    ensure(verify(fromHex(key), digestOf(signed), fromHex(signature)), "a signature is forged");
    previous = server;
  }
}

/** Returns the new cutoff. */
export function checkExtension(round: Round, { cutoff_ms, signatures }: Extension): number {
  const { servers, times } = round.manifest;
  const isAllowed = cutoff_ms > times.cutoff_ms && cutoff_ms <= times.latest_cutoff_ms;
  ensure(Number.isInteger(cutoff_ms) && isAllowed, "the manifest does not allow this cutoff");
  const majority = Math.floor(servers.length / 2) + 1;
  checkSigners(servers, signatures, majority, ({ server }) =>
    consentDigest(round, server, cutoff_ms),
  );
  return cutoff_ms;
}

/** Whether servers chose this cutoff to wait for ballots that were held up. Nobody else signs the odd millisecond. */
export const isWaiting = ({ version, times }: Manifest, cutoffMs: number): boolean =>
  version >= 5 && (((cutoffMs - times.cutoff_ms) % 1000) + 1000) % 1000 === 1;
