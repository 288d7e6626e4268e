// Writing the questions.

import { button, fill, h } from "../../ui/dom.ts";
import { actions, form } from "../forms.ts";
import { NEW_MOTION, editorOf } from "../question.ts";
import type { Checked } from "../schema.ts";
import type { StepScreen, Vote } from "./vote.ts";

export function questions(vote: Vote, next: () => void): StepScreen {
  const checked = vote.outcome<Checked>("check")?.constituencies.map(({ name }) => name);
  const upload = async (file: File) => {
    const name = `candidates-${crypto.getRandomValues(new BigUint64Array(1))[0]}.csv`;
    await vote.upload(name, file);
    return name;
  };
  const names = checked ?? vote.folder.regions;
  const regions = { names, column: vote.plan.constituency_column, upload };
  const editors = (vote.plan.question ?? [NEW_MOTION]).map((asked) => editorOf(asked, regions));
  const list = h("div");

  function draw(focused?: number) {
    const small = (label: string, click: () => void) =>
      h("button", { type: "button", class: "small", click }, label);
    const cards = editors.map(({ fields }, at) => {
      const moveUp = () => {
        editors.splice(at - 1, 0, ...editors.splice(at, 1));
        draw(at - 1);
      };
      const remove = () => {
        editors.splice(at, 1);
        draw(Math.max(0, at - 1));
      };
      return h(
        "fieldset",
        { class: "card" },
        h("legend", {}, h("h2", {}, `Question ${at + 1}`)),
        h("div", {}, fields),
        editors.length > 1 && actions(at > 0 && small("Move up", moveUp), small("Remove", remove)),
      );
    });
    fill(list, cards);
    cards[focused ?? -1]?.querySelector("input")?.focus();
  }

  const add = () => draw(editors.push(editorOf(NEW_MOTION, regions)) - 1);
  const save = () => vote.save({ set: { question: editors.map((it) => it.read()) } }).then(next);
  draw();
  return {
    lead: "What are the members asked?",
    body: form(list, "Save and continue", save, button("plain", "Add a question", add)),
  };
}
