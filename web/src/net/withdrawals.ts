// The candidates on a member's ballot who have withdrawn. One server's word would let it strike out a rival.

import type { NoBallot } from "../protocol/api.ts";
import type { Withdrawn } from "../protocol/assurance.ts";

const nameOf = (isLocal: boolean, question: number, option: number) =>
  [isLocal, question, option].join();

/** No ballot has more options, and a liar's list must cost the page little. */
const MOST_READ = 1024;

export class Withdrawals {
  readonly #agreed = new Set<string>();
  #isSuspected = false;
  #hasSettled = false;

  constructor(private readonly threshold: number) {}

  /** Takes one server's hint that this ballot has any. */
  suspect(): void {
    this.#isSuspected = true;
  }

  /** Whether T+1 servers must be asked. Once is enough, so a liar's hints cost one look-up. */
  get areInDoubt(): boolean {
    return this.#isSuspected && !this.#hasSettled;
  }

  has(isLocal: boolean, question: number, option: number): boolean {
    return this.#agreed.has(nameOf(isLocal, question, option));
  }

  /** Takes all whom T+1 servers have signed for, in any constituency. */
  assure(all: Withdrawn[], own: number): void {
    for (const [constituency, question, option] of all) {
      const isLocal = constituency >= 0;
      if (!isLocal || constituency === own) this.#agreed.add(nameOf(isLocal, question, option));
    }
  }

  /** Those in one server's answer that are news. */
  shownBy(withdrawn: NoBallot["withdrawn"] = []): string[] {
    const names = withdrawn
      .slice(0, MOST_READ)
      .map(({ constituency, question, option }) => nameOf(constituency != null, question, option));
    return names.filter((name) => !this.#agreed.has(name));
  }

  /** Takes what each of some servers showed, and returns whether T+1 affirm or deny each of those. */
  follow(shown: string[][]): boolean {
    let isSettled = true;
    for (const name of shown.flat()) {
      const sayers = shown.filter((names) => names.includes(name)).length;
      if (sayers >= this.threshold) this.#agreed.add(name);
      else if (shown.length - sayers < this.threshold) isSettled = false;
    }
    this.#hasSettled ||= isSettled;
    return isSettled;
  }
}
