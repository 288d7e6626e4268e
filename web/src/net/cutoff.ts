// The cutoff, as far as the page knows of extensions and of a chair's earlier close.

import { attempt } from "../crypto/bytes.ts";
import type { Extension } from "../protocol/api.ts";
import { checkExtension } from "../protocol/extension.ts";
import { type Round, closeOf } from "../protocol/round.ts";

export class Cutoff {
  /** The latest cutoff that a majority has signed, and that T+1 servers hold. */
  extendedToMs: number | undefined;
  isBroughtForward = false;

  constructor(private readonly round: Round) {}

  get atMs(): number {
    return this.extendedToMs ?? this.round.manifest.times.cutoff_ms;
  }

  /** The end of the vote as members are told it. */
  get closeMs(): number {
    return closeOf(this.round.manifest, this.atMs);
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
    if (heldMs > this.atMs) this.extendedToMs = heldMs;
    return shownMs.every((ms) => ms <= this.atMs);
  }
}
