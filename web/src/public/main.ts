// The public page: it follows the round on the node that served it.

import {
  type Count,
  type Manifest,
  type RegisterStatus,
  type Result,
  type Status,
  awaitsComments,
} from "../protocol/api.ts";
import { fill, h, note } from "../ui/dom.ts";
import { speakOf } from "../ui/language.ts";
import { masthead } from "../ui/masthead.ts";
import { words } from "../ui/wording.ts";
import { ask, nodeNowMs } from "./node.ts";
import { currencyOf } from "./overview.ts";
import { type Heard, Pace, holdsForMs, untilPlannedMs } from "./pace.ts";
import { type Page, page } from "./page.ts";
import { Live } from "./parts.ts";
import { roundList } from "./rounds.ts";
import { t } from "./text.ts";

const TICK_MS = 250;

const header = h("header");
const main = h("main", { class: "column" });
const contact = new Live(
  (lost: string) => lost && note("warn", lost),
  h("div", { class: "column contact", role: "alert" }),
);
fill(document.body, header, contact.element, main);

/** At a register's address, the page only lists that register's rounds. */
const isRegister = /\/registers\/\w+\/$/.test(location.pathname);
let register: RegisterStatus | undefined;
let manifest: Manifest | undefined;
let status: Status | undefined;
let result: Result | undefined;
let elected: Count[] | undefined;
let shown: Page | undefined;
/** When the node was last asked, if it answered. */
let heardAtMs = -Infinity;

function tellPhase() {
  if (!manifest || !status) return;
  const isHeard = Date.now() - heardAtMs < holdsForMs(manifest, status.phase);
  shown?.headline(status, currencyOf(manifest, status, isHeard, nodeNowMs()));
}

function redraw() {
  if (manifest) speakOf(manifest);
  fill(header, masthead(t("brand"), t("language"), redraw));
  shown = manifest && status && page(manifest, status);
  document.title = manifest ? words(manifest.title) : t("brand");
  fill(
    main,
    register
      ? [h("h1", {}, t("rounds.title")), roundList(register)]
      : (shown?.content ?? h("h1", {}, t("loading"))),
  );
  if (status) shown?.update(status, result, elected);
  tellPhase();
}

async function pollRegister(): Promise<Heard> {
  const latest = await ask<RegisterStatus>("status");
  contact.update(latest ? "" : t("trouble.lost"));
  if (!latest) return "failure";
  if (JSON.stringify(latest.rounds) === JSON.stringify(register?.rounds)) return "no-news";
  register = latest;
  redraw();
  return "news";
}

async function poll(): Promise<Heard> {
  manifest ??= await ask<Manifest>("manifest");
  const askedAtMs = Date.now();
  const latest = manifest && (await ask<Status>("overview"));
  contact.update(latest ? "" : t("trouble.lost"));
  heardAtMs = latest ? askedAtMs : -Infinity;
  if (!manifest || !latest) return "failure";
  const isNews = JSON.stringify(latest) !== JSON.stringify(status);
  status = latest;
  const ended = status.phase === "published" || status.phase === "aborted";
  const hasVerdict = status.mirror.state === "verified" || status.mirror.state === "refuted";
  const isStale = () => !result || (ended && awaitsComments(result));
  // With each verdict it asks again, since a round that was mixed again has another result.
  if ((ended || status.phase === "answers-published") && (isStale() || hasVerdict)) {
    result = (await ask<Result>("summary")) ?? result;
  }
  const lacksWinners = () =>
    result?.outcome === "published" &&
    !elected &&
    result.declarations?.some(({ finding }) => finding === "transferable");
  if (lacksWinners()) elected = await ask<Count[]>("winners");
  if (shown) shown.update(status, result, elected);
  else redraw();
  if (ended && hasVerdict && !isStale() && !lacksWinners()) return "settled";
  return isNews ? "news" : "no-news";
}

async function follow() {
  const pace = new Pace();
  for (;;) {
    const heard = await (isRegister ? pollRegister() : poll());
    const dueMs = heard === "failure" ? Infinity : holdsForMs(manifest, status?.phase) / 2;
    const plannedMs = untilPlannedMs(manifest, status?.phase, nodeNowMs());
    const wait = Math.min(pace.next(heard, status?.phase, plannedMs), dueMs);
    tellPhase();
    await new Promise((resolve) => setTimeout(resolve, wait));
    // A hidden tab gets no frames, and so asks nothing.
    await new Promise(requestAnimationFrame);
  }
}

redraw();
setInterval(tellPhase, TICK_MS);
void follow();
