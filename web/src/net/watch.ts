// Following a register: each opening, a chair's earlier close, and each result. See docs/spec-clients.md.
//
// The page first asks one server, which can prove what T+1 say of an open round. Without that proof, or if the page
// goes on watching, it keeps a request waiting at each of T+1 servers. So T of them can hide nothing, and nobody polls.

import { attempt, ensure, equalBytes, fromHex, toHex } from "../crypto/bytes.ts";
import type { Assured, Opening } from "../protocol/api.ts";
import { type Withdrawn, checkAssured } from "../protocol/assurance.ts";
import { checkClose, checkOpening } from "../protocol/receipt.ts";
import { chainOf } from "../protocol/register.ts";
import type { RegisterServers } from "./register.ts";
import { type Answer, NOT_FOUND, OK, json, request } from "./request.ts";

/** What an answer's `news` says of the latest round. */
const [OPEN, CLOSED_EARLY, DECIDED] = [0, 1, 2];
/** The most that a `Retry-After` can make the page wait for one server. */
const LONGEST_WAIT_MS = 60_000;
/** The longest that a server holds a request. */
const HOLD_MS = 20_000;
/** Once an answer is late by the first of these, the page gives the servers the second to show that it can hear any. */
const [OVERDUE_MS, CHECK_MS] = [2_000, 3_000];
/** A server's clock is up to this far ahead of its `Date`. */
const DATE_STEP_MS = 1_000;
/** A browser goes on making a connection for 132 s, and one that no request awaits is a wasted handshake. */
const FIRST_TIMEOUT_MS = 135_000;
const NONCE_BYTES = 16;

/** The highest certified opening, and what has become of its round. */
export interface Latest {
  /** 0 until a round has opened. */
  stage: number;
  round?: Uint8Array;
  /** The certified close that a chair has set. */
  closeMs?: number;
  /** The servers that say that the round has a result, or is aborted. */
  decidedBy: Set<number>;
  /** By server: the constituencies in which it says that a candidate has withdrawn, with null for all. */
  withdrawnIn: (number | null)[][];
  /** The withdrawals that T+1 servers have signed for. */
  withdrawn: Withdrawn[];
}

/** What assurances must name, and when it was drawn, by both of the device's clocks. */
interface Challenge {
  nonce: Uint8Array;
  startMs: number;
  dateMs: number;
}

/** How a request has ended. */
interface Asked {
  answer?: Answer | undefined;
  /** Whether the server told something new, or held the request as it should. */
  isOfUse: boolean;
}

const nothingOf = (stage: number): Latest => ({
  stage,
  decidedBy: new Set(),
  withdrawnIn: [],
  withdrawn: [],
});

export class Watch {
  latest: Latest = nothingOf(0);
  /** The furthest that any server's clock may be ahead of this device's. T+1 have answered, so that covers an honest one. */
  aheadMs = 0;
  /** When each server last answered. */
  readonly #heardMs = new Map<number, number>();
  /** The servers that could not be reached since the last answer from any. */
  readonly #unreached = new Set<number>();
  /** The servers that were of no use: until when each is left alone, and how long that pause is. */
  readonly #pauses = new Map<number, { untilMs: number; lengthMs: number }>();
  /** The servers whose last answer said that the meeting is over. */
  readonly #adjournedBy = new Set<number>();
  readonly #sleepers = new Set<() => void>();
  /** When the page asked for its latest proof. */
  #provedMs = -Infinity;
  #changing: unknown;
  #startedMs = 0;
  /** When any server last answered, truly or not. */
  #reachedMs = 0;
  #running: AbortController | undefined;

  /** `changed` is called after each answer, as long as the page `isCurrent`. Requests wait a little for what it returns. */
  constructor(
    private readonly servers: RegisterServers,
    private readonly changed: () => unknown,
  ) {}

  /** An old opening has a true certificate too. Only the fresh word of T+1 servers shows that there is no later one. */
  get isCurrent(): boolean {
    const { order, threshold } = this.servers;
    if (this.#isRecent(this.#provedMs)) return true;
    return order.filter((server) => this.#isFresh(server)).length >= threshold;
  }

  /** The first server in the member's order that answers, and so the one to ask next. */
  get first(): number | undefined {
    return this.servers.order.find((server) => this.#isFresh(server));
  }

  get isDecided(): boolean {
    return this.latest.decidedBy.size >= this.servers.threshold;
  }

  get hasAdjourned(): boolean {
    return this.#adjournedBy.size >= this.servers.threshold;
  }

  start(): void {
    if (this.#running) return;
    this.#startedMs = performance.now();
    void this.#run((this.#running = new AbortController()).signal);
  }

  stop(): void {
    this.#running?.abort();
    this.#running = undefined;
    this.#forgetAnswers();
  }

  #forgetAnswers(): void {
    this.#heardMs.clear();
    this.#provedMs = -Infinity;
  }

  async #run(stopped: AbortSignal): Promise<void> {
    const ask = async (server: number, cancelled: AbortSignal) => {
      const startMs = performance.now();
      let { answer } = await this.#ask(server, undefined, cancelled, FIRST_TIMEOUT_MS);
      // The proof for so old a nonce shows too little, and the connection is now there.
      if (answer && !this.#isRecent(startMs))
        ({ answer } = await this.#ask(server, undefined, cancelled));
      ensure(answer, "no answer");
      return answer;
    };
    const first = await this.servers.firstAnswer(ask, stopped);
    if (!first) return;
    const idle = this.servers.orderFrom(first.server).slice(1);
    const isOfUse = this.#isFresh(first.server);
    const settled = this.#settle(first.server, isOfUse).then(() => {
      idle[isOfUse ? "unshift" : "push"](first.server);
      void this.#keep(0, idle, stopped);
    });
    if (this.isCurrent) await settled;
    for (let post = 1; post < this.servers.threshold; post++) void this.#keep(post, idle, stopped);
  }

  #isFresh(server: number): boolean {
    return this.#isRecent(this.#heardMs.get(server) ?? -Infinity);
  }

  #isRecent(atMs: number): boolean {
    return performance.now() - atMs < this.servers.timing.timeoutMs;
  }

  /** Whether a server has said its part of something that still needs the word of others. */
  #hasSpoken(server: number): boolean {
    if (!this.isCurrent) return this.#isFresh(server);
    return !this.isDecided && this.latest.decidedBy.has(server);
  }

  /** Keeps one request waiting, at one of the `idle` servers. */
  async #keep(post: number, idle: number[], stopped: AbortSignal): Promise<void> {
    const { silenceMs } = this.servers.timing;
    const isReady = (server: number) =>
      !this.#hasSpoken(server) && (this.#pauses.get(server)?.untilMs ?? 0) <= performance.now();
    while (!stopped.aborted) {
      const server = idle.find(isReady);
      if (server === undefined) {
        await this.#sleep(silenceMs);
        continue;
      }
      idle.splice(idle.indexOf(server), 1);
      const wasCurrent = this.isCurrent;
      const holdMs = wasCurrent ? this.#holdMs(post) : undefined;
      const { isOfUse } = await this.#ask(server, holdMs, stopped);
      await this.#settle(server, isOfUse);
      // One request goes round all the servers, in case the one honest server of the T+1 is behind.
      if (isOfUse && !(post === 0 && wasCurrent)) idle.unshift(server);
      else idle.push(server);
    }
  }

  /** Waits a little after a server's answer, in case no further request is needed. */
  async #settle(server: number, isOfUse: boolean): Promise<void> {
    const { silenceMs } = this.servers.timing;
    // The other answers are usually on their way, and a further server would cost a connection.
    const untilMs = performance.now() + silenceMs;
    while (isOfUse && this.#hasSpoken(server) && performance.now() < untilMs) {
      await this.#sleep(untilMs - performance.now());
    }
    // The page may now stop watching, and a cancelled request would close the connection that its look-up needs.
    await Promise.race([this.#changing, this.#sleep(silenceMs)]);
  }

  /** The requests end in turn, so that an answer is always due soon, and silence means something. */
  #holdMs(post: number): number {
    const ageMs = performance.now() - this.#startedMs + (HOLD_MS * post) / this.servers.threshold;
    return Math.ceil(HOLD_MS - (ageMs % HOLD_MS));
  }

  /** A late answer may be a liar's doing, so the page is cut off only if no other server answers either. */
  async #checkReach(late: number, stopped: AbortSignal): Promise<void> {
    const dueMs = performance.now() - OVERDUE_MS;
    const isInDoubt = () => !stopped.aborted && this.isCurrent && this.#reachedMs < dueMs;
    if (!isInDoubt() || (await this.servers.reachesOther(late, CHECK_MS))) return;
    if (isInDoubt()) this.#forgetAnswers();
  }

  /** With `holdMs`, the server holds the request until there is news. Otherwise it answers at once, with a proof if it can. */
  async #ask(
    server: number,
    holdMs: number | undefined,
    stopped: AbortSignal,
    timeoutMs = this.servers.timing.timeoutMs,
  ): Promise<Asked> {
    const { urls, unfinished, timing, builtIn, member } = this.servers;
    const [{ stage, closeMs, round = builtIn }, startMs] = [this.latest, performance.now()];
    const news = this.isDecided ? DECIDED : closeMs ? CLOSED_EARLY : OPEN;
    const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const challenge = { nonce, startMs, dateMs: Date.now() };
    const has = round ? `&has=${toHex(round)}` : "";
    // Only the server that a page will keep to need know whose page it is.
    const whose = stage === 0 && this.#heardMs.size === 0 ? `&member=${member}` : "";
    const query = holdMs
      ? `after=${stage}&news=${news}&wait_ms=${holdMs}&keep`
      : `keep&nonce=${toHex(nonce)}${has}${whose}`;
    let [isOfUse, isTrue, waitMs] = [false, false, 0];
    let answer: Answer | undefined;
    const overdue =
      holdMs && setTimeout(() => void this.#checkReach(server, stopped), holdMs + OVERDUE_MS);
    try {
      answer = await request(
        `${urls[server]}/v1/opening?${query}`,
        this.servers.receiptLimit.of(server),
        timeoutMs - (holdMs ? HOLD_MS - holdMs : 0),
        stopped,
        unfinished[server],
      );
      if (stopped.aborted) return { isOfUse };
      waitMs = Math.min(answer.retryMs ?? 0, LONGEST_WAIT_MS);
      this.aheadMs = Math.max(this.aheadMs, (answer.dateMs ?? 0) + DATE_STEP_MS - Date.now());
      const said = this.#take(server, answer, challenge);
      this.#adjournedBy[answer.hasAdjourned ? "add" : "delete"](server);
      const isNew = said.stage > stage || (said.stage === stage && said.news > news);
      isOfUse =
        !holdMs || isNew || performance.now() - startMs >= Math.min(holdMs, timing.lookUpMs);
      isTrue = true;
    } catch {
      if (stopped.aborted) return { isOfUse };
    } finally {
      clearTimeout(overdue);
    }
    this.#noteReach(server, !!answer);
    if (!isOfUse) this.#pause(server, waitMs);
    else if (holdMs) this.#pauses.delete(server);
    if (!isTrue) return { answer, isOfUse };
    this.#heardMs.set(server, performance.now());
    for (const wake of this.#sleepers) wake();
    if (this.isCurrent) this.#changing = this.changed();
    return { answer, isOfUse };
  }

  /** Once too few servers are left to make T+1, earlier answers no longer show that the page would hear of a vote. */
  #noteReach(server: number, isReached: boolean): void {
    const { order, threshold } = this.servers;
    if (isReached) {
      this.#unreached.clear();
      this.#reachedMs = performance.now();
    } else if (order.length - this.#unreached.add(server).size < threshold) this.#forgetAnswers();
  }

  /** Learns from an answer, and returns how far it shows the register to be. It throws on a false one. */
  #take(server: number, answer: Answer, challenge: Challenge): { stage: number; news: number } {
    const heardMs = performance.now();
    if (answer.status === NOT_FOUND) return { stage: 0, news: OPEN };
    ensure(answer.status === OK, "no answer");
    const { register, member } = this.servers;
    const { stage, round, receipt, close, news, withdrawn_in, enclosed, assured, standing } =
      json<Opening>(answer);
    ensure(Number.isSafeInteger(stage) && stage > 0, "not an opening");
    if (stage > this.latest.stage) {
      const id = fromHex(round);
      // Every entry is also in a whole block, which the register's own id would certify with no marker.
      ensure(id.length === register.id.length && !equalBytes(id, register.id), "not a round");
      ensure(
        checkOpening(chainOf(register, id), fromHex(receipt!)) === stage,
        "it is of another stage",
      );
      this.latest = { ...nothingOf(stage), round: id };
    }
    const { latest } = this;
    if (stage < latest.stage) return { stage, news: OPEN };
    if (close) latest.closeMs ??= checkClose(chainOf(register, latest.round!), fromHex(close));
    if (news === DECIDED) latest.decidedBy.add(server);
    const heard = { server, member, heardMs, tookMs: heardMs - challenge.startMs };
    this.servers.keep(latest.round!, enclosed?.manifest, {
      ...(enclosed && { key: fromHex(enclosed.key) }),
      ...(standing && { standing: { ...heard, said: standing } }),
    });
    const isProved = assured && attempt(() => this.#takeProof(assured, challenge));
    if (!isProved && Array.isArray(withdrawn_in)) latest.withdrawnIn[server] = withdrawn_in;
    return { stage, news: news === DECIDED ? DECIDED : close ? CLOSED_EARLY : OPEN };
  }

  /** Throws unless T+1 servers have found the latest round open, with the close that the page knows. */
  #takeProof(assured: Assured, { nonce, startMs, dateMs }: Challenge): true {
    const { latest, servers } = this;
    ensure(this.#isRecent(startMs), "its nonce is old");
    const round = { id: latest.round!, closeMs: latest.closeMs };
    const { withdrawn, latestMs } = checkAssured(servers.register, round, assured, nonce);
    latest.withdrawn = withdrawn;
    // A liar may have held the proof back, so it counts as given the moment that the page asked.
    this.aheadMs = Math.max(this.aheadMs, latestMs - dateMs);
    this.#provedMs = Math.max(this.#provedMs, startMs);
    return true;
  }

  /** The pause is the server's own, so that a liar's failures hold up no other request. */
  #pause(server: number, leastMs: number): void {
    const { shortestPauseMs, patienceMs } = this.servers.timing;
    const lengthMs = Math.min(
      2 * (this.#pauses.get(server)?.lengthMs ?? shortestPauseMs / 2),
      patienceMs,
    );
    const untilMs = performance.now() + Math.max(lengthMs, leastMs) * (1 + Math.random() / 2);
    this.#pauses.set(server, { untilMs, lengthMs });
  }

  /** Ends early at the next answer. */
  #sleep(ms: number): Promise<void> {
    return new Promise((woken) => {
      const wake = () => {
        clearTimeout(timer);
        this.#sleepers.delete(wake);
        woken();
      };
      const timer = setTimeout(wake, ms);
      this.#sleepers.add(wake);
    });
  }
}
