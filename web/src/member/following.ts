// Which of a register's rounds a page shows, and what it says until there is one.

import { toHex } from "../crypto/bytes.ts";
import { Prospects } from "../net/prospects.ts";
import type { RegisterServers } from "../net/register.ts";
import type { Servers } from "../net/servers.ts";
import { Watch } from "../net/watch.ts";
import { isAborted } from "../protocol/agenda.ts";
import type { Round } from "../protocol/round.ts";
import { h, note } from "../ui/dom.ts";
import { unreachable, whatIsAhead } from "./ahead.ts";
import { askNews } from "./news.ts";
import { amend, show, showWaiting, working } from "./screen.ts";
import { t } from "./text.ts";

const TICK_MS = 1_000;
/** A page that comes back into view has heard the servers within this long. */
const USUAL_MS = 3_000;
/** Outside a series, only an abort can bring news before the cutoff. So the page looks only about this often. */
const REST_MS = 600_000;
/** A last screen must not outlast a rerun, so it looks as often as the servers could bear from a whole roll. */
const [SHORTEST_REST_MS, REST_PER_MEMBER_MS] = [60_000, 1];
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

/** Calls `present` with the latest round that has opened, and then with each later one. Until then it `expect`s the first to come. */
export function follow(
  register: RegisterServers,
  present: (round: Round, first: number) => Shown,
  expect: (round: Round, opened: AbortSignal) => unknown,
): void {
  const watch = new Watch(register, () => void update());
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

  async function update() {
    const { latest } = watch;
    lookedAtMs = Date.now();
    clearTimeout(unheard);
    if (latest.stage !== stage) {
      stage = latest.stage;
      fetching.abort();
      const { signal } = (fetching = new AbortController());
      prospects = latest.round ? undefined : new Prospects(register, signal);
      if (!latest.round) return lookAhead();
      if (shown) leaving = shown.leave();
      shown = undefined;
      const round = await register.round(latest.round, signal, watch.first);
      await leaving;
      if (signal.aborted) return;
      // A page that sits through a meeting's votes must not ask for the agenda after each.
      if (!round!.manifest.series || watch.isDecided) prospects = new Prospects(register, signal);
      tellAhead(round);
      shown = present(round!, watch.first ?? register.order[0]!);
    }
    shown?.servers.hearOfWithdrawals(latest.withdrawnIn);
    if (shown?.servers.hear(latest.closeMs, watch.isDecided)) shown.learn();
    isRumoured = latest.decidedBy.size > 0 && isResting();
    pace();
    await lookAhead();
  }

  function tellAhead(round = shown?.servers.round): void {
    amend(() => whatIsAhead({ shown: round, prospects, isCutOff: unheardMs > USUAL_MS }));
  }

  /** While a round takes ballots, the servers have no time for this, and the member no need. */
  async function lookAhead(): Promise<void> {
    const hadAgenda = prospects?.agenda;
    if ((shown && !isOver(shown)) || !(await prospects?.refresh())) return;
    const { agenda } = prospects!;
    tellAhead();
    if (shown) {
      const id = toHex(shown.servers.round.id);
      if (agenda?.opened.some((it) => it.id === id && isAborted(it))) shown.servers.end(true);
    } else if (!hadAgenda) {
      showNoVote(!!agenda);
      const [next] = prospects!.coming;
      if (next) expect(next.round, fetching.signal);
    }
  }

  /** A page at rest hears no further server, so one liar could keep an aborted round's receipt on the screen. */
  function checkRumour(): void {
    if (!isRumoured || !shown || !whatIsAhead().isConnected) return;
    isRumoured = false;
    void askNews(shown.servers);
  }

  function isOver({ servers: { clock, cutoff, isClosed } }: Shown): boolean {
    return isClosed || clock.nowMs() > cutoff.atMs + spread * SPREAD_MS;
  }

  function isResting(): boolean {
    if (!shown || shown.servers.round.manifest.series) return false;
    const shareMs = Math.max(
      SHORTEST_REST_MS,
      shown.servers.round.manifest.members * REST_PER_MEMBER_MS,
    );
    const restMs = whatIsAhead().isConnected ? Math.min(shareMs, REST_MS) : REST_MS;
    // This clock, unlike the page's own, goes on while the device sleeps.
    return !isOver(shown) && Math.abs(Date.now() - lookedAtMs) < restMs * (1 + spread);
  }

  /** A page that is opened in the background still gets its first round. */
  function pace(): void {
    // A look-up may hear only a liar, who bears out a slow device. The ballot must hurry at the close all the same.
    shown?.servers.clock.hear(watch.aheadMs);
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
function showNoVote(hasAgenda: boolean): void {
  show(() => ({
    title: t(hasAgenda ? "next.title" : "loading.title"),
    body: hasAgenda ? whatIsAhead() : note("warn", t("news.unclear")),
  }));
}
