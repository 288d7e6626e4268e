// Keeps a page from using up its connections to a node whose packets are being dropped.
//
// A browser makes six connections to a host. Chromium goes on with one whose request was cancelled,
// for two minutes and with pauses that double. With six of those, no request sends a packet.

/** Chromium makes the sixth by itself, beside the first that has had no answer for 250 ms. */
const MAX_CONNECTIONS = 5;
/** Linux gives a connection up after this long, and other systems sooner. */
const CONNECTING_MS = 132_000;
/** A request with no answer for this long may have been dropped. */
const SILENT_MS = 1_000;
/** Three connections are spent on finding a node silent. At this pace, the other three last until those are given up. */
const PROBE_MS = 40_000;
const [FIRST_TURN_MS, SHORTEST_PROBE_MS] = [7_000, 4_000];

/** By origin. All of a page's requests share the browser's connections, and so they share these. */
export const lines = new Map<string, Line>();

export function lineTo(url: string): Line {
  const origin = url.split("/", 3).join("/");
  const line = lines.get(origin) ?? new Line(lines.size);
  lines.set(origin, line);
  return line;
}

/** The way to one node. */
class Line {
  /** The requests since its last answer, oldest first, but for those that were refused or reset. Open ones have their `url`. */
  #unanswered: { sentMs: number; url: string }[] = [];
  /** While it is silent, when the page first found any node so. */
  #silentSinceMs: number | undefined;
  #probing: Promise<unknown> | undefined;

  constructor(private readonly place: number) {}

  /** Notes a request, and how it ends. */
  async carry<T>(url: string, response: Promise<T>, dropped: AbortSignal): Promise<T> {
    const own = { sentMs: performance.now(), url };
    this.#unanswered.push(own);
    try {
      const answer = await response;
      [this.#unanswered, this.#silentSinceMs] = [[], undefined];
      return answer;
    } catch (error) {
      own.url = "";
      if (!dropped.aborted) this.#unanswered = this.#unanswered.filter((other) => other !== own);
      throw error;
    }
  }

  /** If the node is silent, the one probe for whose end a request for `url` must wait. */
  probeIfSilent(url: string, probe: (timeoutMs: number) => Promise<unknown>) {
    const nowMs = performance.now();
    const used = this.#unanswered.filter(({ sentMs }) => nowMs - sentMs < CONNECTING_MS);
    this.#unanswered = used;
    const overdue = used.filter(({ sentMs }) => nowMs - sentMs >= SILENT_MS);
    // One such request may be held on purpose, so it holds up only its own repeats.
    if (overdue.length < 2 && overdue[0]?.url !== url) return undefined;
    // A new connection sends most of its packets in its first seconds, so the nodes take even turns.
    const sinceMs = Math.min(...[...lines.values()].map((line) => line.#silentSinceMs ?? nowMs));
    this.#silentSinceMs = sinceMs;
    const turnMs = sinceMs + FIRST_TURN_MS + (PROBE_MS * this.place) / lines.size;
    const turns = Math.ceil((nowMs + SHORTEST_PROBE_MS - turnMs) / PROBE_MS);
    // The next probe needs a connection beside this one's.
    const freedMs = (used.at(1 - MAX_CONNECTIONS)?.sentMs ?? -Infinity) + CONNECTING_MS;
    const timeoutMs = Math.max(turnMs + turns * PROBE_MS, freedMs) - nowMs;
    return (this.#probing ??= probe(timeoutMs).finally(() => (this.#probing = undefined)));
  }
}
