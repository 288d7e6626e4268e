// A page that is loaded in the last minute before a very large vote opens asks nothing until then.
//
// A page that waits for an opening holds T+1 connections, and the servers have no room for such a crowd's.

import type { Manifest } from "../protocol/api.ts";
import { closeOf } from "../protocol/round.ts";

const [EARLY_MS, CROWD] = [60_000, 100_000];
/** An opening is final a block after its time. */
const FINAL_MS = 1_000;
/** The pages then come back over a millisecond for each so many members, within a minute and a tenth of the window. */
const MEMBERS_A_MS = 40;

/** How long the page that was built for this round waits before its first request. `share` is random, from 0 to 1. */
export function waitBeforeAskingMs(manifest: Manifest, nowMs: number, share: number): number {
  const { members, times } = manifest;
  const earlyMs = times.open_ms - nowMs;
  if (members <= CROWD || earlyMs <= 0 || earlyMs > EARLY_MS) return 0;
  const windowMs = closeOf(manifest) - times.open_ms;
  return earlyMs + FINAL_MS + share * Math.min(members / MEMBERS_A_MS, EARLY_MS, windowMs / 10);
}
