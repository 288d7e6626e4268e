// Which of a register's rounds a page shows, and what it says until there is one.

import { fromHex } from "../crypto/bytes.ts";
import type { RegisterServers } from "../net/register.ts";
import type { Servers } from "../net/servers.ts";
import { Watch } from "../net/watch.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { spoken, words } from "../ui/wording.ts";
import { show, showWaiting, working } from "./screen.ts";
import { t } from "./text.ts";

const TICK_MS = 1_000;
/** A page that comes back into view has heard the servers within this long. */
const USUAL_MS = 3_000;
/** Outside a series, only an abort can bring news before the cutoff. So the page looks only about this often. */
const REST_MS = 600_000;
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

const staying = h("div", { role: "status" });
/** For how long the page has been in view without the word of T+1 servers. */
let unheardMs = 0;

/** In a meeting, tells the member to stay, or that the page would not hear of the next vote. Each call updates that. */
export function nextVote({ manifest }: Round): Child {
  const said = unheardMs > USUAL_MS ? unreachable() : note("calm", t("next.stay"));
  // A screen reader reads it out at every change.
  if (said.textContent !== staying.textContent) fill(staying, said);
  return manifest.series && staying;
}

const unreachable = () => note("warn", t(navigator.onLine ? "wait.unreachable" : "wait.offline"));

/** Calls `present` with the latest round that has opened, and then with each later one. */
export function follow(
  register: RegisterServers,
  present: (round: Round, first: number) => Shown,
): void {
  const watch = new Watch(register, () => void update());
  const spread = Math.random();
  let shown: Shown | undefined;
  let [stage, lookedAtMs] = [-1, 0];
  let fetching = new AbortController();
  let leaving: ReturnType<Shown["leave"]>;

  async function update() {
    const { latest } = watch;
    lookedAtMs = Date.now();
    clearTimeout(unheard);
    if (latest.stage !== stage) {
      stage = latest.stage;
      fetching.abort();
      const { signal } = (fetching = new AbortController());
      if (!latest.round) return showNoVote(register, signal);
      if (shown) leaving = shown.leave();
      shown = undefined;
      const round = await register.round(latest.round, signal, watch.first);
      await leaving;
      if (signal.aborted) return;
      shown = present(round!, watch.first ?? register.order[0]!);
    }
    if (shown?.servers.hear(latest.closeMs, watch.isDecided)) shown.learn();
    pace();
  }

  function isResting(): boolean {
    if (!shown || shown.servers.round.manifest.series) return false;
    const { clock, cutoff, isClosed } = shown.servers;
    const isOver = isClosed || clock.nowMs() > cutoff.atMs + spread * SPREAD_MS;
    // This clock, unlike the page's own, goes on while the device sleeps.
    return !isOver && Math.abs(Date.now() - lookedAtMs) < REST_MS * (1 + spread);
  }

  /** A page that is opened in the background still gets its first round. */
  const pace = () =>
    (document.hidden && stage >= 0) || isResting() ? watch.stop() : watch.start();

  showWaiting(() => t("loading.vote"));
  const unheard = setTimeout(showUnheard, register.timing.lookUpMs);
  addEventListener("visibilitychange", pace);
  setInterval(() => {
    unheardMs = document.hidden || watch.isCurrent ? 0 : unheardMs + TICK_MS;
    if (shown) nextVote(shown.servers.round);
    pace();
  }, TICK_MS);
  pace();
}

function showUnheard(): void {
  show(() => ({
    title: t("loading.title"),
    body: [working(t("loading.vote")), unreachable(), h("p", {}, t("news.unclear"))],
  }));
}

async function showNoVote(register: RegisterServers, stopped: AbortSignal): Promise<void> {
  // Any web server says 404, long after its node is gone. Only a node has a list of rounds too.
  const listed = await register.rounds();
  const coming = await Promise.all(
    (listed ?? []).map(({ id }) => register.round(fromHex(id), stopped)),
  );
  if (stopped.aborted) return;
  const card = ({ manifest }: Round) =>
    h(
      "section",
      { class: "card" },
      h("h2", spoken(), words(manifest.title)),
      h("p", {}, t("early.note", { open: moment(manifest.times.open_ms) })),
    );
  show(() => ({
    title: t(listed ? "next.title" : "loading.title"),
    body: listed
      ? [h("p", { class: "lead" }, t("next.text")), coming.map((round) => card(round!))]
      : note("warn", t("news.unclear")),
  }));
}
