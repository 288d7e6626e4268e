// The counts of each question, as every page draws them.

import {
  type Count,
  type Form,
  type Question,
  type Tally,
  byKind,
  mostChoices,
  seatsOf,
} from "../protocol/api.ts";
import { type Child, h } from "./dom.ts";
import { number, percent, share } from "./language.ts";
import { optionTitle, spoken, words } from "./wording.ts";

type Kind = "one" | "upTo" | "ranked" | "first";
type Key = `result.${Kind | "totals" | "of" | "blank" | "elected" | "nobody" | "tied"}`;
type Translate = (key: Key, values?: Record<string, string | number>) => string;

export function charts(t: Translate, form: Form, tally: Tally, elected: Count[]): Child {
  const { ballots, spoiled } = tally;
  const countOf = (question: number) => elected.find((count) => count.question === question);
  return [
    h("p", { class: "hint" }, t("result.totals", { ballots, spoiled })),
    form.questions.map((question, n) =>
      chart(t, question, tally.questions[n]!, ballots, countOf(n)),
    ),
  ];
}

/** Every bar starts at zero. Its number is always written beside it. */
export const bar = (fraction: number) =>
  h("div", { class: "track" }, h("div", { class: "fill", "--share": fraction }));

/**
 * Options keep the ballot's order: no winner is implied. A blank is no vote against, so the shares
 * leave blanks out, as most rules for a majority do.
 */
function chart(
  t: Translate,
  question: Question,
  { counts, blank }: Tally["questions"][number],
  ballots: number,
  count?: Count,
) {
  const ranked = seatsOf(question) ? "first" : "ranked";
  const kind = byKind(question, { one: "one", up_to: "upTo", ranked } as const);
  const chose = ballots - blank;
  const row = (label: Child, count: number) =>
    h(
      "li",
      {},
      h("span", { class: "label" }, label),
      h("strong", {}, number(count)),
      h("span", { class: "percent" }, percent(share(count, chose))),
      bar(share(count, chose)),
    );
  const hint = [t(`result.${kind}`, { max: mostChoices(question) }), t("result.of", { chose })];
  return h(
    "div",
    { class: "card" },
    h("h3", spoken(), words(question.title)),
    count && winners(t, question, count),
    h("p", { class: "hint" }, hint.join(" ")),
    h(
      "ul",
      { class: "chart" },
      question.options.map((label, option) => row(optionTitle(label), counts[option] ?? 0)),
    ),
    h("p", { class: "hint" }, t("result.blank", { blank, share: percent(share(blank, ballots)) })),
  );
}

function winners(t: Translate, { options }: Question, { winners, tied }: Count): Child {
  if (winners.length === 0) return h("p", {}, t("result.nobody"));
  const winner = (option: number) => h("li", {}, h("strong", {}, optionTitle(options[option]!)));
  return [
    h("p", {}, t("result.elected")),
    h("ol", { class: "winners" }, winners.map(winner)),
    tied && h("p", { class: "hint" }, t("result.tied")),
  ];
}
