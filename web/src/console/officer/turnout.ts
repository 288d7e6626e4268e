// Following the turnout, and reminding those who have not voted.

import { bar } from "../../ui/counts.ts";
import { type Child, button, foreign, h, note } from "../../ui/dom.ts";
import { moment, number, percent, share } from "../../ui/language.ts";
import { actions, card, field, figures, form, hint, input, row, select, table } from "../forms.ts";
import { isRunning, jobPanel, start } from "../job.ts";
import type { Turnout } from "../schema.ts";
import { live } from "../screen.ts";
import { reminders } from "./mail.ts";
import type { StepScreen, Vote } from "./vote.ts";

const POLL_MS = 5000;

export async function turnout(vote: Vote, next: () => void): Promise<StepScreen> {
  const lead = "How many have voted? Nobody can see how.";
  if (!vote.folder.listed.is_proposed)
    return { lead, body: hint("The vote has not been proposed yet.") };
  const election = select([["", "The only one that they stand in"]]);
  const standingDown = h("div", {}, withdrawal(vote, election));
  standingDown.hidden = !vote.plan.question?.some((it) => it.seats);
  const now = live<Turnout>(`${vote.path}/turnout`, POLL_MS, (answer) => {
    offer(election, answer.elections);
    standingDown.hidden = answer.elections.length === 0;
    return draw(answer, next);
  });
  return {
    lead,
    body: [h("div", { class: "card" }, now), await reminders(vote), standingDown],
  };
}

function draw(answer: Turnout, next: () => void): Child {
  const { stage, open_ms, close_ms, voted, electorate, constituencies } = answer;
  const { would_abort, chair_closes_from_ms } = answer;
  const isAhead = stage === "key-generation" || stage === "ready";
  const hasClosed = !isAhead && stage !== "intake";
  const time = isAhead
    ? `It opens on ${moment(open_ms)}.`
    : chair_closes_from_ms
      ? `The chair may close it from ${moment(chair_closes_from_ms)}. At the latest it closes on ${moment(close_ms)}.`
      : `It is open until ${moment(close_ms)}.`;
  const rows = constituencies.map(({ name, members, voted }) => [
    foreign(name),
    `${number(voted)} of ${number(members)}`,
    percent(share(voted, members)),
    bar(share(voted, members)),
  ]);
  return [
    figures({
      Turnout: percent(share(voted, electorate)),
      Ballots: number(voted),
      Members: number(electorate),
    }),
    bar(share(voted, electorate)),
    stage === "aborted"
      ? note("warn", "This vote was aborted, so no ballot in it counts.")
      : h("p", {}, hasClosed ? "The vote has closed." : time),
    would_abort ? note("warn", would_abort) : undefined,
    rows.length > 0 && table("By region", ["Region", "Ballots", "Turnout", "Share"], rows),
    hasClosed && actions(button("primary", "Go to the result", next)),
  ];
}

/** Lists these titles after the first choice. A list that is right already stays as it is, since it may be open. */
function offer(list: HTMLSelectElement, titles: string[]): void {
  const old = [...list.options].slice(1);
  if (JSON.stringify(old.map((it) => it.value)) === JSON.stringify(titles)) return;
  for (const option of old) option.remove();
  list.append(...titles.map((title) => h("option", { value: title }, title)));
}

function withdrawal(vote: Vote, question: HTMLSelectElement): Child {
  if (vote.folder.listed.has_result) return;
  const job = vote.job("withdraw", "Withdraw them", "Asking the servers");
  const name = input("", { required: true });
  const { regions } = vote.folder;
  const region = select([
    ["", "Not a region's own"],
    ...regions.map((it): [string, string] => [it, it]),
  ]);
  const send = () =>
    start(job.path, {
      candidate: name.value,
      question: question.value || null,
      region: region.value || null,
    });
  const fields = row(
    field("Their name, as on the ballot", name),
    field("The election", question),
    regions.length > 0 && field("Its region", region),
  );
  return card(
    "A candidate stands down",
    vote.outcome<boolean>("withdraw") &&
      note("good", "They have withdrawn. Ballots that were cast stay valid."),
    jobPanel(job),
    !isRunning(job.status) && form(fields, job.button, send),
  );
}
