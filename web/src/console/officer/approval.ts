// Proposing the vote, and seeing who has approved it.

import { type Child, type Tone, button, foreign, h, note } from "../../ui/dom.ts";
import { moment } from "../../ui/language.ts";
import { actions, badge, card, filePicker, hint, table } from "../forms.ts";
import { isRunning, jobWithButton } from "../job.ts";
import type { Approvals, RoundState } from "../schema.ts";
import { live } from "../screen.ts";
import { changesNote, isEdited } from "./changes.ts";
import type { StepScreen, Vote } from "./vote.ts";

const POLL_MS = 2000;
const STANCES: Record<RoundState, [Tone, string]> = {
  approved: ["good", "Has approved"],
  proposed: ["warn", "Has yet to approve"],
  fetching: ["calm", "Is fetching it"],
  retired: ["calm", "Has finished with it"],
  removed: ["bad", "Has removed it"],
};

export function approval(vote: Vote, next: () => void): StepScreen {
  const { is_proposed, has_letters } = vote.folder.listed;
  const label = is_proposed ? "Propose again" : "Review the proposal";
  const job = vote.job("propose", label, "Preparing the proposal");
  const proposing = is_proposed
    ? card(
        "Changed something?",
        hint("The bodies must approve a correction. Codes stay valid."),
        jobWithButton(job, "plain"),
      )
    : card(
        "Propose it",
        hint("You see all of it first. Nothing is sent until you say yes."),
        jobWithButton(job, "primary"),
      );
  const isShown = is_proposed && !isRunning(job.status);
  const draw = (approvals: Approvals) => whoHasApproved(approvals, isEdited(vote), next);
  return {
    lead: "The bodies that count must agree to hold this vote.",
    body: [
      isShown && isEdited(vote) && changesNote(vote),
      isShown && card("Who has approved", live(`${vote.path}/approvals`, POLL_MS, draw)),
      proposing,
      vote.has("for-second-issuer.secret") && !has_letters && secondIssuer(vote),
    ],
  };
}

function whoHasApproved(
  { id, nodes, standing, servers_needed, approve_by_ms }: Approvals,
  isOutdated: boolean,
  next: () => void,
): Child {
  const rows = nodes.map(({ name, state, said }) => [
    foreign(name),
    state ? badge(...STANCES[state]) : [badge("bad", "No answer"), hint(foreign(said))],
  ]);
  const waiting = `Ask each body to approve it. From ${moment(approve_by_ms)}, ${servers_needed} servers can go ahead without the rest.`;
  let verdict: Child = [
    isOutdated
      ? note(
          "warn",
          "Enough bodies have approved what was proposed. They have not seen your edits.",
        )
      : note("good", "Enough bodies have approved."),
    actions(button("primary", "Continue", next)),
  ];
  if (!standing || standing === "proposed") verdict = note("calm", waiting);
  else if (["withdrawn", "aborted", "void", "ended"].includes(standing)) {
    verdict = note("warn", `This proposal is no longer in force: it is ${standing}.`);
  }
  return [
    table("Approvals", ["Body", "Answer"], rows),
    h(
      "p",
      {},
      "Announce this id to the bodies and the members: ",
      h("code", { class: "whole" }, id),
    ),
    verdict,
  ];
}

function secondIssuer(vote: Vote): Child {
  const take = (name: string) =>
    filePicker(`Its ${name}`, "", "", async (file) => {
      await vote.upload(name, file);
      return note("good", `${name} is saved.`);
    });
  return card(
    "The second issuer",
    hint(
      "Give it these two files, privately. Upload the two that it sends back, and review the proposal again.",
    ),
    actions(["round.toml", "for-second-issuer.secret"].map((name) => vote.download(name, name))),
    take("roll.bin"),
    take("roll.json"),
  );
}
