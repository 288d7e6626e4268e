// A ballot in an outage that drops packets, in simulated time, with Chromium's limit on connections.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { lines } from "../../src/net/line.ts";
import { Servers } from "../../src/net/servers.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { FORM, credential, key, manifest, round } from "../support/pretend.ts";

const [TICK_MS, BACKUP_MS, MAX_CONNECTIONS] = [250, 250, 6];
const CLOSE_MS = manifest.times.close_ms!;
/** The seconds at which two versions of Linux send a connection's first packet. At the last they give up. */
const KERNELS = [
  [0, 1, 3, 7, 15, 31, 63, 127],
  [0, 1, 2, 3, 4, 5, 7, 11, 19, 35, 67, 131],
];

const submission = new SealedBallot(round, key, credential, blankBallot(FORM)).cast();

const OUTAGE_MS = 400_000;
const SERVERS = [...manifest.servers.keys()];
const TRIPLES = SERVERS.flatMap((a) =>
  SERVERS.slice(a + 1).flatMap((b) => SERVERS.slice(b + 1).map((c) => [a, b, c])),
);

/** Chromium's connections to one server. One whose request is cancelled goes on, and would serve another. */
class Pool {
  /** When it sent a packet while a request waited. Each would have reached the server, had the outage ended. */
  readonly packetsMs: number[] = [];
  #begunMs: number[] = [];
  #waiting = 0;

  constructor(private readonly triesS: number[]) {}

  connect(nowMs: number, cancelled: AbortSignal): Promise<never> {
    if (this.#begunMs.length < MAX_CONNECTIONS) this.#begunMs.push(nowMs);
    this.#waiting++;
    return new Promise(
      (_, fail) => (cancelled.onabort = () => (this.#waiting--, fail(cancelled.reason))),
    );
  }

  tick(nowMs: number): void {
    this.#begunMs = this.#begunMs.filter((ms) => nowMs - ms < 1000 * this.triesS.at(-1)!);
    while (this.#begunMs.length < Math.min(this.#waiting, MAX_CONNECTIONS))
      this.#begunMs.push(nowMs);
    const needsBackup = this.#begunMs.length === 1 && nowMs - this.#begunMs[0]! === BACKUP_MS;
    if (needsBackup) this.#begunMs.push(nowMs);
    const sendsPacket = this.#begunMs.some((ms) => this.triesS.includes((nowMs - ms) / 1000));
    if (sendsPacket && this.#waiting > 0) this.packetsMs.push(nowMs);
  }
}

/** Plays an outage that begins as a member casts, at the close. */
async function outage(t: TestContext, closingMs: number, triesS: number[]): Promise<Pool[]> {
  let nowMs = 0;
  const pools = SERVERS.map(() => new Pool(triesS));
  lines.clear();
  t.mock.reset();
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: CLOSE_MS });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Math, "random", () => 0.5);
  t.mock.method(globalThis, "fetch", (url: string, { signal }: RequestInit) =>
    pools[Number(/node(\d+)/.exec(url)![1])]!.connect(nowMs, signal!),
  );
  const times = { ...manifest.times, cutoff_ms: CLOSE_MS + closingMs };
  const servers = new Servers({ ...round, manifest: { ...manifest, times } }, 0);
  void servers.submit(submission);
  for (; nowMs < OUTAGE_MS; t.mock.timers.tick(TICK_MS)) {
    // The member keeps asking the servers why they wait.
    if (nowMs % 20_000 === 10_000) void servers.statuses();
    await new Promise(setImmediate);
    for (const pool of pools) pool.tick(nowMs);
    nowMs += TICK_MS;
  }
  // What the last tick has woken must not clear the timers of the next outage.
  await new Promise(setImmediate);
  return pools;
}

/** When packets went to any server but these, in order, and then the end of the outage. */
function packetsPast(pools: Pool[], liars: number[]): number[] {
  const sentMs = pools.flatMap((pool, server) => (liars.includes(server) ? [] : pool.packetsMs));
  return [...sentMs.sort((a, b) => a - b), OUTAGE_MS];
}

/** The longest that the ballot could wait after an outage of any length, with any of these sets of silent liars. */
async function longestWaitMs(t: TestContext, closingMs: number, liarSets: number[][]) {
  let longestMs = 0;
  for (const triesS of KERNELS) {
    const pools = await outage(t, closingMs, triesS);
    for (const liars of liarSets) {
      const sentMs = packetsPast(pools, liars);
      longestMs = Math.max(longestMs, ...sentMs.map((ms, n) => ms - (sentMs[n - 1] ?? 0)));
    }
  }
  t.diagnostic(`${longestMs} ms`);
  return longestMs;
}

test("after a silent outage of any length, a ballot gets past any three liars within the default period", async (t) => {
  assert.ok((await longestWaitMs(t, 10_000, TRIPLES)) <= 10_000);
});

test("after a silent outage of any length, a ballot reaches a server within 7 s in a meeting", async (t) => {
  assert.ok((await longestWaitMs(t, 5_000, [[]])) <= 7_000);
});

test("after a silent outage, a ballot gets past any three liars before the servers stop waiting for it", async (t) => {
  for (const closingMs of [2_000, 5_000, 10_000]) {
    for (const triesS of KERNELS) {
      const pools = await outage(t, closingMs, triesS);
      for (const liars of TRIPLES) {
        const sentMs = packetsPast(pools, liars);
        // The worst outage ends just after a packet. Pages get as long again, up to 30 s, or half a period if that is more.
        for (const [n, endMs] of sentMs.slice(0, -1).entries()) {
          const [waitMs, allowedMs] = [
            sentMs[n + 1]! - endMs,
            Math.max(Math.min(endMs, 30_000), closingMs / 2),
          ];
          assert.ok(
            waitMs <= allowedMs,
            `${waitMs} ms after an outage of ${endMs}, with G = ${closingMs}`,
          );
        }
      }
    }
  }
});
