// What a page tells the servers before its member casts, in simulated time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Reader } from "../../src/crypto/bytes.ts";
import { lines } from "../../src/net/line.ts";
import { Presence } from "../../src/net/presence.ts";
import { Servers } from "../../src/net/servers.ts";
import { credential, manifest, round } from "../support/pretend.ts";

const CLOSE_MS = manifest.times.close_ms!;
const [SMALL, LARGE] = [2_000, 2_001];
const TICK_MS = 50;

/** A page whose member asks the servers in the order of their numbers, so long before the close. */
function open(t: TestContext, members: number, leftMs: number, auto_extend_ms = 60_000) {
  const [events, document] = [new EventTarget(), { hidden: false }];
  const state = { isUncast: true, down: [] as number[] };
  /** Each request, as its time in seconds, its server and what it says. */
  const sent: string[] = [];
  const startMs = CLOSE_MS - leftMs;
  lines.clear();
  Object.assign(globalThis, { document, addEventListener: events.addEventListener.bind(events) });
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: startMs });
  t.mock.method(performance, "now", () => Date.now() - startMs);
  t.mock.method(Math, "random", () => 0.4);
  t.mock.method(globalThis, "fetch", async (url: string, { body, keepalive }: RequestInit) => {
    const [server, fields] = [Number(/node(\d+)/.exec(url)![1]), new Reader(body as Uint8Array)];
    const [, atMs, hasLeft] = [fields.u32(), Number(fields.u64()), fields.u8() === 1];
    const isTrue = atMs - Date.now() <= 1 && !!keepalive === hasLeft;
    sent.push(`${performance.now() / 1000} ${server} ${isTrue && (hasLeft ? "left" : "here")}`);
    if (state.down.includes(server)) throw new Error("refused");
    return new Response(null, { status: 204, headers: { "content-encoding": "identity" } });
  });
  const times = { ...manifest.times, auto_extend_ms };
  const servers = new Servers({ ...round, manifest: { ...manifest, members, times } }, 0);
  servers.clock.confirm();
  const presence = new Presence(servers, credential, () => state.isUncast);
  return {
    presence,
    servers,
    state,
    fire(event: string, hidden = false) {
      document.hidden = hidden;
      events.dispatchEvent(new Event(event));
    },
    /** Lets time pass, and returns what was sent since the last call. */
    async after(ms: number) {
      for (; ms > 0; ms -= TICK_MS) {
        await new Promise(setImmediate);
        t.mock.timers.tick(TICK_MS);
      }
      return sent.splice(0);
    },
  };
}

const each = (seconds: number, said: string, servers = [0, 1, 2, 3]) =>
  servers.map((server) => `${seconds} ${server} ${said}`);

test("the review's look-up carries the first presence, and the next goes where that has ended", async (t) => {
  const page = open(t, LARGE, 60_000);
  let carried: Uint8Array | undefined;
  void page.presence.review(async (presence) => {
    [carried, page.servers.first] = [presence, 2];
    await new Promise((answered) => setTimeout(answered, 1_200));
  });
  const fields = new Reader(carried!);
  assert.deepEqual([fields.u32(), Number(fields.u64()), fields.u8()], [7, Date.now(), 0]);
  assert.deepEqual(await page.after(11_000), ["5 2 here", "10 2 here"]);
});

test("a page that is hidden during that look-up says that it has left", async (t) => {
  const page = open(t, LARGE, 60_000);
  void page.presence.review(() => new Promise(() => {}));
  await page.after(1_000);
  page.fire("visibilitychange", true);
  assert.deepEqual(await page.after(6_000), each(1, "left"));
});

test("it carries none earlier than the last two hours", async (t) => {
  const page = open(t, LARGE, 3 * 3_600_000);
  await page.presence.review(async (presence) => assert.equal(presence, undefined));
  assert.deepEqual(await page.after(6_000), []);
});

test("on a large roll a page tells one server from the review on, every 5 s, until Cast", async (t) => {
  const page = open(t, LARGE, 60_000);
  page.presence.reach("ballot");
  assert.deepEqual(await page.after(1_000), []);
  page.presence.reach("review");
  assert.deepEqual(await page.after(11_000), ["1 0 here", "6 0 here", "11 0 here"]);
  page.state.isUncast = false;
  page.fire("pagehide");
  assert.deepEqual(await page.after(70_000), []);
});

test("the ballot goes where the presence has gone, if its first server fails during the review", async (t) => {
  const page = open(t, LARGE, 60_000);
  page.presence.reach("review");
  await page.after(1_000);
  page.state.down = [0, 1];
  assert.deepEqual(await page.after(8_000), ["5 0 here", "6 1 here", "8 2 here"]);
  assert.equal(page.servers.order()[0], 2);
});

test("on a small roll it tells T+1 from the ballot on, and replaces one that fails", async (t) => {
  const page = open(t, SMALL, 60_000);
  page.state.down = [1];
  page.presence.reach("ballot");
  const others = [0, 2, 3, 4];
  const wanted = [...each(0, "here"), ...each(1, "here", others), ...each(6, "here", others)];
  assert.deepEqual(await page.after(7_000), wanted);
});

test("a page that is hidden or closed says so at once, and is here again when it is back", async (t) => {
  const page = open(t, LARGE, 60_000);
  page.presence.reach("review");
  await page.after(1_000);
  page.fire("visibilitychange", true);
  assert.deepEqual(await page.after(20_000), each(1, "left"));
  page.fire("visibilitychange");
  assert.deepEqual(await page.after(1_000), ["21 0 here"]);
  page.fire("pagehide");
  assert.deepEqual(await page.after(20_000), each(22, "left"));
});

test("a page with nothing cast leaves just after the close, and says so until a server has heard", async (t) => {
  const page = open(t, LARGE, 2_000);
  page.presence.reach("review");
  await page.after(1_000);
  page.state.down = [...manifest.servers.keys()];
  const times = (await page.after(20_000)).map((line) => line.replace(/ \d/, ""));
  assert.deepEqual(
    [...new Set(times)],
    ["3 left", "4 left", "6 left", "10 left", "15 left", "20 left"],
  );
  page.state.down = [0, 1, 2];
  assert.equal((await page.after(60_000)).length, 4);
});

test("nothing is signed if servers may not wait, hours before the close, or by an unchecked clock", async (t) => {
  for (const [leftMs, allowanceMs, isChecked] of [
    [60_000, 0, true],
    [7_300_000, 60_000, true],
    [60_000, 60_000, false],
  ] as const) {
    t.mock.reset();
    const page = open(t, SMALL, leftMs, allowanceMs);
    if (!isChecked) page.servers.clock.forget();
    page.presence.reach("ballot");
    page.fire("pagehide");
    assert.deepEqual(await page.after(6_000), []);
  }
});

test("waiting moves the cutoff and not the close, and any other extension moves both", () => {
  const { cutoff } = new Servers(round, 0);
  const plannedMs = manifest.times.cutoff_ms;
  const show = (byMs: number) => {
    cutoff.follow(Array<number>(round.threshold).fill(plannedMs + byMs));
    return [cutoff.atMs - plannedMs, cutoff.closeMs - CLOSE_MS, cutoff.isWaiting];
  };
  assert.deepEqual(show(5_001), [5_001, 0, true]);
  assert.deepEqual(show(60_000), [60_000, 60_000, false]);
  assert.deepEqual(show(65_001), [65_001, 60_000, true]);
});

test("in a meeting a page is present from the earliest close that the chair could set", async (t) => {
  const page = open(t, LARGE, 10_800_000);
  const { round: shown } = page.servers;
  const times = { ...shown.manifest.times, open_ms: Date.now() };
  const series = { ...shown.manifest.series!, least_window_ms: 20_000 };
  shown.manifest = { ...shown.manifest, times, series };
  page.presence.reach("review");
  assert.deepEqual(await page.after(1_000), ["0 0 here"]);
});

test("a presence that ends with no ballot says so once", async (t) => {
  const page = open(t, LARGE, 60_000);
  page.presence.reach("review");
  await page.after(1_000);
  page.presence.end();
  page.presence.end();
  assert.deepEqual(await page.after(70_000), each(1, "left"));
});
