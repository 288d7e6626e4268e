// The outcomes and the counts, or the reason why there are none.

import type { Aborted, Manifest, Status, Tally } from "../protocol/api.ts";
import { type Decided, charts, voters } from "../ui/counts.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { shortBlocs } from "../ui/weights.ts";
import { nameOf, section } from "./parts.ts";
import { t } from "./text.ts";

export type Counted = Decided & { tally: Tally; onPaper: number; byProxy: number };

export function counts(manifest: Manifest, counted: Counted): Child {
  const { tally, onPaper } = counted;
  const paper = onPaper > 0 && note("warn", t("result.paper", { members: onPaper }));
  return [
    paper,
    charts(t, manifest.form.questions, tally, counted),
    voters(t, manifest, counted.byProxy),
  ];
}

const TONES = {
  partial: "warn",
  "answers-verified": "good",
  complete: "warn",
  verified: "good",
  refuted: "bad",
} as const;

/** A result is provisional until this node has checked every proof. */
export function verdict(state: Status["mirror"]["state"]): Child {
  return note(TONES[state], t(`mirror.${state}`));
}

export function abortNotice(
  manifest: Manifest,
  { reason, requests, inputs }: Aborted,
  shortfalls: Status["shortfalls"],
): HTMLElement {
  const request = ({ server, reason }: Aborted["requests"][number]) =>
    h("li", {}, h("strong", {}, foreign(nameOf(manifest, server))), " – ", foreign(reason));
  const least = manifest.min_inputs;
  const why = reason === "too-few-inputs" && inputs >= least ? "too-few-counted" : reason;
  const blocs = why === "requested" ? [] : shortBlocs(t, manifest.form, shortfalls);
  return section(
    "result",
    t("aborted.title"),
    h(
      "div",
      { class: "card" },
      (blocs.length === 0 || why === "too-few-inputs") &&
        h("p", {}, t(`aborted.${why}`, { inputs, least })),
      blocs.map((sentence) => h("p", {}, sentence)),
      requests.length > 0 && h("ul", {}, requests.map(request)),
    ),
  );
}
