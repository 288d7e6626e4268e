// The rounds of a register, as links to their own public pages on this node.

import { agendaOf, isAborted } from "../protocol/agenda.ts";
import type { RegisterStatus } from "../protocol/api.ts";
import { type Child, foreign, h } from "../ui/dom.ts";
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

/** The way from a round's page to that list. */
export const registerLink = (register: string): Child =>
  h("p", {}, h("a", { href: `../../registers/${register.slice(0, 16)}/` }, t("rounds.title")));
