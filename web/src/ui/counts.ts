// Each question's outcome and counts, as every page draws them.

import {
  type Count,
  type Declaration,
  type Question,
  type Tally,
  type Weighting,
  byKind,
  mostChoices,
  seatsOf,
} from "../protocol/api.ts";
import { type Child, h } from "./dom.ts";
import { number, percent, share } from "./language.ts";
import { type Outcome, type OutcomeKey, isWeighted, outcomeOf } from "./outcome.ts";
import { optionTitle, spoken, words } from "./wording.ts";

type Kind = "one" | "upTo" | "ranked" | "first";
type Key =
  OutcomeKey | `result.${Kind | "totals" | "of" | "blank" | "counts" | "online" | "unweighted"}`;
type Translate = (key: Key, values?: Record<string, string | number>) => string;

/** What the round's questions have decided. */
export interface Decided {
  declarations?: Declaration[];
  elected?: Count[];
  /** The form's, which applies to the common questions. */
  weighting?: Weighting | null;
}

/** The outcome of each of these questions that has one. Local questions name their `constituency`. */
export function outcomes(
  t: Translate,
  questions: Question[],
  tally: Tally | undefined,
  { declarations = [], elected = [], weighting }: Decided,
  constituency?: number,
): (Outcome | undefined)[] {
  return questions.map((question, n) => {
    const isOfIt = (it: Count | Declaration) =>
      it.question === n && it.constituency === constituency;
    const declared = declarations.find(isOfIt);
    const counts = tally?.questions[n]?.counts ?? [];
    return (
      declared &&
      outcomeOf(
        t,
        question,
        declared,
        counts,
        elected.find(isOfIt),
        constituency === undefined ? weighting : null,
      )
    );
  });
}

/** A card for each question. One that has an outcome opens with that, and folds its counts away. */
export function charts(
  t: Translate,
  questions: Question[],
  tally: Tally,
  decided: Decided = {},
  constituency?: number,
): Child {
  const { ballots, spoiled } = tally;
  const found = outcomes(t, questions, tally, decided, constituency);
  const card = (question: Question, n: number) => {
    const [outcome, counts] = [found[n], chart(t, question, tally.questions[n]!, ballots)];
    return h(
      "div",
      { class: "card" },
      h("h3", spoken(), words(question.title)),
      outcome
        ? [
            h("p", { class: "outcome" }, outcome.headline),
            outcome.reason && h("p", { class: "hint" }, outcome.reason),
            h(
              "details",
              { class: "counts" },
              h("summary", {}, t("result.counts")),
              counts,
              stages(outcome, ballots - tally.questions[n]!.blank),
            ),
          ]
        : counts,
    );
  };
  return [
    found.some(Boolean) && h("p", { class: "hint" }, t("result.online")),
    questions.map(card),
    h(
      "p",
      { class: "hint" },
      t("result.totals", { ballots, spoiled }),
      constituency === undefined && isWeighted(decided.weighting) && [" ", t("result.unweighted")],
    ),
  ];
}

/** First preferences alone can show a winner far behind a loser. */
const stages = ({ stages }: Outcome, chose: number) =>
  stages &&
  h(
    "ol",
    { class: "hint" },
    stages.map(([stage, votes]) => h("li", {}, stage, bar(share(votes, chose)))),
  );

/** Every bar starts at zero. Its number is always written beside it. */
export const bar = (fraction: number) =>
  h("div", { class: "track" }, h("div", { class: "fill", "--share": fraction }));

/**
 * Options keep the manifest's order: no winner is implied. A blank is no vote against, so the shares
 * leave blanks out, as most rules for a majority do.
 */
function chart(
  t: Translate,
  question: Question,
  { counts, blank }: Tally["questions"][number],
  ballots: number,
): Child {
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
  return [
    h("p", { class: "hint" }, hint.join(" ")),
    h(
      "ul",
      { class: "chart" },
      question.options.map((label, option) => row(optionTitle(label), counts[option] ?? 0)),
    ),
    h("p", { class: "hint" }, t("result.blank", { blank, share: percent(share(blank, ballots)) })),
  ];
}
