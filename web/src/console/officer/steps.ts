// The officer's way through a vote, and the menu that shows how far it has come.

import { type Child, foreign, h } from "../../ui/dom.ts";
import type { Checked, Person } from "../schema.ts";
import { type Screen, go, href } from "../screen.ts";
import { approval } from "./approval.ts";
import { changesNote } from "./changes.ts";
import { codes, haveBeenSent } from "./codes.ts";
import { details } from "./details.ts";
import { members } from "./members.ts";
import { pages } from "./pages.ts";
import { preview } from "./preview.ts";
import { questions } from "./questions.ts";
import { result } from "./result.ts";
import { turnout } from "./turnout.ts";
import { type StepScreen, Vote } from "./vote.ts";

interface Step {
  label: string;
  /** `next` goes on to the step after this one. */
  draw: (vote: Vote, next: () => void) => StepScreen | Promise<StepScreen>;
  isDone: boolean;
  isSkipped?: boolean;
  /** It shows the settings as they are now, which may not be as they were proposed. */
  showsDraft?: boolean;
}

function stepsOf(vote: Vote): Step[] {
  const { plan } = vote;
  const { is_meeting, is_proposed, has_letters, has_result } = vote.folder.listed;
  const [ofOwnRoll, ofSingleVote] = [{ isSkipped: !!plan.register }, { isSkipped: is_meeting }];
  const steps: Step[] = [
    {
      label: "Members",
      draw: members,
      isDone: is_proposed || !!vote.outcome<Checked>("check")?.members,
      ...ofOwnRoll,
    },
    {
      label: "Questions",
      draw: questions,
      showsDraft: true,
      isDone: is_proposed || !!plan.question,
      ...ofSingleVote,
    },
    { label: "Details", draw: details, showsDraft: true, isDone: !!plan.open },
    { label: "Preview", draw: preview, showsDraft: true, isDone: is_proposed, ...ofSingleVote },
    { label: "Approval", draw: approval, isDone: plan.register ? is_proposed : has_letters },
    { label: "Pages", draw: pages, isDone: has_letters, ...ofOwnRoll },
    { label: "Codes", draw: codes, isDone: has_result || haveBeenSent(vote), ...ofOwnRoll },
    { label: "Turnout", draw: turnout, isDone: has_result, ...ofSingleVote },
    { label: "Result", draw: result, isDone: has_result, ...ofSingleVote },
  ];
  return steps.filter((step) => !step.isSkipped);
}

const idOf = (step: Step) => step.label.toLowerCase();

/** Without `wanted`, this is the first step that is not done. */
export async function voteScreen(name: string, wanted?: string): Promise<Screen> {
  const vote = await Vote.load(name);
  const steps = stepsOf(vote);
  const step =
    steps.find((it) => idOf(it) === wanted) ?? steps.find((it) => !it.isDone) ?? steps.at(-1)!;
  // Otherwise the screen would move on by itself once this step is done.
  if (location.hash === href("vote", name)) {
    history.replaceState(null, "", href("vote", name, idOf(step)));
  }
  const following = steps[steps.indexOf(step) + 1];
  const next = () => (following ? go("vote", name, idOf(following)) : go("chair", name));
  const { lead, body } = await step.draw(vote, next);
  const changes = step.showsDraft && changesNote(vote);
  return { title: step.label, menu: menu(vote, idOf(step)), lead, body: [changes, body] };
}

/** An officer keeps the vote's menu on the other roles' screens. */
export const menuFor = async ({ role }: Person, name: string, page: string) =>
  role === "officer" && menu(await Vote.load(name), page);

function menu(vote: Vote, current: string): Child {
  const item = (id: string, to: string, ...label: Child[]) =>
    h("li", {}, h("a", { href: to, "aria-current": id === current && "page" }, label));
  const steps = stepsOf(vote).map((step, at) => {
    const look = { class: step.isDone ? "mark done" : "mark", "aria-hidden": "true" };
    const mark = h("span", look, step.isDone ? "✓" : String(at + 1));
    const said = step.isDone && h("span", { class: "unseen" }, ", done");
    return item(idOf(step), href("vote", vote.name, idOf(step)), mark, step.label, said);
  });
  const { title, has_chair, is_proposed, has_desk } = vote.folder.listed;
  const other = (page: string, label: string) => item(page, href(page, vote.name), label);
  const others = [
    has_desk && other("desk", "Help desk"),
    has_chair && is_proposed && other("chair", "The chair"),
  ];
  return h(
    "nav",
    { class: "steps", "aria-label": "Steps" },
    h("p", {}, foreign(title)),
    h("ol", {}, steps),
    others.some(Boolean) && h("ul", {}, others),
  );
}
