// Among whom each answer is hidden, in a round with constituencies.

import { t } from "../member/text.ts";
import type { Constituency, Form } from "../protocol/api.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";

/** Below this, an organiser has had to ask for the crowd explicitly. */
const TINY_CROWD = 10;

/** What stands above the questions that every member is asked. */
export function commonIntro(form: Form, own: Constituency): Child {
  if (form.questions.length === 0) return;
  const hidden = form.by_constituency ? among(own, "own") : h("p", {}, t("crowd.all"));
  return h("div", { class: "crowd" }, hidden);
}

/** What stands above the constituency's own questions. */
export function localIntro(own: Constituency): Child {
  if (!own.questions) return;
  const title = h("h2", {}, t("crowd.title", { name: words(own.name) }));
  return h("div", { class: "crowd" }, title, among(own, "local"));
}

/** A comment that is mixed with the common answers comes out in their track. */
export function commentCrowd(form: Form, own: Constituency): Child {
  const isNamed = form.by_constituency && form.comments === "together";
  return isNamed && note("warn", t("crowd.commentOwn", { name: words(own.name) }));
}

function among(own: Constituency, kind: "own" | "local"): Child {
  const { name, members, min_inputs: least, assumed_known } = own;
  return [
    h("p", {}, t(`crowd.${kind}`, { name: words(name), members, least })),
    least - assumed_known < TINY_CROWD && note("warn", t("crowd.tiny")),
  ];
}
