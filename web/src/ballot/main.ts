// The ballot page. The member's credential follows the # of its address, or is typed.

import { builtInRound } from "../member/round.ts";
import { reloadQuietly } from "../member/screen.ts";
import { obtainCredential } from "./entering.ts";
import { forgetDraft, forgetLastVisit } from "./storage.ts";
import { vote } from "./vote.ts";

// A second link opened in this tab must not inherit anything from the first.
addEventListener("hashchange", () => location.reload());

// A browser may keep a page that was left, answers and all, for whoever presses Back.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  forgetDraft();
  reloadQuietly();
});

const round = builtInRound();
forgetLastVisit();
void obtainCredential(round).then((credential) => vote(round, credential));
