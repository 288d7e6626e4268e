// Keeps a page from using up its connections to a node whose packets are being dropped.
//
// A browser makes six connections to a host. Chromium goes on with one whose request was cancelled,
// for two minutes and with pauses that double. With six of those, no request sends a packet.

/** Chromium makes the sixth by itself, beside the first that has had no answer for 250 ms. */
const MAX_CONNECTIONS = 5;
/** Linux gives a connection up after this long, and other systems sooner. */
const CONNECTING_MS = 132_000;
/** A node is silent once so many requests have had no answer for so long. Two for one ballot may be open. */
const [SILENT_REQUESTS, SILENT_MS] = [2, 1_000];
const SHORTEST_PROBE_MS = 16_000;
/** The fractional parts of its multiples lie evenly between 0 and 1, however many there are. */
const GOLDEN_RATIO = 1.618;

/** By origin. All of a page's requests share the browser's connections, and so they share these. */
export const lines = new Map<string, Line>();

export function lineTo(url: string): Line {
  const origin = url.split("/", 3).join("/");
  const line = lines.get(origin) ?? new Line((lines.size * GOLDEN_RATIO) % 1);
  lines.set(origin, line);
  return line;
}

/** The way to one node. */
class Line {
  /** The least time that the head of an answer has taken. The round trip is no longer. */
  quickestMs = Infinity;
  /** The requests since its last answer, oldest first, but for those that were refused or reset. */
  #unanswered: { sentMs: number }[] = [];
  #probing: Promise<unknown> | undefined;

  /** `phase` is from 0 to 1, and keeps the nodes from being probed in step. */
  constructor(private readonly phase: number) {}

  /** Notes a request, and how it ends. */
  async carry<T>(response: Promise<T>, dropped: AbortSignal): Promise<T> {
    const own = { sentMs: performance.now() };
    this.#unanswered.push(own);
    try {
      const answer = await response;
      this.#unanswered = [];
      this.quickestMs = Math.min(this.quickestMs, Math.floor(performance.now() - own.sentMs));
      return answer;
    } catch (error) {
      if (!dropped.aborted) this.#unanswered = this.#unanswered.filter((other) => other !== own);
      throw error;
    }
  }

  /** If the node is silent, the one probe for whose answer all requests must wait. */
  probeIfSilent(probe: (timeoutMs: number) => Promise<unknown>): Promise<unknown> | undefined {
    const nowMs = performance.now();
    const used = this.#unanswered.filter(({ sentMs }) => nowMs - sentMs < CONNECTING_MS);
    this.#unanswered = used;
    const overdue = used.filter(({ sentMs }) => nowMs - sentMs >= SILENT_MS);
    if (overdue.length < SILENT_REQUESTS) return undefined;
    // The connections that are left must last until the oldest is given up.
    const leftMs = used[0]!.sentMs + CONNECTING_MS - nowMs;
    const free = MAX_CONNECTIONS - used.length;
    const shareMs = free > 1 ? (leftMs / free) * (0.5 + this.phase) : leftMs;
    const timeoutMs = Math.max(SHORTEST_PROBE_MS, shareMs);
    return (this.#probing ??= probe(timeoutMs).finally(() => (this.#probing = undefined)));
  }
}
