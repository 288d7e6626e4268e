// What a member asks of the servers, by docs/spec-clients.md.

import { attempt, ensure, equalBytes, toHex } from "../crypto/bytes.ts";
import type { PublicKey } from "../crypto/encryption.ts";
import type { Status } from "../protocol/api.ts";
import type { Credential } from "../protocol/credential.ts";
import { type Receipt, checkKey, checkReceipt } from "../protocol/receipt.ts";
import { type Reason, checkRefusal } from "../protocol/refusal.ts";
import { type Round, closeOf } from "../protocol/round.ts";
import { Clock } from "./clock.ts";
import { Cutoff } from "./cutoff.ts";
import { type Errand, deliver } from "./delivery.ts";
import { Inquiry, type Known, type Manner, UNKNOWN } from "./lookup.ts";
import { OK, type Unfinished, json, request } from "./request.ts";
import { Schedule, orderOf } from "./schedule.ts";
import { TIMING } from "./timing.ts";
import { rememberedUnfinished } from "./unfinished.ts";

/** A receipt grows by 130 kB for each hour in which liars let no block become final. */
const FIRST_RECEIPT_BYTES = 1 << 20;
/** For a file that the member has chosen. */
export const MOST_RECEIPT_BYTES = 1 << 28;
/** A summary takes about a kilobyte for each constituency. */
const MOST_SUMMARY_BYTES = 4 << 20;
const MOST_STATUS_BYTES = 4 << 20;
const REFUSED = 422;
/** For a manifest that has no closing period. */
const DEFAULT_CLOSING_MS = 10_000;

export type Outcome = { kind: "receipt"; receipt: Receipt } | { kind: "refused"; reason: Reason };

export interface LookUpOptions {
  /** With this, it also finds out whether that has been replaced or revoked. */
  credential?: Credential;
  /** Without this, it goes on until it knows, or the next look-up or a ballot takes its place. */
  withinMs?: number;
  failed?: Errand<Known>["failed"];
}

export class Servers {
  readonly clock: Clock;
  readonly cutoff: Cutoff;
  hasOpened = false;
  /** The server to ask first. */
  #first: number;
  /** How long the latest answer to a look-up took. */
  #answerMs = 0;
  #looking: AbortController | undefined;
  readonly unfinished: Unfinished[];
  /** The longest receipt that is read. It grows once T+1 servers have exceeded it, since one of them is honest. */
  #receiptBytes = FIRST_RECEIPT_BYTES;
  readonly #exceeders = new Set<number>();

  constructor(
    readonly round: Round,
    private readonly member: number,
    readonly timing = TIMING,
  ) {
    this.clock = new Clock(round.threshold);
    this.cutoff = new Cutoff(round);
    this.unfinished = rememberedUnfinished(round);
    this.#first = member;
  }

  /** The key that the page was built with, or else one from the servers. */
  async key(): Promise<PublicKey | undefined> {
    const { round, timing } = this;
    if (round.keyReceipt) return checkKey(round, round.keyReceipt);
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

  /** Keeps trying until there is a receipt, or T+1 servers refuse for one reason. */
  async submit(body: Uint8Array, failed?: Errand<Outcome>["failed"]): Promise<Outcome> {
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
      return refuse(reason) ? { kind: "refused", reason } : undefined;
    };
    // An answer on a new connection takes three round trips, and a receipt on an open one takes one.
    const hedgeMs = Math.min(timing.hedgeMs + Math.floor(this.#answerMs / 2), timing.latestHedgeMs);
    const send = this.#sender("/v1/submissions", body);
    // Nothing stops it, so there is an outcome.
    return (await deliver(this.#schedule(hedgeMs), {
      send,
      judge,
      failed,
      closeInMs: this.#closeInMs,
    }))!;
  }

  get isLooking(): boolean {
    return this.#looking !== undefined;
  }

  stopLooking(): void {
    this.#looking?.abort();
  }

  async lookUp(member: number, manner: Manner, options: LookUpOptions = {}): Promise<Known> {
    const { timing } = this;
    const { credential, withinMs, failed } = options;
    this.stopLooking();
    const looking = (this.#looking = new AbortController());
    const inquiry = new Inquiry(this, member, manner, credential);
    const schedule = this.#schedule(timing.silenceMs);
    const stopIn = (ms: number) => setTimeout(() => looking.abort(), ms);
    const limit = withinMs && stopIn(withinMs);
    let settling: ReturnType<typeof stopIn> | undefined;
    let endedBy: number | undefined;
    // The next question goes to a server that has just answered, or else to one that has not just failed.
    looking.signal.onabort = () => {
      [this.#first, this.#looking] = [endedBy ?? schedule.next, undefined];
    };
    const errand: Errand<Known> = {
      send: this.#sender(
        `/v1/members/${member}${manner === "keep" || manner === "cast" ? "?keep" : ""}`,
      ),
      judge: (reply, refuse) => {
        const known = inquiry.judge(reply, refuse);
        this.#answerMs = reply.tookMs;
        if (known) endedBy = reply.server;
        // A liar among the T+1 must not hide the time or an extension, nor make the look-up endless.
        if (inquiry.agreed) settling ??= stopIn(timing.lookUpMs);
        return known;
      },
      closeInMs: manner === "cast" ? this.#closeInMs : () => Infinity,
      failed,
    };
    const known = await deliver(schedule, errand, looking.signal);
    [limit, settling].forEach((timer) => clearTimeout(timer));
    looking.abort();
    return known ?? inquiry.agreed ?? UNKNOWN;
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

  /**
   * Reads `path` from T+1 servers, and from all if those fail, differ or are slow. It stops when T+1
   * answers have the same `gist`, and one of those is then `agreed`.
   */
  async survey<T>(path: string, gist: (answer: T) => string, withinMs = this.timing.lookUpMs) {
    const { round, timing } = this;
    const [unasked, over] = [this.#order(), new AbortController()];
    const heard: { answer: T; gist: string }[] = [];
    const read = async (server: number) => {
      const limit = { mostBytes: MOST_SUMMARY_BYTES };
      const url = this.#urlOf(server, path);
      const reply = await request(
        url,
        limit,
        timing.timeoutMs,
        over.signal,
        this.unfinished[server],
      );
      ensure(reply.status === OK, "no answer");
      const answer = json<T>(reply);
      return { answer, gist: gist(answer) };
    };
    const timers: ReturnType<typeof setTimeout>[] = [];
    const agreed = await new Promise<T | undefined>((end) => {
      let left = unasked.length;
      const askNew = (count = Infinity) =>
        unasked.splice(0, count).forEach((server) => void ask(server));
      const ask = async (server: number) => {
        const said = await read(server).catch(() => undefined);
        if (over.signal.aborted) return;
        if (said?.gist) heard.push(said);
        const alike = heard.filter((other) => other.gist === said?.gist).length;
        if (alike >= round.threshold) end(said!.answer);
        else if (--left === 0) end(undefined);
        else if (alike === 0 || alike < heard.length) askNew();
      };
      timers.push(
        setTimeout(() => askNew(), timing.silenceMs),
        setTimeout(() => end(undefined), withinMs),
      );
      askNew(round.threshold);
    });
    timers.forEach((timer) => clearTimeout(timer));
    over.abort();
    return { agreed, said: heard.map(({ answer }) => answer) };
  }

  #urlOf = (server: number, path: string) => this.round.manifest.servers[server]!.url + path;

  #order = () => orderOf(this.member, this.round.manifest.servers.length, this.#first);

  #schedule(hedgeMs: number): Schedule {
    const { manifest, threshold } = this.round;
    const closingMs = manifest.times.cutoff_ms - closeOf(manifest) || DEFAULT_CLOSING_MS;
    return new Schedule({ order: this.#order(), threshold, closingMs, hedgeMs }, this.timing);
  }

  #sender(path: string, body?: Uint8Array): Errand<unknown>["send"] {
    return (server, cancelled) => {
      const mostBytes = this.#receiptBytes;
      const onTooLong = () => {
        if (mostBytes < this.#receiptBytes) return;
        if (this.#exceeders.add(server).size < this.round.threshold) return;
        this.#exceeders.clear();
        this.#receiptBytes *= 4;
      };
      const question = { ...(body && { body }), mostBytes, onTooLong };
      const url = this.#urlOf(server, path);
      return request(url, question, this.timing.timeoutMs, cancelled, this.unfinished[server]);
    };
  }
}
