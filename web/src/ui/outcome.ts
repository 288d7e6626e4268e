// What a question has decided, as every page says it. The node applies the rule; this only finds words.

import {
  type Count,
  type Declaration,
  type Fraction,
  type Motion,
  type Question,
  type Weighting,
  majoritiesOf,
  partsOf,
  seatsOf,
} from "../protocol/api.ts";
import { separateTies } from "../protocol/ties.ts";
import { type Child, h } from "./dom.ts";
import { listed, number, percent } from "./language.ts";
import { optionTitle, words } from "./wording.ts";

export type OutcomeKey = `result.${
  | "carried"
  | "lost"
  | "majority"
  | "ofShares"
  | "met"
  | "unmet"
  | Motion["needs"]
  | `base.${Motion["of"]}`
  | `by${"Head" | "Weight" | "Shares"}`
  | "inquorate"
  | "quorum"
  | "winners"
  | "nobody"
  | "unfilled"
  | "tie"
  | "tieRule"
  | "counting"
  | "transferable"
  | "scottish"
  | "withdrawn"
  | "reserved"
  | "tied"
  | "otherTie"
  | "wonByLot"
  | "wonEarlier"
  | "wonNarrowly"
  | `step.${Count["steps"][number]["fate"]}`}`;

type Translate = (key: OutcomeKey, values?: Record<string, string | number>) => string;

/** A majority by shares is worked out to one part in 10¹² at the finest. */
const MOST_DECIMALS = 11;

/** A few words, and then the numbers behind them. */
export interface Outcome {
  headline: Child;
  reason?: string;
  /** For a motion that needs several majorities, a line for each, in place of a reason. */
  majorities?: string[];
  /** How a ranked count went, a sentence and the votes for each stage. */
  stages?: [string, number][];
}

/** `count` has the winners of a ranked question, once the node has counted them. */
export function outcomeOf(
  t: Translate,
  question: Question,
  declared: Declaration,
  counts: number[],
  count?: Count,
  weighting?: Weighting | null,
): Outcome {
  const outcome = findingOf(t, question, declared, declared.weighted ?? counts, count, weighting);
  const names = namesOf(question, declared.withdrawn ?? []);
  const reasons = [
    outcome.reason,
    declared.weighted &&
      `${listed(declared.weighted.map((votes, n) => `${namesOf(question, [n])} ${number(votes)}`))} (${t("result.byWeight")}).`,
    reservedOf(t, question),
    names && t("result.withdrawn", { names }),
  ];
  return { ...outcome, reason: reasons.join(" ").trim() };
}

export const namesOf = (question: Question, options: number[]) =>
  listed(options.map((option) => words(partsOf(question.options[option]!).title)));

/** Which of an election's seats are reserved, and for whom. */
export const reservedOf = (t: Translate, question: Question) =>
  question.rule?.reserved
    ?.map(({ category, seats, options }) =>
      t("result.reserved", { name: `${words(category)} (${namesOf(question, options)})`, seats }),
    )
    .join(" ");

function findingOf(
  t: Translate,
  question: Question,
  declared: Declaration,
  counts: number[],
  count?: Count,
  weighting?: Weighting | null,
): Outcome {
  const names = (options: number[]) =>
    options.map((option, n) => [n > 0 && "; ", optionTitle(question.options[option]!)]);
  const winners = (options: number[]) =>
    options.length > 0 ? [t("result.winners"), " ", names(options)] : t("result.nobody");
  switch (declared.finding) {
    case "inquorate": {
      const { needed, turnout } = declared;
      return { headline: t("result.inquorate"), reason: t("result.quorum", { needed, turnout }) };
    }
    case "carried":
    case "lost": {
      const reasons = majoritiesOf(question).map((motion, n) => {
        const { votes, base, needed } = declared.majorities?.[n] ?? declared;
        const rule = inWords(t, motion, weighting);
        const figures = isByShares(motion, weighting)
          ? t("result.ofShares", { votes: percentBeside(votes / base, motion.share), rule })
          : t("result.majority", { votes, base, needed, rule });
        return { figures, isMet: votes >= needed };
      });
      const headline = t(`result.${declared.finding}`);
      if (reasons.length === 1) return { headline, reason: reasons[0]!.figures };
      const lines = reasons.map(
        (it) => `${t(it.isMet ? "result.met" : "result.unmet")} ${it.figures}`,
      );
      return { headline, majorities: lines };
    }
    case "elected": {
      const { elected, tied } = declared;
      const seats = (seatsOf(question) ?? 0) - elected.length;
      if (tied.length === 0) {
        const reason = seats > 0 ? t("result.unfilled", { seats }) : "";
        return { headline: winners(elected), reason };
      }
      const ties = separateTies(question, counts, elected, tied);
      const tie = ties.map((own, n) => [
        n > 0 && [". ", h("br")],
        t("result.tie"),
        " ",
        names(own.options),
      ]);
      const headline = elected.length > 0 ? [winners(elected), ". ", h("br"), tie] : tie;
      const each = ties.map((own) => number(own.seats)).join(" + ");
      return { headline, reason: t("result.tieRule", { seats: each }) };
    }
    case "transferable": {
      if (!count) return { headline: t("result.counting") };
      const lots = count.won_by_lot.map(({ tied, winners }) =>
        t("result.wonByLot", {
          tied: namesOf(question, tied),
          winners: namesOf(question, winners),
        }),
      );
      const earlier = count.won_earlier.map(({ tied, ahead }) =>
        t("result.wonEarlier", { tied: namesOf(question, tied), ahead: namesOf(question, ahead) }),
      );
      const narrow = (count.won_narrowly ?? []).map(({ winner, loser, billionths }) =>
        t("result.wonNarrowly", {
          winner: namesOf(question, [winner]),
          loser: namesOf(question, [loser]),
          votes: number(billionths / 1e9, 9),
        }),
      );
      const stages = count.steps.map(({ option, votes, fate }): [string, number] => [
        t(`result.step.${fate}`, {
          name: namesOf(question, [option]),
          votes: number(votes, Number.isInteger(votes) ? 0 : 2),
        }),
        votes,
      ]);
      const lot = t(earlier.length > 0 ? "result.otherTie" : "result.tied");
      const tie = count.tied && lots.length === 0 ? lot : "";
      return {
        headline: [
          winners(count.winners),
          [...earlier, ...lots, ...narrow].map((said) => [h("br"), said]),
        ],
        reason: [t(`result.${question.rule?.method ?? "transferable"}`), tie].join(" "),
        stages,
      };
    }
  }
}

/** What a motion needs, or nothing for another kind of question. */
export const majorityOf = (t: Translate, question: Question, weighting?: Weighting | null) =>
  listed(majoritiesOf(question).map((motion) => inWords(t, motion, weighting)));

/** Whether ballots do not all count alike. */
export const isWeighted = (weighting?: Weighting | null) =>
  weighting?.colleges?.[0]?.share || weighting?.blocs.some((bloc) => bloc.weight > 1);

const isByShares = ({ college, by_head }: Motion, weighting?: Weighting | null) =>
  college == null && !by_head && weighting?.colleges?.[0]?.share;

function inWords(t: Translate, motion: Motion, weighting?: Weighting | null): string {
  const { needs, share, of, college, by_head } = motion;
  const how = by_head ? "Head" : isByShares(motion, weighting) ? "Shares" : "Weight";
  const notes = [
    college != null && words(weighting!.colleges![college]!.name),
    isWeighted(weighting) && t(`result.by${how}`),
  ].filter(Boolean);
  const more = notes.length > 0 ? ` (${notes.join(", ")})` : "";
  return `${t(`result.${needs}`, { share: fraction(share) })} ${t(`result.base.${of}`)}${more}`;
}

/** A part as a percentage, with enough decimals to tell it from the `threshold`, unless it is that. */
function percentBeside(part: number, { numerator, denominator }: Fraction): string {
  const threshold = numerator / denominator;
  let decimals = 1;
  while (
    part !== threshold &&
    decimals < MOST_DECIMALS &&
    percent(part, decimals) === percent(threshold, decimals)
  )
    decimals++;
  return percent(part, decimals);
}

/** Never rounded: two thirds is not 66.7%. */
export function fraction({ numerator, denominator }: Fraction): string {
  const decimals = [100, 1000, 10_000].indexOf(denominator);
  if (decimals >= 0) return percent(numerator / denominator, decimals);
  const isRound = (100 * numerator) % denominator === 0;
  return isRound
    ? percent(numerator / denominator, 0)
    : `${number(numerator)}/${number(denominator)}`;
}
