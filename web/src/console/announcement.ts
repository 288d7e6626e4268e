// A result that the console has verified.

import { bar } from "../ui/counts.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { number, percent, share } from "../ui/language.ts";
import { hint } from "./forms.ts";
import type { Announcement, Declared } from "./schema.ts";

export function verdict({ is_aborted, why_aborted, awaits_paper, caveat }: Announcement): Child {
  if (is_aborted)
    return note(
      "warn",
      "This vote was aborted. No ballot was opened, and it decides nothing.",
      why_aborted && h("p", {}, `The reason: ${why_aborted}.`),
    );
  if (awaits_paper) return note("warn", "Announce nothing yet: the paper ballots are not added.");
  return note(
    "good",
    "Verified. This machine has checked every proof.",
    caveat && [" ", h("strong", {}, caveat)],
  );
}

const line = (label: string, value: string, part: number, shown = percent(part)) =>
  h(
    "li",
    {},
    h("span", {}, foreign(label)),
    h("strong", {}, value),
    h("span", { class: "percent" }, shown),
    bar(part),
  );

export function declared(question: Declared): Child {
  const { title, constituency, outcome, online_outcome, is_ranked } = question;
  return h(
    "div",
    { class: "card" },
    title && h("h3", {}, constituency && [foreign(constituency), ": "], foreign(title)),
    outcome && [h("p", { class: "outcome" }, outcome.headline), hint(outcome.reason)],
    online_outcome && hint(`By the online ballots alone: ${online_outcome.headline}.`),
    chart(question),
    is_ranked && hint("These are the first preferences. The report has the whole count."),
  );
}

/** The bars show what the outcome rests on: each majority if ballots count in groups, and otherwise the votes. */
function chart({ majorities, options, votes, chose, ballots, is_weighted }: Declared): Child {
  const each = (counts: number[]) =>
    counts.map((count, at) => [at > 0 && "; ", foreign(options[at]!), ` ${number(count)}`]);
  const byHead = ["Ballots: ", each(ballots ?? votes), "."];
  if (majorities.length > 0) {
    const lines = majorities.map((it) =>
      line(it.label, it.is_met ? "Met" : "Not met", it.part, it.percent),
    );
    return [h("ul", { class: "chart" }, lines), hint(byHead)];
  }
  const lines = votes.map((count, at) => line(options[at]!, number(count), share(count, chose)));
  return [
    h("ul", { class: "chart" }, lines),
    ballots
      ? hint("These are votes by weight. ", byHead)
      : is_weighted && hint("These are ballots, before the shares."),
  ];
}
