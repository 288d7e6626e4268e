// Once a vote is proposed, the forms edit only a draft of a correction.

import { type Child, h, note } from "../../ui/dom.ts";
import { action, actions } from "../forms.ts";
import { redraw } from "../screen.ts";
import type { Vote } from "./vote.ts";

const HOW =
  "A change to the ballot or its times counts only if you propose it again and the bodies approve, before the vote opens.";

export function changesNote(vote: Vote): Child {
  const { listed, settings, as_proposed } = vote.folder;
  if (!listed.is_proposed) return;
  if (!as_proposed || as_proposed === settings.text)
    return note("calm", `This vote has been proposed. ${HOW}`);
  const undo = () => vote.save({ text: as_proposed }).then(redraw);
  return note(
    "warn",
    h("p", {}, `The settings have been edited since the proposal. ${HOW}`),
    actions(action("plain", "Go back to what was proposed", undo)),
  );
}
