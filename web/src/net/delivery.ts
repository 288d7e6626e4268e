// When a ballot goes to which server.
//
// Any T servers may take a ballot and say nothing, so the first T+1 are asked within a second. If those
// do not suffice, the round is overloaded or stopped. More requests would then make it worse, so each
// waits for a pause that grows with the ballot's age.

import { attempt } from "../crypto/bytes.ts";
import type { Answer } from "./request.ts";
import type { Timing } from "./timing.ts";
import type { Reply, Walk } from "./walk.ts";

export interface Errand<T> {
  /** T+1. */
  threshold: number;
  hedgeMs: number;
  /** Whether the servers have been turning this page away already. */
  isCrowdedOut: boolean;
  /** How far off each cutoff is that may be the real one. It is negative once that has passed. */
  cutoffsInMs(): number[];
  /** Whether the answers so far call for asking every server. */
  needsAll(): boolean;
  /** Returns the outcome, or throws if this answer does not give one. */
  judge(answer: Answer): T;
  /** Hears of each request that ended with no outcome. */
  failed(reply: Reply): void;
}

/** All of its times are counted from its start. */
export class Delivery<T> {
  readonly #startMs = performance.now();
  #lastAskedMs = 0;
  #pauseMs = 0;

  constructor(
    private readonly walk: Walk,
    private readonly errand: Errand<T>,
    private readonly timing: Timing,
  ) {}

  /** The first outcome, or nothing if the walk is ended before there is one. */
  async run(): Promise<T | undefined> {
    const { walk, errand } = this;
    this.#ask();
    while (!walk.isOver) {
      while (this.#nextRequestMs() <= this.#ageMs()) this.#ask();
      const reply = await walk.next(this.#nextRequestMs() - this.#ageMs());
      if (!reply) continue;
      const outcome = attempt(() => reply.answer && errand.judge(reply.answer));
      if (outcome !== undefined) {
        walk.end();
        return outcome;
      }
      errand.failed(reply);
    }
  }

  #ageMs = () => performance.now() - this.#startMs;

  #ask(): void {
    const { shortestPauseMs, longestPauseMs } = this.timing;
    this.walk.askNext();
    this.#lastAskedMs = this.#ageMs();
    const pauseMs = Math.min(Math.max(this.#lastAskedMs, shortestPauseMs), longestPauseMs);
    // Members who were turned away together must not come back together.
    this.#pauseMs = (pauseMs * (1 + Math.random())) / 2;
  }

  /** When the next request is due, unless one ends before then. */
  #nextRequestMs(): number {
    const { walk, errand } = this;
    if (!walk.canAsk) return Infinity;
    if (walk.unasked > 0 && errand.needsAll()) return 0;
    const ageMs = this.#ageMs();
    const cutoffsMs = errand.cutoffsInMs().map((inMs) => ageMs + inMs);
    const closingMs = Math.min(...cutoffsMs.map((cutoffMs) => this.#closingMs(cutoffMs)));
    if (walk.asked < errand.threshold && !errand.isCrowdedOut) {
      return walk.open === 0 ? 0 : Math.min(errand.hedgeMs, closingMs);
    }
    const lastCallMs = Math.min(...cutoffsMs.map((cutoffMs) => this.#lastCallMs(cutoffMs)));
    return Math.min(this.#lastAskedMs + this.#pauseMs, closingMs, lastCallMs);
  }

  /** Just before the cutoff there is no time to wait for the hedge. */
  #closingMs(cutoffMs: number): number {
    const { walk, errand, timing } = this;
    const [fromMs, untilMs] = [cutoffMs - timing.closingMs, cutoffMs + timing.closingMs];
    // An older ballot has had its hedge. Under overload, those are far too many to be sent at once.
    const applies = fromMs < timing.latestHedgeMs && this.#ageMs() < untilMs;
    const hasRoom = walk.unasked > 0 && walk.open < errand.threshold;
    return applies && hasRoom ? Math.max(fromMs, 0) : Infinity;
  }

  /** Under a flood a ballot needs many tries, and after the cutoff they are of no use. */
  #lastCallMs(cutoffMs: number): number {
    const { lastCallMs, lastCallDivisor } = this.timing;
    if (this.#lastAskedMs >= cutoffMs || this.walk.open >= this.errand.threshold) return Infinity;
    return Math.max(this.#lastAskedMs, cutoffMs - lastCallMs) + this.#pauseMs / lastCallDivisor;
  }
}
