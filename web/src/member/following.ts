// Which of a register's rounds a page shows, and what it says until there is one.

import { toHex } from "../crypto/bytes.ts";
import { Prospects } from "../net/prospects.ts";
import type { RegisterServers } from "../net/register.ts";
import type { Servers } from "../net/servers.ts";
import { Watch } from "../net/watch.ts";
import { isAborted } from "../protocol/agenda.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { unreachable, whatIsAhead, whyNoVote } from "./ahead.ts";
import { askNews } from "./news.ts";
import { amend, show, showWaiting, working } from "./screen.ts";
import { t } from "./text.ts";

const TICK_MS = 1_000;
/** A page that comes back into view has heard the servers within this long. */
const USUAL_MS = 3_000;
/**
 * Until a chair can close the vote, only an abort can bring news before the cutoff. So a page rests for as long as the servers
 * need if the whole roll looks, and up to as long again. `parmix propose` allows no rerun that could fit into that.
 */
const [SHORTEST_REST_MS, REST_PER_MEMBER_MS, LONGEST_REST_MS] = [60_000, 1, 600_000];
/** Pages spread their first requests after such a cutoff over this long, since the servers are busiest then. */
const SPREAD_MS = 20_000;

/** A round that is on the screen. */
export interface Shown {
  servers: Servers;
  /** Called when the round has an earlier close, or a result. */
  learn(): void;
  /** Called when a later round has opened. It returns once it will never touch the screen again. */
  leave(): Promise<void> | void;
}

/** Passes on what a liar could hide from one look-up. Each ballot of a holder needs that before it is shown. */
export type Inform = (servers: Servers) => void;

/** How a member is told that their code no longer works: on a screen of its own, or above another. */
export interface Void {
  show: () => void;
  note: () => Child;
}

/** Calls `present` with the latest round that has opened, and then with each later one. Between them, it has the member's code checked. */
export function follow(
  register: RegisterServers,
  present: (round: Round, first: number, inform: Inform) => Shown,
  checkCode: (round: Round) => Promise<Void | undefined>,
): void {
  const watch = new Watch(register, update);
  const spread = Math.random();
  let shown: Shown | undefined;
  let [stage, lookedAtMs] = [-1, 0];
  let fetching = new AbortController();
  let leaving: ReturnType<Shown["leave"]>;
  let prospects: Prospects | undefined;
  /** Whether some servers, but too few, have said that the round has ended. */
  let isRumoured = false;
  /** For how long the page has been asking without the word of T+1 servers. */
  let unheardMs = 0;
  let voided: Void | undefined;
  /** What the page has said while no round has opened. */
  let heading: Parameters<typeof showNoVote>[0] | undefined;

  async function update() {
    const { latest } = watch;
    lookedAtMs = Date.now();
    clearTimeout(unheard);
    if (latest.stage !== stage) {
      stage = latest.stage;
      fetching.abort();
      voided = undefined;
      const { signal } = (fetching = new AbortController());
      prospects = latest.round ? undefined : new Prospects(register, signal);
      if (shown) [leaving, shown] = [shown.leave(), undefined];
      if (!latest.round) return void lookAhead();
      const round = await register.round(latest.round, signal, watch.first);
      await leaving;
      if (signal.aborted) return;
      // A page that sits through a meeting's votes must not ask for the agenda after each.
      if (!round!.manifest.series || watch.isDecided) prospects = new Prospects(register, signal);
      tellAhead(round);
      shown = present(round!, watch.first ?? register.order[0]!, inform);
    }
    if (shown) inform(shown.servers);
    if (shown?.servers.hear(latest.closeMs, watch.isDecided)) shown.learn();
    isRumoured = latest.decidedBy.size > 0 && isResting();
    pace();
    void lookAhead();
  }

  function inform(servers: Servers): void {
    const { withdrawn, withdrawnIn, decidedBy } = watch.latest;
    servers.hearWithdrawn(withdrawn);
    servers.hearRumours(withdrawnIn, decidedBy.size > 0);
    servers.hearTime(watch.aheadMs);
  }

  function tellAhead(round = shown?.servers.round): void {
    const [{ hasAdjourned }, isCutOff] = [watch, unheardMs > USUAL_MS];
    const situation = { shown: round, prospects, isCutOff, hasAdjourned, voidNote: voided?.note };
    amend(() => whatIsAhead(situation));
    if (stage !== 0 || voided || !(heading || prospects?.agenda)) return;
    const latest = prospects?.agenda ? (whyNoVote(situation) ?? "next.title") : "loading.title";
    if (latest !== heading) showNoVote((heading = latest));
  }

  /** While a round takes ballots, the servers have no time for this, and the member no need. */
  async function lookAhead(): Promise<void> {
    if ((shown && !isOver(shown)) || !(await prospects?.refresh())) return;
    const [{ agenda, coming }, { signal }, servers] = [prospects!, fetching, shown?.servers];
    if (stage === 0 && !agenda && !heading) showNoVote((heading = "loading.title"));
    tellAhead();
    const id = servers && toHex(servers.round.id);
    if (agenda?.opened.some((it) => it.id === id && isAborted(it))) servers!.end(true);
    // A member must not wait for a vote, or be told to vote again, with a code that no longer works.
    const round = coming[0]?.round ?? (servers?.isAborted && servers.round);
    const found = round && !voided && (await checkCode(round));
    if (!found || signal.aborted) return;
    voided = found;
    if (stage === 0) found.show();
    else tellAhead();
  }

  /** A page at rest hears no further server, so one liar could keep an aborted round's ballot or receipt on the screen. */
  function checkRumour(): void {
    if (!isRumoured || !shown) return;
    isRumoured = false;
    void askNews(shown.servers);
  }

  function isOver({ servers: { clock, cutoff, isClosed } }: Shown): boolean {
    return isClosed || clock.nowMs() > cutoff.atMs + spread * SPREAD_MS;
  }

  function isResting(): boolean {
    if (!shown || shown.servers.round.manifest.series) return false;
    const { chair, members } = shown.servers.round.manifest;
    if (chair && shown.servers.clock.nowMs() > chair.from_ms - chair.notice_ms - SHORTEST_REST_MS)
      return false;
    const shareMs = members * REST_PER_MEMBER_MS;
    const restMs = Math.min(Math.max(SHORTEST_REST_MS, shareMs), LONGEST_REST_MS);
    // This clock, unlike the page's own, goes on while the device sleeps.
    return !isOver(shown) && Math.abs(Date.now() - lookedAtMs) < restMs * (1 + spread);
  }

  /** A page that is opened in the background still gets its first round. */
  function pace(): void {
    // A look-up may hear only a liar, who bears out a slow device. The ballot must hurry at the close all the same.
    shown?.servers.hearTime(watch.aheadMs);
    if ((document.hidden && stage >= 0) || isResting()) watch.stop();
    else watch.start();
  }

  showWaiting(() => t("loading.vote"));
  const unheard = setTimeout(showUnheard, register.timing.lookUpMs);
  addEventListener("visibilitychange", pace);
  setInterval(() => {
    unheardMs = document.hidden || isResting() || watch.isCurrent ? 0 : unheardMs + TICK_MS;
    tellAhead();
    pace();
    checkRumour();
    if (!document.hidden) void lookAhead();
  }, TICK_MS);
  pace();
}

function showUnheard(): void {
  show(() => ({
    title: t("loading.title"),
    body: [working(t("loading.vote")), unreachable(), h("p", {}, t("news.unclear"))],
  }));
}

/** Any web server says 404, long after its node is gone. Only a node has an agenda too. */
function showNoVote(heading: "loading.title" | "next.title" | "next.over" | "aborted.title"): void {
  show(() => ({
    title: t(heading),
    body: heading === "loading.title" ? note("warn", t("news.unclear")) : whatIsAhead(),
  }));
}
