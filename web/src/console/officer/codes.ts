// Getting each member their code.

import { type Child, button, h, note } from "../../ui/dom.ts";
import { actions, card, hint } from "../forms.ts";
import { forgetCard } from "./forget.ts";
import { mailSetup, settingsCard } from "./mail.ts";
import type { StepScreen, Vote } from "./vote.ts";

const OF_A_DAY = "letters-by-post-";
const POST_FILE = "letters-by-post/credentials.csv";
const MERGE_FILE = "letters/credentials.csv";
/** With more files than this, their list is folded away. */
const FEW_FILES = 4;

export function haveBeenSent(vote: Vote): boolean {
  const mailed = vote.mailed("mail");
  const areDestroyed =
    vote.folder.listed.has_letters && !!vote.outcome("forget") && !vote.has(MERGE_FILE);
  return areDestroyed || mailed?.deferred === 0;
}

export async function codes(vote: Vote, next: () => void): Promise<StepScreen> {
  const lead = "Each member needs their own code. Whoever has a code can vote with it.";
  if (!vote.folder.listed.has_letters)
    return { lead, body: note("calm", "Make the codes first, under Pages.") };
  return {
    lead,
    body: [
      settingsCard(vote, await mailSetup(vote)),
      missedByMail(vote),
      vote.has(MERGE_FILE) && byPost(vote),
      fromTheDesk(vote),
      forgetCard(
        vote,
        "When all are sent",
        "Whoever steals this machine's copy of the codes can vote for anyone.",
      ),
      actions(button("primary", "Continue", next)),
    ],
  };
}

/** It goes by the files, which outlast the mailing's outcome and the mail password. */
function missedByMail(vote: Vote): Child {
  if (!vote.has(POST_FILE)) return;
  return card(
    "Mail did not reach everyone",
    note("warn", "These members have no code until you post them their letters."),
    actions(
      vote.download(POST_FILE, "Download the list for the post"),
      vote
        .printable("letters-by-post")
        .map((file, at) => vote.download(file, `Letters to print (${at + 1})`)),
      vote.download("not-mailed.csv", "Why they got no mail"),
    ),
  );
}

function byPost(vote: Vote): Child {
  const printable = vote.printable("letters");
  const links = actions(printable.map((file) => vote.download(file, file.replace("letters/", ""))));
  return card(
    "By post",
    hint(
      "Give the list to your printer, or open the letters in a browser and print them. Each download has the codes, addresses and times of that moment.",
    ),
    actions(vote.download(MERGE_FILE, "Download the list with the codes")),
    printable.length > 0 &&
      h(
        "details",
        { open: printable.length <= FEW_FILES },
        h("summary", {}, "Letters to print"),
        links,
      ),
  );
}

function fromTheDesk(vote: Vote): Child {
  const files = vote.folder.files.filter((file) => file.startsWith(OF_A_DAY));
  const links = files.map((file) =>
    vote.download(file, file.replace(OF_A_DAY, "").replace("/", ": ")),
  );
  const about = hint(
    "The help desk made these, for members whom mail does not reach. Post each day's.",
  );
  return links.length > 0 && card("Letters from the help desk", about, actions(links));
}
