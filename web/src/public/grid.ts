// The batches by their steps: who did each, who stood in, and who was caught.

import type {
  BatchStatus,
  Blame,
  Manifest,
  Status,
  Task,
  TaskStatus,
  Track,
} from "../protocol/api.ts";
import { bar } from "../ui/counts.ts";
import { type Child, h } from "../ui/dom.ts";
import { number, share } from "../ui/language.ts";
import { nameOf } from "./parts.ts";
import { t } from "./text.ts";

const STATES = ["done", "takeover", "caught", "due", "later"] as const;

type State = (typeof STATES)[number];

/** Colour is never the only difference between two states. */
const MARKS: Partial<Record<State, string>> = { takeover: "*", caught: "!" };

export interface Mix {
  batches: BatchStatus[];
  tasks: Status["tasks"];
  blamed: Blame[];
}

/** A table for each kind of track. Batches are numbered across tracks. */
export function grid(manifest: Manifest, mix: Mix): Child {
  if (mix.tasks) {
    const { done, all } = mix.tasks;
    return [h("p", {}, t("grid.progress", { done, all })), bar(share(done, all))];
  }
  const tracks = new Set(mix.batches.map(({ track }) => track));
  return [[...tracks].map((track) => table(manifest, mix, track)), legend()];
}

function table(manifest: Manifest, { batches, blamed }: Mix, track: Track): HTMLElement {
  const perPhase = manifest.tolerate + 1;
  // A lone batch has one phase. After an early seal, each phase has batches of its own.
  const isLone = (it: BatchStatus) => !it.dealt_on && !it.first_step && it.steps.length <= perPhase;
  const phases = batches.every((it) => it.track !== track || isLone(it)) ? 1 : 2;
  const gap = (colspan: number) => colspan > 0 && h("td", { class: "starts", colspan });
  const row = ({ batch, first_step: first = 0, dealt_on, steps, output }: BatchStatus) => {
    const liars = (step?: number) =>
      blamed
        .filter(({ evidence }) => "task" in evidence && isOf(evidence.task, batch, step))
        .map(({ server }) => server);
    return h(
      "tr",
      {},
      h("th", { scope: "row" }, number(batch)),
      gap(first),
      steps.map((task, at) => cell(manifest, task, liars(first + at), at % perPhase === 0)),
      gap(phases * perPhase - first - steps.length),
      dealt_on ? gap(1) : cell(manifest, output, liars(), true),
    );
  };
  const heading = (text: string, colspan: number) => h("th", { scope: "col", colspan }, text);
  return h(
    "table",
    { class: "grid" },
    track !== "ballots" && h("caption", {}, t(`track.${track}`)),
    h(
      "thead",
      {},
      h(
        "tr",
        {},
        heading(t("batch"), 1),
        heading(t("grid.first"), perPhase),
        phases === 2 && heading(t("grid.second"), perPhase),
        heading(t("grid.open"), 1),
      ),
    ),
    h(
      "tbody",
      {},
      batches.map((batch) => batch.track === track && row(batch)),
    ),
  );
}

function cell(manifest: Manifest, task: TaskStatus, liars: number[], starts: boolean) {
  const { accepted, first_choice: planned } = task;
  const state = liars.length > 0 ? "caught" : progress(task);
  const server = accepted ?? (task.due ? (task.offers.at(-1) ?? planned) : null);
  const name = (node?: number | null) => (node == null ? "" : nameOf(manifest, node));
  const story = [
    ...liars.map((liar) => t("cell.caught", { name: name(liar) })),
    t(`cell.${progress(task)}`, { name: name(server), planned: name(planned) }),
  ].join(" ");
  return h(
    "td",
    { class: starts && "starts", title: story },
    tile(state, String(liars[0] ?? server ?? "")),
    h("span", { class: "unseen" }, story),
  );
}

const isOf = (task: Task, batch: number, step?: number) =>
  task.batch === batch && step === (task.kind === "shuffle" ? task.step : undefined);

function progress({ accepted, first_choice, due }: TaskStatus): Exclude<State, "caught"> {
  if (accepted == null) return due ? "due" : "later";
  return first_choice == null || accepted === first_choice ? "done" : "takeover";
}

const tile = (state: State, text: string) =>
  h("span", { class: `tile ${state}`, "aria-hidden": "true" }, text, MARKS[state]);

function legend(): Child {
  const entry = (state: State) => h("li", {}, tile(state, ""), t(`legend.${state}`));
  return h("ul", { class: "legend" }, STATES.map(entry));
}
