// Telling a member who has no ballot to fill in what comes next.

import type { Prospects } from "../net/prospects.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { spoken, words } from "../ui/wording.ts";
import { t } from "./text.ts";

/** All that those words depend on. */
export interface Situation {
  /** The round on the screen, once one has opened. */
  shown: Round | undefined;
  prospects: Prospects | undefined;
  /** Whether the page would miss an opening now. */
  isCutOff: boolean;
}

const notice = h("div", { role: "status", class: "ahead" });
let situation: Situation | undefined;

/** The one element that has those words. Each call brings it into line with the `latest` situation, and the language. */
export function whatIsAhead(latest = situation): HTMLElement {
  situation = latest;
  const drawn = h("div", {}, latest && inWords(latest));
  // A screen reader reads it out at every change.
  if (drawn.textContent !== notice.textContent) fill(notice, [...drawn.childNodes]);
  return notice;
}

export const unreachable = () =>
  note("warn", t(navigator.onLine ? "wait.unreachable" : "wait.offline"));

function inWords({ shown, prospects, isCutOff }: Situation): Child {
  const { agenda, coming = [] } = prospects ?? {};
  if (agenda?.hasMoved) return note("warn", t("next.moved"));
  const promise = (said: Child) => (isCutOff ? unreachable() : said);
  const opens = ({ manifest }: Round) => t("early.note", { open: moment(manifest.times.open_ms) });
  if (!shown) {
    const cards = coming.map(({ round }) =>
      h(
        "section",
        { class: "card" },
        h("h2", spoken(), words(round.manifest.title)),
        h("p", {}, opens(round)),
      ),
    );
    return [promise(h("p", { class: "lead" }, t("next.text"))), cards];
  }
  const notes = coming.map(({ round, isRerun }) => {
    const named = t(isRerun ? "next.rerun" : "next.coming", { title: words(round.manifest.title) });
    return note("warn", h("strong", {}, named), " ", opens(round));
  });
  const isSitting = agenda?.isSitting ?? !!shown.manifest.series;
  return [notes, isSitting && promise(note("calm", t("next.stay")))];
}
