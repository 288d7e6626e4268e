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
  /** Whether T+1 servers say that the meeting is over. */
  hasAdjourned: boolean;
  /** Says that the member's code no longer works, if that is so. */
  voidNote: (() => Child) | undefined;
}

const notice = h("div", { role: "status", class: "ahead" });
/** Tells a member whose vote was called off to vote again, unless their code cannot. */
export const voteAgain = h("span");
let situation: Situation | undefined;

/** The one element that has those words. Each call brings it into line with the `latest` situation, and the language. */
export function whatIsAhead(latest = situation): HTMLElement {
  situation = latest;
  const drawn = h("div", {}, latest && inWords(latest));
  // A screen reader reads it out at every change.
  if (drawn.textContent !== notice.textContent) fill(notice, [...drawn.childNodes]);
  const again = latest?.voidNote ? "" : t("aborted.again");
  if (again !== voteAgain.textContent) voteAgain.textContent = again;
  return notice;
}

/** Why no vote is to come, if the members were told of one. It is the key of a heading. */
export function whyNoVote({ prospects, hasAdjourned }: Situation) {
  const { agenda, coming = [] } = prospects ?? {};
  if (coming.length > 0 || agenda?.hasMoved) return undefined;
  if (hasAdjourned) return "next.over";
  return agenda?.calledOff.length && !agenda.isSitting ? "aborted.title" : undefined;
}

export const unreachable = () =>
  note("warn", t(navigator.onLine ? "wait.unreachable" : "wait.offline"));

function inWords(known: Situation): Child {
  const { shown, prospects, isCutOff, hasAdjourned, voidNote } = known;
  const { agenda, coming = [] } = prospects ?? {};
  if (agenda?.hasMoved) return note("warn", t("next.moved"));
  const calledOff = agenda?.calledOff.map(
    ({ title }) => title && note("warn", t("next.calledOff", { title })),
  );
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
    if (whyNoVote(known)) return [calledOff, h("p", {}, t("next.none"))];
    return [calledOff, promise(h("p", { class: "lead" }, t("next.text"))), cards];
  }
  const notes = coming.map(({ round, isRerun }) => {
    const named = t(isRerun && !voidNote ? "next.rerun" : "next.coming", {
      title: words(round.manifest.title),
    });
    return note("warn", h("strong", {}, named), " ", opens(round));
  });
  const isSitting = agenda?.isSitting ?? !!shown.manifest.series;
  const meeting = hasAdjourned
    ? shown.manifest.series && note("calm", t("next.over"))
    : isSitting && promise(note("calm", t("next.stay")));
  return [voidNote?.(), calledOff, notes, meeting];
}
