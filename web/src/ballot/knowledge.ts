// What the page knows of its member and of the round, and when it asks again.

import { type Known, type Manner, UNKNOWN } from "../net/lookup.ts";
import type { Servers } from "../net/servers.ts";
import type { Credential } from "../protocol/credential.ts";

const TICK_MS = 1_000;
/** The first wait after the cutoff before the servers are asked again. Later ones double. */
const ASK_MS = 20_000;
/** A greater difference between the device's two clocks shows that it has slept, or was set. */
const JUMP_MS = 20_000;

/** With jitter, since every open page reaches the cutoff at once. */
const soon = (waitMs: number) => performance.now() + (waitMs * (1 + Math.random())) / 2;

/** What may be said of whether a member can vote. An answer holds only until the next planned change. */
export type Outlook =
  /** No server's word is at hand. */
  | "unknown"
  /** The same, and the page's clock is past the close. */
  | "unknownLate"
  | "open"
  /** The servers said "open", and the page's clock is past the close. */
  | "late";

export class Knowledge {
  known: Known = UNKNOWN;
  #askAtMs = soon(ASK_MS);
  #waitMs = ASK_MS;
  #askedAtMs = -1;
  #epochMs = Date.now() - performance.now();
  readonly #ticking = setInterval(() => this.#tick(), TICK_MS);

  /** `changed` is called whenever an answer or the time may have changed what is known. */
  constructor(
    readonly servers: Servers,
    private readonly credential: Credential,
    private readonly changed: () => void,
  ) {}

  get outlook(): Outlook {
    const { clock, cutoff } = this.servers;
    const [{ is }, nowMs] = [this.known, clock.nowMs()];
    if (is === "open") return nowMs < cutoff.closeMs ? "open" : "late";
    return nowMs < cutoff.closeMs ? "unknown" : "unknownLate";
  }

  /** It takes the place of any look-up that is under way. */
  async ask(manner: Manner, presence?: Uint8Array): Promise<void> {
    const { credential } = this;
    this.#askedAtMs = performance.now();
    const known = await this.servers.lookUp(credential.member, manner, { credential, presence });
    if (known.is !== "unknown") this.known = known;
    this.changed();
  }

  /** For when nothing more can change what the page shows. */
  stop(): void {
    clearInterval(this.#ticking);
    this.servers.stopLooking();
  }

  /** Past the cutoff, an old "open, and no ballot" stands only as long as the servers repeat it. */
  get #isUnanswered(): boolean {
    const { isLooking, timing } = this.servers;
    return isLooking && performance.now() - this.#askedAtMs > timing.lookUpMs;
  }

  #tick(): void {
    const { clock, cutoff } = this.servers;
    const epochMs = Date.now() - performance.now();
    const hasJumped = Math.abs(epochMs - this.#epochMs) > JUMP_MS;
    this.#epochMs = epochMs;
    if (hasJumped) clock.forget();
    if (clock.nowMs() < cutoff.atMs) [this.#waitMs, this.#askAtMs] = [ASK_MS, soon(ASK_MS)];
    else if (this.#isUnanswered) this.known = UNKNOWN;
    this.changed();
    if (this.servers.isLooking) return;
    if (hasJumped) {
      void this.ask("quick");
    } else if (performance.now() >= this.#askAtMs && !document.hidden) {
      this.#waitMs *= 2;
      this.#askAtMs = soon(this.#waitMs);
      void this.ask("full");
    }
  }
}
