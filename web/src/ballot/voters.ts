// What the page says of a round's own electorate, and of proxies.

import { t } from "../member/text.ts";
import type { Manifest } from "../protocol/api.ts";
import type { Credential } from "../protocol/credential.ts";
import type { Round } from "../protocol/round.ts";
import { holderOf } from "../protocol/voters.ts";
import { type Child, actions, button, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { storedReceipt } from "./storage.ts";

export const electorsNote = ({ electors }: Manifest): Child =>
  electors &&
  h("p", {}, t("electors.who", { who: words(electors.who), members: electors.members }));

/** For a member whose proxy someone holds. */
export function givenNote(manifest: Manifest, { member, isProxy }: Credential): Child {
  const holder = holderOf(manifest, member);
  return (
    holder !== undefined && !isProxy && note("calm", t("proxy.given", { member: String(holder) }))
  );
}

/** Lets a holder go from the ballot that is `shown` to that of another of their `slots`. It warns until each has a receipt. */
export function proxyPicker(
  round: Round,
  holder: number,
  slots: number[],
  shown: number,
  pick: (slot: number) => void,
): Child {
  const isDone = (slot: number) => storedReceipt(round, slot);
  const entry = (slot: number) => {
    const name = t(slot === holder ? "proxy.own" : "proxy.for", { member: String(slot) });
    const label = isDone(slot) ? `✓ ${name}` : name;
    return slot === shown
      ? h("h2", { "aria-current": "true" }, label)
      : button("plain", label, () => pick(slot));
  };
  return (
    slots.some((slot) => slot !== holder) &&
    note(slots.every(isDone) ? "calm" : "warn", t("proxy.held"), actions(...slots.map(entry)))
  );
}
