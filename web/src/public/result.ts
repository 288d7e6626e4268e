// The counts as charts, or the reason why there are none.

import {
  type Aborted,
  type Count,
  type Manifest,
  type Question,
  type Status,
  type Tally,
  isRanked,
  mostChoices,
  seatsOf,
} from "../protocol/api.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { number, percent, share } from "../ui/language.ts";
import { optionTitle, spoken, words } from "../ui/wording.ts";
import { bar, nameOf, section } from "./parts.ts";
import { t } from "./text.ts";

export function counts(
  { form }: Manifest,
  tally: Tally,
  elected: Count[],
  verdict: Child,
): HTMLElement {
  const { ballots, spoiled } = tally;
  return section(
    "result",
    t("result.title"),
    verdict,
    h("p", { class: "hint" }, t("result.totals", { ballots, spoiled })),
    form.questions.map((question, n) =>
      chart(
        question,
        tally.questions[n]!,
        ballots,
        elected.find((it) => it.question === n),
      ),
    ),
  );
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

/**
 * Options keep the ballot's order: no winner is implied. A blank is no vote against, so the shares
 * leave blanks out, as most rules for a majority do.
 */
function chart(
  question: Question,
  { counts, blank }: Tally["questions"][number],
  ballots: number,
  count?: Count,
) {
  const ranked = seatsOf(question) ? "first" : "ranked";
  const kind = question.kind === "one" ? "one" : isRanked(question) ? ranked : "upTo";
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
    count && winners(question, count),
    h("p", { class: "hint" }, hint.join(" ")),
    h(
      "ul",
      { class: "chart" },
      question.options.map((label, option) => row(optionTitle(label), counts[option] ?? 0)),
    ),
    h("p", { class: "hint" }, t("result.blank", { blank, share: percent(share(blank, ballots)) })),
  );
}

function winners({ options }: Question, { winners, tied }: Count): Child {
  if (winners.length === 0) return h("p", {}, t("result.nobody"));
  const winner = (option: number) => h("li", {}, h("strong", {}, optionTitle(options[option]!)));
  return [
    h("p", {}, t("result.elected")),
    h("ol", { class: "winners" }, winners.map(winner)),
    tied && h("p", { class: "hint" }, t("result.tied")),
  ];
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
