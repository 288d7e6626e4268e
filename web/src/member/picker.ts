// Choosing among the rounds that a register has held.

import { fromHex, toHex } from "../crypto/bytes.ts";
import type { RegisterServers } from "../net/register.ts";
import { isAborted } from "../protocol/agenda.ts";
import type { ListedRound } from "../protocol/api.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";
import { working } from "./screen.ts";
import { t } from "./text.ts";

/** A rerun may have the very title of the round that it replaces. */
export const titleOf = (title: string, isCalledOff?: boolean) =>
  isCalledOff ? t("others.aborted", { title }) : title;

const nameOf = (listed: ListedRound) =>
  titleOf(listed.title ?? listed.id.slice(0, 16), isAborted(listed));

/** A motion can be put twice. Rounds that would look alike are numbered in the order in which they `opened`. */
function nameAmong(opened: ListedRound[], listed: ListedRound): string {
  const name = nameOf(listed);
  const alike = opened.filter((other) => nameOf(other) === name);
  return alike.length > 1 ? `${name} (${alike.indexOf(listed) + 1}/${alike.length})` : name;
}

/** It is folded, and asks the servers only once it is opened. It shows whatever `chosen` returns. */
export function roundPicker(
  register: RegisterServers,
  shown: Round | undefined,
  chosen: (round: Round, isAborted: boolean) => Child | void,
): HTMLElement {
  const [list, detail] = [h("div", { role: "status" }), h("div")];
  const { previous } = register.register.file;
  let opened: ListedRound[] | undefined;
  let fetching = new AbortController();
  const choose = async (listed: ListedRound) => {
    fetching.abort();
    const { signal } = (fetching = new AbortController());
    fill(detail, working(t("news.asking")));
    const round = await register.round(fromHex(listed.id), signal);
    if (signal.aborted || !detail.isConnected) return;
    fill(detail, chosen(round!, isAborted(listed)) ?? undefined);
    detail.querySelector("h2")?.focus();
  };
  const item = (listed: ListedRound) =>
    h(
      "button",
      { type: "button", class: "plain", dir: "auto", click: () => void choose(listed) },
      nameAmong(opened!, listed),
    );
  const toggle = async () => {
    if (!fold.open) return;
    fill(list, working(t("news.asking")));
    opened = (await register.agenda(true))?.opened;
    const others = opened?.filter(({ id }) => !shown || id !== toHex(shown.id));
    if (!others) fill(list, note("warn", t("news.unclear")));
    else if (others.length === 0) fill(list, !previous && h("p", {}, t("others.none")));
    else fill(list, h("div", { class: "actions" }, others.reverse().map(item)));
  };
  const summary = h("summary", {}, t("others.title"));
  const fold = h(
    "details",
    { class: "others", toggle: () => void toggle() },
    summary,
    list,
    previous && h("p", {}, t("others.earlier")),
    detail,
  );
  return fold;
}
