// The checker: a second opinion on the ballot page, from another host and on another device.
//
// It never takes a credential, so its host cannot vote for anyone.

import { entryForm, numberForm } from "../member/entry.ts";
import { type Shown, follow } from "../member/following.ts";
import { newsCard } from "../member/news.ts";
import { roundPicker } from "../member/picker.ts";
import { builtIn, speakFor } from "../member/round.ts";
import { actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { RegisterServers } from "../net/register.ts";
import { Servers } from "../net/servers.ts";
import type { Round } from "../protocol/round.ts";
import { button, h } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { scan } from "./camera.ts";
import { checkOpening } from "./opening.ts";
import { checkFile, checkNumber } from "./receipt.ts";
import { type Verdict, showVerdict } from "./verdict.ts";

const { register, round: ready, manifest } = builtIn();
/** The checker has no member, so any server may be first. */
const anyone = Math.floor(Math.random() * manifest.servers.length ** 2);
const rounds = register && new RegisterServers(register, anyone, ready);

/** Those of the round on the screen. */
let servers: Servers;
/** Those of the latest round that has opened, which is the only one that a ballot page may offer. */
let latest: Servers;
/** A part of the first screen. */
let start: HTMLElement | undefined;

const report = async (verdict: Promise<Verdict>) => showVerdict(await verdict, showStart);

/** A new round does not take a verdict off the screen. */
function present(round: Round): Shown {
  servers = latest = new Servers(round, anyone);
  if (!start || start.isConnected) showStart();
  return { servers, learn() {}, leave() {} };
}

function choose(round: Round): void {
  servers = round === latest.round ? latest : new Servers(round, anyone);
  showStart();
}

function showStart(): void {
  const { round } = servers;
  speakFor(round.manifest);
  // The letter sends members here for the result, so it comes first once there may be one.
  const isOver = servers !== latest || servers.clock.nowMs() > servers.cutoff.atMs;
  show(() => ({
    title: t("checker.title"),
    body: [
      (start = h(
        "p",
        { class: "lead" },
        t("checker.lead", { title: words(round.manifest.title) }),
      )),
      isOver && newsCard(servers, true),
      testCard(),
      receiptCard(),
      !isOver && newsCard(servers, false),
      rounds && roundPicker(rounds, round, choose),
    ],
  }));
}

function testCard(): HTMLElement {
  const check = (text: string) => void report(checkOpening(latest, rounds, text));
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

if (!rounds) present(ready!);
// A saved receipt can be checked with no server at all.
else follow(rounds, present, ready && (() => void present(ready)));
