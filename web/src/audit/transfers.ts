// The audit page's HTTP requests. The verifier's downloader says whom to ask for what, and judges the bytes.

import { ensure } from "../crypto/bytes.ts";
import { MAX_UNFINISHED, OK, type Unfinished, fetchUncompressed } from "../net/request.ts";
import type { TransferOrder, Transferred } from "./messages.ts";

/** The downloader hears this often how far a transfer has come. */
const REPORT_MS = 200;
/** A connection that has been silent for so long may be dead, and its node must be free to be asked again. */
export const SILENCE_MS = 30_000;
/** An empty file has no range that could be sent. */
const EMPTY = 416;
/** These are the same at every request, which a page of blocks is not. */
const RESUMABLE = /^\/v1\/(roll|blobs\/\w+)$/;
const LEAST_TO_RESUME = 16 << 10;

interface Node {
  url: string;
  unfinished: Unfinished;
  /** Its requests that have no answer yet. Each may add to `unfinished`. */
  unanswered: number;
}

class Transfer {
  readonly #stop = new AbortController();
  #silence: ReturnType<typeof setTimeout> | undefined;
  readonly chunks: Transferred["chunks"] = [];
  readonly ended: Promise<Transferred["state"]>;
  length = 0;

  constructor(
    readonly node: Node,
    readonly order: TransferOrder,
  ) {
    this.ended = this.#receive().finally(this.stop);
  }

  stop = () => {
    clearTimeout(this.#silence);
    this.#stop.abort();
  };

  #noteLife(): void {
    clearTimeout(this.#silence);
    this.#silence = setTimeout(this.stop, SILENCE_MS);
  }

  /** A connection that breaks is made again for as long as each brings more. */
  async #receive(): Promise<Transferred["state"]> {
    const { node, order } = this;
    while (node.unfinished.count + node.unanswered < MAX_UNFINISHED) {
      const had = this.length;
      try {
        return await this.#receiveRest();
      } catch {
        const isWorthIt = this.length - had >= LEAST_TO_RESUME && this.length < order.limit;
        if (!isWorthIt || this.#stop.signal.aborted || !RESUMABLE.test(order.path)) return "broken";
      }
    }
    return "declined";
  }

  async #receiveRest(): Promise<Transferred["state"]> {
    const { node, order, length: had } = this;
    const [start, end] = order.range ?? [0];
    const [from, { signal }] = [start + had, this.#stop];
    this.#noteLife();
    node.unanswered++;
    const asked = fetchUncompressed(node.url + order.path, { signal }, from, end);
    const response = await asked.finally(() => node.unanswered--);
    const mayBePacked = !response.isPlain && !!response.body;
    if (mayBePacked) node.unfinished.count++;
    if (response.status !== OK)
      return response.status === EMPTY && from === 0 ? "whole" : "declined";
    // A proxy may ignore the range, and send the whole file.
    const range = response.headers.get("content-range");
    if (from > 0 && !range?.startsWith(`bytes ${from}-`)) return "broken";
    const reader = response.body?.getReader();
    for (let chunk; (chunk = (await reader?.read())?.value); this.#noteLife()) {
      this.chunks.push(chunk);
      this.length += chunk.length;
      if (this.length > order.limit) return "too-long";
    }
    if (mayBePacked) node.unfinished.count--;
    // Firefox reports no error when the connection is closed in the middle of an answer.
    ensure(this.length - had >= announcedLength(response.headers), "the answer broke off");
    return "whole";
  }
}

/** How many bytes an answer says that it has, or 0. That of a compressed one is no guide. */
function announcedLength(headers: Headers): number {
  if ((headers.get("content-encoding") ?? "identity") !== "identity") return 0;
  const range = /^bytes (\d+)-(\d+)\//.exec(headers.get("content-range") ?? "");
  if (range) return Number(range[2]) - Number(range[1]) + 1;
  return Number(headers.get("content-length")) || 0;
}

export class Transfers {
  readonly #nodes: Node[];
  readonly #open = new Map<number, Transfer>();

  /** `unfinished` is what each node has left unfinished, here and in the other requests that share that list. */
  constructor(urls: string[], unfinished: Unfinished[] = []) {
    this.#nodes = urls.map((url, node) => ({
      url,
      unfinished: (unfinished[node] ??= { count: 0 }),
      unanswered: 0,
    }));
  }

  /** Begins a transfer unless it has begun, and says how it stands when it ends, or else in a moment. */
  async report(order: TransferOrder): Promise<Transferred> {
    const transfer = this.#open.get(order.id) ?? new Transfer(this.#nodes[order.node]!, order);
    this.#open.set(order.id, transfer);
    const moment = new Promise<"coming">((end) => setTimeout(end, REPORT_MS, "coming"));
    const state = await Promise.race([transfer.ended, moment]);
    const chunks = state === "whole" ? transfer.chunks.splice(0) : [];
    return { state, length: transfer.length, chunks };
  }

  close(id: number): void {
    this.#open.get(id)?.stop();
    this.#open.delete(id);
  }

  closeAll(): void {
    for (const id of this.#open.keys()) this.close(id);
  }
}
