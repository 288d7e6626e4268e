// What the servers' answers show: whether a member has voted, and whether they can.
//
// "Yes" comes with a receipt, so one server is enough. One is also enough to let a member go on, if it
// only bears out the page's own clock. Whatever would turn them away takes T+1.

import { ensure } from "../crypto/bytes.ts";
import type { NoBallot } from "../protocol/api.ts";
import { type Changed, type Credential, changeTo, isChanged } from "../protocol/credential.ts";
import { type Receipt, checkReceipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { CLOSELY_MS, type Clock, ROUGHLY_MS } from "./clock.ts";
import type { Cutoff } from "./cutoff.ts";
import type { Refuse, Reply } from "./delivery.ts";
import { type Answer, NOT_FOUND, json } from "./request.ts";
import type { Withdrawals } from "./withdrawals.ts";

const MINUTE_MS = 60_000;

/** A server that says "not-open" is behind or lying, since the page holds the proof of the opening. */
type Voting = "open" | "closed";

/** All that a page can know of a member. */
export type Known =
  | { is: "unknown" }
  | { is: "voted"; receipt: Receipt }
  /** T+1 servers say that the credential no longer works. */
  | { is: "void"; changed: Changed }
  /** There is no ballot, by the word of T+1 servers if `isAgreed`, and otherwise of one. */
  | { is: Voting; isAgreed: boolean };

export const UNKNOWN: Known = { is: "unknown" };

/**
 * What ends a look-up, besides a receipt or T+1 servers: nothing if it is `full`, one plain answer if it
 * is `quick`, on arrival, or `keep`, at the review. Both keep their connection for the ballot. An `early` one is a quick one
 * before the opening, which shows only whether the credential works.
 */
export type Manner = "quick" | "keep" | "full" | "early";

/** What a page knows of the round. A look-up corrects it. */
export interface RoundState {
  round: Round;
  clock: Clock;
  cutoff: Cutoff;
  withdrawals: Withdrawals;
  /** The furthest that any of the T+1 servers that named the round may be ahead of this device. */
  watchedAheadMs: number;
}

/** What one server says of a member who has no ballot. */
interface Word {
  standing: Voting | Changed;
  /** How far its clock is ahead of this device's. */
  aheadMs: number;
  cutoffMs: number;
  withdrawn: string[];
}

const knownFrom = (standing: Word["standing"], isAgreed: boolean): Known =>
  isChanged(standing) ? { is: "void", changed: standing } : { is: standing, isAgreed };

export class Inquiry {
  /** What T+1 servers agree on, once they do. */
  agreed: Known | undefined;
  /** Each server's latest. */
  readonly #words = new Map<number, Word>();

  constructor(
    private readonly state: RoundState,
    private readonly member: number,
    private readonly manner: Manner,
    private readonly credential: Credential | undefined,
  ) {}

  /** Returns what is known if this answer ends the look-up. It throws on a bad one. */
  judge({ server, answer, tookMs }: Reply & { answer: Answer }, refuse: Refuse): Known | undefined {
    const { round, clock } = this.state;
    if (answer.status !== NOT_FOUND) {
      const receipt = checkReceipt(round, answer.bytes);
      ensure(receipt.member === this.member, "the receipt is another member's");
      return { is: "voted", receipt };
    }
    const word = this.#read(answer);
    this.#words.set(server, word);
    if (refuse(word.standing)) this.agreed = knownFrom(word.standing, true);
    if (this.agreed && this.#settle()) return this.agreed;
    if (this.manner === "full" || !this.#isPlain(word, tookMs)) return undefined;
    clock.confirm();
    return this.agreed ?? knownFrom(word.standing, false);
  }

  #read(answer: Answer): Word {
    const { clock, cutoff, withdrawals } = this.state;
    const { voting: said, halves, now_ms, extension, withdrawn } = json<NoBallot>(answer);
    const voting = this.manner === "early" ? "open" : said;
    ensure(
      (voting === "open" || voting === "closed") && Number.isSafeInteger(now_ms),
      "not an answer",
    );
    const aheadMs = now_ms - Date.now();
    clock.hear(aheadMs);
    const change = this.credential && changeTo(this.credential, halves);
    // After the seal, only a member on paper needs to know why the board has no ballot of theirs.
    const changed = (voting !== "closed" || change === "on-paper") && change;
    return {
      standing: changed || voting,
      aheadMs,
      cutoffMs: cutoff.shownBy(extension),
      withdrawn: withdrawals.shownBy(withdrawn),
    };
  }

  /** Whether a server says only what the page took to be so. */
  #isPlain({ standing, aheadMs, cutoffMs }: Word, tookMs: number): boolean {
    // Once any server has told of a withdrawal, a liar must not end the look-up by denying it.
    if ([...this.#words.values()].some(({ withdrawn }) => withdrawn.length > 0)) return false;
    const { round, clock, cutoff, watchedAheadMs } = this.state;
    const nowMs = clock.nowMs();
    // Only T+1 servers can tell a member who has just come that the close has passed.
    if (this.manner === "quick" && nowMs >= cutoff.closeMs) return false;
    if (nowMs >= cutoff.atMs || cutoffMs > cutoff.atMs) return false;
    if (standing !== "open") return false;
    // A chair can bring the last minute at any time, and a liar must not bear out a slow device for it.
    const hasChair = round.manifest.chair || round.manifest.series;
    const isSlow = Date.now() + watchedAheadMs > nowMs + 2 * CLOSELY_MS;
    if (hasChair && isSlow && !clock.isAgreed) return false;
    const slackMs = hasChair || cutoff.closeMs - nowMs < MINUTE_MS ? CLOSELY_MS : ROUGHLY_MS;
    // The server read its clock at some moment of the request.
    const theirsMs = Date.now() + aheadMs;
    return theirsMs >= nowMs - tookMs - slackMs && theirsMs <= nowMs + slackMs;
  }

  /** Takes the time, cutoff and withdrawals that T+1 agree on, and returns whether more answers could change none. */
  #settle(): boolean {
    const { round, clock, cutoff, withdrawals } = this.state;
    const words = [...this.#words.values()];
    const aheadMs = words.map((word) => word.aheadMs);
    const hasTime = clock.set(aheadMs, CLOSELY_MS);
    if (!hasTime) clock.set(aheadMs, ROUGHLY_MS);
    const hasCutoff = cutoff.follow(words.map(({ cutoffMs }) => cutoffMs));
    const hasField = withdrawals.follow(words.map(({ withdrawn }) => withdrawn));
    return (hasTime && hasCutoff && hasField) || words.length === round.manifest.servers.length;
  }
}
