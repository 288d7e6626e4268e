// The record and the exports, and how to check them without trusting this page.

import {
  type Manifest,
  type Result,
  allQuestions,
  awaitsComments,
  byKind,
} from "../protocol/api.ts";
import { type Child, h } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { apiUrl } from "./node.ts";
import { fold } from "./parts.ts";
import { t } from "./text.ts";

export function downloads({ form }: Manifest, round: string, result: Result) {
  const link = (path: string, label: string, name = path) =>
    h("li", {}, h("a", { href: apiUrl(path), download: name }, label));
  const rankings = form.questions.map(
    (question, n) =>
      byKind(question, { one: false, up_to: false, ranked: true }) &&
      link(
        `result/${n}.blt`,
        t("files.blt", { title: words(question.title) }),
        `question-${n + 1}.blt`,
      ),
  );
  const hasCounts = result.outcome === "published" && allQuestions(form).length > 0;
  const exports = hasCounts && [link("result.csv", t("files.csv")), rankings];
  const whole = !awaitsComments(result);
  const json = link("result.json", t("files.json"));
  return fold(
    "files",
    t("files.title"),
    h("p", { class: "hint" }, t("files.lead")),
    h(
      "div",
      { class: "card" },
      whole ? record(round) : h("p", {}, t("files.later")),
      form.comments === "apart" && result.outcome === "published" && answersAlone(round),
      h("ul", { class: "files" }, json, exports),
    ),
  );
}

function record(round: string): Child {
  const commands = `tar -xf record.tar\nparmix verify record --round ${round}`;
  return [
    h("p", {}, h("a", { class: "button primary", href: apiUrl("record.tar") }, t("files.record"))),
    h("p", { class: "hint" }, t("files.verify")),
    h("pre", {}, h("code", {}, commands)),
  ];
}

function answersAlone(round: string): Child {
  const node = new URL(".", location.href).href.replace(/\/$/, "");
  const command = `parmix verify --follow --answers answers --url ${node} --round ${round}`;
  return [h("p", { class: "hint" }, t("files.answers")), h("pre", {}, h("code", {}, command))];
}
