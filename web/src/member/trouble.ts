// Telling a member why the servers keep them waiting.
//
// It says what became of the page's own requests. It asks the servers only when the member does,
// since every waiting page would otherwise add to an overload.

import type { Reply } from "../net/delivery.ts";
import type { Servers } from "../net/servers.ts";
import { givenUp } from "../net/standstill.ts";
import { nodesOf } from "../protocol/api.ts";
import { type Trouble, troubleIn } from "../protocol/reports.ts";
import { type Child, button, fill, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { actions, working } from "./screen.ts";
import { t } from "./text.ts";

/** A wait this long is no longer usual. */
const USUAL_MS = 3_000;
const TICK_MS = 1_000;
const BUSY = 503;

export class TroubleNotice {
  readonly #said = h("div", { role: "status" });
  readonly #offer = h("div");
  readonly #startMs = performance.now();
  readonly #ticking = setInterval(() => this.#update(), TICK_MS);
  /** How each server's last request ended. */
  readonly #failures = new Map<number, "unreachable" | "busy" | "other">();
  #told: Trouble | "asking" | undefined;

  constructor(private readonly servers: Servers) {}

  /** Notes a request that ended with no outcome. */
  failed = ({ server, answer, tookMs }: Reply): void => {
    const wasCutOff = !answer && tookMs < this.servers.timing.timeoutMs;
    const how = wasCutOff ? "unreachable" : answer?.status === BUSY ? "busy" : "other";
    this.#failures.set(server, how);
  };

  /** The notice, in the present language. It keeps itself up to date. */
  draw(): Child {
    fill(this.#offer);
    this.#update();
    return [this.#said, this.#offer];
  }

  stop(): void {
    clearInterval(this.#ticking);
  }

  #update(): void {
    if (performance.now() - this.#startMs < USUAL_MS) return;
    const { extendedToMs, closeMs, isWaiting } = this.servers.cutoff;
    const said = h(
      "div",
      {},
      note("warn", t(`wait.${this.#cause()}`)),
      this.#told === "asking" ? working(t("news.asking")) : this.#told && this.#explain(this.#told),
      isWaiting
        ? note("calm", t("trouble.waiting"))
        : extendedToMs !== undefined &&
            note("calm", t("trouble.extended", { cutoff: moment(closeMs) })),
    );
    // A screen reader reads it out at every change.
    if (said.textContent !== this.#said.textContent) fill(this.#said, said);
    if (this.#offer.hasChildNodes()) return;
    fill(this.#offer, actions(button("plain", t("wait.ask"), () => void this.#ask())));
  }

  /** A browser does not tell a page why a connection failed, but it does say if it has no network. */
  #cause() {
    if (!navigator.onLine) return "offline";
    const failures = [...this.#failures.values()];
    const count = (how: string) => failures.filter((failure) => failure === how).length;
    const { threshold } = this.servers.round;
    if (count("unreachable") + count("busy") < threshold) return "slow";
    return count("unreachable") === failures.length ? "unreachable" : "busy";
  }

  async #ask(): Promise<void> {
    if (this.#told === "asking") return;
    this.#told = "asking";
    this.#update();
    const statuses = await this.servers.statuses();
    const isGivenUp = (await givenUp(this.servers, statuses)) === "round";
    this.#told = isGivenUp
      ? { kind: "givenUp", nodes: [] }
      : troubleIn(this.servers.round, statuses);
    this.#update();
  }

  #explain({ kind, nodes }: Trouble): Child {
    const all = nodesOf(this.servers.round.manifest);
    const names = nodes.map((node) => all[node]!.name).join(", ");
    return note("warn", t(`trouble.${kind}`), names && ` ${t("trouble.nodes", { names })}`);
  }
}
