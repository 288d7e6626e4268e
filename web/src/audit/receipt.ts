// Finding one member's ballot in a record that has passed.

import { attempt } from "../crypto/bytes.ts";
import { numberForm } from "../member/entry.ts";
import { working } from "../member/screen.ts";
import { codeCard, numberCard } from "../member/summary.ts";
import { t } from "../member/text.ts";
import { MOST_RECEIPT_BYTES, Servers } from "../net/servers.ts";
import { type Receipt, checkReceipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { ballotCode } from "../protocol/submission.ts";
import { holderOf } from "../protocol/voters.ts";
import { type Child, type Tone, fill, h, note } from "../ui/dom.ts";
import type { Found } from "./messages.ts";
import type { Workers } from "./workers.ts";

const TONES: Record<Found, Tone> = {
  counted: "good",
  countedInPart: "warn",
  aborted: "warn",
  dropped: "bad",
  badReceipt: "bad",
};

export function receiptCard(workers: Workers): HTMLElement {
  const answer = h("div", { role: "status", id: "found" });
  let latest: Promise<Child>;
  const tell = async (finding: Promise<Child>) => {
    latest = finding;
    fill(answer, working(t("audit.looking")));
    const found = await finding;
    if (latest === finding) fill(answer, found);
  };
  const change = () => file.files?.[0] && void tell(ofFile(workers, file.files[0]));
  const file = h("input", { id: "receipt", type: "file", change });
  const lookUp = (member: number) => {
    // Or choosing the same receipt again would be no change, and do nothing.
    file.value = "";
    void tell(ofNumber(workers, member));
  };
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("audit.mine")),
    numberForm(lookUp),
    h("p", { class: "hint" }, h("label", { for: "receipt" }, t("saved.hint"))),
    file,
    answer,
  );
}

async function ofFile(workers: Workers, file: File): Promise<Child> {
  return ofReceipt(workers, new Uint8Array(await file.slice(0, MOST_RECEIPT_BYTES).arrayBuffer()));
}

/** The record has the ballot, but perhaps without its comment, so its code takes a receipt from a server. */
async function ofNumber(workers: Workers, member: number): Promise<Child> {
  const { members, issuing } = workers.round.manifest;
  if (!(member < members + issuing.late_members)) return note("warn", t("audit.notOnRoll"));
  if (!(await workers.hasBallotOf(member))) return note("warn", t("audit.absent"));
  const servers = new Servers(workers.round, member);
  const known = await servers.lookUp(member, "full", { withinMs: servers.timing.lookUpMs });
  if (known.is !== "voted") return note("calm", t("audit.present"));
  return ofReceipt(workers, known.receipt.bytes);
}

/** The number matters: a cheating ballot page could have saved the receipt of someone else. */
async function ofReceipt(workers: Workers, bytes: Uint8Array): Promise<Child> {
  const { round } = workers;
  const receipt = attempt(() => checkReceipt(round, bytes));
  const found = receipt ? await workers.find(bytes) : "badReceipt";
  const isAllLocal = found === "countedInPart" && round.manifest.form.questions.length === 0;
  return [
    note(TONES[found], t(`audit.receipt.${isAllLocal ? "countedInNone" : found}`)),
    receipt && whose(round, receipt),
  ];
}

function whose(round: Round, receipt: Receipt): Child {
  const [code, { member }] = [ballotCode(round, receipt), receipt];
  if (!receipt.isProxy) return [codeCard(code, t("found.codeHint")), numberCard(member)];
  const holder = String(holderOf(round.manifest, member));
  return codeCard(code, t("audit.resultByProxy", { member: String(member), holder }));
}
