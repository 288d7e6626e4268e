// Verifying the result, printing the report, and destroying the last secrets.

import { type Child, h } from "../../ui/dom.ts";
import { declared, verdict } from "../announcement.ts";
import { ask } from "../api.ts";
import { action, actions, card, filePicker, hint, linkButton } from "../forms.ts";
import { type JobView, isRunning, jobWithButton, start } from "../job.ts";
import { transcript } from "../transcript.ts";
import type { Announcement } from "../schema.ts";
import { forgetCard } from "./forget.ts";
import type { StepScreen, Vote } from "./vote.ts";

const TOTALS = "totals.toml";
const TOTALS_EXAMPLE = `round = "the id under Approval"
[[totals]]
from = "meeting" # or "paper"
question = "The question, as under Questions" # for a region's own, also: constituency = "North"
ballots = 12
votes = { "Yes" = 7, "No" = 5 }`;
const HOLD_AGAIN = "To hold it again with the same codes, give it new times and propose it again.";

export function result(vote: Vote): StepScreen {
  const found = vote.outcome<Announcement>("finish");
  const label = found ? "Verify it again" : "Verify the result";
  const job = vote.job("finish", label, "Waiting for the result, and checking every proof");
  const lead = "Announce nothing until this page says that it is verified.";
  if (!found) {
    const about = hint("You can press this before the close. It then waits for the result.");
    return {
      lead,
      body: [
        card("Fetch and check it", about, jobWithButton(job, "primary")),
        vote.has(TOTALS) &&
          !isRunning(job.status) &&
          card("Votes counted by hand", totals(vote, job)),
      ],
    };
  }
  return {
    lead,
    body: [
      card("The report", verdict(found), found.is_aborted && hint(HOLD_AGAIN), downloads(vote)),
      found.questions.map(declared),
      h(
        "details",
        { open: found.awaits_paper || found.is_aborted },
        h("summary", {}, "All details, and votes counted by hand"),
        transcript([found.words]),
        totals(vote, job),
        jobWithButton(job, "plain"),
      ),
      !vote.plan.register &&
        forgetCard(
          vote,
          "When disputes are settled",
          "The help desk's secrets would show for good who did not vote.",
        ),
    ],
  };
}

function totals(vote: Vote, job: JobView): Child {
  const verify = () => start(job.path);
  const add = (file: File) => vote.upload(TOTALS, file).then(verify);
  const remove = () => ask("DELETE", `${vote.path}/totals`).then(verify);
  const about =
    "A text file like this, with a table for each question. The help desk's guide has more.";
  return [
    filePicker("Totals from paper or from the room", ".toml", about, add),
    transcript([TOTALS_EXAMPLE]),
    vote.has(TOTALS) &&
      actions(
        vote.download(TOTALS, "Download the totals"),
        action("plain", "Remove the totals", remove),
      ),
  ];
}

const downloads = (vote: Vote): Child =>
  actions(
    linkButton("primary", "Open the report to print", vote.linkTo("result/report.html"), {
      target: "_blank",
    }),
    vote.download("result/counts.csv", "Download the counts"),
    vote.download("result/comments.csv", "Download the comments"),
    vote.download("result/messages.csv", "Download the messages"),
    vote.download("acts.log", "Download the help desk's log"),
  );
