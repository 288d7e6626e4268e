// The public page's sections, in order, and what each of them follows.

import {
  type Aborted,
  type Count,
  type Manifest,
  type RegisterStatus,
  type Result,
  type Status,
  isWithdrawn,
} from "../protocol/api.ts";
import { type Child, h } from "../ui/dom.ts";
import { weighedOf } from "../ui/weights.ts";
import { prose, spoken, words } from "../ui/wording.ts";
import { anonymity } from "./anonymity.ts";
import { changes } from "./changes.ts";
import { comments } from "./comments.ts";
import { downloads } from "./downloads.ts";
import { type Mix, grid } from "./grid.ts";
import { type Presence, nodeList } from "./nodes.ts";
import { type Currency, alarms, closeAndCutoff, stages, troubles, turnout } from "./overview.ts";
import { Live, fold, nameOf, scroller, section } from "./parts.ts";
import { type Regional, regions } from "./regions.ts";
import { type Counted, abortNotice, counts, verdict } from "./result.ts";
import { askRegister, otherRounds, registerLink } from "./rounds.ts";
import { secrecy } from "./secrecy.ts";
import { t } from "./text.ts";

export interface Page {
  content: Child;
  /** Time alone can change the headline. */
  headline(status: Status, currency: Currency): void;
  update(status: Status, result: Result | undefined, elected: Count[] | undefined): void;
}

export function page(manifest: Manifest, { round, node }: Status): Page {
  const announced = () => h("div", { role: "status" });
  const phase = new Live((data: [Status, Currency]) => stages(manifest, ...data), announced());
  const times = new Live((ms: number) => closeAndCutoff(manifest, ms), h("p", { class: "hint" }));
  const alarm = new Live(alarms, announced());
  const trouble = new Live((data: Status) => troubles(manifest, data), announced());
  const inputs = new Live((status: Status) => turnout(manifest, status));
  const mix = new Live((data: Mix) => grid(manifest, data), scroller(t("grid.title")));
  const nodes = new Live((data: Presence) => nodeList(manifest, data));
  const checked = new Live(verdict, announced());
  const aborted = new Live((data: [Aborted, Status["shortfalls"]]) =>
    abortNotice(manifest, ...data),
  );
  const reruns = new Live((data: RegisterStatus) => otherRounds(data, round));
  /** Why the page last asked for the other rounds of its vote: it follows one, or was aborted. */
  let askedAs: string | undefined;
  const counted = new Live((data: Counted) => counts(manifest, data));
  // It is drawn once. A second draft would take these two elements away with it.
  const outcome = new Live<true>(() =>
    section("result", t("result.title"), checked.element, counted.element),
  );
  const regional = new Live((data?: Regional) => data && regions(manifest, data));
  const background = new Live((result?: Result) => result && afterOutcome(manifest, result));
  const files = new Live((result?: Result) => result && downloads(manifest, round, result));
  const mixing = fold(
    "mixing",
    t("grid.title"),
    h("p", { class: "hint" }, t("grid.lead", { servers: manifest.tolerate + 1 })),
    manifest.form.comments === "apart" && h("p", { class: "hint" }, t("grid.apart")),
    h("div", { class: "card" }, mix.element),
  );
  let wasOver: boolean | undefined;
  const vote = h("p", { class: "hint" }, t("vote"));

  return {
    content: [
      h("h1", spoken(), words(manifest.title)),
      [phase, reruns, alarm, aborted, outcome, regional, trouble, inputs].map(
        (live) => live.element,
      ),
      prose(manifest.description),
      vote,
      background.element,
      mixing,
      fold(
        "nodes",
        t("nodes.title"),
        h("p", { class: "hint" }, t("nodes.lead", { name: nameOf(manifest, node) })),
        nodes.element,
        times.element,
        h("p", { class: "hint round" }, t("round"), " ", h("code", {}, round)),
      ),
      secrecy(manifest),
      files.element,
      manifest.register && registerLink(manifest.register),
      manifest.help !== undefined && section("help", t("help"), prose(manifest.help)),
    ],
    headline: (status, currency) => phase.update([status, currency]),
    update(status, result, elected) {
      const { batches, tasks, blamed, absent, mirror } = status;
      times.update(status.cutoff_ms);
      times.element.hidden = isWithdrawn(status) || status.phase === "aborted";
      const reason = status.phase === "aborted" ? "aborted" : (manifest.follows ?? undefined);
      if (manifest.register && reason !== askedAs) {
        askedAs = reason;
        void askRegister(manifest.register).then((it) => it && reruns.update(it));
      }
      alarm.update(status);
      trouble.update(status);
      inputs.update(status);
      mixing.hidden = batches.length === 0 && !tasks;
      // The shuffle is worth watching until it is over. In between, the reader decides.
      const isOver = Boolean(result) || status.phase === "embargoed";
      if (wasOver !== isOver) mixing.open = !isOver;
      wasOver = isOver;
      mix.update({ batches, tasks, blamed });
      nodes.update({ node, absent, blamed });
      checked.update(mirror.state);
      if (result?.outcome === "aborted") aborted.update([result, status.shortfalls]);
      if (result?.outcome === "published") {
        // Only what these draw, so that the comments' result does not close what the reader has opened.
        const { tally, declarations = [], constituencies = [], by_track = [] } = result;
        const decided = {
          declarations,
          elected: elected ?? [],
          weighed: weighedOf(manifest.form, result),
        };
        outcome.update(true);
        counted.update({
          ...decided,
          tally,
          onPaper: result.on_paper ?? result.changes?.on_paper ?? 0,
          byProxy: result.by_proxy ?? 0,
        });
        regional.update({ ...decided, constituencies, by_track });
      }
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
