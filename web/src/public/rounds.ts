// The rounds of a register, as links to their own public pages on this node.

import { agendaOf, isAborted } from "../protocol/agenda.ts";
import type { RegisterStatus } from "../protocol/api.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { ask } from "./node.ts";
import { t } from "./text.ts";

export function roundList(status: RegisterStatus): Child {
  const { opened, coming, calledOff } = agendaOf(status);
  const items = [...opened, ...calledOff.filter(isAborted), ...coming].map(
    ({ name, title, standing }) => {
      const link = h("a", { href: `../../rounds/${name}/` }, foreign(title ?? name!));
      const state =
        standing === "approved" || standing === "open" || standing === "aborted"
          ? standing
          : "over";
      return h("li", {}, link, " – ", t(`rounds.${state}`));
    },
  );
  return items.length > 0
    ? h("ol", { class: "card rounds", reversed: true }, items.reverse())
    : h("p", {}, t("rounds.none"));
}

/** From a round's page, the status of its register. */
export const askRegister = (register: string) =>
  ask<RegisterStatus>(`../../../registers/${register.slice(0, 16)}/v1/status`);

/** Links to the aborted round that this one holds again, and to the one that holds it again in turn. */
export function otherRounds({ rounds }: RegisterStatus, round: string): Child {
  const vote = rounds.find(({ id }) => id === round)?.vote;
  const isHeld = ({ standing }: (typeof rounds)[number]) =>
    !["proposed", "void", "withdrawn"].includes(standing);
  const held = rounds.filter((it) => vote != null && it.vote === vote && isHeld(it));
  const own = held.findIndex(({ id }) => id === round);
  const link = (at: number, key: "earlier" | "again") =>
    held[at] &&
    note("calm", h("a", { href: `../../rounds/${held[at].name}/` }, t(`rounds.${key}`)));
  return own >= 0 && [link(own - 1, "earlier"), link(own + 1, "again")];
}

/** The way from a round's page to that list. */
export const registerLink = (register: string): Child =>
  h("p", {}, h("a", { href: `../../registers/${register.slice(0, 16)}/` }, t("rounds.title")));
