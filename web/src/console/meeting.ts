// The chair's screen, and the projector's view of the same vote.

import { bar } from "../ui/counts.ts";
import { type Child, fill, foreign, h } from "../ui/dom.ts";
import { number, share } from "../ui/language.ts";
import { declared, verdict } from "./announcement.ts";
import { get, linkTo, post, votePath } from "./api.ts";
import {
  action,
  actions,
  card,
  field,
  figures,
  form,
  hint,
  linkButton,
  select,
  trouble,
} from "./forms.ts";
import { type Allowed, NEW_MOTION, editor } from "./question.ts";
import type { Announcement, Declared, Listed, Sitting } from "./schema.ts";
import { type Screen, href, redraw, update, whileShown } from "./screen.ts";

const POLL_MS = 500;
const TICK_MS = 200;
const LENGTHS: [string, string][] = [
  ["30", "30 seconds"],
  ["60", "1 minute"],
  ["120", "2 minutes"],
  ["300", "5 minutes"],
  ["900", "15 minutes"],
];

export function chair(name: string, menu: Child): Screen {
  const path = `${votePath(name)}/meeting`;
  const [controls, calling, past] = [h("div"), h("div"), h("div")];
  let shown = "";
  const follow = (sitting: Sitting) => {
    const { latest, count, reports, rules } = sitting;
    if (!calling.hasChildNodes()) fill(calling, callCard(path, rules ?? {}));
    const [canClose, hasFailed] = [takesBallots(sitting), count?.state === "failed"];
    // Drawing the buttons again with every ballot would take the focus from them.
    const state = JSON.stringify([latest?.number, canClose, hasFailed, reports]);
    if (state === shown) return;
    [shown, calling.hidden] = [state, canClose];
    const verify = (n?: number) => () => post<unknown>(`${path}/reports/${n}`).then(redraw);
    fill(
      controls,
      canClose && actions(action("primary", "Close the vote", () => post(`${path}/close`))),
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
    body: [h("div", { class: "card" }, latestVote(path, follow), controls), calling, past],
  };
}

export async function projector(name: string): Promise<Screen> {
  const title = (await get<Listed[]>("votes")).find((vote) => vote.name === name)?.title ?? name;
  return { title, body: latestVote(`${votePath(name)}/meeting`), isBare: true };
}

const takesBallots = ({ latest }: Sitting) =>
  !!latest && ["key-generation", "ready", "intake"].includes(latest.stage);

function callCard(path: string, series: Allowed): HTMLElement {
  const [{ fields, read }, length] = [
    editor(NEW_MOTION, undefined, series),
    select(LENGTHS, "300"),
  ];
  const call = async () => {
    const vote = { title: read().title, question: [read()] };
    await post(`${path}/call`, { vote, seconds: Number(length.value) });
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
  let [sitting, aheadMs] = [undefined as Sitting | undefined, 0];
  function tick() {
    if (!sitting) return;
    const time = timeOf(sitting, Date.now() + aheadMs);
    update(place, draw(sitting, time));
  }
  whileShown(place, TICK_MS, tick);
  whileShown(place, POLL_MS, async () => {
    sitting = await get<Sitting>(path);
    aheadMs = sitting.now_ms - Date.now();
    follow?.(sitting);
    tick();
  });
  return place;
}

/** The countdown under its label, until the close. */
function timeOf(sitting: Sitting, nowMs: number): Record<string, string> | undefined {
  const { open_ms = 0, close_ms = 0 } = sitting.latest ?? {};
  if (!takesBallots(sitting) || nowMs >= close_ms) return;
  const [label, endMs] = nowMs < open_ms ? ["Opens in", open_ms] : ["Closes in", close_ms];
  const seconds = Math.ceil((endMs - nowMs) / 1000);
  return { [label]: `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}` };
}

function draw({ latest, count }: Sitting, time?: Record<string, string>): Child {
  if (!latest) return h("h2", {}, "No vote has been called yet");
  const { voted, electorate } = latest;
  const heading = h("h2", {}, `Vote ${latest.number}: `, foreign(latest.title));
  const turnout = hint(`${number(voted)} of ${number(electorate)} members have voted.`);
  const result = count?.outcome as Announcement | null | undefined;
  const once = (it: Declared) => declared(it.title === latest.title ? { ...it, title: "" } : it);
  if (result) return [heading, verdict(result), result.questions.map(once), turnout];
  const counting = h("p", { class: "working" }, "Closed. Counting, and checking every proof");
  return [
    heading,
    figures({ ...time, Ballots: number(voted) }),
    bar(share(voted, electorate)),
    turnout,
    count?.state === "failed" ? trouble(count.error) : !time && counting,
  ];
}
