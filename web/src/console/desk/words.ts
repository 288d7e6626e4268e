// What the desk's screens share.

import { type Child, foreign, h, note } from "../../ui/dom.ts";
import type {
  DeskFinding,
  DeskOutcome,
  DeskTop,
  LoggedAct,
  LoggedStep,
  MemberStanding,
  Person,
} from "../schema.ts";

export interface Desk {
  path: string;
  top: DeskTop;
  person: Person;
  /** Fetches the requests and the log again. */
  refresh: () => Promise<void>;
}

export const ACTS: Record<LoggedAct, string> = {
  "look-up": "Look up",
  resend: "Resend the code",
  address: "Change the address",
  reissue: "Replace the code",
  revoke: "Remove from the roll",
  add: "Add to the roll",
  move: "Move",
  paper: "Give a paper ballot",
};

export const STEPS: Record<LoggedStep, string> = {
  requested: "Asked for",
  declined: "Declined",
  begun: "Begun",
  done: "Done",
  repeated: "Done before",
  refused: "Refused",
  uncertain: "Uncertain",
};

const STANDINGS: Record<MemberStanding, string> = {
  voted: "They have voted. Nobody can see how.",
  "on-paper": "They were given a paper ballot.",
  "not-voted": "They have not voted.",
  "on-roll": "They may vote. The servers have no vote to look them up in.",
  "half-added": "The second issuer has yet to add them.",
  revoked: "They have been removed from the roll.",
  "left-out": "They are a member, but not in this vote's electorate.",
};

function tellFinding({ standing, title, round, is_aborted }: DeskFinding): Child {
  const vote = round && [h("strong", {}, foreign(`“${title}”`)), `, round ${round.slice(0, 12)}: `];
  const calledOff = is_aborted && " But this vote was called off, so no ballot in it counts.";
  return note(calledOff ? "warn" : "calm", vote, STANDINGS[standing], calledOff);
}

/** `done` is what to say if the act succeeded. */
export function tell(outcome: DeskOutcome, done = "Done."): Child {
  switch (outcome.kind) {
    case "done":
      return note("good", done);
    case "half-revoked":
      return note(
        "warn",
        "They can still vote, until the other issuer revokes them too. Tell it now: once they have voted, nobody can.",
      );
    case "half-added":
      return note(
        "warn",
        "Their new code will not work until the second issuer adds them too. Tell it now.",
      );
    case "for-post":
      return note("warn", "Mail does not reach them. A letter is ready for an officer to post.");
    case "found":
      return tellFinding(outcome);
    case "found-in-each":
      return outcome.findings.map(tellFinding);
    case "refused":
      return note("bad", `Not done: ${outcome.why}.`);
    case "uncertain":
      return note("warn", "No certain answer came. It is safe to try again.");
  }
}
