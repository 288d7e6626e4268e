// The ballot, drawn by the ballot page's own code. It has no key and takes no code, so it cannot cast.

import { newOrderSeed } from "../../ballot/order.ts";
import { ballotForm } from "../../ballot/questions.ts";
import { answers } from "../../member/summary.ts";
import type { Form, Text } from "../../protocol/api.ts";
import { blankBallot } from "../../protocol/form.ts";
import { button, fill, h, note } from "../../ui/dom.ts";
import { prose, spoken, words } from "../../ui/wording.ts";
import { get } from "../api.ts";
import { actions, field, select, trouble } from "../forms.ts";
import type { StepScreen, Vote } from "./vote.ts";

export async function preview(vote: Vote, next: () => void): Promise<StepScreen> {
  const lead = "This is what a member sees. Try it: nothing is cast.";
  const form = await get<Form>(`${vote.path}/ballot`).catch(trouble);
  if (form instanceof HTMLElement) return { lead: "The ballot cannot be made yet.", body: form };

  const { title, description } = vote.plan as { title?: Text; description?: Text };
  const regions = form.constituencies ?? [];
  const region = select(regions.map(({ name }, at) => [String(at), words(name)]));
  const phone = h("section", { class: "phone", "aria-label": "The ballot", tabindex: -1 });
  const choose = () => {
    const constituency = Number(region.value);
    const draft = { ...blankBallot(form, constituency), orderSeed: newOrderSeed() };
    const review = () => {
      const again = button("plain", "Start again", () => {
        choose();
        phone.focus();
      });
      fill(
        phone,
        answers(form, constituency, draft),
        note("calm", "Here a member would cast the ballot."),
        actions(again),
      );
      phone.focus();
    };
    fill(
      phone,
      h("h2", spoken(), words(title ?? "")),
      prose(description),
      ballotForm({ form }, constituency, draft, () => {}, review),
    );
  };
  region.addEventListener("change", choose);
  choose();
  return {
    lead,
    body: [
      regions.length > 0 && field("As a member in", region),
      phone,
      actions(button("primary", "Continue", next)),
    ],
  };
}
