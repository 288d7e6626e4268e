// When the page shows the ballot that it was built for, and asks no server until the review.
//
// That makes one connection enough for a member. It signs nothing until it has the proof of the opening.

import type { Presumed } from "../member/following.ts";
import { show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { Servers } from "../net/servers.ts";
import { isLarge } from "../protocol/presence.ts";
import { type Round, closeOf } from "../protocol/round.ts";
import { h } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { memberStorage } from "./storage.ts";

/** Those who come this early wait by their own clocks, or each would hold T+1 connections at the opening. */
const EARLY_MS = 60_000;
/** They connect between once and twice this long before it, so that their handshakes do not all come in the first rush. */
const LEAD_MS = 5_000;

/** The round that is `ready`, once the device's clock says that it is open. Nothing, if the servers must be asked first. */
export async function presumed(
  ready: Round | undefined,
  member: number,
): Promise<Presumed | undefined> {
  if (!ready?.keyReceipt || !isLarge(ready.manifest)) return undefined;
  const { submission, receipt } = memberStorage({ round: ready.id, member });
  const { open_ms } = ready.manifest.times;
  const earlyMs = open_ms - Date.now();
  const isOutside =
    earlyMs > EARLY_MS || Date.now() >= (ready.manifest.chair?.from_ms ?? closeOf(ready.manifest));
  if (isOutside || submission.read() || receipt.read()) return undefined;
  const servers = new Servers(ready, member);
  if (earlyMs > 0) {
    const body = () => h("p", {}, t("early.note", { open: moment(open_ms) }));
    show(() => ({ title: t("next.title"), body: body() }));
    const opened = new AbortController();
    setTimeout(() => void servers.connect(opened.signal), earlyMs - LEAD_MS * (1 + Math.random()));
    await new Promise((open) => setTimeout(open, earlyMs));
    opened.abort();
  }
  return [ready, servers.order()[0]!];
}
