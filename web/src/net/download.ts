// Fetching the rest of a long file that is known by its hash: "A long manifest" in web/README.md.
//
// A crowd shares each server's rate, so a page that took the file from several would slow everyone. But one server may
// lie or drip, and only the whole file shows that. So the page stays with one, and now and then samples another.

import { concat } from "../crypto/bytes.ts";
import { type Answer, OK, type Request } from "./request.ts";
import type { Timing } from "./timing.ts";

/** A node sends a crowd this much each in turn. A page asks for no more until it has found a server. */
export const PIECE_BYTES = 16 << 10;
const SAMPLE_BYTES = 2 * PIECE_BYTES;
/** Turns at a crowded node differ by two or three times. A page that left for less would waste what it has. */
const FASTER = 4;
const LONGEST_PAUSE_MS = 60_000;

export interface LongFile<T> {
  /** Every server once, in the order of asking. */
  order: number[];
  mostBytes: number;
  send: (server: number, asked: Request, cancelled: AbortSignal) => Promise<Answer>;
  /** Throws unless this is the file. */
  read: (bytes: Uint8Array) => Promise<T>;
}

/** What one server has sent. Two servers' bytes are never joined, or a false file would have no author. */
class Source {
  parts: Uint8Array[] = [];
  length = 0;
  isBusy = false;

  constructor(readonly server: number) {}

  add(bytes: Uint8Array): void {
    this.parts.push(bytes);
    this.length += bytes.length;
  }

  clear(): void {
    [this.parts, this.length] = [[], 0];
  }
}

/** How a request has ended. After "more" or "broken", its server's bytes may yet become the file. */
type Ending = "more" | "broken" | "over";

export class Download<T> {
  readonly #over = new AbortController();
  #outcome: T | undefined;
  /** The requests whose bytes have begun and not ended. */
  #flowing = 0;
  /** All that the servers which the page stays with have sent. */
  #followedBytes = 0;
  /** When the latest sample began, or else the download, and that sum then. */
  #mark = { atMs: performance.now(), bytes: 0 };

  constructor(
    private readonly file: LongFile<T>,
    private readonly timing: Timing,
  ) {}

  /** The file, of which `server` has given the first `piece`, or nothing if it is `stopped` first. */
  async finish(server: number, piece: Uint8Array, stopped?: AbortSignal): Promise<T | undefined> {
    if (stopped?.aborted) return undefined;
    const stop = () => this.#over.abort();
    stopped?.addEventListener("abort", stop);
    const first = new Source(server);
    first.add(piece);
    const others = this.file.order.filter((other) => other !== server);
    void this.#use(first, () => this.#follow(first));
    await this.#sampleInTurn([...others.map((other) => new Source(other)), first]);
    stopped?.removeEventListener("abort", stop);
    return this.#outcome;
  }

  /** While any bytes flow, each pause between samples is twice the last. */
  async #sampleInTurn(queue: Source[]): Promise<void> {
    let pauseMs = this.timing.silenceMs;
    while (await this.#pause(this.timing.silenceMs)) {
      if (this.#flowing > 0) {
        if (performance.now() < this.#mark.atMs + pauseMs) continue;
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
      }
      const next = queue.find((source) => !source.isBusy);
      if (!next) continue;
      queue.push(...queue.splice(queue.indexOf(next), 1));
      void this.#use(next, () => this.#sample(next));
    }
  }

  /** Stays with this server too, if it is far faster than the others together have been since the sample before. */
  async #sample(source: Source): Promise<void> {
    const [before, beganMs] = [this.#mark, performance.now()];
    this.#mark = { atMs: beganMs, bytes: this.#followedBytes };
    if ((await this.#pull(source, source.length + SAMPLE_BYTES)) !== "more") return;
    const nowMs = performance.now();
    // Their next piece may be just about to come.
    const othersRate = (this.#followedBytes - before.bytes + PIECE_BYTES) / (nowMs - before.atMs);
    if (FASTER * othersRate * (nowMs - beganMs) < SAMPLE_BYTES) await this.#follow(source);
  }

  /** Asks for all the rest, and goes on from wherever that breaks off. */
  async #follow(source: Source): Promise<void> {
    const { shortestPauseMs, longestPauseMs } = this.timing;
    for (let had = source.length; (await this.#pull(source)) === "broken"; had = source.length) {
      const isFruitful = source.length >= had + SAMPLE_BYTES;
      const pauseMs = shortestPauseMs + Math.random() * (longestPauseMs - shortestPauseMs);
      if (!(await this.#pause(isFruitful ? 0 : pauseMs))) return;
    }
  }

  async #pull(source: Source, end?: number): Promise<Ending> {
    const { mostBytes, send, read } = this.file;
    let hasBegun = false;
    const onFile = (isPart: boolean) => {
      hasBegun = true;
      this.#flowing++;
      // A proxy may ignore the range.
      if (!isPart) source.clear();
      return (bytes: Uint8Array) => {
        source.add(bytes);
        if (end === undefined) this.#followedBytes += bytes.length;
        if (source.length > mostBytes) throw new Error("the file is too long");
      };
    };
    const asked = { mostBytes, range: { from: source.length, end }, onFile };
    const answer = await send(source.server, asked, this.#over.signal).catch(() => undefined);
    if (hasBegun) this.#flowing--;
    if (answer?.status === OK) {
      const file = await read(concat(...source.parts)).catch(() => undefined);
      this.#outcome ??= file;
      if (this.#outcome !== undefined) this.#over.abort();
      else if (source.length === end) return "more";
    } else if (source.length <= mostBytes && (!answer || answer.status >= 500)) return "broken";
    source.clear();
    return "over";
  }

  async #use(source: Source, work: () => Promise<void>): Promise<void> {
    source.isBusy = true;
    await work();
    source.isBusy = false;
  }

  /** Returns false, and at once, if the download is over. */
  async #pause(ms: number): Promise<boolean> {
    const { signal } = this.#over;
    if (signal.aborted) return false;
    await new Promise<void>((woken) => {
      const wake = () => {
        clearTimeout(timer);
        signal.removeEventListener("abort", wake);
        woken();
      };
      const timer = setTimeout(wake, ms);
      signal.addEventListener("abort", wake);
    });
    return !signal.aborted;
  }
}
