// Each question's outcome and counts, as every page draws them.

import {
  type Count,
  type Declaration,
  type Manifest,
  type Question,
  type Tally,
  byKind,
  mostChoices,
  seatsOf,
} from "../protocol/api.ts";
import { type Child, h } from "./dom.ts";
import { number, percent, share } from "./language.ts";
import { type Outcome, type OutcomeKey, isWeighted, outcomeOf } from "./outcome.ts";
import { type Weighed, type WeightsKey, byWeight, groups } from "./weights.ts";
import { optionTitle, spoken, words } from "./wording.ts";

type Kind = "one" | "upTo" | "ranked" | "first";
type Key =
  | OutcomeKey
  | WeightsKey
  | `result.${Kind | "totals" | "of" | "blank" | "counts" | "online" | "unweighted" | "weighted"}`;
type Translate = (key: Key, values?: Record<string, string | number>) => string;

/** What the round's questions have decided. */
export interface Decided {
  declarations?: Declaration[];
  elected?: Count[];
  /** Set if the form has a weighting, which applies to the common questions. */
  weighed?: Weighed | undefined;
}

/** The outcome of each of these questions that has one. Local questions name their `constituency`. */
export function outcomes(
  t: Translate,
  questions: Question[],
  tally: Tally | undefined,
  { declarations = [], elected = [], weighed }: Decided,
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
        constituency === undefined ? weighed?.form.weighting : null,
      )
    );
  });
}

/** Whom a vote was for, if not for all, and how many of its ballots came by proxy. */
export function voters(
  t: (key: "result.only" | "result.proxies", values: Record<string, string | number>) => string,
  { electors, proxies }: Manifest,
  cast: number,
): Child {
  const facts = [
    electors && t("result.only", { who: words(electors.who) }),
    proxies && t("result.proxies", { cast, lodged: proxies.held.length }),
  ].filter(Boolean);
  return facts.length > 0 && h("p", { class: "hint" }, facts.join(" "));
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
  const weighed = constituency === undefined ? decided.weighed : undefined;
  const card = (question: Question, n: number) => {
    const votes = weighed && byWeight(weighed, n);
    const counts = [
      votes && [
        h("p", { class: "hint" }, t("result.weighted")),
        bars(question, votes.counts, votes.ballots - votes.blank),
      ],
      isWeighted(weighed?.form.weighting) && h("p", { class: "hint" }, t("result.unweighted")),
      chart(t, question, tally.questions[n]!, ballots),
      weighed && groups(t, weighed, n),
    ];
    const outcome = found[n];
    return h(
      "div",
      { class: "card" },
      h("h3", spoken(), words(question.title)),
      outcome
        ? [
            h("p", { class: "outcome" }, outcome.headline),
            outcome.reason && h("p", { class: "hint" }, outcome.reason),
            outcome.majorities?.map((line) => h("p", { class: "hint" }, line)),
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
    h("p", { class: "hint" }, t("result.totals", { ballots, spoiled })),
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

function bars({ options }: Question, counts: number[], chose: number): HTMLElement {
  const row = (label: Child, count: number) =>
    h(
      "li",
      {},
      h("span", { class: "label" }, label),
      h("strong", {}, number(count)),
      h("span", { class: "percent" }, percent(share(count, chose))),
      bar(share(count, chose)),
    );
  return h(
    "ul",
    { class: "chart" },
    options.map((label, option) => row(optionTitle(label), counts[option] ?? 0)),
  );
}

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
  const hint = [t(`result.${kind}`, { max: mostChoices(question) }), t("result.of", { chose })];
  return [
    h("p", { class: "hint" }, hint.join(" ")),
    bars(question, counts, chose),
    h("p", { class: "hint" }, t("result.blank", { blank, share: percent(share(blank, ballots)) })),
  ];
}
