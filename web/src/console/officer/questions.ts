// Writing the questions.

import { type Child, button, fill, h, note } from "../../ui/dom.ts";
import { actions, filePicker, form } from "../forms.ts";
import { CANDIDATES_FILE, NEW_MOTION, editorOf } from "../question.ts";
import type { Checked } from "../schema.ts";
import type { StepScreen, Vote } from "./vote.ts";

export function questions(vote: Vote, next: () => void): StepScreen {
  const checked = vote.outcome<Checked>("check")?.constituencies.map(({ name }) => name);
  const regions = checked ?? vote.folder.regions;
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
    body: form(
      [list, regions.length > 0 && candidates(vote)],
      "Save and continue",
      save,
      button("plain", "Add a question", add),
    ),
  };
}

function candidates(vote: Vote): Child {
  const about = `A CSV file with a row for each, and the columns “${vote.plan.constituency_column}”, “name” and perhaps “description”.`;
  const take = (file: File) =>
    vote.upload(CANDIDATES_FILE, file).then(() => note("good", "The candidates are saved."));
  return h(
    "details",
    {},
    h("summary", {}, "The regions' own candidates"),
    filePicker("The file of candidates", ".csv", about, take),
  );
}
