// The constituencies: a line for each, which opens to its counts. There may be a thousand.

import type {
  ConstituencyReport,
  Manifest,
  Published,
  Question,
  TrackReport,
} from "../protocol/api.ts";
import { type Decided, charts, outcomes } from "../ui/counts.ts";
import { type Child, button, fill, h, note } from "../ui/dom.ts";
import { percent, share } from "../ui/language.ts";
import { spoken, words } from "../ui/wording.ts";
import { headlineOf } from "./anonymity.ts";
import { section } from "./parts.ts";
import { plain } from "./search.ts";
import { openConstituencies } from "./secrecy.ts";
import { t } from "./text.ts";

/** So many are all listed. Of more, a few are, and the reader searches for the others. */
const [ALL_LISTED, FIRST_FEW] = [15, 5];

export type Regional = Decided & Pick<Published, "constituencies" | "by_track">;

interface Region extends ConstituencyReport {
  number: number;
  name: string;
  questions: Question[];
  /** Its track of common questions, if those are counted by region. */
  common: TrackReport | undefined;
  local: TrackReport | undefined;
  /** Whether it shares that track because some constituency had too few ballots, and not merely the same weight. */
  hidesShort: boolean;
}

export function regions(manifest: Manifest, result: Regional): Child {
  const all = regionsOf(manifest, result);
  if (all.length === 0) return;
  const pooled = all.filter((region) => region.hidesShort).length;
  const aborted = all.filter(isAborted).length;
  const list = h("div", { class: "regions" });
  const status = h("p", { class: "hint", role: "status" });
  const showAll = button("plain", t("result.regions.all"), () => {
    show(all);
    list.querySelectorAll<HTMLElement>(".region > summary")[FIRST_FEW]?.focus();
  });
  const show = (shown: Region[]) => {
    const rows = shown.map((region) => row(manifest, result, all, region));
    fill(list, rows);
    showAll.hidden = shown.length === all.length;
    fill(status, t("result.regions.shown", { shown: shown.length, total: all.length }));
  };
  const search = h("input", { type: "search", id: "region" });
  search.addEventListener("input", () => {
    const wanted = plain(search.value);
    show(wanted ? all.filter(({ name }) => plain(name).includes(wanted)) : all.slice(0, FIRST_FEW));
  });
  const isLong = all.length > ALL_LISTED;
  show(isLong ? all.slice(0, FIRST_FEW) : all);
  return section(
    "regions",
    t("result.regions"),
    pooled > 0 && h("p", { class: "hint" }, t("result.regions.pools", { pooled })),
    aborted > 0 && note("warn", t("result.regions.aborts", { aborted })),
    isLong &&
      h("p", { class: "find" }, h("label", { for: "region" }, t("result.regions.find")), search),
    list,
    isLong && [status, showAll],
  );
}

function regionsOf({ form }: Manifest, { constituencies = [], by_track = [] }: Regional): Region[] {
  return constituencies.map((report, number) => {
    const { name, questions = [] } = form.constituencies![number]!;
    const own = by_track.filter((track) => track.constituencies.includes(number));
    const common = own.find(
      ({ track }) => (form.by_constituency || form.weighting) && track !== "local",
    );
    const local = own.find(({ track }) => track === "local");
    const together = common?.constituencies ?? [];
    const hidesShort =
      !!form.by_constituency &&
      together.length > 1 &&
      together.some((n) => constituencies[n]!.short);
    return { ...report, number, name: words(name), questions, common, local, hidesShort };
  });
}

const isPooled = ({ common }: Region) => common !== undefined && common.constituencies.length > 1;

const isAborted = ({ local }: Region) => local?.outcome === "aborted";

/** Its counts are drawn only when it is opened. */
function row(manifest: Manifest, decided: Decided, all: Region[], region: Region): HTMLElement {
  const { number, name, questions, inputs, electorate } = region;
  const tally = region.local?.outcome === "published" ? region.local.tally : undefined;
  const found = outcomes(t, questions, tally, decided, number);
  const line = (question: Question, n: number) =>
    found[n] &&
    h(
      "span",
      { class: "line" },
      h("bdi", spoken(), words(question.title)),
      " ",
      h("b", {}, found[n].headline),
    );
  const body = h("div");
  const toggle = () => body.hasChildNodes() || fill(body, counts(manifest, decided, all, region));
  return h(
    "details",
    { class: "region", toggle },
    h(
      "summary",
      {},
      h("strong", spoken(), name),
      " ",
      h(
        "span",
        { class: "hint" },
        t("result.regions.turnout", { share: percent(share(inputs, electorate)) }),
      ),
      questions.map(line),
      isAborted(region) && h("span", { class: "line" }, t("result.regions.abortedTag")),
      isPooled(region) && h("span", { class: "line" }, t("result.regions.pooledTag")),
    ),
    body,
  );
}

function counts(manifest: Manifest, decided: Decided, all: Region[], region: Region): Child {
  const { number, questions, inputs, electorate, common, local } = region;
  const { form } = manifest;
  const least = form.constituencies![number]!.min_inputs;
  const others = common?.constituencies.filter((other) => other !== number) ?? [];
  const names = others.map((other) => all[other]?.name).join(", ");
  return [
    h("p", {}, t("result.regions.took", { inputs, electorate })),
    isAborted(region) && note("warn", t("result.regions.aborted", { least })),
    local?.outcome === "published" && [
      charts(t, questions, local.tally, decided, number),
      headlineOf(local.inputs, local.anonymity),
    ],
    common?.outcome === "published" &&
      form.questions.length > 0 && [
        h("p", {}, h("strong", {}, t("result.regions.common"))),
        isPooled(region) &&
          note(
            "calm",
            t(region.hidesShort ? "result.regions.pooled" : "result.regions.alike", { names }),
          ),
        charts(t, form.questions, common.tally),
        openConstituencies(form).includes(number)
          ? note("calm", t("result.openly", { names: region.name }))
          : local?.outcome !== "published" && headlineOf(common.inputs, common.anonymity),
      ],
  ];
}
