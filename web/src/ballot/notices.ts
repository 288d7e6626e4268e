// The words that follow from what the page knows: whether the member can vote, and for how long.
//
// They only inform. Whether a ballot is too late is for the servers to say.

import type { Standing } from "../member/screen.ts";
import { t } from "../member/text.ts";
import type { Question } from "../protocol/api.ts";
import { type Ballot, localQuestions } from "../protocol/form.ts";
import { closeOf } from "../protocol/round.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";
import { duration, moment, quantity } from "../ui/language.ts";
import { namesOf } from "../ui/outcome.ts";
import type { Knowledge } from "./knowledge.ts";

const MINUTE_MS = 60_000;
/** With less time left than this, the page says to cast now. */
const HURRY_MS = 10 * MINUTE_MS;

export class Notices {
  readonly #live = new Map<HTMLElement, () => Child>();

  constructor(private readonly knowledge: Knowledge) {}

  /** "Not cast yet" would tell a member who has voted that they have not, so it takes a server's word. */
  get standing(): Standing {
    return this.knowledge.known.is === "unknown" ? "unknown" : "uncast";
  }

  /** What became of an earlier ballot, which the page may learn only later. */
  earlier(draw: () => Child): Child {
    return draw() && this.#follow(h("div", { role: "status" }), draw);
  }

  /** The close, and whether it was extended. */
  close(): HTMLElement {
    return this.#follow(h("div"), () => {
      const { cutoff, clock, round } = this.knowledge.servers;
      const plannedMs = closeOf(round.manifest);
      const isAhead = clock.nowMs() < cutoff.closeMs;
      const further =
        cutoff.closeMs > plannedMs &&
        note("calm", t("choose.extended", { cutoff: moment(plannedMs) }));
      const { chair } = round.manifest;
      const isChairs = chair && isAhead && !cutoff.isBroughtForward && !further;
      const said = t(isChairs ? "choose.chair" : isAhead ? "choose.lead" : "choose.passed", {
        cutoff: moment(isChairs ? chair.from_ms : cutoff.closeMs),
      });
      return [h("p", { class: "lead" }, said), further];
    });
  }

  /** Whatever stands between the member and a counted ballot. */
  warning(): HTMLElement {
    return this.#follow(h("div", { role: "status" }), () => {
      const { outlook, servers } = this.knowledge;
      // Every vote of a meeting is short, so there the countdown says enough.
      const isShort =
        !servers.round.manifest.series && servers.clock.isChecked && this.#leftMs() < HURRY_MS;
      return {
        unknown: note("warn", t("choose.unchecked")),
        unknownLate: note("warn", t("choose.unchecked")),
        open: this.#isClosingEarly()
          ? note("bad", t("left.chair", { close: moment(servers.cutoff.closeMs, "2-digit") }))
          : isShort && note("bad", t("left.hurry")),
        late: note("bad", t("left.late"), servers.cutoff.isWaiting && ` ${t("trouble.waiting")}`),
      }[outlook];
    });
  }

  /**
   * The time left, once a server has borne out the time. It names the clock unless T+1 have. Only this
   * stays in view on a long ballot, so it also has a chair's warning, in words that fit on its line.
   */
  timer(): HTMLElement {
    return this.#follow(h("p", { role: "timer", class: "timer" }), () => {
      const { outlook, servers } = this.knowledge;
      const { isChecked, isAgreed } = servers.clock;
      const early = this.#isClosingEarly() && h("strong", {}, t("left.early"));
      // The latest close would promise time that a chair can take away.
      if (
        servers.round.manifest.chair &&
        !servers.cutoff.isBroughtForward &&
        this.#leftMs() > HURRY_MS
      )
        return;
      if (!isChecked || (outlook !== "open" && outlook !== "late")) return early;
      const seconds = Math.floor(this.#leftMs() / 1000);
      const left = early
        ? [early, " ", seconds < 60 && quantity(seconds, "second", "short")]
        : inWords(this.#leftMs());
      return [h("span", {}, left), !isAgreed && !early && ` ${t("left.byDevice")}`];
    });
  }

  /** Which of a question's `options` have withdrawn. `strike` is called with each. */
  withdrawals = (
    question: Question,
    [isLocal, number]: [boolean, number],
    options: number[],
    strike?: (option: number) => void,
  ): HTMLElement =>
    this.#follow(h("div"), () => {
      const gone = options.filter((it) =>
        this.knowledge.servers.withdrawals.has(isLocal, number, it),
      );
      if (strike) gone.forEach(strike);
      return (
        gone.length > 0 && note("warn", t("result.withdrawn", { names: namesOf(question, gone) }))
      );
    });

  /** Those whom a ballot names. The page may learn of one only after the member has chosen. */
  withdrawalsIn({ choices, local = [] }: Ballot, constituency: number): Child {
    const { form } = this.knowledge.servers.round.manifest;
    const own = localQuestions(form, constituency);
    return [
      choices.map((chosen, n) => this.withdrawals(form.questions[n]!, [false, n], chosen)),
      local.map((chosen, n) => this.withdrawals(own[n]!, [true, n], chosen)),
    ];
  }

  /** Who says that the code is unused. One server may lie, so the member can then ask for `more`. */
  unused(more: (label: string) => Child): HTMLElement {
    return this.#follow(h("p", { class: "hint aside" }), () => {
      const { known, servers } = this.knowledge;
      if (!("isAgreed" in known)) return;
      if (!known.isAgreed) return [t("unused.one"), " ", more(t("unused.ask"))];
      return t("unused.many", { threshold: servers.round.threshold });
    });
  }

  /** Both times, to the second, and how far the servers may still move them. */
  smallPrint(): HTMLElement {
    return this.#follow(h("p", { class: "hint" }), () => {
      const { closeMs, closingMs } = this.knowledge.servers.cutoff;
      const atMs = closeMs + closingMs;
      const times = { close: moment(closeMs, "2-digit"), cutoff: moment(atMs, "2-digit") };
      const { manifest } = this.knowledge.servers.round;
      const [plannedMs, allowedMs] = [closeOf(manifest), manifest.times.auto_extend_ms ?? 0];
      if (manifest.chair && !this.knowledge.servers.cutoff.isBroughtForward) return;
      const mayExtend = allowedMs > 0 && closeMs <= plannedMs;
      return [
        closeMs < atMs && t("choose.times", times),
        mayExtend && [" ", t("choose.mayExtend", { cutoff: moment(plannedMs + allowedMs) })],
      ];
    });
  }

  /** Redraws those on the screen whose words have changed. A screen reader reads out every change. */
  update(): void {
    for (const [element, draw] of this.#live) {
      const drawn = h("div", {}, draw());
      if (!element.isConnected) this.#live.delete(element);
      else if (drawn.textContent !== element.textContent) fill(element, [...drawn.childNodes]);
    }
  }

  #follow(element: HTMLElement, draw: () => Child): HTMLElement {
    this.#live.set(element, draw);
    fill(element, draw());
    return element;
  }

  #isClosingEarly(): boolean {
    const { cutoff } = this.knowledge.servers;
    return cutoff.isBroughtForward && !cutoff.extendedToMs && this.#leftMs() > 0;
  }

  #leftMs(): number {
    const { cutoff, clock } = this.knowledge.servers;
    return cutoff.closeMs - clock.nowMs();
  }
}

function inWords(leftMs: number): string {
  if (leftMs >= MINUTE_MS) return t("left.time", { time: duration(leftMs) });
  return t(leftMs > 0 ? "left.seconds" : "left.none");
}
