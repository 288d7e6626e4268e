// The cutoff, as far as the page knows of extensions and of a chair's earlier close.

import { attempt } from "../crypto/bytes.ts";
import type { Extension, Manifest } from "../protocol/api.ts";
import { checkExtension, isWaiting } from "../protocol/extension.ts";
import { type Round, closeOf } from "../protocol/round.ts";

export class Cutoff {
  /** The latest cutoff that a majority has signed and T+1 servers hold, apart from waiting. */
  extendedToMs: number | undefined;
  isBroughtForward = false;
  #waitingUntilMs = 0;
  /** The manifest as it was hashed. A chair's close replaces the round's own. */
  readonly #signed: Manifest;

  constructor(private readonly round: Round) {
    this.#signed = JSON.parse(new TextDecoder().decode(round.bytes));
  }

  get atMs(): number {
    return Math.max(this.#baseMs, this.#waitingUntilMs);
  }

  /** The end of the vote as members are told it. Waiting does not move it, so a ballot goes on hurrying. */
  get closeMs(): number {
    return closeOf(this.round.manifest, this.#baseMs);
  }

  get closingMs(): number {
    return this.#baseMs - this.closeMs;
  }

  /** Whether the servers have put the cutoff off, for ballots that were held up. */
  get isWaiting(): boolean {
    return this.#waitingUntilMs > this.#baseMs;
  }

  get #baseMs(): number {
    return this.extendedToMs ?? this.round.manifest.times.cutoff_ms;
  }

  /** Takes a chair's certified close, and returns whether it is new. Extensions then count from it. */
  bringForward(closeMs: number): boolean {
    if (this.isBroughtForward) return false;
    const { manifest } = this.round;
    const cutoff_ms = closeMs + manifest.times.cutoff_ms - closeOf(manifest);
    this.round.manifest = {
      ...manifest,
      times: { ...manifest.times, close_ms: closeMs, cutoff_ms },
    };
    return (this.isBroughtForward = true);
  }

  /** The cutoff that one server's answer shows. An old or a false extension shows nothing new. */
  shownBy(extension: Extension | null | undefined): number {
    // Even the comparison can throw, on what a liar sends in place of a number.
    const later = () =>
      extension && extension.cutoff_ms > this.atMs && checkExtension(this.round, extension);
    return attempt(later) || this.atMs;
  }

  /**
   * Takes what each of some servers showed, and returns whether none showed a later time than the
   * page now holds. Signatures are not enough: liars can complete an extension with their own, and
   * keep it from the board, so that members come too late.
   */
  follow(shownMs: number[]): boolean {
    const latestFirst = [...shownMs].sort((a, b) => b - a);
    const heldMs = latestFirst[this.round.threshold - 1] ?? 0;
    if (heldMs > this.atMs) {
      if (isWaiting(this.#signed, heldMs)) this.#waitingUntilMs = heldMs;
      else this.extendedToMs = heldMs;
    }
    return shownMs.every((ms) => ms <= this.atMs);
  }
}
