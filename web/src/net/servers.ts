// What a member asks of the servers, by section 3.6 of the specification.

import { attempt, ensure, equalBytes, toHex } from "../crypto/bytes.ts";
import type { PublicKey } from "../crypto/encryption.ts";
import type { NoBallot, Status } from "../protocol/api.ts";
import type { Credential } from "../protocol/credential.ts";
import { type Receipt, checkKey, checkReceipt, provesOpening } from "../protocol/receipt.ts";
import { type Reason, checkRefusal } from "../protocol/refusal.ts";
import type { Round } from "../protocol/round.ts";
import { Clock } from "./clock.ts";
import { Cutoff } from "./cutoff.ts";
import { Delivery, type Errand } from "./delivery.ts";
import { Inquiry, type Lookup } from "./lookup.ts";
import { type Answer, OK, type Unfinished, json, request } from "./request.ts";
import { TIMING } from "./timing.ts";
import { rememberedUnfinished } from "./unfinished.ts";
import { type Reply, Walk, orderOf } from "./walk.ts";

/** A receipt grows by 130 kB for each hour in which liars let no block become final. */
const FIRST_RECEIPT_BYTES = 1 << 20;
/** For a file that the member has chosen. */
export const MOST_RECEIPT_BYTES = 1 << 28;
/** A summary takes about a kilobyte for each constituency. */
const MOST_SUMMARY_BYTES = 4 << 20;
const MOST_STATUS_BYTES = 4 << 20;
const REFUSED = 422;

export type Outcome = { kind: "receipt"; receipt: Receipt } | { kind: "refused"; reason: Reason };

/** A `quick` look-up may rest on one server. So may `keep`, which leaves its connection open for a ballot. */
export type Manner = "quick" | "keep" | "full";

export class Servers {
  readonly clock: Clock;
  readonly cutoff: Cutoff;
  hasOpened?: boolean;
  /** The servers in this member's order, with the one to ask next first. */
  #order: number[];
  /** How long the last look-up's answer took, if it got one. */
  #answerMs: number | undefined;
  #failedLookUps = 0;
  readonly unfinished: Unfinished[];
  /** The longest receipt that is read. It grows once T+1 servers have exceeded it, since one of them is honest. */
  #receiptBytes = FIRST_RECEIPT_BYTES;
  readonly #exceeders = new Set<string>();

  constructor(
    readonly round: Round,
    member: number,
    readonly timing = TIMING,
  ) {
    this.clock = new Clock(round.threshold);
    this.cutoff = new Cutoff(round);
    this.unfinished = rememberedUnfinished(round);
    this.#order = orderOf(member, round.manifest.servers.length);
  }

  /** The key that the page was built with, or else one from the servers. */
  async key(): Promise<PublicKey | undefined> {
    const { round, timing } = this;
    if (round.keyReceipt) return checkKey(round, round.keyReceipt);
    const errand = { ...this.#errand(), judge: (answer: Answer) => checkKey(round, answer.bytes) };
    const walk = this.#walk("/v1/key");
    const timer = setTimeout(() => walk.end(), timing.keyMs);
    const key = await new Delivery(walk, errand, timing).run();
    clearTimeout(timer);
    return key;
  }

  /** Keeps trying until there is a receipt, or T+1 servers refuse for one reason. */
  async submit(body: Uint8Array, failed = (_: Reply) => {}): Promise<Outcome> {
    const { round } = this;
    const refusers = new Map<Reason, Set<number>>();
    const judge = ({ status, bytes }: Answer): Outcome => {
      if (status !== REFUSED) {
        const receipt = checkReceipt(round, bytes);
        ensure(equalBytes(receipt.entry, body), "the receipt is for another submission");
        return { kind: "receipt", receipt };
      }
      const { server, reason } = checkRefusal(round, body, bytes);
      const agreed = (refusers.get(reason) ?? new Set<number>()).add(server);
      refusers.set(reason, agreed);
      ensure(agreed.size >= round.threshold, "those who refuse may all be lying");
      return { kind: "refused", reason };
    };
    // An extension may yet lose to the seal, so the manifest's cutoff stays one to hurry for.
    const cutoffsMs = () => [round.manifest.times.cutoff_ms, this.cutoff.atMs];
    const errand = {
      ...this.#errand(),
      judge,
      failed,
      cutoffsInMs: () => cutoffsMs().map((ms) => ms - this.clock.nowMs()),
      needsAll: () => [...refusers.values()].some((agreed) => agreed.size > 1),
      refusals: () => new Set([...refusers.values()].flatMap((agreed) => [...agreed])).size,
    };
    const delivery = new Delivery(this.#walk("/v1/submissions", body), errand, this.timing);
    // Nothing else ends this walk, so there is an outcome.
    return (await delivery.run())!;
  }

  /** With a `credential`, it also finds out whether that has been replaced or revoked. */
  async lookUp(member: number, manner: Manner, credential?: Credential): Promise<Lookup> {
    const walk = this.#walk(`/v1/members/${member}${manner === "keep" ? "?keep" : ""}`);
    const isFull = manner === "full" || this.clock.nowMs() >= this.cutoff.atMs;
    const receiptBytes = this.#receiptBytes;
    const lookup = await new Inquiry(this, walk, member, credential).run(isFull);
    const hasMoreRoom = lookup.found === "unknown" && this.#receiptBytes > receiptBytes;
    if (hasMoreRoom) return this.lookUp(member, manner, credential);
    // The ballot goes to a server that has just answered, or else to one that has not just failed.
    this.#beginAt(lookup.last?.server ?? walk.nextInTurn);
    this.#answerMs = lookup.last?.tookMs;
    this.#failedLookUps = lookup.last ? 0 : this.#failedLookUps + 1;
    return lookup;
  }

  /**
   * Asks as patiently as a ballot is sent, until a server proves the opening, T+1 say the same, or there is no
   * time left. Returns whether T+1 said that voting has not opened.
   */
  async isBeforeOpening(member: number, hasTime: () => boolean): Promise<boolean> {
    const walk = this.#walk(`/v1/members/${member}?keep`);
    const said: unknown[] = [];
    let isBefore = false;
    const hear = ({ server, answer }: Reply) => {
      const { voting, opened } = attempt(() => ({ ...json<NoBallot>(answer!) })) ?? {};
      const word = (said[server] = answer?.status === OK ? "receipt" : (voting ?? said[server]));
      const isAgreed =
        word && said.filter((other) => other === word).length >= this.round.threshold;
      this.hasOpened ||= !!attempt(() => provesOpening(this.round, opened!));
      if (!this.hasOpened && !isAgreed && hasTime()) return;
      isBefore = !!isAgreed && word === "not-open";
      this.#beginAt(server);
      walk.end();
    };
    await new Delivery(walk, { ...this.#errand(), judge() {}, failed: hear }, this.timing).run();
    return isBefore;
  }

  #beginAt(server: number): void {
    const first = this.#order.indexOf(server);
    this.#order = [...this.#order.slice(first), ...this.#order.slice(0, first)];
  }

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
    const question = { mostBytes: MOST_SUMMARY_BYTES };
    const walk = new Walk(
      this.#order,
      this.#urlsOf(path),
      question,
      timing.timeoutMs,
      this.unfinished,
    );
    const heard: { answer: T; gist: string }[] = [];
    const endMs = performance.now() + withinMs;
    let agreed: T | undefined;
    walk.askNew(round.threshold);
    while (agreed === undefined && walk.open > 0 && performance.now() < endMs) {
      const reply = await walk.next(timing.silenceMs);
      const read = attempt(() => {
        ensure(reply?.answer?.status === OK, "no answer");
        const answer = json<T>(reply.answer);
        return { answer, gist: gist(answer) };
      });
      if (read?.gist) heard.push(read);
      const alike = heard.filter((other) => other.gist === read?.gist).length;
      if (alike >= round.threshold) agreed = read!.answer;
      else if (alike === 0 || alike < heard.length) walk.askNew(Infinity);
    }
    walk.end();
    return { agreed, said: heard.map(({ answer }) => answer) };
  }

  #urlsOf = (path: string) => (server: number) => this.round.manifest.servers[server]!.url + path;

  #walk(path: string, body?: Uint8Array): Walk {
    const servers = this;
    const question = {
      ...(body && { body }),
      get mostBytes() {
        return servers.#receiptBytes;
      },
      onTooLong: (url: string, mostBytes: number) => {
        if (mostBytes < this.#receiptBytes) return;
        if (this.#exceeders.add(url.slice(0, -path.length)).size < this.round.threshold) return;
        this.#exceeders.clear();
        this.#receiptBytes *= 4;
      },
    };
    const { timeoutMs } = this.timing;
    return new Walk(this.#order, this.#urlsOf(path), question, timeoutMs, this.unfinished);
  }

  #errand(): Omit<Errand<unknown>, "judge"> {
    const { hedgeMs, latestHedgeMs } = this.timing;
    return {
      threshold: this.round.threshold,
      // An answer on a new connection takes three round trips, and a receipt on an open one takes one.
      hedgeMs: Math.min(hedgeMs + (this.#answerMs ?? Infinity) / 2, latestHedgeMs),
      isCrowdedOut: this.#failedLookUps >= 2,
      cutoffsInMs: () => [],
      needsAll: () => false,
      refusals: () => 0,
      failed: () => {},
    };
  }
}
