// The record and the exports, and how to check them without trusting this page.

import {
  type Manifest,
  type Question,
  type Result,
  allQuestions,
  awaitsComments,
  isRanked,
} from "../protocol/api.ts";
import { localQuestions } from "../protocol/form.ts";
import { type Child, foreign, h } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { apiUrl } from "./node.ts";
import { fold } from "./parts.ts";
import { t } from "./text.ts";

export function downloads({ form }: Manifest, round: string, result: Result) {
  const link = (path: string, label: Child, name = path) =>
    h("li", {}, h("a", { href: apiUrl(path), download: name }, label));
  const ranking = (question: Question, n: number, region?: number) => {
    if (!isRanked(question)) return undefined;
    const title = words(question.title);
    if (region === undefined)
      return link(`result/${n}.blt`, t("files.blt", { title }), `question-${n + 1}.blt`);
    const place = words(form.constituencies![region]!.name);
    const label = [foreign(place), " – ", t("files.blt", { title })];
    return link(`result/${n}.blt?constituency=${region}`, label, `${place}-question-${n + 1}.blt`);
  };
  const tracks = result.outcome === "published" ? (result.by_track ?? []) : [];
  const regions = tracks
    .filter(({ track, outcome }) => track === "local" && outcome === "published")
    .map(({ constituencies }) => constituencies[0]!);
  const rankings = [
    form.questions.map((question, n) => ranking(question, n)),
    regions.map((region) =>
      localQuestions(form, region).map((question, n) => ranking(question, n, region)),
    ),
  ];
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
