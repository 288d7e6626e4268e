// What the servers' answers show: whether a member has voted, and whether they can.
//
// "Yes" comes with a receipt, so one server is enough. One is also enough to let a member go on, if it
// only bears out the page's own clock. Whatever would turn them away takes T+1.

import { attempt, ensure, fromHex } from "../crypto/bytes.ts";
import type { NoBallot } from "../protocol/api.ts";
import { checkAssured } from "../protocol/assurance.ts";
import { type Changed, type Credential, changeTo, isChanged } from "../protocol/credential.ts";
import { constituencyOf } from "../protocol/form.ts";
import { type Receipt, checkOpening, checkReceipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { CLOSELY_MS, type Clock, ROUGHLY_MS } from "./clock.ts";
import type { Cutoff } from "./cutoff.ts";
import type { Refuse, Reply } from "./delivery.ts";
import { type Answer, NOT_FOUND, json } from "./request.ts";
import type { Withdrawals } from "./withdrawals.ts";

const MINUTE_MS = 60_000;

/** A server that says "not-open" is behind or lying, unless the page has presumed wrongly. Only a watch can show that. */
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
 * is `quick` or `keep`. The last keeps its connection for a ballot. An `early` one is a quick one
 * before the opening, which shows only whether the credential works.
 */
export type Manner = "quick" | "keep" | "full" | "early";

/** What a page knows of the round. A look-up corrects it. */
export interface RoundState {
  round: Round;
  clock: Clock;
  cutoff: Cutoff;
  withdrawals: Withdrawals;
  /** Whether the page shows the round on its own clock's word. One server must then bring T+1 assurances. */
  isPresumed: boolean;
  /** Whether the page holds the proof of the opening. */
  hasProof: boolean;
  prove(): void;
}

/** What one server says of a member who has no ballot. */
interface Word {
  standing: Voting | Changed;
  /** How far its clock is ahead of this device's. */
  aheadMs: number;
  cutoffMs: number;
  withdrawn: string[];
  /** Whether the page knows without this server that no withdrawal or abort is being hidden. */
  isBacked: boolean;
}

const knownFrom = (standing: Word["standing"], isAgreed: boolean): Known =>
  isChanged(standing) ? { is: "void", changed: standing } : { is: standing, isAgreed };

export class Inquiry {
  /** What T+1 servers agree on, once they do. */
  agreed: Known | undefined;
  /** Assurances must name it, so that none from before the look-up can be shown. */
  readonly nonce = crypto.getRandomValues(new Uint8Array(16));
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
    const { round, clock, cutoff, withdrawals, isPresumed, hasProof } = this.state;
    const {
      voting: said,
      halves,
      now_ms,
      extension,
      withdrawn,
      opened,
      assured,
    } = json<NoBallot>(answer);
    const voting = this.manner === "early" ? "open" : said;
    ensure(
      (voting === "open" || voting === "closed") && Number.isSafeInteger(now_ms),
      "not an answer",
    );
    if (voting === "open" && !hasProof) {
      checkOpening(round, fromHex(opened!));
      this.state.prove();
    }
    const gone =
      isPresumed && attempt(() => checkAssured(round, assured!, this.nonce, clock.nowMs()));
    if (gone) {
      withdrawals.assure(gone, constituencyOf(round.manifest, this.member));
      for (const { body } of assured!.by) clock.hear(body.at_ms - Date.now());
    }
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
      isBacked: !isPresumed || !!gone,
    };
  }

  /** Whether a server says only what the page took to be so. */
  #isPlain({ standing, aheadMs, cutoffMs, isBacked }: Word, tookMs: number): boolean {
    // Once any server has told of a withdrawal, a liar must not end the look-up by denying it.
    if ([...this.#words.values()].some(({ withdrawn }) => withdrawn.length > 0)) return false;
    const { clock, cutoff } = this.state;
    const nowMs = clock.nowMs();
    if (nowMs >= cutoff.atMs || cutoffMs > cutoff.atMs) return false;
    if (standing !== "open" || !isBacked) return false;
    const slackMs = cutoff.atMs - nowMs < MINUTE_MS ? CLOSELY_MS : ROUGHLY_MS;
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
