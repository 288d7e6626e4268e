// The checker: a second opinion on the ballot page, from another host and on another device.
//
// It never takes a credential, so its host cannot vote for anyone.

import { entryForm, numberForm } from "../member/entry.ts";
import { newsCard } from "../member/news.ts";
import { roundPicker } from "../member/picker.ts";
import { builtIn, speakFor } from "../member/round.ts";
import { actions, show, showWaiting } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { RegisterServers } from "../net/register.ts";
import { Servers } from "../net/servers.ts";
import { isAborted } from "../protocol/agenda.ts";
import type { Round } from "../protocol/round.ts";
import { button, fill, h, note } from "../ui/dom.ts";
import { scan } from "./camera.ts";
import { checkOpening } from "./opening.ts";
import { checkFile, checkNumber, notOpen } from "./receipt.ts";
import { type Verdict, nameOf, problem, showVerdict } from "./verdict.ts";

const { register, round: ready, manifest } = builtIn();
/** The checker has no member, so any server may be first. */
const anyone = Math.floor(Math.random() * manifest.servers.length ** 2);
const rounds = register && new RegisterServers(register, anyone, ready);

/** Those of the latest round that has opened, which is the only one that a ballot page may offer, or else of the first that will. */
let latest = ready && new Servers(ready, anyone);
/** Whether that has opened, by the servers' last answer. Without an answer, `latest` may be an old vote. */
let hasOpened: boolean | undefined = rounds ? undefined : true;
/** Whether a successor may have a later one. */
let hasMoved = false;
/** Those of another round, if the reader has chosen one. */
let chosen: Servers | undefined;
/** A part of the first screen. */
let lead: HTMLElement;
const doubt = h("div", { role: "status" });

/** It keeps what it had if too few servers answer, since a saved receipt can be checked with none. */
async function findLatest(): Promise<Servers | undefined> {
  if (!rounds) return latest;
  const agenda = await rounds.agenda();
  const listed = agenda && (agenda.opened.at(-1) ?? agenda.coming[0] ?? agenda.calledOff.at(-1));
  const round = listed && (await rounds.listed(listed));
  if (round && round !== latest?.round) latest = new Servers(round, anyone);
  const isCalledOff = listed && (isAborted(listed) || agenda.calledOff.includes(listed));
  if (round && isCalledOff) latest!.end(true);
  hasMoved ||= !!agenda?.hasMoved;
  hasOpened = listed ? round && listed.has_opened : agenda && false;
  return latest;
}

const moved = () => hasMoved && note("warn", t("next.moved"));

const report = async (verdict: Promise<Verdict>) => showVerdict(await verdict, begin);

function choose(round: Round, isCalledOff: boolean): void {
  chosen = round === latest?.round ? undefined : new Servers(round, anyone);
  if (isCalledOff) chosen?.end(true);
  showStart();
}

async function begin(): Promise<void> {
  const [before, wasAborted] = [latest, latest?.isAborted];
  showStart();
  const hasChanged = (await findLatest()) !== before || (latest?.isAborted && !wasAborted);
  if (hasChanged && lead.isConnected) showStart();
  fill(doubt, moved() || (hasOpened === undefined && !chosen && note("warn", t("others.unsure"))));
}

function showStart(): void {
  const servers = chosen ?? latest;
  fill(doubt);
  if (!servers) {
    return show(() => ({
      title: t("checker.title"),
      body: [
        (lead = h("p", {}, t("checker.noVote"))),
        doubt,
        actions(button("plain", t("retry"), begin)),
      ],
    }));
  }
  const { round } = servers;
  speakFor(round.manifest);
  // The letter sends members here for the result, so it comes first once there may be one.
  const isOver =
    servers !== latest || servers.isAborted || servers.clock.nowMs() > servers.cutoff.atMs;
  show(() => ({
    title: t("checker.title"),
    body: [
      (lead = h("p", { class: "lead" }, t("checker.lead", { title: nameOf(servers) }))),
      doubt,
      isOver && newsCard(servers, true),
      testCard(),
      receiptCard(servers),
      !isOver && newsCard(servers, false),
      rounds && roundPicker(rounds, round, choose),
    ],
  }));
}

/** Another vote may have opened since the screen was drawn, and an old one's "no ballot" would be a false alarm. */
async function lookUp(member: number): Promise<Verdict> {
  showWaiting(() => t("news.asking"));
  if (chosen) return checkNumber(chosen, member);
  const servers = (await findLatest())!;
  if (hasOpened === undefined) return problem("noAnswer");
  const verdict = hasOpened || servers.isAborted ? await checkNumber(servers, member) : notOpen;
  return () => ({ ...verdict(), above: moved() });
}

function testCard(): HTMLElement {
  const check = (text: string) => {
    showWaiting(() => t("news.asking"));
    // In a meeting, another vote may have opened since this screen was drawn.
    void report(findLatest().then((servers) => checkOpening(servers!, rounds, text)));
  };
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

function receiptCard(servers: Servers): HTMLElement {
  const check = (member: number) => void report(lookUp(member));
  const change = () => file.files?.[0] && void report(checkFile(servers, rounds, file.files[0]));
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

void begin();
