// Checking which ballot the board holds for a member.

import { attempt } from "../crypto/bytes.ts";
import { newsCard } from "../member/news.ts";
import { showWaiting } from "../member/screen.ts";
import { codeCard, numberCard, receiptFacts } from "../member/summary.ts";
import { t } from "../member/text.ts";
import { MOST_RECEIPT_BYTES, type Servers } from "../net/servers.ts";
import { type Receipt, checkReceipt } from "../protocol/receipt.ts";
import { ballotCode } from "../protocol/submission.ts";
import { h } from "../ui/dom.ts";
import { type Verdict, problem } from "./verdict.ts";

export async function checkNumber(servers: Servers, member: number): Promise<Verdict> {
  const { members, issuing } = servers.round.manifest;
  if (!(member < members + issuing.late_members)) return problem("notOnRoll");
  showWaiting(() => t("news.asking"));
  const known = await servers.lookUp(member, "full", { withinMs: servers.timing.patienceMs });
  if (known.is === "voted") return genuine(servers, known.receipt);
  if (known.is === "unknown") return problem("noAnswer");
  // Before the seal, the one honest server among those that agree may be cut off from the board.
  return problem(known.is === "closed" ? "noBallot" : "noBallotYet");
}

export async function checkFile(servers: Servers, file: File): Promise<Verdict> {
  const bytes = new Uint8Array(await file.slice(0, MOST_RECEIPT_BYTES).arrayBuffer());
  const receipt = attempt(() => checkReceipt(servers.round, bytes));
  return receipt ? genuine(servers, receipt) : problem("badReceipt");
}

/** The number matters: a cheating page could show the code of someone who voted alike. */
function genuine(servers: Servers, receipt: Receipt): Verdict {
  return () => ({
    title: t("found.title"),
    body: [
      h("p", { class: "lead" }, receiptFacts(servers.round, receipt)),
      codeCard(ballotCode(servers.round, receipt), t("found.codeHint")),
      numberCard(receipt.member),
      newsCard(servers, true, receipt.member),
    ],
  });
}
