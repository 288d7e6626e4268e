// The audit page: verifies the count on the reader's own device, with the verifier of `parmix verify`.
//
// Its host could make it say anything, so it is the scrutineer's, and no server's.

import { roundPicker, titleOf } from "../member/picker.ts";
import { builtIn, speakFor } from "../member/round.ts";
import { actions, show, showWaiting, working } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { RegisterServers } from "../net/register.ts";
import { rememberedUnfinished } from "../net/unfinished.ts";
import { isAborted } from "../protocol/agenda.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, button, fill, h, note } from "../ui/dom.ts";
import { speakOf } from "../ui/language.ts";
import { spoken, words } from "../ui/wording.ts";
import { size, time } from "./amounts.ts";
import type { Order, SavedFiles } from "./messages.ts";
import { run } from "./running.ts";
import {
  type Mischoice,
  claimsOf,
  fromArchive,
  fromFolder,
  asRecord,
  mayBeEarlier,
  roundIn,
} from "./saved.ts";
import { survey, unfinished } from "./survey.ts";
import { type Needs, Workers, builtInVerifier } from "./workers.ts";

/** The connection for which a download's time is given, since the reader's own is not known yet. */
const MEGABITS = 50;
const MOST_NAMES_SHOWN = 5;
const MEMORY_WORTH_SAYING = 500e6;

const { register, round: ready, manifest } = builtIn();
const rounds =
  register &&
  new RegisterServers(register, Math.floor(Math.random() * manifest.servers.length), ready);
unfinished.push(...(rounds?.unfinished ?? rememberedUnfinished(ready!, manifest.servers.length)));

/** The round whose record the page offers to download. */
let chosen = ready;
let isCalledOff = false;
const doubt = h("div", { role: "status" });
/** A part of the first screen. */
let choices: HTMLElement | undefined;

/** Goes on to the latest round that has ended, unless the reader has done anything meanwhile. */
async function offerLatest(module: WebAssembly.Module, servers: RegisterServers): Promise<void> {
  const opened = (await servers.agenda())?.opened;
  const latest = opened?.filter(({ standing }) => standing !== "open").at(-1) ?? opened?.[0];
  const round = latest && (await servers.listed(latest));
  if (chosen !== ready) return;
  const isUnsure = latest ? !round : !opened;
  fill(doubt, isUnsure && note("warn", t("others.unsure")));
  if (isUnsure) setTimeout(() => void offerLatest(module, servers), servers.timing.patienceMs);
  if (!round || (round === ready && !isAborted(latest))) return;
  [chosen, isCalledOff] = [round, isAborted(latest)];
  if (choices?.isConnected) showStart(module);
}

function showStart(module: WebAssembly.Module): void {
  const round = chosen;
  speakFor(round?.manifest ?? manifest, round ? undefined : false);
  const offer = round && servedOffer(module, round);
  const choose = (other: Round, isOtherCalledOff: boolean) => {
    [chosen, isCalledOff] = [other, isOtherCalledOff];
    fill(doubt);
    showStart(module);
  };
  show(() => {
    const drawn = (choices = h("div", { role: "status" }, offer && working(t("audit.asking"))));
    void offer?.then((draw) => fill(drawn, draw()));
    return {
      title: t("audit.title"),
      body: [
        h(
          "p",
          { class: "lead" },
          t("audit.lead", {
            title: titleOf(words((round?.manifest ?? manifest).title), isCalledOff),
          }),
        ),
        doubt,
        drawn,
        rounds && roundPicker(rounds, round, choose),
        savedCard(module),
      ],
    };
  });
}

/** What the nodes have to verify. It is drawn again when the language changes. */
async function servedOffer(module: WebAssembly.Module, round: Round): Promise<() => Child> {
  const offered = await survey(round);
  const again = () => actions(button("plain", t("retry"), () => showStart(module)));
  if (!offered) return () => [note("warn", t("audit.noServer")), again()];
  const { inputs, whole, answers, isSure, isGivenUp, areCommentsGivenUp } = offered;
  if ((whole ?? answers) === undefined) {
    if (isGivenUp) return () => [note("warn", t("trouble.givenUp")), again()];
    return () => [note("calm", t(isSure ? "audit.notYet" : "news.unclear")), again()];
  }

  const needs = (await new Workers(module, round).estimate(inputs))!;
  const choice = (kind: "whole" | "answers", least_height: number) => {
    const from = { answers_only: kind === "answers", least_height, inputs };
    const isFirst = kind === "answers" || answers === undefined;
    const start = starter(module, round, { order: "served", from }, needs[kind]);
    return h(
      "section",
      { class: "card" },
      h("h2", {}, t(`audit.${kind}`)),
      h("p", {}, t(`audit.${kind}Hint`, { inputs })),
      needsList(needs[kind], true),
      actions(button(isFirst ? "primary" : "plain", t(`audit.${kind}Start`), start)),
    );
  };
  return () => [
    areCommentsGivenUp && note("warn", t("result.commentsGivenUp")),
    answers !== undefined && choice("answers", answers),
    whole !== undefined && choice("whole", whole),
  ];
}

const starter = (module: WebAssembly.Module, round: Round, order: Order, needs: Needs) => () =>
  void run(new Workers(module, round), order, needs, () => showStart(module));

function needsList({ bytes, memoryBytes, workMs }: Needs, isDownload: boolean): HTMLElement {
  // The download goes on during the arithmetic, so the slower of the two sets the time.
  const ms = isDownload ? Math.max(workMs, (8 * bytes) / (MEGABITS * 1000)) : workMs;
  const amounts = { size: size(bytes), time: time(ms), megabits: MEGABITS };
  return h(
    "ul",
    { class: "points" },
    h("li", {}, t(isDownload ? "audit.download" : "audit.size", amounts)),
    h("li", {}, t(isDownload ? "audit.timeOnline" : "audit.time", amounts)),
    memoryBytes > MEMORY_WORTH_SAYING &&
      h("li", {}, t("audit.memory", { size: size(memoryBytes) })),
  );
}

function savedCard(module: WebAssembly.Module): HTMLElement {
  const take = async (files: SavedFiles | Mischoice | Promise<SavedFiles | undefined>) => {
    showWaiting(() => t("audit.reading"));
    await showSaved(module, asRecord(await files));
  };
  const archive = h("input", {
    id: "archive",
    type: "file",
    change: () => archive.files?.[0] && void take(fromArchive(archive.files[0])),
  });
  const folder = h("input", {
    id: "folder",
    type: "file",
    webkitdirectory: true,
    change: () => folder.files?.length && void take(fromFolder(folder.files)),
  });
  return h(
    "details",
    { class: "card" },
    h("summary", {}, t("audit.saved")),
    h("p", { class: "hint" }, h("label", { for: "archive" }, t("audit.archive"))),
    archive,
    h("p", { class: "hint" }, h("label", { for: "folder" }, t("audit.folder"))),
    folder,
  );
}

async function showSaved(module: WebAssembly.Module, files: SavedFiles | Mischoice): Promise<void> {
  const back = () => showStart(module);
  const backButton = () => button("plain", t("back"), back);
  const refuse = (why: () => string) =>
    show(() => ({
      title: t("audit.saved"),
      back,
      body: [note("warn", why()), actions(backButton())],
    }));
  if (!Array.isArray(files)) {
    const names = files.names.slice(0, MOST_NAMES_SHOWN).join(", ");
    return refuse(() => t(`audit.${files.cause}`, { names }));
  }
  if (register && (await mayBeEarlier(register, files))) return refuse(() => t("others.earlier"));
  const { inputs, answersOnly, bytes } = await claimsOf(files);
  const weigh = async (round: Round | undefined) => {
    const both = round && (await new Workers(module, round).estimate(inputs));
    return both && { round, needs: { ...both[answersOnly ? "answers" : "whole"], bytes } };
  };
  // A record with no valid manifest of this register is judged as a copy of the chosen round's, and so fails.
  const found =
    (await weigh(register && (await roundIn(register, files)))) ?? (await weigh(chosen));
  if (!found) return refuse(() => t("audit.otherRegister"));
  const { round, needs } = found;
  // Anyone could have written this manifest, so the page takes its languages, and not its contact.
  speakOf(round.manifest);
  const start = starter(module, round, { order: "saved", files }, needs);
  show(() => ({
    title: t("audit.saved"),
    back,
    body: [
      h("h2", spoken(), words(round.manifest.title)),
      h("p", { class: "lead" }, t("audit.savedHint")),
      needsList(needs, false),
      actions(button("primary", t("audit.savedStart"), start), backButton()),
    ],
  }));
}

showWaiting(() => t("audit.loading"));
builtInVerifier().then(
  (module) => {
    showStart(module);
    if (rounds) void offerLatest(module, rounds);
  },
  () => show(() => ({ title: t("audit.title"), body: note("warn", t("audit.oldBrowser")) })),
);
