// Telling the servers that a member has an uncast ballot, so that they miss the page if its network
// fails before the close. See "Presence" in docs/spec-clients.md.

import type { Credential } from "../protocol/credential.ts";
import { type Attendance, presentFrom, signPresence } from "../protocol/presence.ts";
import { request } from "./request.ts";
import type { Servers } from "./servers.ts";

const RENEW_MS = 5_000;
/** The longest that servers may wait. An outage that begins earlier than this has time to end. */
const LEAD_MS = 7_200_000;
const [FIRST_RETRY_MS, LEAST_PATIENCE_MS] = [1_000, 2_000];
/** The close and the clock may move at any time. */
const RECHECK_MS = 1_000;
const NO_CONTENT = 204;
const MAX_ANSWER_BYTES = 1 << 12;

export class Presence {
  /** The servers in the order of asking. One that fails goes to the back. */
  #queue: number[] | undefined;
  #said: Attendance | undefined;
  #saidAtMs = 0;
  /** When to say the same again, by `performance.now()`. */
  #repeatAtMs = Infinity;
  #retryMs = FIRST_RETRY_MS;
  #isUnloading = false;
  #hasEnded = false;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #listening = new AbortController();
  /** Pages that are open at the close must not all leave at once. */
  readonly #spread = Math.random();

  /** It falls silent for good once the ballot is no longer `isUncast`. A cast ballot speaks for itself. */
  constructor(
    private readonly servers: Servers,
    private readonly credential: Credential,
    private readonly isUncast: () => boolean,
  ) {}

  /** Notes that this screen is shown. */
  reach(screen: "ballot" | "review"): void {
    if (this.#queue || presentFrom(this.servers.round.manifest) !== screen) return;
    this.#queue = this.servers.order();
    const { signal } = this.#listening;
    addEventListener("visibilitychange", this.#step, { signal });
    addEventListener("pagehide", this.#unload, { signal });
    this.#step();
  }

  /** Runs the review's look-up. That carries the first presence if one is due, which saves a request. */
  async review(lookUp: (presence?: Uint8Array) => Promise<void>): Promise<void> {
    const { clock, round } = this.servers;
    const isFirst = !this.#queue && presentFrom(round.manifest) === "review";
    if (!isFirst || !clock.isChecked || !this.#outlook().isHere) {
      await lookUp();
      return this.reach("review");
    }
    const [beganMs, body] = [performance.now(), this.#sign("here")];
    const atMs = this.#saidAtMs;
    this.reach("review");
    await lookUp(body);
    this.#queue = this.servers.order();
    if (this.#saidAtMs === atMs) this.#repeatAtMs = beganMs + RENEW_MS;
    this.#step();
  }

  /** Says once that the member has left, unless that is known. No later presence of theirs can be overtaken by it. */
  end(): void {
    this.#hasEnded = true;
    if (this.#said === "here") void this.#say("left");
  }

  #unload = (): void => {
    this.#isUnloading = true;
    this.#step();
  };

  /** Whether the page should now say that it is here, and for how long that may last. */
  #outlook() {
    const { clock, cutoff, round } = this.servers;
    const untilCloseMs = cutoff.closeMs - clock.nowMs();
    const untilLeavingMs = untilCloseMs + (this.#spread * cutoff.closingMs) / 4;
    const { chair, series, times } = round.manifest;
    // A page that is cut off does not hear a chair's close, so it goes by the earliest that could be set.
    const earliestMs = series ? times.open_ms + series.least_window_ms : chair?.from_ms;
    const untilEarliestMs = (earliestMs ?? cutoff.closeMs) - clock.nowMs();
    const isInView = !document.hidden && !this.#isUnloading;
    const isHere = isInView && untilLeavingMs > 0 && untilEarliestMs <= LEAD_MS;
    return { isHere, untilLeavingMs };
  }

  #step = (): void => {
    clearTimeout(this.#timer);
    if (this.#hasEnded || !this.isUncast()) return this.#listening.abort();
    const [{ clock }, { isHere, untilLeavingMs }] = [this.servers, this.#outlook()];
    const attendance = isHere ? "here" : "left";
    const isNews = attendance !== (this.#said ?? "left");
    // A presence that a fast clock has dated could be kept, and shown at the close.
    if (clock.isChecked && (isNews || performance.now() >= this.#repeatAtMs))
      void this.#say(attendance);
    const waitsMs = [this.#repeatAtMs - performance.now(), untilLeavingMs];
    const waitMs = Math.min(RECHECK_MS, ...waitsMs.filter((ms) => ms > 0));
    this.#timer = setTimeout(this.#step, waitMs);
  };

  /** Notes that this is being said, and is not to be repeated until that has ended. */
  #sign(attendance: Attendance): Uint8Array {
    const atMs = Math.max(Math.floor(this.servers.clock.nowMs()), this.#saidAtMs + 1);
    [this.#said, this.#saidAtMs, this.#repeatAtMs] = [attendance, atMs, Infinity];
    return signPresence(this.credential, atMs, attendance);
  }

  async #say(attendance: Attendance): Promise<void> {
    const { round } = this.servers;
    const [isHere, beganMs] = [attendance === "here", performance.now()];
    const body = this.#sign(attendance);
    const atMs = this.#saidAtMs;
    // A liar who swallows "left" would have the servers wait for nobody.
    const isForOne = isHere && presentFrom(round.manifest) === "review";
    const asked = this.#queue!.slice(0, isForOne ? 1 : round.threshold);
    const answered = await Promise.all(asked.map((server) => this.#send(server, body, isHere)));
    const failed = asked.filter((_, n) => !answered[n]);
    this.#queue = [...this.#queue!.filter((server) => !failed.includes(server)), ...failed];
    // The ballot must not pay again to learn what this has learnt.
    if (failed.includes(this.servers.order()[0]!)) this.servers.first = this.#queue[0]!;
    if (this.#saidAtMs !== atMs) return;

    if (failed.length === 0 || (!isHere && answered.includes(true))) {
      this.#retryMs = FIRST_RETRY_MS;
      if (isHere) this.#repeatAtMs = beganMs + RENEW_MS;
    } else {
      this.#repeatAtMs = beganMs + this.#retryMs;
      this.#retryMs = Math.min(2 * this.#retryMs, RENEW_MS);
    }
    this.#step();
  }

  /** Returns whether the server took it. */
  async #send(server: number, body: Uint8Array, hasSequel: boolean): Promise<boolean> {
    const { round, unfinished } = this.servers;
    const url = `${round.manifest.servers[server]!.url}/v1/presence${hasSequel ? "?keep" : ""}`;
    const asked = { body, mostBytes: MAX_ANSWER_BYTES, outlivesPage: !hasSequel };
    const patienceMs = Math.max(LEAST_PATIENCE_MS, this.#retryMs);
    const answer = request(url, asked, patienceMs, undefined, unfinished[server]);
    return (await answer.catch(() => undefined))?.status === NO_CONTENT;
  }
}
