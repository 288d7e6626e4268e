// Going round the servers with one question. When to ask the next is for the caller to decide.

import { type Answer, type Request, type Unfinished, request } from "./request.ts";

const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A request that has ended. */
export interface Reply {
  server: number;
  /** Absent if the connection was refused or reset, or the request timed out. */
  answer: Answer | undefined;
  tookMs: number;
}

/**
 * The order in which a member asks the servers. Members who share a first server differ in their
 * stride, so that they do not all fall on one neighbour when it fails.
 */
export function orderOf(member: number, servers: number): number[] {
  const gcd = (a: number, b: number): number => (b === 0 ? a : gcd(b, a % b));
  const numbers = Array.from({ length: servers }, (_, n) => n);
  const strides = numbers.map((n) => n + 1).filter((stride) => gcd(stride, servers) === 1);
  const stride = strides[Math.floor(member / servers) % strides.length]!;
  return numbers.map((n) => (member + n * stride) % servers);
}

/** In a hidden tab, Chromium runs a timer only once a minute if a chain of timers has set it. */
function leaveChainOfTimers(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(0);
  return new Promise((left) => (port1.onmessage = left)).finally(() => port1.close());
}

export class Walk {
  /** The servers, with the one whose turn it is first. */
  readonly #queue: number[];
  readonly #open = new Set<number>();
  readonly #replies: Reply[] = [];
  readonly #over = new AbortController();
  #wake = () => {};
  #requests = 0;

  constructor(
    order: number[],
    private readonly urlOf: (server: number) => string,
    private readonly question: Request,
    private readonly timeoutMs: number,
    /** For each server, what it has left unfinished in the walks that share this list. */
    private readonly unfinished: Unfinished[] = [],
  ) {
    this.#queue = [...order];
  }

  /** How many different servers have been asked. */
  get asked(): number {
    return Math.min(this.#requests, this.#queue.length);
  }

  get unasked(): number {
    return this.#queue.length - this.asked;
  }

  /** How many requests `next` has yet to report. */
  get open(): number {
    return this.#open.size;
  }

  get canAsk(): boolean {
    return this.open < this.#queue.length;
  }

  /** The server after the last one that was asked. */
  get nextInTurn(): number {
    return this.#queue[0]!;
  }

  /** Asks the next server that has no request open. */
  askNext(): void {
    if (!this.canAsk) return;
    let server;
    do this.#queue.push((server = this.#queue.shift()!));
    while (this.#open.has(server));
    this.#open.add(server);
    this.#requests++;
    void this.#ask(server);
  }

  /** Asks up to `count` servers that have not been asked yet. */
  askNew(count: number): void {
    for (let left = Math.min(count, this.unasked); left > 0; left--) this.askNext();
  }

  /** The next request to end, or nothing if none does within `waitMs`. */
  async next(waitMs: number): Promise<Reply | undefined> {
    if (this.#replies.length === 0) {
      let timer;
      await new Promise<void>((wake) => {
        this.#wake = wake;
        timer = setTimeout(wake, Math.min(Math.max(Math.ceil(waitMs), 0), LONGEST_TIMER_MS));
      });
      clearTimeout(timer);
      if (globalThis.document?.hidden) await leaveChainOfTimers();
    }
    const reply = this.#replies.shift();
    if (reply) this.#open.delete(reply.server);
    return reply;
  }

  /** Cancels the requests that are open. */
  end(): void {
    this.#over.abort();
    this.#wake();
  }

  get isOver(): boolean {
    return this.#over.signal.aborted;
  }

  async #ask(server: number): Promise<void> {
    const sentMs = performance.now();
    const unfinished = (this.unfinished[server] ??= { count: 0 });
    const asked = request(
      this.urlOf(server),
      this.question,
      this.timeoutMs,
      this.#over.signal,
      unfinished,
    );
    const answer = await asked.catch(() => undefined);
    this.#replies.push({ server, answer, tookMs: performance.now() - sentMs });
    this.#wake();
  }
}
