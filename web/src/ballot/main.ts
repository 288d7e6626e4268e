// The ballot page. The member's credential follows the # of its address, or is typed.

import { ensure } from "../crypto/bytes.ts";
import { type Inform, follow } from "../member/following.ts";
import { builtIn, speakFor } from "../member/round.ts";
import { offerOthers, reloadQuietly, showWaiting } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { RegisterServers } from "../net/register.ts";
import type { Round } from "../protocol/round.ts";
import { slotsOf } from "../protocol/voters.ts";
import { moment } from "../ui/language.ts";
import { checkCode } from "./changed.ts";
import { earlierVotes } from "./earlier.ts";
import { waitBeforeAskingMs } from "./early.ts";
import { obtainCredential } from "./entering.ts";
import { farewell } from "./farewell.ts";
import { forgetDraft, forgetLastVisit, storedReceipt } from "./storage.ts";
import { Visit } from "./vote.ts";
import { proxyPicker } from "./voters.ts";
import { showOwner } from "./whose.ts";

// A second link opened in this tab must not inherit anything from the first.
addEventListener("hashchange", () => location.reload());

// A browser may keep a page that was left, answers and all, for whoever presses Back. It paints that before any script runs.
addEventListener("pagehide", ({ persisted }) => persisted && document.body.replaceChildren());
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  forgetDraft();
  reloadQuietly();
});

const { register, round: ready, manifest } = builtIn();
ensure(register, "a round of version 3 takes no more ballots");
forgetLastVisit();
void obtainCredential({ line: register.line, manifest }).then(async (credential) => {
  const waitMs = ready ? waitBeforeAskingMs(manifest, Date.now(), Math.random()) : 0;
  if (waitMs > 0) {
    showWaiting(() => t("early.note", { open: moment(manifest.times.open_ms) }));
    await new Promise((over) => setTimeout(over, waitMs));
  }
  const servers = new RegisterServers(register, credential.member, ready);
  let visit: Visit | undefined;
  /** The latest visit of each slot: in the round on the screen, and in the last in which the member could vote. */
  let visits: Map<number, Visit> | undefined;
  let last: typeof visits;
  const present = (round: Round, firstServer: number, inform: Inform) => {
    speakFor(round.manifest);
    offerOthers(() => earlierVotes(servers, round, credential.member));
    if (!last || [...visits!.values()].some((it) => !it.wasMissed)) last = visits;
    const { member } = credential;
    const [before, slots] = [
      farewell(last, round, credential, servers),
      slotsOf(round.manifest, member),
    ];
    const bySlot = (visits = new Map<number, Visit>());
    const isDone = (slot: number) =>
      bySlot.get(slot)?.isDone || !!storedReceipt(round, member, slot);
    const enter = (slot: number) => {
      showOwner(member, () => proxyPicker(member, slots, slot, isDone, (next) => void move(next)));
      visit = new Visit(
        round,
        { ...credential, member: slot, isProxy: slot !== member },
        firstServer,
        before,
      );
      bySlot.set(slot, visit);
      inform(visit.servers);
      void visit.begin();
    };
    // Whoever leaves the round also takes the picker off the screen, so no move can follow that.
    const leave = () => (showOwner(member), visit!.leave());
    const move = (slot: number) => leave().then(() => enter(slot));
    enter(slots.find((slot) => !isDone(slot)) ?? slots[0] ?? member);
    return {
      get servers() {
        return visit!.servers;
      },
      learn: () => visit!.learn(),
      leave,
    };
  };
  follow(servers, present, (round) => checkCode(round, credential));
});
