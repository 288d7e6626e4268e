// How long the public page waits before it asks again. Every member may be watching.

import type { Manifest, Phase } from "../protocol/api.ts";
import { closeOf } from "../protocol/round.ts";

/** The wait after news. It is short only while the result is on its way. */
const USUAL_MS: Record<Phase, number> = {
  "key-generation": 10_000,
  ready: 10_000,
  intake: 10_000,
  sealed: 3_000,
  mixing: 3_000,
  embargoed: 10_000,
  decrypting: 3_000,
  "answers-published": 3_000,
  published: 3_000,
  aborted: 3_000,
};
const RETRY_MS = 3_000;
const LONGEST_RETRY_MS = 60_000;
/** With no news, the wait grows by half each time, up to this many times the usual. */
const QUIET_FACTOR = 4;
/** A result that the node has verified changes only if it is mixed again. */
const SETTLED_MS = 300_000;

/** For how long an answer in this phase can be relied on. A chair can end a vote long before its planned cutoff. */
export function holdsForMs(manifest: Manifest | undefined, phase: Phase | undefined): number {
  const terms = manifest?.series ?? manifest?.chair;
  if (!manifest || !terms || phase !== "intake") return Infinity;
  const untilEarliestMs = (manifest.chair?.from_ms ?? 0) - Date.now();
  return Math.max(terms.notice_ms, untilEarliestMs) + manifest.times.cutoff_ms - closeOf(manifest);
}

/** The longest wait that does not sleep through the opening or the end of the embargo. If one is overdue, the waits grow again. */
export function untilPlannedMs(
  manifest: Manifest | undefined,
  phase: Phase | undefined,
  nowMs: number,
): number {
  const { open_ms, reveal_ms } = manifest?.times ?? {};
  const plannedMs = phase === "ready" ? open_ms : phase === "embargoed" ? reveal_ms : undefined;
  if (!plannedMs) return Infinity;
  return nowMs < plannedMs ? plannedMs - nowMs : (nowMs - plannedMs) / 2;
}

/** What came of asking. */
export type Heard = "news" | "no-news" | "settled" | "failure";

export class Pace {
  #waitMs = 0;

  next(heard: Heard, phase: Phase = "ready", plannedMs = Infinity): number {
    const [lastMs, usualMs] = [this.#waitMs, USUAL_MS[phase]];
    const grown = (factor: number, leastMs: number, mostMs: number) =>
      Math.min(Math.max(lastMs * factor, leastMs), mostMs);
    this.#waitMs = {
      // A node that has just been too busy is not rushed at its first answer.
      news: Math.max(lastMs / 2, usualMs),
      "no-news": grown(1.5, usualMs, Math.max(QUIET_FACTOR * usualMs, lastMs)),
      settled: SETTLED_MS,
      failure: grown(2, RETRY_MS, LONGEST_RETRY_MS),
    }[heard];
    // Jitter, since all pages see the same news at once.
    const waitMs = this.#waitMs * (0.75 + Math.random() / 2);
    if (heard === "failure" || waitMs < plannedMs) return waitMs;
    this.#waitMs = 0;
    return plannedMs + RETRY_MS * (0.5 + Math.random());
  }
}
