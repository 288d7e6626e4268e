// Whose ballot the page shows. Members of one household may take turns with one phone.

import { actions, nameOwner, reloadQuietly, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { type Child, button, h } from "../ui/dom.ts";
import { forgetMember, forgetWaitingLinks } from "./storage.ts";

/** Leaves nothing in this tab for the next member, and asks for their code. No page can erase the history. */
export function startAfresh(): void {
  forgetWaitingLinks();
  forgetMember();
  reloadQuietly();
}

/** Puts the member's number, and a way out for anyone else, at the top of every later screen. `more` follows them. */
export function showOwner(member: number, more?: () => Child): void {
  nameOwner((isSending) => [
    h(
      "div",
      { class: "owner" },
      h("span", {}, t("whose.number", { member: String(member) })),
      // Starting afresh would stop a ballot that is still on its way.
      !isSending && button("plain", t("whose.afresh"), startAfresh),
    ),
    !isSending && more?.(),
  ]);
}

/**
 * Returns once the reader has said that they are this member. A page cannot tell a reload from the
 * next member entering the same address.
 */
export function confirmOwner(member: number): Promise<void> {
  return new Promise((confirmed) =>
    show(() => ({
      title: t("whose.title"),
      body: [
        h("p", { class: "lead" }, t("whose.lead")),
        h(
          "section",
          { class: "card" },
          h("h2", {}, t("number.title")),
          h("p", { class: "voter" }, String(member)),
        ),
        actions(
          button("plain", t("whose.yes"), confirmed),
          button("plain", t("whose.no"), startAfresh),
        ),
      ],
    })),
  );
}
