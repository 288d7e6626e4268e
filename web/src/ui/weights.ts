// What lies between a weighted vote's ballots and its outcome, so that a reader can count it again.

import type { Form, Published, Question, Tally } from "../protocol/api.ts";
import type { Bloc, Shortfall } from "../protocol/schema.ts";
import { type Child, h } from "./dom.ts";
import { number } from "./language.ts";
import { fraction, namesOf } from "./outcome.ts";
import { words } from "./wording.ts";

export type WeightsKey = `result.${"groups" | "group" | "college" | "share" | "groupBallots"}`;
type Translate<Key> = (key: Key, values?: Record<string, string | number>) => string;

/** What one bloc answered to the common questions. */
export interface Returns {
  bloc: Bloc;
  entitled: number;
  /** One for each of its tracks. A bloc in which nobody voted has none. */
  tallies: Tally[];
}

/** A form with a weighting, and each of its blocs' returns. */
export interface Weighed {
  form: Form;
  returns: Returns[];
}

const sum = (numbers: number[]) => numbers.reduce((all, one) => all + one, 0);

export function weighedOf(form: Form, result: Published): Weighed | undefined {
  const { constituencies = [], by_track = [] } = result;
  const common = by_track.filter(({ track }) => track !== "local");
  const returns = form.weighting?.blocs.map((bloc) => ({
    bloc,
    entitled: sum(bloc.constituencies.map((n) => constituencies[n]?.electorate ?? 0)),
    tallies: common.flatMap((track) =>
      "tally" in track && bloc.constituencies.includes(track.constituencies[0]!) ? track.tally : [],
    ),
  }));
  return returns && { form, returns };
}

/** A common question's counts in these blocs, with each ballot as often as `weightOf` says. */
function added(
  returns: Returns[],
  question: Question,
  n: number,
  weightOf: (bloc: Bloc) => number,
) {
  const total = (of: (tally: Tally) => number) =>
    sum(returns.map(({ bloc, tallies }) => weightOf(bloc) * sum(tallies.map(of))));
  return {
    counts: question.options.map((_, option) => total((it) => it.questions[n]!.counts[option]!)),
    blank: total((it) => it.questions[n]!.blank),
    ballots: total((it) => it.ballots),
  };
}

/** The votes by weight in the common question `n`, if some ballots have several. */
export const byWeight = ({ form, returns }: Weighed, n: number) =>
  returns.some(({ bloc }) => bloc.weight > 1) &&
  added(returns, form.questions[n]!, n, (bloc) => bloc.weight);

export const constituencyNames = ({ constituencies = [] }: Form, numbers: number[]) =>
  numbers.map((n) => words(constituencies[n]!.name)).join(", ");

/** Each bloc's weight, college and size, and its ballots in the common question `n`. */
export function groups(t: Translate<WeightsKey>, { form, returns }: Weighed, n: number): Child {
  const question = form.questions[n]!;
  const item = (own: Returns) => {
    const { constituencies, weight, college: position } = own.bloc;
    const college = form.weighting?.colleges?.[position ?? -1];
    const { counts, ballots } = added([own], question, n, () => 1);
    const each = counts.map((count, option) => `${namesOf(question, [option])} ${number(count)}`);
    const facts = [
      t("result.group", { members: own.entitled, weight }),
      college && t("result.college", { name: words(college.name) }),
      college?.share && t("result.share", { share: fraction(college.share) }),
      t("result.groupBallots", { ballots }),
      `${each.join("; ")}.`,
    ];
    const name = h("strong", {}, h("bdi", {}, constituencyNames(form, constituencies)));
    return h("li", {}, name, ". ", facts.filter(Boolean).join(" "));
  };
  return [
    h("p", { class: "hint" }, t("result.groups")),
    h("ul", { class: "hint groups" }, returns.map(item)),
  ];
}

/** A sentence or two for each bloc whose lack of ballots has aborted the round. */
export function shortBlocs(
  t: Translate<"result.short" | "result.uncounted">,
  form: Form,
  shortfalls: Shortfall[] = [],
): string[] {
  return shortfalls.flatMap(({ group, inputs, counted, needed }) => {
    const bloc = typeof group === "object" && "bloc" in group && form.weighting?.blocs[group.bloc];
    if (!bloc) return [];
    const names = constituencyNames(form, bloc.constituencies);
    const short = t("result.short", { names, counted, least: needed });
    return counted < inputs ? `${short} ${t("result.uncounted", { inputs })}` : short;
  });
}
