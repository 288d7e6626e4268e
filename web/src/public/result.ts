// The counts as charts, or the reason why there are none.

import type { Aborted, Count, Manifest, Status, Tally } from "../protocol/api.ts";
import { charts } from "../ui/counts.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { nameOf, section } from "./parts.ts";
import { t } from "./text.ts";

export function counts({ form }: Manifest, tally: Tally, elected: Count[], verdict: Child) {
  return section("result", t("result.title"), verdict, charts(t, form, tally, elected));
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
): HTMLElement {
  const request = ({ server, reason }: Aborted["requests"][number]) =>
    h("li", {}, h("strong", {}, foreign(nameOf(manifest, server))), " – ", foreign(reason));
  return section(
    "result",
    t("aborted.title"),
    h(
      "div",
      { class: "card" },
      h("p", {}, t(`aborted.${reason}`, { inputs, least: manifest.min_inputs })),
      requests.length > 0 && h("ul", {}, requests.map(request)),
    ),
  );
}
