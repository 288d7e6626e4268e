// When voting closes, and how long that is from now.
//
// It only informs. Whether a ballot is too late is for the servers to say.

import { t } from "../member/text.ts";
import type { Servers } from "../net/servers.ts";
import { closeOf } from "../protocol/round.ts";
import { fill, h, note } from "../ui/dom.ts";
import { duration, moment } from "../ui/language.ts";

const TICK_MS = 1_000;
const MINUTE_MS = 60_000;
/** With less time left than this, the page says to cast now. */
const HURRY_MS = 10 * MINUTE_MS;
/** The first wait before the servers are asked again. Later ones double: the cutoff is their busiest time. */
const ASK_MS = 20_000;

/** With jitter, since every open page reaches the cutoff at once. */
const soon = (waitMs: number) => performance.now() + (waitMs * (1 + Math.random())) / 2;

export class Deadline {
  readonly #notice = h("div");
  readonly #timer = h("p", { role: "timer", class: "timer" });
  readonly #hurry = h("div", { role: "status" });
  #askAtMs = soon(ASK_MS);
  #waitMs = ASK_MS;
  /** It changes if the device's clock is set, or the device sleeps. */
  #epochMs = Date.now() - performance.now();

  constructor(
    private readonly servers: Servers,
    private readonly member: number,
  ) {
    setInterval(() => this.#timer.isConnected && this.#tick(), TICK_MS);
  }

  /** The close, and whether it was extended. */
  notice(): HTMLElement {
    const { cutoff, round } = this.servers;
    const plannedMs = closeOf(round.manifest);
    const [first, latestMs] = [
      moment(plannedMs),
      plannedMs + (round.manifest.times.auto_extend_ms ?? 0),
    ];
    fill(
      this.#notice,
      h("p", { class: "lead" }, t("choose.lead", { cutoff: moment(cutoff.closeMs) })),
      cutoff.closeMs < latestMs && h("p", {}, t("choose.mayExtend", { cutoff: moment(latestMs) })),
      cutoff.extendedToMs !== undefined && note("calm", t("choose.extended", { cutoff: first })),
    );
    return this.#notice;
  }

  /** The time left. It is empty unless a server has borne out the time, and names the clock unless T+1 have. */
  timer(): HTMLElement {
    this.#draw();
    return this.#timer;
  }

  /** A warning that appears when the time is nearly up. */
  warning = (): HTMLElement => this.#hurry;

  #leftMs = () => this.servers.cutoff.closeMs - this.servers.clock.nowMs();

  #tick(): void {
    const epochMs = Date.now() - performance.now();
    if (Math.abs(epochMs - this.#epochMs) > ASK_MS) {
      this.servers.clock.forget();
      void this.#ask();
    }
    this.#epochMs = epochMs;
    this.#draw();
    if (this.#leftMs() > 0) {
      [this.#waitMs, this.#askAtMs] = [ASK_MS, soon(ASK_MS)];
    } else if (performance.now() >= this.#askAtMs && !document.hidden) {
      this.#waitMs *= 2;
      this.#askAtMs = soon(this.#waitMs);
      void this.#ask();
    }
  }

  /** A look-up brings the time and any extension. */
  async #ask(): Promise<void> {
    const cutoffMs = this.servers.cutoff.atMs;
    await this.servers.lookUp(this.member, "quick");
    if (this.servers.cutoff.atMs !== cutoffMs) this.notice();
  }

  #draw(): void {
    const { isChecked, isAgreed } = this.servers.clock;
    const leftMs = isChecked ? this.#leftMs() : undefined;
    const whose = !isAgreed && ` ${t("left.byDevice")}`;
    fill(this.#timer, leftMs !== undefined && [h("span", {}, inWords(leftMs)), whose]);
    const isShort = leftMs !== undefined && leftMs < HURRY_MS;
    const warning = isShort ? t(leftMs > 0 ? "left.hurry" : "left.late") : "";
    if (this.#hurry.textContent !== warning) fill(this.#hurry, warning && note("bad", warning));
  }
}

function inWords(leftMs: number): string {
  if (leftMs >= MINUTE_MS) return t("left.time", { time: duration(leftMs) });
  return t(leftMs > 0 ? "left.seconds" : "left.none");
}
