// What the page says of a round's own electorate, and of proxies.

import { t } from "../member/text.ts";
import type { Manifest } from "../protocol/api.ts";
import type { Credential } from "../protocol/credential.ts";
import { holderOf } from "../protocol/voters.ts";
import { type Child, actions, button, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";

export const electorsNote = ({ electors }: Manifest): Child =>
  electors &&
  h("p", {}, t("electors.who", { who: words(electors.who), members: electors.members }));

/** What a `holder` calls one of their slots. */
export const slotName = (holder: number, slot: number) =>
  t(slot === holder ? "proxy.own" : "proxy.for", { member: String(slot) });

/** For a member whose proxy someone holds. */
export function givenNote(manifest: Manifest, { member, isProxy }: Credential): Child {
  const holder = holderOf(manifest, member);
  return (
    holder !== undefined && !isProxy && note("calm", t("proxy.given", { member: String(holder) }))
  );
}

/** Lets a holder go from the ballot that is `shown` to that of another of their `slots`. It warns until each has a receipt. */
export function proxyPicker(
  holder: number,
  slots: number[],
  shown: number,
  isDone: (slot: number) => boolean,
  pick: (slot: number) => void,
): Child {
  const entry = (slot: number) => {
    const name = slotName(holder, slot);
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
