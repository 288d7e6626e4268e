// The receipt for the ballot that was cast with this member's link.

import { toHex } from "../crypto/bytes.ts";
import { newsCard } from "../member/news.ts";
import { type Screen, actions } from "../member/screen.ts";
import { codeCard, receiptFacts } from "../member/summary.ts";
import { t } from "../member/text.ts";
import type { Servers } from "../net/servers.ts";
import type { Receipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { ballotCode } from "../protocol/submission.ts";
import { holderOf } from "../protocol/voters.ts";
import { button, h, note } from "../ui/dom.ts";
import { showOutcome } from "./outcome.ts";

/** Whether the ballot was cast just now, on an earlier visit, or not from this browser at all. */
export type Source = "now" | "earlier" | "elsewhere";

export function showReceipt(servers: Servers, receipt: Receipt, from: Source, forget: () => void) {
  const { round } = servers;
  const holder = holderOf(round.manifest, receipt.member);
  const draw = (): Screen => ({
    standing: from === "elsewhere" ? "used" : "cast",
    title: t(from === "elsewhere" ? "used.title" : "receipt.cast"),
    body: [
      h("p", { class: "lead" }, receiptFacts(round, receipt)),
      // Browsers drop what they store, so a ballot that this one does not know is usually the member's own.
      from === "elsewhere" &&
        note(
          "calm",
          holder === undefined
            ? t("used.text")
            : t("proxy.used", { member: String(receipt.isProxy ? holder : receipt.member) }),
        ),
      from === "earlier" && note("calm", t("receipt.firstStands")),
      receiptCard(round, receipt),
      // Before the cutoff there is no result to ask for, and the servers may be at their busiest.
      newsCard(
        servers,
        from !== "now" && servers.clock.nowMs() > servers.cutoff.atMs,
        receipt.member,
        true,
      ),
    ],
  });
  showOutcome(servers, draw, () => actions(button("plain", t("receipt.forget"), forget)));
}

export function receiptCard(round: Round, receipt: Receipt): HTMLElement {
  const save = () => {
    const href = URL.createObjectURL(new Blob([receipt.bytes.slice()]));
    h("a", { href, download: `parmix-${toHex(round.id).slice(0, 8)}.receipt` }).click();
  };
  const saving = actions(button("primary", t("receipt.save"), save));
  return codeCard(ballotCode(round, receipt), t("receipt.codeHint"), saving);
}
