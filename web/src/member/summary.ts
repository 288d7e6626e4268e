// A ballot, its code and its receipt, as several screens show them.

import { type Form, type Question, byKind } from "../protocol/api.ts";
import { type Ballot, localQuestions } from "../protocol/form.ts";
import type { Receipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, h } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { optionTitle, spoken, words } from "../ui/wording.ts";
import { t } from "./text.ts";

export function answers(form: Form, constituency: number, ballot: Ballot): HTMLElement {
  const { choices, local = [], comment } = ballot;
  const own = form.constituencies?.[constituency];
  const given = [...choices, ...local];
  const blank = () => h("span", { class: "blank" }, t("blank"));
  const row = (title: Child, value: Child) => h("div", {}, h("dt", {}, title), h("dd", {}, value));
  const answer = (question: Question, chosen: number[]) => {
    const items = chosen.map((option) => h("li", {}, optionTitle(question.options[option]!)));
    return items.length > 0
      ? h(byKind(question, { one: "ul", up_to: "ul", ranked: "ol" } as const), {}, items)
      : blank();
  };
  return h(
    "dl",
    { class: "card answers" },
    own && row(t("constituency"), h("bdi", spoken(), words(own.name))),
    [...form.questions, ...localQuestions(form, constituency)].map((question, n) =>
      row(h("div", spoken(), words(question.title)), answer(question, given[n]!)),
    ),
    form.comment_bytes > 0 &&
      row(
        t("comment.title"),
        comment ? h("p", { class: "comment", dir: "auto" }, comment) : blank(),
      ),
  );
}

export function codeCard(code: string, hint: string, ...more: Child[]): HTMLElement {
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("code.title")),
    h("p", { class: "code", translate: "no" }, code),
    h("p", { class: "hint" }, hint),
    more,
  );
}

/** The member's place on the roll, written as on their letter. */
export function numberCard(member: number): HTMLElement {
  return h(
    "section",
    { class: "card" },
    h("h2", {}, t("number.title")),
    h("p", { class: "voter" }, String(member)),
    h("p", { class: "hint" }, t("number.compare")),
  );
}

export function receiptFacts({ manifest, keys }: Round, { timeMs, signers }: Receipt): string {
  const facts = { title: words(manifest.title), time: moment(timeMs), signers, nodes: keys.length };
  return t("receipt.lead", facts);
}
