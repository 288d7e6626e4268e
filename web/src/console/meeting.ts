// The chair's screen, and the projector's view of the same vote.

import { bar } from "../ui/counts.ts";
import { type Child, fill, foreign, h, note } from "../ui/dom.ts";
import { moment, number, share } from "../ui/language.ts";
import { declared, verdict } from "./announcement.ts";
import { get, linkTo, post, votePath } from "./api.ts";
import {
  action,
  actions,
  card,
  checkbox,
  field,
  figures,
  form,
  hint,
  linkButton,
  select,
  ticked,
  trouble,
} from "./forms.ts";
import { type Allowed, NEW_MOTION, editor } from "./question.ts";
import type { Announcement, Declared, Listed, Sitting } from "./schema.ts";
import { type Screen, href, redraw, update, whileShown } from "./screen.ts";

const POLL_MS = 500;
const TICK_MS = 200;
/** The console answers sooner than this even when the servers are silent. A countdown must not run on past it. */
const SILENCE_MS = 20_000;
/** A longer one would push the result off a wall. */
const LONG_TITLE = 80;
const STALLED =
  "The servers have stopped. This vote is not over, and may be extended. Keep your page open.";
const WITHDRAWN = "This vote was withdrawn, since the meeting was ended before it opened.";
const LENGTHS: [string, string][] = [
  ["30", "30 seconds"],
  ["60", "1 minute"],
  ["120", "2 minutes"],
  ["300", "5 minutes"],
  ["900", "15 minutes"],
];

export function chair(name: string, menu: Child): Screen {
  const path = `${votePath(name)}/meeting`;
  const [shortfall, controls, calling, past] = [h("div"), h("div"), h("div"), h("div")];
  let [shown, offered, next] = ["", "", 1];
  const follow = (sitting: Sitting) => {
    const { latest, count, reports, rules } = sitting;
    next = (latest?.number ?? 0) + 1;
    // Another series may allow other things.
    if (offered !== JSON.stringify(rules))
      fill(calling, rules && callCard(path, rules, () => next));
    offered = JSON.stringify(rules);
    const [canClose, hasFailed] = [latest?.stage === "intake", count?.state === "failed"];
    const wouldAbort = latest?.would_abort;
    update(shortfall, wouldAbort ? note("warn", wouldAbort) : undefined);
    // Drawing the buttons again with every ballot would take the focus from them.
    const state = JSON.stringify([
      latest?.round,
      isUnderWay(sitting),
      canClose,
      !!wouldAbort,
      hasFailed,
      reports,
    ]);
    if (state === shown) return;
    [shown, calling.hidden] = [state, isUnderWay(sitting)];
    const isMeant = checkbox();
    const close = () =>
      post<void>(`${path}/close`, { round: latest?.round, may_abort: isMeant.checked });
    const verify = (n?: number) => () => post<unknown>(`${path}/reports/${n}`).then(redraw);
    fill(
      controls,
      canClose &&
        !!wouldAbort &&
        ticked(isMeant, "I mean to close it all the same, and to lose those answers"),
      canClose && actions(action("primary", "Close the vote", close)),
      hasFailed && actions(action("plain", "Verify it again", verify(latest?.number))),
    );
    const report = (n: number) =>
      linkButton("plain", `Vote ${n}`, linkTo(`${path}/reports/${n}`), { target: "_blank" });
    // Only the latest vote is verified unasked. An earlier one may have been called elsewhere, or been cut short by a stop.
    const earlier = Array.from({ length: (latest?.number ?? 1) - 1 }, (_, at) => at + 1);
    const unverified = earlier.filter((n) => !reports.includes(n));
    const buttons = [
      ...reports.map(report),
      ...unverified.map((n) => action("plain", `Verify vote ${n}`, verify(n))),
    ];
    update(past, buttons.length > 0 && card("Reports to print", actions(buttons)));
  };
  const link = h(
    "a",
    { href: href("projector", name), target: "_blank" },
    "Open the projector's view",
  );
  return {
    title: "The chair",
    lead: [link, " in another window."],
    menu,
    body: [
      h("div", { class: "card" }, latestVote(path, follow), shortfall, controls),
      calling,
      past,
    ],
  };
}

export async function projector(name: string): Promise<Screen> {
  const title = (await get<Listed[]>("votes")).find((vote) => vote.name === name)?.title ?? name;
  return { title, body: latestVote(`${votePath(name)}/meeting`), isBare: true };
}

/** By the board, and not by a clock: after an outage a vote stays open past its close. */
const isUnderWay = ({ latest }: Sitting) =>
  !!latest && !latest.is_withdrawn && ["key-generation", "ready", "intake"].includes(latest.stage);

function callCard(path: string, series: Allowed, next: () => number): HTMLElement {
  const [{ fields, read }, length] = [
    editor(NEW_MOTION, undefined, series),
    select(LENGTHS, "300"),
  ];
  const call = async () => {
    const vote = { title: read().title, question: [read()] };
    await post(`${path}/call`, { vote, seconds: Number(length.value), number: next() });
    redraw();
  };
  return card(
    "The next vote",
    form([fields, field("Open for", length, "You can close it sooner.")], "Call the vote", call),
  );
}

/** The latest vote, kept fresh. `follow` is told each answer. */
function latestVote(path: string, follow?: (sitting: Sitting) => void): HTMLElement {
  const place = h("div", {}, h("p", { class: "working" }, "Asking the servers"));
  let [sitting, aheadMs, isCurrent] = [undefined as Sitting | undefined, 0, true];
  function tick() {
    if (!sitting) return;
    update(place, draw(sitting, isCurrent, Date.now() + aheadMs));
  }
  whileShown(place, TICK_MS, tick);
  whileShown(place, POLL_MS, async () => {
    try {
      sitting = await get<Sitting>(path, SILENCE_MS);
    } catch (error) {
      isCurrent = false;
      throw error;
    }
    isCurrent = true;
    aheadMs = sitting.now_ms - Date.now();
    follow?.(sitting);
    tick();
  });
  return place;
}

/** The countdown under its label, until the opening or the close is due. */
function timeOf(sitting: Sitting, nowMs: number): Record<string, string> | undefined {
  const { open_ms = 0, close_ms = 0, stage, earliest_close_ms } = sitting.latest ?? {};
  const [label, endMs] = stage === "intake" ? ["Closes in", close_ms] : ["Opens in", open_ms];
  if (!isUnderWay(sitting) || nowMs >= endMs) return;
  if (stage === "intake" && earliest_close_ms && !sitting.latest?.is_closing) {
    const isChairs = nowMs >= earliest_close_ms;
    return {
      "Open until": isChairs ? "the chair closes it" : `${moment(earliest_close_ms)} at least`,
    };
  }
  const seconds = Math.ceil((endMs - nowMs) / 1000);
  return { [label]: `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}` };
}

/** What the hall waits for, apart from a countdown. */
function awaited(sitting: Sitting, hasCountdown: boolean): Child {
  const working = (text: string) => h("p", { class: "working" }, text);
  if (!isUnderWay(sitting)) return working("Closed. Counting, and checking every proof");
  const { stage, is_stalled } = sitting.latest!;
  if (is_stalled) return note("warn", STALLED);
  const step = stage === "intake" ? "take the last ballots" : "open the vote";
  return !hasCountdown && working(`Waiting for the servers to ${step}`);
}

/** Unless the `sitting` is current, the chair may have closed the vote since, so no time is shown. */
function draw(sitting: Sitting, isCurrent: boolean, nowMs: number): Child {
  const time = isCurrent ? timeOf(sitting, nowMs) : undefined;
  const { latest, count } = sitting;
  if (!latest)
    return h(
      "h2",
      {},
      sitting.rules ? "No vote has been called yet" : "The bodies have yet to approve the vote",
    );
  const { voted, electorate } = latest;
  const heading = h(
    "h2",
    { class: latest.title.length > LONG_TITLE && "long" },
    sitting.rules && `Vote ${latest.number}: `,
    foreign(latest.title),
  );
  if (latest.is_withdrawn) return [heading, note("warn", WITHDRAWN)];
  const isTurnoutKnown = electorate > 0;
  const turnout =
    isTurnoutKnown && hint(`${number(voted)} of ${number(electorate)} members have voted.`);
  const result = count?.outcome as Announcement | null | undefined;
  const once = (it: Declared) => declared(it.title === latest.title ? { ...it, title: "" } : it);
  if (result) return [heading, verdict(result), result.questions.map(once), turnout];
  const failure = count?.error ?? sitting.trouble;
  return [
    heading,
    isTurnoutKnown && [figures({ ...time, Ballots: number(voted) }), bar(share(voted, electorate))],
    turnout,
    isCurrent && (!failure || isUnderWay(sitting)) && awaited(sitting, !!time),
    failure ? trouble(`This machine cannot verify the vote: ${failure}`) : undefined,
  ];
}
