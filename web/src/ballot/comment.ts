// The comment, or the message of a round with no questions. It writes straight into the draft.

import { utf8 } from "../crypto/bytes.ts";
import { t } from "../member/text.ts";
import { type Form, allQuestions } from "../protocol/api.ts";
import type { Ballot } from "../protocol/form.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";

const fits = (form: Form, comment: string) => utf8(comment).length <= form.comment_bytes;

/** The last is a Braille cell with no dots. */
const VISIBLE = /[^\s\p{Cc}\p{DI}\u2800]/u;

/** Whether the member may go on. If not, it takes them to the field, which says why. */
export function checkComment(form: Form, comment: string): boolean {
  // An empty message would use up the member's only one.
  const isEmpty = allQuestions(form).length === 0 && !VISIBLE.test(comment);
  if (!isEmpty && fits(form, comment)) return true;
  if (isEmpty) fill(document.getElementById("comment-alert")!, t("comment.empty"));
  document.getElementById("comment")!.focus();
  return false;
}

export function commentField(form: Form, draft: Ballot, crowd: Child): HTMLElement {
  const counter = h("p", { id: "comment-count", class: "count" });
  // The count changes with every key, so only crossing the limit is read out.
  const alert = h("p", { id: "comment-alert", class: "count over", role: "alert" });
  const input = () => {
    draft.comment = text.value;
    const isOver = !fits(form, draft.comment);
    text.setAttribute("aria-invalid", String(isOver));
    fill(counter, room(draft.comment, form.comment_bytes));
    const problem = isOver ? t("comment.tooLong") : "";
    if (problem !== alert.textContent) alert.textContent = problem;
  };
  // Some browsers send text to their maker in order to check its spelling.
  const unsent = { spellcheck: "false", autocomplete: "off" };
  const about = { "aria-describedby": "comment-warning comment-count" };
  const rows = allQuestions(form).length > 0 ? 3 : 7;
  const text = h("textarea", { id: "comment", rows, dir: "auto", input, ...unsent, ...about });
  text.value = draft.comment;
  input();
  return h(
    "section",
    { class: "card" },
    h("h2", {}, h("label", { for: "comment" }, t("comment.label"))),
    h("div", { id: "comment-warning" }, note("warn", t(`comment.${form.comments}`)), crowd),
    text,
    counter,
    alert,
  );
}

/** The limit is in bytes. This turns it into characters like those that the member has written. */
function room(text: string, mostBytes: number): string {
  const [bytes, characters] = [utf8(text).length, [...text].length];
  if (bytes === characters && bytes <= mostBytes) {
    return t("comment.left", { count: mostBytes - bytes });
  }
  // The first few letters say little about the rest.
  const left = mostBytes - bytes;
  const count = characters < 5 && left >= 0 ? left : Math.floor((left * characters) / bytes);
  return count >= 0 ? t("comment.about", { count }) : t("comment.over", { count: -count });
}
