// When a ballot goes to which server.
//
// Any T servers may take a ballot and say nothing, so the first T+1 are asked within a second. If those
// do not suffice, the round is overloaded or stopped. More requests would then make it worse, so each
// waits for a pause that grows with the ballot's age.
//
// A browser goes on making a connection after its request is cancelled, and a page cannot stop that. Each
// such connection costs an overloaded server a handshake, so the page starts few, and waits for those.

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
  /** How many refusals have come, not counting one server's repeats. */
  refusals(): number;
  /** Returns the outcome, or throws if this answer does not give one. */
  judge(answer: Answer): T;
  /** Hears of each request that ended with no outcome. */
  failed(reply: Reply): void;
}

/** All of its times are counted from its start. */
export class Delivery<T> {
  readonly #startMs = performance.now();
  #lastAskedMs = 0;
  /** The random factor of the pause after the latest request. */
  #jitter = 1;
  /** How many refusals have been followed by a request. */
  #refusalsFollowed = 0;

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
    this.walk.askNext();
    this.#refusalsFollowed = this.errand.refusals();
    this.#lastAskedMs = this.#ageMs();
    // Members who were turned away together must not come back together.
    this.#jitter = (1 + Math.random()) / 2;
  }

  get #pauseMs(): number {
    const { shortestPauseMs, longestPauseMs, waitingPauseMs } = this.timing;
    // One of T+1 open requests is with an honest server, and the device's kernel keeps calling it.
    if (this.walk.open >= this.errand.threshold) return waitingPauseMs * this.#jitter;
    return Math.min(Math.max(this.#lastAskedMs, shortestPauseMs), longestPauseMs) * this.#jitter;
  }

  /** When the next request is due, unless one ends before then. */
  #nextRequestMs(): number {
    const { walk, errand } = this;
    if (!walk.canAsk) return Infinity;
    if (walk.unasked > 0 && errand.needsAll()) return 0;
    // A server that has time to refuse shows that the overload may be over, and T+1 refusals are needed.
    if (errand.refusals() > this.#refusalsFollowed) return 0;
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
