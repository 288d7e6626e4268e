// Reading something unsigned from the servers, and believing what T+1 of them say alike.

import { ensure } from "../crypto/bytes.ts";
import { OK, type Unfinished, json, request } from "./request.ts";
import type { Timing } from "./timing.ts";

/** A summary takes about a kilobyte for each constituency. */
const MOST_BYTES = 4 << 20;

/** The servers of a round or a register. */
export interface Panel {
  urls: string[];
  unfinished: Unfinished[];
  /** Every server once, in the order of asking. */
  order: number[];
  /** T+1. */
  threshold: number;
  timing: Timing;
}

/**
 * Reads `path` from T+1 servers, and from all if those fail, differ or are slow. It stops when T+1
 * answers have the same `gist`, and one of those is then `agreed`.
 */
export async function survey<T>(
  { urls, unfinished, order, threshold, timing }: Panel,
  path: string,
  gist: (answer: T) => string,
  withinMs: number,
) {
  const [unasked, over] = [[...order], new AbortController()];
  const heard: { answer: T; gist: string }[] = [];
  const read = async (server: number) => {
    const [url, limit] = [urls[server] + path, { mostBytes: MOST_BYTES }];
    const reply = await request(url, limit, timing.timeoutMs, over.signal, unfinished[server]);
    ensure(reply.status === OK, "no answer");
    const answer = json<T>(reply);
    return { answer, gist: gist(answer) };
  };
  const timers: ReturnType<typeof setTimeout>[] = [];
  const agreed = await new Promise<T | undefined>((end) => {
    let left = unasked.length;
    const askNew = (count = Infinity) =>
      unasked.splice(0, count).forEach((server) => void ask(server));
    const ask = async (server: number) => {
      const said = await read(server).catch(() => undefined);
      if (over.signal.aborted) return;
      if (said?.gist) heard.push(said);
      const alike = heard.filter((other) => other.gist === said?.gist).length;
      if (alike >= threshold) end(said!.answer);
      else if (--left === 0) end(undefined);
      else if (alike === 0 || alike < heard.length) askNew();
    };
    timers.push(
      setTimeout(() => askNew(), timing.silenceMs),
      setTimeout(() => end(undefined), withinMs),
    );
    askNew(threshold);
  });
  timers.forEach((timer) => clearTimeout(timer));
  over.abort();
  return { agreed, said: heard.map(({ answer }) => answer) };
}
