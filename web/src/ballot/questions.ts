// The questions. They write straight into the draft.

import {
  type Choice,
  type Question,
  byKind,
  isRanked,
  mostChoices,
  partsOf,
  seatsOf,
} from "../protocol/api.ts";
import { localQuestions } from "../protocol/form.ts";
import { type Child, actions, fill, h } from "../ui/dom.ts";
import { majorityOf, reservedOf } from "../ui/outcome.ts";
import { optionTitle, prose, spoken, words } from "../ui/wording.ts";
import { t } from "../member/text.ts";
import { checkComment, commentField } from "./comment.ts";
import { type Asking, commentCrowd, commonIntro, homeOf, localIntro } from "./crowd.ts";
import type { Notices } from "./notices.ts";
import { inShownOrder } from "./order.ts";
import type { Draft } from "./storage.ts";

/** A longer statement folds away, so that a phone shows several candidates at once. */
const LONG_DESCRIPTION = 140;

export function ballotForm(
  manifest: Asking,
  constituency: number,
  draft: Draft,
  changed: () => void,
  done: () => void,
  withdrawals?: Notices["withdrawals"],
): HTMLElement {
  const { form } = manifest;
  const submit = (event: Event) => {
    event.preventDefault();
    if (checkComment(form, draft.comment)) done();
  };
  const own = homeOf(manifest, constituency);
  const ask = (questions: Question[], prefix: string, answers: number[][] = []) =>
    questions.map((question, n) =>
      fieldset(
        question,
        majorityOf(t, question, prefix === "q" ? form.weighting : undefined),
        `${prefix}${n}`,
        answers[n]!,
        draft.orderSeed,
        (rows) =>
          withdrawals?.(question, [prefix === "local", n], [...rows.keys()], (it) =>
            strike(rows[it]!),
          ),
      ),
    );
  return h(
    "form",
    { submit, input: changed, change: changed, autocomplete: "off" },
    own && commonIntro(form, own),
    ask(form.questions, "q", draft.choices),
    own && localIntro(own),
    ask(localQuestions(form, constituency), "local", draft.local),
    form.comment_bytes > 0 && commentField(form, draft, own && commentCrowd(form, own)),
    actions(h("button", { class: "primary" }, t("choose.review"))),
  );
}

/** The page never changes an answer by itself, so a choice that is made stays until the member undoes it. */
function strike(row: HTMLElement): void {
  const input = row.querySelector("input")!;
  input.disabled = !input.checked;
  row.classList.add("withdrawn");
}

function fieldset(
  question: Question,
  rule: string,
  name: string,
  answer: number[],
  seed: string,
  withdrawn: (rows: HTMLElement[]) => Child,
): HTMLElement {
  const kind = byKind(question, { one: "one", up_to: "upTo", ranked: "ranked" } as const);
  const seats = seatsOf(question);
  const hint = [
    t(`choose.${kind}`, { max: mostChoices(question) }),
    seats && t("choose.seats", { seats }),
    reservedOf(t, question),
    rule && t("choose.majority", { rule }),
    question.random_order && t("choose.random"),
  ]
    .filter(Boolean)
    .join(" ");
  const [rows, last] = (kind === "one" ? radios : checkboxes)(question, name, answer);
  return h(
    "fieldset",
    { class: `card ${kind}`, "aria-describedby": `${name}-hint` },
    h("legend", {}, h("h2", spoken(), words(question.title))),
    h("div", { id: `${name}-hint` }, prose(question.description), h("p", { class: "hint" }, hint)),
    withdrawn(rows),
    inShownOrder(question, rows, `${seed}/${name}`),
    last,
  );
}

/** The description is outside the label, so that reading it or following a link chooses nothing. */
function optionRow(id: string, option: Choice, input: HTMLElement, more?: Child): HTMLElement {
  const description = prose(partsOf(option).description, id);
  if (description) input.setAttribute("aria-describedby", id);
  const label = h("label", {}, input, optionTitle(option), more);
  const isLong = words(partsOf(option).description ?? "").length > LONG_DESCRIPTION;
  const shown = isLong
    ? h("details", {}, h("summary", {}, t("choose.more")), description)
    : description;
  return h("div", { class: "option" }, label, shown);
}

/** A row for each option, and what follows them in any order. */
type Rows = [HTMLElement[], HTMLElement];

function radios(question: Question, name: string, answer: number[]): Rows {
  const radio = (chosen: number[]) => {
    const change = () => answer.splice(0, 1, ...chosen);
    return h("input", { type: "radio", name, checked: answer[0] === chosen[0], change });
  };
  const blank = h("label", {}, radio([]), h("span", { class: "blank" }, t("blank")));
  const rows = question.options.map((option, n) => optionRow(`${name}-${n}`, option, radio([n])));
  return [rows, h("div", { class: "option" }, blank)];
}

/** In a ranked question, the order of ticking is the order of preference. */
function checkboxes(question: Question, name: string, answer: number[]): Rows {
  const [ranked, max] = [isRanked(question), mostChoices(question)];
  const status = h("p", { class: "count", "aria-live": "polite" });
  const rows = question.options.map((option, n) => {
    const box = h("input", { type: "checkbox", change: () => toggle(n) });
    const rank = h("span", { class: "rank" });
    return { box, rank, row: optionRow(`${name}-${n}`, option, box, rank) };
  });

  function toggle(option: number) {
    const place = answer.indexOf(option);
    if (place < 0 && answer.length === max) return draw(true);
    if (place < 0) answer.push(option);
    else answer.splice(place, 1);
    if (!ranked) answer.sort((a, b) => a - b);
    draw(false);
  }

  function draw(full: boolean) {
    rows.forEach(({ box, rank, row }, option) => {
      const place = answer.indexOf(option) + 1;
      box.checked = place > 0;
      row.classList.toggle("spare", place === 0 && answer.length === max);
      fill(rank, ranked && place > 0 && t("choose.rank", { place }));
    });
    status.classList.toggle("over", full);
    fill(status, t(full ? "choose.full" : "choose.count", { count: answer.length, max }));
  }

  draw(false);
  return [rows.map(({ row }) => row), status];
}
