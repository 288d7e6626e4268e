// The last screen of a round, which says what became of the member's ballot.

import { voteAgain, whatIsAhead } from "../member/ahead.ts";
import { type Screen, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import type { Servers } from "../net/servers.ts";
import { type Child, h } from "../ui/dom.ts";
import { spoken, words } from "../ui/wording.ts";

/** It names its vote, and any that is to come. An abort voids all that `draw` says, and leaves the `foot`. */
export function showOutcome(servers: Servers, draw: () => Screen, foot?: () => Child): void {
  const calledOff = (): Screen => ({
    standing: "aborted",
    title: t("aborted.title"),
    body: h("p", { class: "lead" }, t("aborted.text"), " ", voteAgain),
  });
  show(() => {
    const screen = servers.isAborted ? calledOff() : draw();
    const aside = h("p", { class: "which", ...spoken() }, words(servers.round.manifest.title));
    servers.onAborted = () => aside.isConnected && showOutcome(servers, draw, foot);
    return { ...screen, aside, above: whatIsAhead(), body: [screen.body, foot?.()] };
  });
}
