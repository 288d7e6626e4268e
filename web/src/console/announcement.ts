// A result that the console has verified.

import { bar } from "../ui/counts.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { number, percent, share } from "../ui/language.ts";
import { hint } from "./forms.ts";
import type { Announcement, Declared } from "./schema.ts";

export function verdict({ is_aborted, awaits_paper }: Announcement): Child {
  if (is_aborted)
    return note("warn", "This vote was aborted. No ballot was opened, and it decides nothing.");
  if (awaits_paper) return note("warn", "Announce nothing yet: the paper ballots are not added.");
  return note("good", "Verified. This machine has checked every proof.");
}

export function declared(question: Declared): Child {
  const { title, constituency, outcome, options, votes, chose, is_ranked, is_weighted } = question;
  const line = (count: number, option: number) =>
    h(
      "li",
      {},
      h("span", {}, foreign(options[option]!)),
      h("strong", {}, number(count)),
      h("span", { class: "percent" }, percent(share(count, chose))),
      bar(share(count, chose)),
    );
  return h(
    "div",
    { class: "card" },
    title && h("h3", {}, constituency && [foreign(constituency), ": "], foreign(title)),
    outcome && [h("p", { class: "outcome" }, outcome.headline), hint(outcome.reason)],
    h("ul", { class: "chart" }, votes.map(line)),
    is_weighted && hint("These are ballots, before weights or shares."),
    is_ranked && hint("These are the first preferences. The report has the whole count."),
  );
}
