// Once a vote is proposed, the forms edit only a draft of a correction.

import { type Child, h, note } from "../../ui/dom.ts";
import { action, actions } from "../forms.ts";
import { redraw } from "../screen.ts";
import type { Vote } from "./vote.ts";

const HOW =
  "A change to the ballot or its times counts only if you propose it again and the bodies approve, before the vote opens.";

/** Whether the settings are no longer those that the console proposed. */
export const isEdited = ({ folder }: Vote) =>
  !!folder.as_proposed && folder.as_proposed !== folder.settings.text;

export function changesNote(vote: Vote): Child {
  const { listed, as_proposed } = vote.folder;
  if (!listed.is_proposed) return;
  if (!as_proposed || !isEdited(vote)) return note("calm", `This vote has been proposed. ${HOW}`);
  const undo = () => vote.save({ text: as_proposed }).then(redraw);
  return note(
    "warn",
    h("p", {}, `The settings have been edited since the proposal. ${HOW}`),
    actions(action("plain", "Go back to what was proposed", undo)),
  );
}
