// A member's receipts and the results of the register's other rounds.

import { newsCard } from "../member/news.ts";
import { roundPicker, titleOf } from "../member/picker.ts";
import { t } from "../member/text.ts";
import { receiptFacts } from "../member/summary.ts";
import type { RegisterServers } from "../net/register.ts";
import { Servers } from "../net/servers.ts";
import type { Round } from "../protocol/round.ts";
import { h } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { receiptCard } from "./receipt.ts";
import { storedReceipt } from "./storage.ts";

export function earlierVotes(register: RegisterServers, shown: Round, member: number): HTMLElement {
  return roundPicker(register, shown, (round, isAborted) => {
    const heading = h(
      "h2",
      { tabindex: -1, dir: "auto" },
      titleOf(words(round.manifest.title), isAborted),
    );
    if (isAborted) return [heading, h("p", {}, t("aborted.text"))];
    const receipt = storedReceipt(round, member);
    return [
      heading,
      h("p", {}, receipt ? receiptFacts(round, receipt) : t("others.noReceipt")),
      receipt && receiptCard(round, receipt),
      newsCard(new Servers(round, member), true, member),
    ];
  });
}
