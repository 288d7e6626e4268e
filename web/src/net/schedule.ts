// When a ballot or a look-up goes to which server: the first table of docs/spec-clients.md.
//
// It has no socket, clock or randomness of its own. Its times are milliseconds since its first request.

import { TIMING } from "./timing.ts";

/** Each random number is a whole one below this. */
export const RANDOM_RANGE = 1_000;

export interface Plan {
  /** Every server once, in the order of asking. */
  order: number[];
  /** T+1. */
  threshold: number;
  closingMs: number;
  /** How long the first server has before more are asked. */
  hedgeMs: number;
  /** Has it call one new server at a time, a hedge apart, and pause for longer. In an overload a page must win one handshake, and no more. */
  isSparing?: boolean;
}

/** A request to make now. */
export interface Turn {
  number: number;
  server: number;
  /** The open request that must be cancelled for it. */
  replaces: number | undefined;
}

/**
 * The order in which a member asks the servers. Members who share a first server differ in their
 * stride, so that they do not all fall on one neighbour when it fails.
 */
export function orderOf(member: number, servers: number, first = member): number[] {
  const gcd = (a: number, b: number): number => (b === 0 ? a : gcd(b, a % b));
  const numbers = Array.from({ length: servers }, (_, n) => n);
  const strides = numbers.map((n) => n + 1).filter((stride) => gcd(stride, servers) === 1);
  const stride = strides[Math.floor(member / servers) % strides.length]!;
  return numbers.map((n) => (first + n * stride) % servers);
}

const clamp = (value: number, least: number, most: number) =>
  Math.min(Math.max(value, least), most);

export class Schedule {
  /** Negative if the close came before the first request. */
  closeMs = Infinity;
  /** How late the caller's timers may fire. */
  lateMs = 0;
  /** Puts the hedge off. A liar can say that it holds a ballot too, so nothing else changes. */
  graceMs = 0;
  #queue: number[];
  readonly #longestMs: number;
  /** The server of each open request, oldest first. */
  readonly #open = new Map<number, number>();
  #made = 0;
  /** So many requests are due by now, whatever the time. */
  #wanted = 1;
  /** The time from which the next pause runs. */
  #lastMs = 0;
  #random = 0;
  readonly #refusers = new Map<string, Set<number>>();
  /** Once two servers refuse alike, all are asked one time, so that silent ones cannot delay the refusal. */
  #sweep: { atMs: number; spared: Set<number> } | undefined;

  constructor(
    private readonly plan: Plan,
    private readonly timing = TIMING,
  ) {
    const { order, threshold, closingMs } = plan;
    this.#queue = order;
    // Even a device whose clock is slow asks an honest server in every period.
    this.#longestMs = clamp(Math.floor(closingMs / threshold), 1, timing.longestPauseMs);
  }

  /** A pass over the servers leaves a fifth of a half period for its last request to arrive. */
  get #shortMs(): number {
    const passMs = (2 * this.plan.closingMs) / 5 - this.lateMs;
    return clamp(Math.floor(passMs / this.#queue.length), 1, this.#longestMs);
  }

  /** The server whose turn it is. */
  get next(): number {
    return this.#queue[0]!;
  }

  /** When to poll again if no request ends. */
  get wakeMs(): number {
    return Math.min(this.#dueMs(), this.#sweep?.atMs ?? Infinity);
  }

  /** The requests that are due. Call it after each request ends, and at `wakeMs`. */
  poll(nowMs: number, random: () => number): Turn[] {
    const turns = [];
    while (this.#made < this.#wanted || this.#dueMs() <= nowMs) {
      this.#beginPause(nowMs, random());
      turns.push(this.#ask(this.next));
    }
    const sweep = this.#sweep;
    if (sweep && sweep.atMs <= nowMs) {
      sweep.atMs = Infinity;
      const spared = [...sweep.spared, ...this.#open.values()];
      // These begin no pause, which would delay the servers that are spared.
      const swept = this.#queue.filter((server) => !spared.includes(server));
      turns.push(...swept.map((server) => this.#ask(server)));
      // They may have taken the place of a hedge that was put off, and a pause may then be over.
      turns.push(...this.poll(nowMs, random));
    }
    return turns;
  }

  /** Notes that a request has ended with no outcome. */
  end(request: number, isRefused = false): void {
    // One server may well be down. If a second fails too, they are more likely overloaded.
    const isPaused = this.plan.isSparing && this.#made > 1 && !isRefused;
    if (this.#open.delete(request) && !isPaused)
      this.#wanted = Math.min(this.plan.threshold, this.#made + 1);
  }

  /** Notes that a request was refused, and returns whether T+1 servers have now given this reason. */
  refuse(nowMs: number, request: number, reason: string): boolean {
    const server = this.#open.get(request);
    if (server === undefined) return false;
    this.end(request, true);
    const refusers = (this.#refusers.get(reason) ?? new Set<number>()).add(server);
    this.#refusers.set(reason, refusers);
    // The requests that are under way usually complete the refusal, so they get time to.
    if (refusers.size === 2) this.#sweep ??= { atMs: nowMs + this.plan.hedgeMs, spared: refusers };
    return refusers.size >= this.plan.threshold;
  }

  #dueMs(): number {
    // Members who were all waiting at the close must not go on in step.
    const fromMs = this.closeMs + Math.floor((this.#shortMs * this.#random) / RANDOM_RANGE);
    return Math.min(this.#unhurriedMs(), Math.max(fromMs, this.#lastMs + this.#shortMs));
  }

  #unhurriedMs(): number {
    const { threshold, hedgeMs, isSparing } = this.plan;
    if (this.#made < threshold)
      return isSparing ? this.#lastMs + clamp(hedgeMs, 1, this.#longestMs) : hedgeMs + this.graceMs;
    if (this.#lastMs >= this.closeMs) return Infinity;
    const longestMs = isSparing ? this.timing.longestSparingPauseMs : this.#longestMs;
    const pauseMs = clamp(this.#lastMs, this.timing.shortestPauseMs, longestMs);
    const drawnMs = Math.floor((pauseMs * (RANDOM_RANGE + this.#random)) / (2 * RANDOM_RANGE));
    // A pause that is rounded down to nothing would make `poll` endless.
    return this.#lastMs + Math.max(drawnMs, 1);
  }

  #beginPause(nowMs: number, random: number): void {
    // From the close on, a late timer is made up for, by one pass over the servers at most.
    const passMs = nowMs >= this.closeMs ? (this.#queue.length - 1) * this.#shortMs : 0;
    this.#lastMs = clamp(this.#dueMs(), nowMs - passMs, nowMs);
    this.#random = random;
  }

  #ask(server: number): Turn {
    this.#queue = [...this.#queue.filter((other) => other !== server), server];

    // An open request may be lost, or near the head of an overloaded server's queue. So the oldest
    // stays, and a fresh one goes beside it.
    const replaces = [...this.#open].filter(([, asked]) => asked === server)[1]?.[0];
    if (replaces !== undefined) this.#open.delete(replaces);
    this.#open.set(this.#made, server);
    return { number: this.#made++, server, replaces };
  }
}
