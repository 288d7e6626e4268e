// With two issuers, a member may enter one half in each of two tabs. A typed half is never stored, so the tab that
// waits with it hands it over, for as long as it is open.

import { attempt, toHex } from "../crypto/bytes.ts";
import type { Half } from "../protocol/credential.ts";
import { startAfresh } from "./whose.ts";

/** The issuer whose half the sender has, and that half if it answers a call. */
type Said = [issuer: number, link?: string];

/** Calls for the other half, and gives `one` to a tab that calls later. Returns what ends both. */
export function meetOtherTab(one: Half & { link: string }, found: (link: string) => void) {
  const channel = attempt(() => new BroadcastChannel(`parmix/${toHex(one.round)}/${one.member}`));
  if (!channel) return () => {};
  const say = (...said: Said) => channel.postMessage(said);
  channel.onmessage = ({ data: [issuer, link] }: MessageEvent<Said>) => {
    if (issuer === one.issuer) return;
    if (link) return found(link);
    say(one.issuer, one.link);
    startAfresh();
  };
  // A page that was left must not answer from the browser's cache of pages.
  addEventListener("pagehide", () => channel.close());
  say(one.issuer);
  return () => channel.close();
}
