// A later cutoff, signed by a majority of the servers.

import { ensure, fromHex, u16, u64 } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { verify } from "../crypto/signature.ts";
import type { Extension, Manifest } from "./api.ts";
import type { Round } from "./round.ts";

export const consentDigest = (round: Round, server: number, cutoffMs: number) =>
  tagged("parmix v3 extension", round.id, u16(server), u64(cutoffMs));

/** Returns the new cutoff. */
export function checkExtension(round: Round, { cutoff_ms, signatures }: Extension): number {
  const { servers, times } = round.manifest;
  const isAllowed = cutoff_ms > times.cutoff_ms && cutoff_ms <= times.latest_cutoff_ms;
  ensure(Number.isInteger(cutoff_ms) && isAllowed, "the manifest does not allow this cutoff");
  ensure(Array.isArray(signatures) && 2 * signatures.length > servers.length, "no majority");
  let previous = -1;
  for (const { server, signature } of signatures) {
    const key = Number.isInteger(server) && server > previous && servers[server]?.key;
    ensure(key, "its signers are unknown or out of order");
    const digest = consentDigest(round, server, cutoff_ms);
    ensure(verify(fromHex(key), digest, fromHex(signature)), "a consent is forged");
    previous = server;
  }
  return cutoff_ms;
}

/** Whether servers chose this cutoff to wait for ballots that were held up. Nobody else signs the odd millisecond. */
export const isWaiting = ({ version, times }: Manifest, cutoffMs: number): boolean =>
  version >= 5 && (((cutoffMs - times.cutoff_ms) % 1000) + 1000) % 1000 === 1;
