// The checker: a second opinion on the ballot page, from another host and on another device.
//
// It never takes a credential, so its host cannot vote for anyone.

import { entryForm, numberForm } from "../member/entry.ts";
import { newsCard } from "../member/news.ts";
import { builtInRound } from "../member/round.ts";
import { actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { Servers } from "../net/servers.ts";
import { button, h } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { scan } from "./camera.ts";
import { checkOpening } from "./opening.ts";
import { checkFile, checkNumber } from "./receipt.ts";
import { type Verdict, showVerdict } from "./verdict.ts";

const round = builtInRound();
const servers = new Servers(round, Math.floor(Math.random() * round.manifest.servers.length));

const report = async (verdict: Promise<Verdict>) => showVerdict(await verdict, showStart);

function showStart(): void {
  // The letter sends members here for the result, so it comes first once there may be one.
  const isOver = servers.clock.nowMs() > servers.cutoff.atMs;
  show(() => ({
    title: t("checker.title"),
    body: [
      h("p", { class: "lead" }, t("checker.lead", { title: words(round.manifest.title) })),
      isOver && newsCard(servers, true),
      testCard(),
      receiptCard(),
      !isOver && newsCard(servers, false),
    ],
  }));
}

function testCard(): HTMLElement {
  const check = (text: string) => void report(checkOpening(servers, text));
  const labels = { label: t("paste.label"), hint: t("paste.hint"), action: t("paste.action") };
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("checker.test")),
    h("p", { class: "hint" }, t("checker.testHint")),
    actions(button("primary", t("scan.start"), () => void scan(check, showStart))),
    entryForm({ id: "opening", ...labels }, check),
  );
}

function receiptCard(): HTMLElement {
  const check = (member: number) => void report(checkNumber(servers, member));
  const change = () => file.files?.[0] && void report(checkFile(servers, file.files[0]));
  const file = h("input", { id: "receipt", type: "file", change });
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("checker.receipt")),
    numberForm(check),
    h("p", { class: "hint" }, h("label", { for: "receipt" }, t("saved.hint"))),
    file,
  );
}

showStart();
