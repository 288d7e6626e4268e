// Destroying the secrets that are no longer needed. That is done after the letters, and again at the end.

import { type Child, note } from "../../ui/dom.ts";
import { card, hint } from "../forms.ts";
import { jobWithButton } from "../job.ts";
import type { Vote } from "./vote.ts";

export function forgetCard(vote: Vote, when: string, why: string): Child {
  const job = vote.job("forget", "Destroy what is no longer needed", "Looking for what can go");
  const said = vote.outcome<string>("forget");
  return card(
    when,
    hint(`${why} You are asked first.`),
    said && note("calm", said),
    jobWithButton(job, "plain"),
  );
}
