// What a member asks of the servers, by docs/spec-clients.md.

import { attempt, ensure, equalBytes, toHex, utf8 } from "../crypto/bytes.ts";
import type { PublicKey } from "../crypto/encryption.ts";
import type { Status } from "../protocol/api.ts";
import type { Withdrawn } from "../protocol/assurance.ts";
import type { Credential } from "../protocol/credential.ts";
import { constituencyOf } from "../protocol/form.ts";
import { type Receipt, checkKey, checkReceipt } from "../protocol/receipt.ts";
import { type Reason, checkRefusal } from "../protocol/refusal.ts";
import type { Round } from "../protocol/round.ts";
import { Clock } from "./clock.ts";
import { Cutoff } from "./cutoff.ts";
import { type Errand, deliver } from "./delivery.ts";
import { lineTo } from "./line.ts";
import { Inquiry, type Known, type Manner, UNKNOWN } from "./lookup.ts";
import {
  NOT_FOUND,
  ReceiptLimit,
  type Request,
  type Unfinished,
  json,
  request,
} from "./request.ts";
import { Schedule, orderOf } from "./schedule.ts";
import { survey } from "./survey.ts";
import { DEFAULT_CLOSING_MS, TIMING } from "./timing.ts";
import { rememberedUnfinished } from "./unfinished.ts";
import { Withdrawals } from "./withdrawals.ts";

/** For a file that the member has chosen. */
export const MOST_RECEIPT_BYTES = 1 << 28;
const MOST_STATUS_BYTES = 4 << 20;
const REFUSED = 422;

export type Outcome = { kind: "receipt"; receipt: Receipt } | { kind: "refused"; reason: Reason };

export interface LookUpOptions {
  /** With this, it also finds out whether that has been replaced or revoked. */
  credential?: Credential;
  /** Without this, it goes on until it knows, or the next look-up or a ballot takes its place. */
  withinMs?: number;
  /** Goes with each of its requests. */
  presence?: Uint8Array | undefined;
}

export class Servers {
  readonly clock: Clock;
  readonly cutoff: Cutoff;
  readonly withdrawals: Withdrawals;
  /** Whether T+1 servers have said that the round takes no more ballots. */
  isClosed = false;
  /** Whether T+1 servers have said that it has a result, or is aborted. */
  isDecided = false;
  /** Called when they do. */
  onDecided = () => {};
  /** Whether a watch of the register will tell the page of that. */
  isFollowed = false;
  /** Which of the two it is, once T+1 servers have said that too. */
  isAborted: boolean | undefined;
  onAborted = () => {};
  /** Whether any server of a watch has said so. */
  isEndRumoured = false;
  /** The furthest that any server of a watch may be ahead of this device. */
  watchedAheadMs = 0;
  /** How long the latest answer to a look-up took. */
  #answerMs = 0;
  #looking: AbortController | undefined;
  readonly unfinished: Unfinished[];
  readonly #receiptLimit: ReceiptLimit;

  constructor(
    readonly round: Round,
    private readonly member: number,
    readonly timing = TIMING,
    /** The server to ask first. */
    public first = member,
  ) {
    this.clock = new Clock(round.threshold);
    this.cutoff = new Cutoff(round);
    this.withdrawals = new Withdrawals(round.threshold);
    this.unfinished = rememberedUnfinished(round, round.manifest.servers.length);
    this.#receiptLimit = new ReceiptLimit(round.threshold);
  }

  /** Takes what a watch of the register knows of this round, and returns whether any of it is new. */
  hear(closeMs: number | undefined, isDecided: boolean): boolean {
    const hasMoved = closeMs !== undefined && this.cutoff.bringForward(closeMs);
    if (!isDecided || this.isDecided) return hasMoved;
    this.isDecided = this.isClosed = true;
    this.onDecided();
    return true;
  }

  /** Takes where each server of a watch says that candidates have withdrawn, and whether any says that the round has ended. */
  hearRumours(said: (number | null)[][], hasEnded: boolean): void {
    this.isEndRumoured = hasEnded;
    const own = constituencyOf(this.round.manifest, this.member);
    if (said.some((it) => it.includes(null) || it.includes(own))) this.withdrawals.suspect();
  }

  /** Takes the withdrawals that T+1 servers have signed for. */
  hearWithdrawn(all: Withdrawn[]): void {
    this.withdrawals.assure(all, constituencyOf(this.round.manifest, this.member));
  }

  hearTime(aheadMs: number): void {
    this.clock.hear((this.watchedAheadMs = aheadMs));
  }

  /** Takes the word of T+1 servers on how the round has ended. */
  end(isAborted: boolean): void {
    if (this.isAborted) return;
    [this.isClosed, this.isAborted] = [true, isAborted];
    if (isAborted) this.onAborted();
  }

  /** The key that the page was built with, or else one from the servers. */
  async key(): Promise<PublicKey | undefined> {
    const { round, timing } = this;
    if (round.keyReceipt) return checkKey(round, round.keyReceipt);
    const enclosed = attempt(() => checkKey(round, round.enclosed!.key!));
    if (enclosed) return enclosed;
    const errand: Errand<PublicKey> = {
      send: this.#sender("/v1/key"),
      judge: ({ answer }) => checkKey(round, answer.bytes),
      closeInMs: () => Infinity,
    };
    const over = new AbortController();
    const timer = setTimeout(() => over.abort(), timing.patienceMs);
    const key = await deliver(this.#schedule(timing.silenceMs), errand, over.signal);
    clearTimeout(timer);
    return key;
  }

  /** Keeps trying until there is a receipt, or T+1 servers refuse for one reason. It gives nothing only if it is `stopped`. */
  submit(body: Uint8Array, failed?: Errand<Outcome>["failed"]): Promise<Outcome>;
  submit(
    body: Uint8Array,
    failed: Errand<Outcome>["failed"],
    stopped: AbortSignal,
  ): Promise<Outcome | undefined>;
  async submit(body: Uint8Array, failed?: Errand<Outcome>["failed"], stopped?: AbortSignal) {
    const { round, timing } = this;
    this.stopLooking();
    const judge: Errand<Outcome>["judge"] = ({ server, answer }, refuse) => {
      if (answer.status !== REFUSED) {
        const receipt = checkReceipt(round, answer.bytes);
        ensure(equalBytes(receipt.entry, body), "the receipt is for another submission");
        return { kind: "receipt", receipt };
      }
      const { server: signer, reason } = checkRefusal(round, body, answer.bytes);
      ensure(signer === server, "the refusal is another server's");
      if (!refuse(reason)) return undefined;
      this.isClosed ||= reason === "closed";
      return { kind: "refused", reason };
    };
    const { quickestMs } = lineTo(round.manifest.servers[this.order()[0]!]!.url);
    const hedgeMs = Math.min(
      quickestMs + Math.floor(timing.hedgeMs / 3),
      // The look-up may be the only answer so far, and have taken three round trips on a new connection.
      timing.hedgeMs + Math.floor(this.#answerMs / 2),
      timing.latestHedgeMs,
    );
    const schedule = this.#schedule(hedgeMs);
    const onHeld = () =>
      (schedule.graceMs = Math.min(timing.hedgeMs, timing.latestHedgeMs - hedgeMs));
    const send = this.#sender("/v1/submissions", { body, onHeld });
    return deliver(schedule, { send, judge, failed, closeInMs: this.#closeInMs }, stopped);
  }

  get isLooking(): boolean {
    return this.#looking !== undefined;
  }

  stopLooking(): void {
    this.#looking?.abort();
  }

  async lookUp(member: number, manner: Manner, options: LookUpOptions = {}): Promise<Known> {
    const { timing } = this;
    const { credential, withinMs, presence } = options;
    this.stopLooking();
    const looking = (this.#looking = new AbortController());
    const inquiry = new Inquiry(this, member, manner, credential);
    // Nobody waits for the review's, and a slow server must not send each of its members to T others.
    const schedule = this.#schedule(timing.silenceMs, manner === "keep");
    const stopIn = (ms: number) => setTimeout(() => looking.abort(), ms);
    const limit = withinMs && stopIn(withinMs);
    let settling: ReturnType<typeof stopIn> | undefined;
    let endedBy: number | undefined;
    // The next question goes to a server that has just answered, or else to one that has not just failed.
    looking.signal.onabort = () => {
      [this.first, this.#looking] = [endedBy ?? schedule.next, undefined];
    };
    const keep = manner === "quick" || manner === "keep" ? "&keep" : "";
    const here = presence ? `&here=${toHex(presence)}` : "";
    const send = this.#sender(`/v1/members/${member}?brief${keep}${here}`);
    const enclosed = this.#takeEnclosed(schedule.next, member);
    let unused = enclosed?.answer;
    const errand: Errand<Known> = {
      send: async (server, cancelled) => {
        const answer = unused;
        unused = undefined;
        return answer ?? send(server, cancelled);
      },
      judge: (heard, refuse) => {
        const reply = heard.answer === enclosed?.answer ? enclosed : heard;
        const known = inquiry.judge(reply, refuse);
        this.#answerMs = reply.tookMs;
        this.isClosed ||= inquiry.agreed?.is === "closed";
        if (known) endedBy = reply.server;
        // A liar among the T+1 must not hide the time or an extension, nor make the look-up endless.
        if (inquiry.agreed) settling ??= stopIn(timing.lookUpMs);
        return known;
      },
      closeInMs: () => Infinity,
    };
    const known = await deliver(schedule, errand, looking.signal);
    [limit, settling].forEach((timer) => clearTimeout(timer));
    looking.abort();
    return known ?? inquiry.agreed ?? UNKNOWN;
  }

  /** The standing that came with the opening, as if `server` had just given it. It serves once, and only while it is new. */
  #takeEnclosed(server: number, member: number) {
    const { enclosed } = this.round;
    if (enclosed?.standing?.server !== server || enclosed.standing.member !== member) return;
    const { said, heardMs, tookMs } = enclosed.standing;
    enclosed.standing = undefined;
    const ageMs = Math.floor(performance.now() - heardMs);
    if (ageMs > this.timing.lookUpMs) return undefined;
    const bytes = attempt(() => utf8(JSON.stringify({ ...said, now_ms: said.now_ms + ageMs })));
    return bytes && { server, tookMs, answer: { status: NOT_FOUND, bytes } };
  }

  #closeInMs = () => this.cutoff.closeMs - this.clock.latestMs();

  /** Each server's status, if it gives one. These are only its word, and may be malformed. */
  async statuses(
    path = "/v1/overview",
    withinMs = this.timing.lookUpMs,
  ): Promise<(Status | undefined)[]> {
    const ask = async ({ url }: { url: string }, server: number) => {
      const limit = { mostBytes: MOST_STATUS_BYTES };
      const asked = request(url + path, limit, withinMs, undefined, this.unfinished[server]);
      const answer = await asked.catch(() => undefined);
      const status = answer && attempt(() => json<Status>(answer));
      return status?.round === toHex(this.round.id) ? status : undefined;
    };
    const statuses = await Promise.all(this.round.manifest.servers.map(ask));
    this.cutoff.follow(statuses.map((status) => this.cutoff.shownBy(status?.extension)));
    return statuses;
  }

  /** What T+1 servers answer alike to `path`. */
  survey<T>(path: string, gist: (answer: T) => string, withinMs = this.timing.lookUpMs) {
    const { round, unfinished, timing } = this;
    const urls = round.manifest.servers.map(({ url }) => url);
    const panel = { urls, unfinished, order: this.order(), threshold: round.threshold, timing };
    return survey(panel, path, gist, withinMs);
  }

  /** The servers as they would be asked now. */
  order = () => orderOf(this.member, this.round.manifest.servers.length, this.first);

  #schedule(hedgeMs: number, isSparing = false): Schedule {
    const { threshold } = this.round;
    const closingMs = this.cutoff.closingMs || DEFAULT_CLOSING_MS;
    return new Schedule(
      { order: this.order(), threshold, closingMs, hedgeMs, isSparing },
      this.timing,
    );
  }

  #sender(path: string, more?: Partial<Request>): Errand<unknown>["send"] {
    return (server, cancelled) => {
      const question = { ...more, ...this.#receiptLimit.of(server) };
      const url = this.round.manifest.servers[server]!.url + path;
      return request(url, question, this.timing.timeoutMs, cancelled, this.unfinished[server]);
    };
  }
}
