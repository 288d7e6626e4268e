// Checking which ballot the board holds for a member.

import { attempt } from "../crypto/bytes.ts";
import { newsCard } from "../member/news.ts";
import { showWaiting } from "../member/screen.ts";
import { codeCard, numberCard, receiptFacts } from "../member/summary.ts";
import { t } from "../member/text.ts";
import type { RegisterServers } from "../net/register.ts";
import { MOST_RECEIPT_BYTES, Servers } from "../net/servers.ts";
import { isAborted } from "../protocol/agenda.ts";
import { type Receipt, checkReceipt } from "../protocol/receipt.ts";
import { ballotCode } from "../protocol/submission.ts";
import { h, note } from "../ui/dom.ts";
import { type Verdict, about, problem } from "./verdict.ts";

export async function checkNumber(servers: Servers, member: number): Promise<Verdict> {
  const { members, issuing } = servers.round.manifest;
  if (!(member < members + issuing.late_members)) return problem("notOnRoll");
  if (servers.isAborted) return calledOff(servers);
  const known = await servers.lookUp(member, "full", { withinMs: servers.timing.patienceMs });
  if (known.is === "voted") return genuine(servers, known.receipt);
  if (known.is === "unknown") return problem("noAnswer");
  // Before the seal, the one honest server among those that agree may be cut off from the board.
  return about(servers, problem(known.is === "closed" ? "noBallot" : "noBallotYet"));
}

/** A receipt is judged in its own round, whichever is `shown`. One of the latter is judged even if no server answers. */
export async function checkFile(
  shown: Servers,
  rounds: RegisterServers | undefined,
  file: File,
): Promise<Verdict> {
  const bytes = new Uint8Array(await file.slice(0, MOST_RECEIPT_BYTES).arrayBuffer());
  showWaiting(() => t("news.asking"));
  const agenda = await rounds?.agenda(true);
  const listed = agenda && rounds!.roundOfReceipt(agenda, bytes);
  const round = listed ? await rounds!.listed(listed) : shown.round;
  const receipt = round && attempt(() => checkReceipt(round, bytes));
  if (!receipt) {
    if (!round || (rounds && !agenda)) return problem("noAnswer");
    return rounds?.register.file.previous ? mayBeEarlier : problem("badReceipt");
  }
  const servers = new Servers(round, receipt.member);
  return listed && isAborted(listed) ? calledOff(servers) : genuine(servers, receipt);
}

export const notOpen: Verdict = () => ({
  title: t("next.title"),
  body: note("calm", t("checker.noVote")),
});

/** Only an earlier register's keys could tell one of its receipts from a damaged file. */
const mayBeEarlier: Verdict = () => ({
  title: t("checker.unknown"),
  body: [h("p", {}, t("checker.unknownText")), note("warn", t("others.earlier"))],
});

function calledOff(servers: Servers): Verdict {
  servers.end(true);
  return about(servers, () => ({
    title: t("aborted.title"),
    body: note("warn", t("aborted.text"), " ", t("aborted.again")),
  }));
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
