// A request that waits for a second person.

import { type Child, foreign, h, note } from "../../ui/dom.ts";
import { ask, post } from "../api.ts";
import { action, actions, card, hint, table } from "../forms.ts";
import type { DeskOutcome, Ticket } from "../schema.ts";
import { ACTS, type Desk, tell } from "./words.ts";

const SENT =
  "This was confirmed and sent, with no certain answer. It may take effect at any time, and cannot be taken back. " +
  "A second person must confirm it again. If it was a mistake, then undo it with a new request.";
const ALIKE =
  "Someone with a like id, or with the same name and address, is on file already. One person must not get two votes.";

/** The card goes once the request is settled, so `settled` shows the outcome elsewhere. */
export function requestCard(
  desk: Desk,
  { ticket, by, change, before, alike = [], is_sent }: Ticket,
  settled: (words: Child) => void,
): Child {
  const path = `${desk.path}/requests/${ticket}`;
  const after = "cells" in change ? change.cells : {};
  const headings = Object.keys({ ...before, ...after });
  const line = (label: string, cells: Record<string, string>) =>
    Object.keys(cells).length > 0
      ? [[label, ...headings.map((heading) => shown(cells, heading))]]
      : [];
  // A blank under "New" means that the cell stays as it is.
  const shown = (cells: Record<string, string>, heading: string): Child =>
    cells === after && change.kind === "address" && cells[heading]?.trim() === ""
      ? h("strong", {}, "(emptied)")
      : foreign(cells[heading] ?? "");

  const send = async () =>
    tell(await post(`${desk.path}/resend`, { id: change.id }), "Sent to the address on file.");
  const confirm = async () => {
    const outcome = await post<DeskOutcome>(path);
    const needsCode = ["done", "half-added"].includes(outcome.kind) && change.kind !== "revoke";
    settled(
      card(
        `${ACTS[change.kind]}: member ${change.id}`,
        tell(outcome, `Done for member ${change.id}.`),
        needsCode && actions(action("primary", "Send them their code", send)),
      ),
    );
    await desk.refresh();
  };
  const decline = () => ask("DELETE", path).then(desk.refresh);
  const isOwn = by === desk.person.name;
  const waiting = isOwn
    ? "You asked for this. It waits for a second person."
    : [foreign(by), " asks for this. Check it yourself first."];
  return card(
    `${ACTS[change.kind]}: member ${change.id}`,
    is_sent ? note("warn", SENT) : hint(waiting),
    table(
      `Member ${change.id}`,
      ["Row", ...headings],
      [
        ...line("On file", before),
        ...line("New", after),
        ...alike.flatMap((row) => line("Already on file", row)),
      ],
    ),
    alike.length > 0 && note("warn", ALIKE),
    change.kind === "add" &&
      change.other_person &&
      note("warn", "It says that they are no member under a similar or another id."),
    actions(
      !isOwn && action("primary", "Confirm", confirm),
      !is_sent && action("plain", isOwn ? "Take it back" : "Decline", decline),
    ),
  );
}
