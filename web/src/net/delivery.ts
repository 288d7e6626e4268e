// Making the requests of a schedule, until one of them gives an outcome.

import { attempt } from "../crypto/bytes.ts";
import type { Answer } from "./request.ts";
import { RANDOM_RANGE, type Schedule, type Turn } from "./schedule.ts";

/** A request that has ended. */
export interface Reply {
  server: number;
  /** Absent if the connection was refused or reset, or the request timed out. */
  answer: Answer | undefined;
  tookMs: number;
}

/** Counts an answer as a refusal, and returns whether T+1 servers have given this reason. */
export type Refuse = (reason: string) => boolean;

export interface Errand<T> {
  send(server: number, cancelled: AbortSignal): Promise<Answer>;
  /** Returns the outcome, if this answer gives one. It may throw on a bad answer. */
  judge(reply: Reply & { answer: Answer }, refuse: Refuse): T | undefined;
  /** How far off the close is, or Infinity if there is no hurry. */
  closeInMs(): number;
  /** Hears of each request that ended with no outcome. */
  failed?: ((reply: Reply) => void) | undefined;
}

const random = () => Math.floor(Math.random() * RANDOM_RANGE);

/** A hidden tab's timers fire only this often. */
const HIDDEN_TIMER_MS = 1_000;

/** In a hidden tab, Chromium runs a timer only once a minute if a chain of timers has set it. */
function leaveChainOfTimers(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(0);
  return new Promise((left) => (port1.onmessage = left)).finally(() => port1.close());
}

/** The first outcome, or nothing if it is `stopped` before there is one. */
export async function deliver<T>(
  schedule: Schedule,
  errand: Errand<T>,
  stopped?: AbortSignal,
): Promise<T | undefined> {
  const startMs = performance.now();
  const ageMs = () => Math.floor(performance.now() - startMs);
  const open = new Map<number | undefined, AbortController>();
  const ended: [request: number, reply: Reply][] = [];
  let wake = () => {};
  stopped?.addEventListener("abort", () => wake());

  async function ask({ number, server, replaces }: Turn): Promise<void> {
    const [sentMs, request] = [ageMs(), new AbortController()];
    open.get(replaces)?.abort();
    open.set(number, request);
    const answer = await errand.send(server, request.signal).catch(() => undefined);
    open.delete(number);
    if (request.signal.aborted) return;
    ended.push([number, { server, answer, tookMs: ageMs() - sentMs }]);
    wake();
  }

  function hear(request: number, reply: Reply): T | undefined {
    const { answer } = reply;
    const refuse = (reason: string) => schedule.refuse(ageMs(), request, reason);
    const outcome = answer && attempt(() => errand.judge({ ...reply, answer }, refuse));
    schedule.end(request);
    if (outcome === undefined) errand.failed?.(reply);
    return outcome;
  }

  let outcome: T | undefined;
  while (outcome === undefined && !stopped?.aborted) {
    schedule.closeMs = ageMs() + errand.closeInMs();
    schedule.lateMs = globalThis.document?.hidden ? HIDDEN_TIMER_MS : 0;
    for (const turn of schedule.poll(ageMs(), random)) void ask(turn);
    if (ended.length === 0) {
      let timer;
      await new Promise<void>((woken) => {
        wake = woken;
        timer = setTimeout(woken, schedule.wakeMs - ageMs());
      });
      clearTimeout(timer);
      if (globalThis.document?.hidden) await leaveChainOfTimers();
    }
    const first = ended.shift();
    if (first && !stopped?.aborted) outcome = hear(...first);
  }
  for (const request of open.values()) request.abort();
  return outcome;
}
