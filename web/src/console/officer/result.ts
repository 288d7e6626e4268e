// Verifying the result, printing the report, and destroying the last secrets.

import { type Child, h } from "../../ui/dom.ts";
import { declared, verdict } from "../announcement.ts";
import { actions, card, filePicker, hint, linkButton } from "../forms.ts";
import { jobWithButton, start } from "../job.ts";
import { transcript } from "../transcript.ts";
import type { Announcement } from "../schema.ts";
import { forgetCard } from "./forget.ts";
import type { StepScreen, Vote } from "./vote.ts";

const HOLD_AGAIN = "To hold it again with the same codes, give it new times and propose it again.";

export function result(vote: Vote): StepScreen {
  const found = vote.outcome<Announcement>("finish");
  const label = found ? "Verify it again" : "Verify the result";
  const job = vote.job("finish", label, "Waiting for the result, and checking every proof");
  const lead = "Announce nothing until this page says that it is verified.";
  if (!found) {
    const about = hint("You can press this before the close. It then waits for the result.");
    return { lead, body: card("Fetch and check it", about, jobWithButton(job, "primary")) };
  }
  const addTotals = (file: File) => vote.upload("totals.toml", file).then(() => start(job.path));
  const totals = filePicker(
    "Totals from paper or from the room",
    ".toml",
    "The help desk's guide shows this file, totals.toml.",
    addTotals,
  );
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
        totals,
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
