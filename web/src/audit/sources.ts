// Which node to download from, and when to try another. The verifier judges the bytes, so a node can cost only time.

import { ensure } from "../crypto/bytes.ts";
import { MAX_UNFINISHED, OK, type Unfinished, fetchUncompressed } from "../net/request.ts";
import type { Download, Got, Progress } from "./messages.ts";

export const TIMING = {
  /** How often a download is looked at. It doubles each time that every node has been tried. */
  tickMs: 2000,
  longestTickMs: 32_000,
  /** A download that will have taken this many ticks must race another node. */
  slowTicks: 5,
  /** The one try at a file that is not needed. */
  glanceMs: 10_000,
  /** What a failure adds to a node's record. */
  penaltyMs: 10_000,
};

/** An empty file has no range that could be sent. */
const EMPTY = 416;

/** These are the same at every request, which a page of blocks is not. */
const RESUMABLE = /\/v1\/(roll|blobs\/\w+)$/;
const LEAST_TO_RESUME = 16 << 10;

/** A node that did not sign for a blob may have to fetch it first. */
const NON_HOLDER_HANDICAP = 4;

class Transfer {
  readonly startMs = performance.now();
  readonly #stop = new AbortController();
  readonly chunks: Got["chunks"] = [];
  readonly ended: Promise<this>;
  isWhole = false;
  length = 0;
  #lengthAtTick = 0;
  ticks = 0;
  /** How many more it needs, at the pace of the last. */
  ticksLeft = Infinity;
  /** It need not race again before this tick, unless it stalls. */
  restsUntil = 0;
  /** The tick by which it must have ended, going by the pace at which it won its races. */
  dueBy = Infinity;

  constructor(
    readonly node: number,
    url: string,
    readonly limit: number,
    readonly unfinished: Unfinished,
  ) {
    const end = () => this;
    this.ended = this.#receive(url).then(end, end);
  }

  stop = () => this.#stop.abort();

  /** A liar can be quick in races alone. So the pace of a transfer that is overdue counts for nothing. */
  get promisedTicks(): number {
    return this.ticks > this.dueBy ? Infinity : this.ticksLeft;
  }

  tick(): void {
    const gained = this.length - this.#lengthAtTick;
    this.ticksLeft = gained > 0 ? (this.limit - this.length) / gained : Infinity;
    this.#lengthAtTick = this.length;
    this.ticks++;
  }

  /** A connection that breaks is made again for as long as each brings more. All bytes come from the one node. */
  async #receive(url: string): Promise<void> {
    for (;;) {
      const from = this.length;
      try {
        return await this.#receiveRest(url);
      } catch (error) {
        const isWorthIt = this.length - from >= LEAST_TO_RESUME && this.length < this.limit;
        const mayAsk = !this.#stop.signal.aborted && this.unfinished.count < MAX_UNFINISHED;
        if (!isWorthIt || !mayAsk || !RESUMABLE.test(url)) throw error;
      }
    }
  }

  async #receiveRest(url: string): Promise<void> {
    const from = this.length;
    const response = await fetchUncompressed(url, { signal: this.#stop.signal }, from);
    const mayBePacked = !response.isPlain && !!response.body;
    if (mayBePacked) this.unfinished.count++;
    this.isWhole = response.status === EMPTY && from === 0;
    if (response.status !== OK) return this.stop();
    // A proxy may ignore the range, and send the whole file.
    const range = response.headers.get("content-range");
    if (from > 0 && !range?.startsWith(`bytes ${from}-`)) return this.stop();
    const reader = response.body?.getReader();
    for (let chunk; (chunk = (await reader?.read())?.value);) {
      this.chunks.push(chunk);
      this.length += chunk.length;
      if (this.length > this.limit) return this.stop();
    }
    if (mayBePacked) this.unfinished.count--;
    // Firefox reports no error when the connection is closed in the middle of an answer.
    ensure(this.length - from >= announcedLength(response.headers), "the answer broke off");
    this.isWhole = true;
  }
}

/** How many bytes an answer says that it has, or 0. That of a compressed one is no guide. */
function announcedLength(headers: Headers): number {
  if ((headers.get("content-encoding") ?? "identity") !== "identity") return 0;
  const range = /^bytes (\d+)-(\d+)\//.exec(headers.get("content-range") ?? "");
  if (range) return Number(range[2]) - Number(range[1]) + 1;
  return Number(headers.get("content-length")) || 0;
}

export class Sources {
  /** For each node, its downloads under way, and the time and bytes of its recent ones. */
  readonly #records: { open: number; ms: number; bytes: number }[];
  readonly #stuck = new Set<Download>();
  readonly #transfers = new Set<Transfer>();
  #isStopped = false;

  constructor(
    readonly urls: string[],
    readonly tell: (news: Progress) => void,
    readonly timing = TIMING,
    /** For each node, what it has left unfinished here and in the other requests that share this list. */
    readonly unfinished: Unfinished[] = [],
  ) {
    // Untried nodes come first, in an order that differs from one reader to the next.
    this.#records = urls.map(() => ({ open: 0, ms: Math.random() * 1e-9, bytes: 1 }));
  }

  /** Has a node asked after all those that have not failed. */
  passOver(node: number): void {
    Object.assign(this.#records[node]!, { ms: this.timing.penaltyMs, bytes: 1 });
  }

  /** Ends every download. */
  stop(): void {
    this.#isStopped = true;
    for (const transfer of this.#transfers) transfer.stop();
  }

  async download(wanted: Download): Promise<Got | undefined> {
    const open = new Set<Transfer>();
    try {
      return await (wanted.is_needed ? this.#insist(wanted, open) : this.#glance(wanted, open));
    } finally {
      for (const transfer of open) this.#close(transfer, open);
      if (this.#stuck.delete(wanted))
        this.tell({ news: "waiting", isWaiting: this.#stuck.size > 0 });
    }
  }

  async #glance(wanted: Download, open: Set<Transfer>): Promise<Got | undefined> {
    const nodes = wanted.nodes.filter(this.#mayAsk);
    if (nodes.length === 0) return;
    this.#begin(wanted, nodes, open);
    const ended = await firstToEnd(open, this.timing.glanceMs);
    // An answer that is too long is the node's own doing, so the verifier hears of it.
    return ended && (ended.isWhole || ended.length > wanted.limit) ? ended : undefined;
  }

  /** Never gives up: a connection may come back, and the reader can stop at any time. */
  async #insist(wanted: Download, open: Set<Transfer>): Promise<Got | undefined> {
    let [untried, tickMs] = [[...wanted.nodes], this.timing.tickMs];
    for (let needsAnother = true; !this.#isStopped;) {
      untried = untried.filter(this.#mayAsk);
      if (needsAnother && untried.length > 0) {
        this.#begin(wanted, untried, open);
      } else if (needsAnother) {
        untried = wanted.nodes.filter((node) => ![...open].some((other) => other.node === node));
        tickMs = Math.min(2 * tickMs, this.timing.longestTickMs);
        if ([...open].every(({ ticksLeft }) => ticksLeft === Infinity)) {
          this.#stuck.add(wanted);
          this.tell({ news: "waiting", isWaiting: true });
        }
      }
      const ended = await firstToEnd(open, tickMs);
      if (ended?.isWhole) return ended;
      if (ended) this.#close(ended, open);
      needsAnother = ended !== undefined || this.#judge(open);
    }
  }

  #unfinishedOf = (node: number) => (this.unfinished[node] ??= { count: 0 });

  #mayAsk = (node: number) => this.#unfinishedOf(node).count < MAX_UNFINISHED;

  /** Keeps the transfer that will end first, and says whether it should race another. */
  #judge(open: Set<Transfer>): boolean {
    for (const transfer of open) transfer.tick();
    // Of two that are silent, the newer stays.
    const newestFirst = [...open].reverse();
    const least = Math.min(...newestFirst.map(({ promisedTicks }) => promisedTicks));
    const best = newestFirst.find(({ promisedTicks }) => promisedTicks === least);
    if (!best) return true;
    // The reader's own connection may have paused or slowed. So the furthest stays while it is silent or overdue.
    const furthest = newestFirst.reduce((a, b) => (b.length > a.length ? b : a));
    const spare = furthest.promisedTicks === Infinity && furthest.length > best.length && furthest;
    const losers = newestFirst.filter((other) => other !== best && other !== spare);
    // On a slow connection every node is slow, and racing only takes from it. So each win earns a longer rest.
    if (losers.length > 0) {
      best.restsUntil = 2 * best.ticks;
      best.dueBy = Math.min(best.dueBy, best.ticks + 2 * least);
    }
    for (const loser of losers) this.#close(loser, open);
    const isSlow = best.ticks + best.ticksLeft > this.timing.slowTicks;
    return least === Infinity || (isSlow && best.ticks >= best.restsUntil);
  }

  /** Asks the node of `untried` that has been quickest, and takes it off that list. */
  #begin({ path, limit, holders }: Download, untried: number[], open: Set<Transfer>): void {
    const slowness = (node: number) => {
      const { open, ms, bytes } = this.#records[node]!;
      return (((open + 1) * ms) / bytes) * (holders.includes(node) ? 1 : NON_HOLDER_HANDICAP);
    };
    // A node's first download says nothing until it ends, so it is not given a second meanwhile.
    const isOnTrial = (node: number) =>
      this.#records[node]!.bytes === 1 && this.#records[node]!.open > 0;
    untried.sort(
      (a, b) => Number(isOnTrial(a)) - Number(isOnTrial(b)) || slowness(a) - slowness(b),
    );
    const node = untried.shift()!;
    this.#records[node]!.open++;
    const transfer = new Transfer(node, this.urls[node] + path, limit, this.#unfinishedOf(node));
    open.add(transfer);
    this.#transfers.add(transfer);
  }

  #close(transfer: Transfer, open: Set<Transfer>): void {
    transfer.stop();
    open.delete(transfer);
    this.#transfers.delete(transfer);
    const record = this.#records[transfer.node]!;
    const tookMs = performance.now() - transfer.startMs;
    record.open--;
    record.ms = record.ms / 2 + tookMs + (transfer.isWhole ? 0 : this.timing.penaltyMs);
    record.bytes = record.bytes / 2 + 1 + (transfer.isWhole ? transfer.length : 0);
  }
}

/** `undefined` if none ends within so long. */
async function firstToEnd(open: Set<Transfer>, ms: number): Promise<Transfer | undefined> {
  let timer;
  const late = new Promise<undefined>((end) => (timer = setTimeout(end, ms)));
  const first = await Promise.race([late, ...[...open].map(({ ended }) => ended)]);
  clearTimeout(timer);
  return first;
}
