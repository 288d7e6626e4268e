// The anonymity report, as crowds of people in place of bits.

import type {
  BatchFigures,
  Manifest,
  Published,
  Scenario,
  Track,
  TrackReport,
} from "../protocol/api.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { number, percent, share } from "../ui/language.ts";
import { words } from "../ui/wording.ts";
import { fold, scroller } from "./parts.ts";
import { openConstituencies, openVoters } from "./secrecy.ts";
import { t } from "./text.ts";

/** Below this, a member would not feel hidden. */
const SMALL_CROWD = 20;

export function anonymity(manifest: Manifest, result: Published): Child {
  const { tracks, comments } = result;
  // Those who vote openly were promised no crowd, and would hide how large the others' is.
  const open = openConstituencies(manifest.form);
  const isSecret = (it: TrackReport) =>
    it.track === "local" || !open.includes(it.constituencies[0]!);
  const by_track = result.by_track?.filter(isSecret) ?? [];
  const common = by_track.filter(({ track }) => track !== "local");
  const inputs = Math.min(result.inputs, ...common.map((track) => track.inputs));
  const smallest = common.find((track) => track.inputs === inputs);
  const ofSecret = smallest && "anonymity" in smallest ? smallest.anonymity : [];
  const scenarios = open.length > 0 ? ofSecret : result.anonymity;
  const local = leastLocal(manifest, by_track);
  const folded = fold(
    "anonymity",
    t("anonymity.title"),
    h("p", { class: "hint" }, t("anonymity.lead")),
    common.length > 1 && h("p", { class: "hint" }, t("result.regions.smallest")),
    local,
    scenarios.length > 0 && report(tracks[0]!, inputs, scenarios, local !== undefined),
    comments && report("comments", result.inputs, comments.anonymity),
    h("p", { class: "hint" }, t("anonymity.limits", { tolerate: manifest.tolerate })),
  );
  // A small crowd is news, so it is said outside the fold too.
  const reports: [number, Scenario[]][] = [
    [inputs, scenarios],
    [result.inputs, comments?.anonymity ?? []],
    ...by_track.map((it): [number, Scenario[]] => [
      it.inputs,
      "anonymity" in it ? it.anonymity : [],
    ]),
  ];
  const assumed = reports.flatMap(([size, all]) =>
    all.filter(isAssumed).map((it) => [size, it] as const),
  );
  const [worst] = assumed.sort((a, b) => crowd(...a) - crowd(...b));
  return [
    openVoters(manifest.form),
    worst && crowd(...worst) < SMALL_CROWD && headline(...worst),
    folded,
  ];
}

/** The least crowd in any local question, which can be far below that of the common ones. */
function leastLocal({ form }: Manifest, tracks: TrackReport[]): HTMLElement | undefined {
  let least: { crowd: number; name: string } | undefined;
  for (const track of tracks) {
    if (track.track !== "local" || track.outcome !== "published") continue;
    const assumed = track.anonymity.find(isAssumed);
    if (!assumed || (least && least.crowd <= crowd(track.inputs, assumed))) continue;
    const { name } = form.constituencies![track.constituencies[0]!]!;
    least = { crowd: crowd(track.inputs, assumed), name: words(name) };
  }
  return (
    least && note(least.crowd < SMALL_CROWD ? "warn" : "calm", t("result.regions.least", least))
  );
}

const isAssumed = ({ known_percent }: Scenario) => known_percent == null;

/** The crowd that the manifest's assumption leaves in one track. */
export function headlineOf(inputs: number, scenarios: Scenario[]): Child {
  return scenarios.filter(isAssumed).map((assumed) => headline(inputs, assumed));
}

function headline(inputs: number, assumed: Scenario): HTMLElement {
  const least = crowd(inputs, assumed);
  const text = t("anonymity.headline", { known: assumed.known_inputs, crowd: least });
  return note(least < SMALL_CROWD ? "warn" : "calm", text);
}

function report(track: Track, inputs: number, unsorted: Scenario[], hasLocal = false): HTMLElement {
  const scenarios = [...unsorted].sort((a, b) => a.known_inputs - b.known_inputs);
  const key = (look: string, text: string) =>
    h("li", {}, h("span", { class: `key ${look}` }), text);
  const ticks = [0, inputs].map((tick) => h("span", {}, number(tick)));
  return h(
    "div",
    { class: "card" },
    track !== "ballots" && h("h3", {}, t(`track.${track}`)),
    hasLocal && h("p", {}, h("strong", {}, t("result.regions.commonOnly"))),
    headlineOf(inputs, scenarios),
    h(
      "ul",
      { class: "legend" },
      key("crowd", t("anonymity.crowd")),
      key("lost", t("anonymity.lost")),
      key("known", t("anonymity.known")),
    ),
    h(
      "ul",
      { class: "chart plot" },
      scenarios.map((scenario) => row(inputs, scenario)),
    ),
    h("div", { class: "axis", "aria-hidden": "true" }, ticks),
    h("details", {}, h("summary", {}, t("anonymity.details")), scenarios.map(table)),
  );
}

/** Rounded down, but for the error of taking a logarithm and undoing it. */
function crowd(inputs: number, { known_inputs, worst_sender_entropy_bits }: Scenario): number {
  return Math.min(Math.floor(2 ** worst_sender_entropy_bits + 1e-3), inputs - known_inputs);
}

function label({ known_percent, known_inputs: known }: Scenario): string {
  if (known_percent == null) return t("anonymity.assumed", { known });
  if (known_percent === 0) return t("anonymity.none");
  return t("anonymity.share", { share: percent(known_percent / 100, 0) });
}

function row(inputs: number, scenario: Scenario): HTMLElement {
  const [hidden, unknown] = [crowd(inputs, scenario), inputs - scenario.known_inputs];
  const part = (look: string, count: number) =>
    h("div", { class: `fill ${look}`, "--share": share(count, inputs) });
  return h(
    "li",
    {},
    h("span", { class: "label" }, label(scenario)),
    h("span", {}, h("strong", {}, number(hidden)), " ", t("anonymity.best", { unknown })),
    h("div", { class: "track known" }, part("crowd", hidden), part("lost", unknown - hidden)),
  );
}

function table(scenario: Scenario): HTMLElement {
  const columns = ["outputs", "unknown", "entropy", "minEntropy", "set"] as const;
  const headings = [t("batch"), ...columns.map((column) => t(`figures.${column}`))];
  const line = (figures: BatchFigures) => {
    const values = [
      number(figures.outputs),
      number(figures.unknown_outputs),
      number(figures.entropy_bits, 3),
      number(figures.min_entropy_bits, 3),
      number(figures.effective_set, 1),
    ];
    const cells = values.map((value) => h("td", {}, value));
    return h("tr", {}, h("th", { scope: "row" }, number(figures.batch)), cells);
  };
  const worst = t("figures.worst", { bits: number(scenario.worst_sender_entropy_bits, 3) });
  return scroller(
    label(scenario),
    h(
      "table",
      { class: "numbers" },
      h("caption", {}, h("strong", {}, label(scenario)), h("br"), worst),
      h(
        "thead",
        {},
        h(
          "tr",
          {},
          headings.map((text) => h("th", { scope: "col" }, text)),
        ),
      ),
      h("tbody", {}, scenario.batches.map(line)),
    ),
  );
}
