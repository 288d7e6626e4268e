// A page whose hedges only a silent server sets off, and never a slow host.

import { DELAY_MS, type Silence } from "./tap.ts";

/** The requests that a tap leaves unanswered, by their method and path. */
const SWALLOWED: Partial<Record<Silence, RegExp>> = {
  always: /./,
  "at the ballot": /submissions$/,
  "at the presence": /^POST /,
  "at the review": /v1.(?!opening)/,
};

/**
 * A script to run before a page's own. A timer that allows for the taps' delay then also waits for the answers that
 * are on their way. A shorter one fires as ever. Only the server at `origin` is ever silent.
 */
export const patience = (origin: string, silence?: Silence) => `{
  const [realFetch, realSet, realClear] = [fetch, setTimeout, clearTimeout];
  const swallowed = ${silence && SWALLOWED[silence]};
  const [coming, timers] = [new Set(), new Set()];
  globalThis.fetch = (url, options) => {
    const fetched = realFetch(url, options);
    const isSwallowed = url.startsWith("${origin}/") && swallowed?.test((options.method ?? "GET") + " " + url);
    if (!isSwallowed && !url.includes("after=")) {
      const read = fetched.then((response) => response.clone().arrayBuffer()).catch(() => {});
      const handled = read.then(() => new Promise((done) => realSet(done))).then(() => coming.delete(handled));
      coming.add(handled);
    }
    return fetched;
  };
  globalThis.setTimeout = (run, ms, ...values) => {
    const timer = realSet(async () => {
      if (ms > ${DELAY_MS}) await Promise.all(coming);
      if (timers.delete(timer)) run(...values);
    }, ms);
    timers.add(timer);
    return timer;
  };
  globalThis.clearTimeout = (timer) => (timers.delete(timer), realClear(timer));
}`;
