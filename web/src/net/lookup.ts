// Asking whether a member has voted, and whether they can.
//
// "Yes" comes with a receipt, so one server is enough. One is also enough to let a member go on, if it
// only bears out the page's own clock. Whatever would turn them away takes T+1.

import { attempt, ensure } from "../crypto/bytes.ts";
import { type NoBallot, VOTING, type Voting } from "../protocol/api.ts";
import { type Changed, type Credential, changeTo } from "../protocol/credential.ts";
import { type Receipt, checkReceipt, provesOpening } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { CLOSELY_MS, type Clock, ROUGHLY_MS } from "./clock.ts";
import type { Cutoff } from "./cutoff.ts";
import { type Answer, json } from "./request.ts";
import type { Timing } from "./timing.ts";
import type { Reply, Walk } from "./walk.ts";

const NOT_FOUND = 404;
const MINUTE_MS = 60_000;

type Standing = Voting | Changed;

export interface Lookup {
  /** The member's receipt or, if they have not voted, whether they can. */
  found: Receipt | Standing | "unknown";
  /** Whether it is proved, or T+1 servers agree on it. */
  isCertain: boolean;
  /** The answer that ended the look-up. */
  last?: Reply;
}

/** What the page knows. A look-up corrects the clock and the cutoff. */
export interface Knowledge {
  round: Round;
  clock: Clock;
  cutoff: Cutoff;
  timing: Timing;
  /** Whether a server has proved that voting has opened. It is absent until one has answered. */
  hasOpened?: boolean;
}

/** What one server says of a member who has no ballot. */
interface Word {
  standing: Standing;
  /** How far its clock is ahead of this device's. */
  aheadMs: number;
  cutoffMs: number;
}

export class Inquiry {
  readonly #startMs = performance.now();
  readonly #words: Word[] = [];
  #failures = 0;
  #last: Reply | undefined;

  constructor(
    private readonly known: Knowledge,
    private readonly walk: Walk,
    private readonly member: number,
    private readonly credential: Credential | undefined,
  ) {}

  async run(isFull: boolean): Promise<Lookup> {
    const lookup = (isFull ? undefined : await this.#askOne()) ?? (await this.#askMany());
    this.walk.end();
    return lookup;
  }

  /** Returns nothing if it has heard only what takes T+1 servers to settle. */
  async #askOne(): Promise<Lookup | undefined> {
    const { walk } = this;
    const { silenceMs } = this.known.timing;
    // Under overload every look-up takes a handshake from a ballot, so only one failure is made good.
    let hasSpare = true;
    let askedMs = this.#ageMs();
    walk.askNew(1);
    while (walk.open > 0 && this.#leftMs() > 0) {
      const waitMs = hasSpare ? askedMs + silenceMs - this.#ageMs() : Infinity;
      const reply = await walk.next(Math.min(waitMs, this.#leftMs()));
      const heard = reply && this.#hear(reply);
      if (heard && "entry" in heard) return this.#end(heard, true);
      if (heard && this.#isPlain(heard, reply.tookMs)) {
        this.known.clock.confirm();
        return this.#end(heard.standing, this.known.round.threshold === 1);
      }
      if (this.#words.length >= Math.min(2, this.known.round.threshold)) return undefined;
      if (!heard && (!hasSpare || this.#leftMs() <= 0)) continue;
      hasSpare &&= heard !== undefined;
      askedMs = this.#ageMs();
      walk.askNew(1);
    }
    if (this.#words.length > 0 && this.#leftMs() > 0) return undefined;
    return { found: "unknown", isCertain: false };
  }

  async #askMany(): Promise<Lookup> {
    const { walk } = this;
    const { round, clock, timing } = this.known;
    const silentAtMs = this.#ageMs() + timing.silenceMs;
    walk.askNew(round.threshold - this.#words.length - walk.open);
    while (!this.#settle() && this.#leftMs() > 0) {
      if (this.#isDisputed()) walk.askNew(Infinity);
      if (walk.open === 0) break;
      const waitMs = walk.unasked > 0 ? silentAtMs - this.#ageMs() : Infinity;
      const reply = await walk.next(Math.min(waitMs, this.#leftMs()));
      const heard = reply && this.#hear(reply);
      if (heard && "entry" in heard) return this.#end(heard, true);
      if (!reply && this.#leftMs() > 0) walk.askNew(Infinity);
      // More than T failures mean overload, which more requests would deepen.
      else if (reply && !heard && this.#failures < round.threshold) walk.askNew(1);
    }
    if (!clock.set(this.#aheadMs(), CLOSELY_MS)) clock.set(this.#aheadMs(), ROUGHLY_MS);
    const standing = this.#agreedStanding();
    return standing ? this.#end(standing, true) : { found: "unknown", isCertain: false };
  }

  #end = (found: Lookup["found"], isCertain: boolean) => ({ found, isCertain, last: this.#last! });

  #ageMs = () => performance.now() - this.#startMs;

  #leftMs = () => this.known.timing.lookUpMs - this.#ageMs();

  #aheadMs = () => this.#words.map(({ aheadMs }) => aheadMs);

  /** Notes a reply, and returns what it says unless it failed. */
  #hear(reply: Reply): Receipt | Word | undefined {
    const heard = attempt(() => reply.answer && this.#read(reply.answer));
    if (heard) this.#last = reply;
    else this.#failures++;
    if (heard && "standing" in heard) this.#words.push(heard);
    return heard;
  }

  #read(answer: Answer): Receipt | Word {
    const { round, cutoff } = this.known;
    if (answer.status !== NOT_FOUND) {
      const receipt = checkReceipt(round, answer.bytes);
      ensure(receipt.member === this.member, "the receipt is another member's");
      return receipt;
    }
    const { voting, halves, now_ms, extension, opened } = json<NoBallot>(answer);
    ensure(VOTING.includes(voting) && Number.isSafeInteger(now_ms), "not an answer");
    this.known.hasOpened ||= !!attempt(() => provesOpening(round, opened!));
    const change = this.credential && changeTo(this.credential, halves);
    // After the close, only a member on paper needs to know why the board has no ballot of theirs.
    const changed = (voting !== "closed" || change === "on-paper") && change;
    const aheadMs = now_ms - Date.now();
    return { standing: changed || voting, aheadMs, cutoffMs: cutoff.shownBy(extension) };
  }

  /** Whether a server says only what the page took to be so. */
  #isPlain({ standing, aheadMs, cutoffMs }: Word, tookMs: number): boolean {
    const { round, clock, cutoff } = this.known;
    const nowMs = clock.nowMs();
    if (nowMs >= cutoff.atMs || cutoffMs > cutoff.atMs) return false;
    if (standing !== (nowMs < round.manifest.times.open_ms ? "not-open" : "open")) return false;
    const slackMs = cutoff.atMs - nowMs < MINUTE_MS ? CLOSELY_MS : ROUGHLY_MS;
    // The server read its clock at some moment of the request.
    const theirsMs = Date.now() + aheadMs;
    return theirsMs >= nowMs - tookMs - slackMs && theirsMs <= nowMs + slackMs;
  }

  /** Takes the time and the cutoff that T+1 agree on, and returns whether nothing is left in doubt. */
  #settle(): boolean {
    const { clock, cutoff } = this.known;
    const hasTime = clock.set(this.#aheadMs(), CLOSELY_MS);
    const hasCutoff = cutoff.follow(this.#words.map(({ cutoffMs }) => cutoffMs));
    return hasTime && hasCutoff && this.#agreedStanding() !== undefined;
  }

  #isDisputed(): boolean {
    const aheadMs = this.#aheadMs();
    const different = new Set(this.#words.map((word) => `${word.standing} ${word.cutoffMs}`));
    return different.size > 1 || Math.max(...aheadMs) - Math.min(...aheadMs) > CLOSELY_MS;
  }

  #agreedStanding(): Standing | undefined {
    const said = this.#words.map(({ standing }) => standing);
    const count = (standing: Standing) => said.filter((other) => other === standing).length;
    return said.find((standing) => count(standing) >= this.known.round.threshold);
  }
}
