// The public page's sections, in order, and what each of them follows.

import type { Count, Manifest, Result, Status } from "../protocol/api.ts";
import { type Child, h } from "../ui/dom.ts";
import { prose, spoken, words } from "../ui/wording.ts";
import { anonymity } from "./anonymity.ts";
import { changes } from "./changes.ts";
import { comments } from "./comments.ts";
import { downloads } from "./downloads.ts";
import { type Mix, grid, legend } from "./grid.ts";
import { type Presence, nodeList } from "./nodes.ts";
import { alarms, stages, troubles, turnout } from "./overview.ts";
import { Live, fold, nameOf, scroller, section } from "./parts.ts";
import { abortNotice, counts, verdict } from "./result.ts";
import { secrecy } from "./secrecy.ts";
import { t } from "./text.ts";

export interface Page {
  content: Child;
  update(status: Status, result: Result | undefined, elected: Count[] | undefined): void;
}

export function page(manifest: Manifest, { round, node }: Status): Page {
  const announced = () => h("div", { role: "status" });
  const phase = new Live((status: Status) => stages(manifest, status), announced());
  const alarm = new Live(alarms, announced());
  const trouble = new Live((data: Status) => troubles(manifest, data), announced());
  const inputs = new Live((status: Status) => turnout(manifest, status));
  const mix = new Live((data: Mix) => grid(manifest, data), scroller(t("grid.title")));
  const nodes = new Live((data: Presence) => nodeList(manifest, data));
  const checked = new Live(verdict, announced());
  const outcome = new Live(
    ({ result, elected }: { result: Result | undefined; elected: Count[] | undefined }) =>
      result &&
      (result.outcome === "aborted"
        ? abortNotice(manifest, result)
        : counts(manifest, result.tally, elected ?? [], checked.element)),
  );
  const background = new Live((result?: Result) => result && afterOutcome(manifest, result));
  const files = new Live((result?: Result) => result && downloads(manifest, round, result));
  const mixing = fold(
    "mixing",
    t("grid.title"),
    h("p", { class: "hint" }, t("grid.lead", { servers: manifest.tolerate + 1 })),
    manifest.form.comments === "apart" && h("p", { class: "hint" }, t("grid.apart")),
    h("div", { class: "card" }, mix.element, legend()),
  );
  let hadResult: boolean | undefined;
  const vote = h("p", { class: "hint" }, t("vote"));

  return {
    content: [
      h("h1", spoken(), words(manifest.title)),
      [phase, alarm, outcome, trouble, inputs].map((live) => live.element),
      prose(manifest.description),
      vote,
      background.element,
      mixing,
      fold(
        "nodes",
        t("nodes.title"),
        h("p", { class: "hint" }, t("nodes.lead", { name: nameOf(manifest, node) })),
        nodes.element,
        h("p", { class: "hint round" }, t("round"), " ", h("code", {}, round)),
      ),
      secrecy(manifest),
      files.element,
      manifest.help !== undefined && section("help", t("help"), prose(manifest.help)),
    ],
    update(status, result, elected) {
      const { batches, blamed, absent, mirror } = status;
      phase.update(status);
      alarm.update(status);
      trouble.update(status);
      inputs.update(status);
      mixing.hidden = batches.length === 0;
      // The shuffle is worth watching until there is a result. In between, the reader decides.
      if (hadResult !== Boolean(result)) mixing.open = !result;
      hadResult = Boolean(result);
      mix.update({ batches, blamed });
      nodes.update({ node, absent, blamed });
      checked.update(mirror.state);
      outcome.update({ result, elected });
      background.update(result);
      files.update(result);
    },
  };
}

function afterOutcome(manifest: Manifest, result: Result): Child {
  const changed = result.changes && changes(manifest, result.changes);
  if (result.outcome === "aborted") return changed;
  const written = (result.comments ?? result).tally.comments;
  return [changed, written > 0 && comments(written), anonymity(manifest, result)];
}
