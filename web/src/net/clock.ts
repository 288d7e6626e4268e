// The time by which the page acts and counts down, since a device's own may be wrong by days.

/** Clocks this close are the same for a countdown, and these in its last minute. */
export const [ROUGHLY_MS, CLOSELY_MS] = [10_000, 1_000];

export class Clock {
  /** How far the servers are ahead of this device, once that is known. */
  #aheadMs: number | undefined;
  #isAgreed = false;
  #furthestAheadMs = 0;

  constructor(private readonly threshold: number) {}

  /** The servers' time if T+1 have agreed on it, and otherwise the device's. */
  nowMs(): number {
    return Date.now() + (this.#aheadMs ?? 0);
  }

  /** The time by whichever clock is furthest ahead. A ballot hurries by this, so no liar can make it late. */
  latestMs(): number {
    return Date.now() + this.#furthestAheadMs;
  }

  /** Notes how far one server is ahead of this device. */
  hear(aheadMs: number): void {
    this.#furthestAheadMs = Math.max(this.#furthestAheadMs, aheadMs);
  }

  /** Whether a server has borne the time out. */
  get isChecked(): boolean {
    return this.#aheadMs !== undefined;
  }

  /** Whether T+1 have. One server may be a liar who has guessed how wrong the device is. */
  get isAgreed(): boolean {
    return this.#isAgreed;
  }

  /** Notes that one server's clock agrees with this one. That moves nothing. */
  confirm(): void {
    this.#aheadMs ??= 0;
    this.#isAgreed ||= this.threshold === 1;
  }

  /**
   * Takes how far each of some servers was ahead of this device, and returns whether T+1 agree.
   * One of those is honest, so liars can move the time by `withinMs` at most.
   */
  set(aheadMs: number[], withinMs: number): boolean {
    const latestFirst = aheadMs.filter(Number.isSafeInteger).sort((a, b) => b - a);
    for (let first = 0; first + this.threshold <= latestFirst.length; first++) {
      const group = latestFirst.slice(first, first + this.threshold);
      if (group[0]! - group.at(-1)! > withinMs) continue;
      // The second latest, so that no one server can shorten the countdown.
      this.#aheadMs = group[1] ?? group[0];
      this.#isAgreed = true;
      return true;
    }
    return false;
  }

  forget(): void {
    [this.#aheadMs, this.#isAgreed, this.#furthestAheadMs] = [undefined, false, 0];
  }
}
