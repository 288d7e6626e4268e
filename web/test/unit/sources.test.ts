// The audit page's downloads, from nodes that stall, drip or refuse.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Progress } from "../../src/audit/messages.ts";
import { Sources, TIMING } from "../../src/audit/sources.ts";
import { concat } from "../../src/crypto/bytes.ts";

const [NODES, LENGTH, STEP_MS] = [5, 100_000, 100];

/** The bytes that a node sends in each step of the clock, given how many it has sent. Below 0, it refuses. */
type Pace = (sent: number) => number;

const [quick, silent, refusing]: Pace[] = [() => LENGTH, () => 0, () => -1] as [Pace, Pace, Pace];

/** Nodes on a clock that the test moves. Those first in `paces` are asked first. */
function network(t: TestContext, paces: (Pace | undefined)[]) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let [nowMs, drawn] = [0, 0];
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Math, "random", () => ++drawn / 100);
  const [asked, news, steps] = [[] as number[], [] as Progress[], new Set<() => void>()];
  const [traffic, headers] = [{ bytes: 0 }, new Headers()];
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    const node = parseInt(url);
    asked.push(node);
    if (paces[node]!(0) < 0) return { status: 503, headers };
    let sent = 0;
    const start = (stream: ReadableStreamDefaultController) => {
      const step = () => {
        const more = Math.min(paces[node]!(sent), LENGTH - sent);
        if (more > 0) stream.enqueue(new Uint8Array(more));
        [sent, traffic.bytes] = [sent + more, traffic.bytes + more];
        if (sent === LENGTH && steps.delete(step)) stream.close();
      };
      steps.add(step);
      signal!.addEventListener("abort", () => steps.delete(step) && stream.error());
    };
    return { status: 200, headers, body: new ReadableStream({ start }) };
  });
  const nodes = [...Array(NODES).keys()];
  const sources = new Sources(nodes.map(String), (one) => news.push(one));

  /** The node that gave the file, unless none did within so many ticks. */
  async function download(ticks: number, limit = LENGTH): Promise<number | undefined> {
    let from: number | undefined;
    const wanted = { path: "/file", limit, nodes, holders: [], is_needed: true };
    void sources.download(wanted).then((got) => (from = got!.node));
    for (const endMs = nowMs + ticks * TIMING.tickMs; from === undefined && nowMs < endMs;) {
      await new Promise(setImmediate);
      nowMs += STEP_MS;
      for (const step of [...steps]) step();
      await new Promise(setImmediate);
      t.mock.timers.tick(STEP_MS);
    }
    return from;
  }
  return { download, asked, news, traffic };
}

test("nodes that are silent, refuse or stall near the end cost a tick or two, and only once", async (t) => {
  const stalling: Pace = (sent) => (sent === 0 ? LENGTH - 1 : 0);
  const { download, asked } = network(t, [silent, refusing, stalling, quick, quick]);
  assert.equal(await download(4), 3);
  asked.length = 0;
  for (let n = 0; n < 5; n++) assert.ok((await download(1))! >= 3);
  assert.equal(asked.length, 5);
});

test("a node that drips, or keeps promising to end soon, loses the race", async (t) => {
  const teasing: Pace = (sent) => Math.ceil((LENGTH - sent) / 50);
  const { download } = network(t, [teasing, () => 1, quick, quick, quick]);
  assert.equal(await download(2 * TIMING.slowTicks), 2);
});

test("a node that stalls near the end does not shield one that drips", async (t) => {
  const stalling: Pace = (sent) => (sent === 0 ? LENGTH - 1 : 0);
  const { download } = network(t, [stalling, () => 1, quick, quick, quick]);
  assert.equal(await download(2 * TIMING.slowTicks), 2);
});

for (const [how, burst] of [
  ["outruns", () => 750],
  ["halves what is left in", (sent: number) => Math.ceil((LENGTH - sent) / 30)],
] as const) {
  test(`a node that trickles, and ${how} each race, cannot hold a file up`, async (t) => {
    let [races, raceEndMs] = [1, 0];
    const cunning: Pace = (sent) => {
      const nowMs = performance.now();
      if (asked.length > races) [races, raceEndMs] = [asked.length, nowMs + TIMING.tickMs];
      const more = nowMs < raceEndMs ? burst(sent) : Number(nowMs % 1000 === 0);
      return Math.min(more, LENGTH - 1 - sent);
    };
    // An honest node needs ten ticks.
    const { download, asked } = network(t, [cunning, ...Array(NODES - 1).fill(() => 500)]);
    assert.ok((await download(40))! > 0);
  });
}

test("on a slow connection a download ends, and little is fetched twice", async (t) => {
  const { download, traffic, news } = network(
    t,
    Array(NODES).fill(() => 100),
  );
  assert.equal(await download(60), 0);
  assert.ok(traffic.bytes < 1.15 * LENGTH, `${traffic.bytes} bytes`);
  assert.deepEqual(news, []);
});

test("a download outlasts pauses of the reader's own connection", async (t) => {
  // It takes 20 s, and the connection works for 10 s at a time. So it can end in the third spell at best.
  const pausing: Pace = () => (performance.now() % 16_000 < 10_000 ? 500 : 0);
  const { download } = network(t, Array(NODES).fill(pausing));
  assert.equal(await download(17), 0);
});

for (const takesRanges of [true, false]) {
  test(`a blob that breaks off ${takesRanges ? "goes on where it was" : "is not mended from a proxy that ignores ranges"}`, async (t) => {
    const blob = Uint8Array.from({ length: LENGTH }, (_, at) => at % 251);
    t.mock.method(globalThis, "fetch", async (_: string, { headers }: RequestInit) => {
      const asked = Number(/\d+/.exec((headers as { range: string }).range));
      const from = takesRanges ? asked : 0;
      const pieces = [blob.slice(from, from + 30_000)];
      const pull = (body: ReadableStreamDefaultController) => {
        if (pieces.length > 0) body.enqueue(pieces.pop());
        else if (from + 30_000 >= LENGTH) body.close();
        else body.error();
      };
      const range = takesRanges && { "content-range": `bytes ${from}-${LENGTH - 1}/${LENGTH}` };
      return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), {
        status: takesRanges ? 206 : 200,
        headers: { "content-encoding": "identity", ...range },
      });
    });
    const wanted = {
      path: "/v1/blobs/ab",
      limit: LENGTH,
      nodes: [0],
      holders: [],
      is_needed: false,
    };
    const got = await new Sources(["url"], () => {}).download(wanted);
    assert.deepEqual(got && concat(...got.chunks), takesRanges ? blob : undefined);
  });
}

for (const [says, isFirstRanged] of [
  ["its range", true],
  ["its length", false],
] as const) {
  test(`a blob that ends with no error, short of ${says}, goes on where it was`, async (t) => {
    const blob = Uint8Array.from({ length: LENGTH }, (_, at) => at % 251);
    t.mock.method(globalThis, "fetch", async (_: string, { headers }: RequestInit) => {
      const from = Number(/\d+/.exec((headers as { range: string }).range));
      const range = { "content-range": `bytes ${from}-${LENGTH - 1}/${LENGTH}` };
      return new Response(
        blob.slice(from, from + 20_000),
        from > 0 || isFirstRanged
          ? { status: 206, headers: range }
          : { headers: { "content-length": `${LENGTH}` } },
      );
    });
    const wanted = { path: "/v1/roll", limit: LENGTH, nodes: [0], holders: [], is_needed: false };
    const sources = new Sources(["url"], () => {});
    assert.deepEqual(concat(...(await sources.download(wanted))!.chunks), blob);
    assert.equal(sources.unfinished[0]!.count, 0);
    assert.equal(await sources.download({ ...wanted, path: "/v1/blocks" }), undefined);
  });
}

test("a result that ends with no error, short of its length, is no server's word", async (t) => {
  const headers = { "content-length": "100" };
  t.mock.method(globalThis, "fetch", async () => new Response('{"round":', { headers }));
  const wanted = { path: "/v1/result", limit: LENGTH, nodes: [0], holders: [], is_needed: false };
  assert.equal(await new Sources(["url"], () => {}).download(wanted), undefined);
});

test("a result that is too long is not taken for silence", async (t) => {
  t.mock.method(globalThis, "fetch", async () => new Response(" ".repeat(101)));
  const wanted = { path: "/v1/result", limit: 100, nodes: [0], holders: [], is_needed: false };
  const got = await new Sources(["url"], () => {}).download(wanted);
  assert.equal(concat(...(got?.chunks ?? [])).length, 101);
});

test("a file that is longer than it can be is never taken", async (t) => {
  assert.equal(await network(t, Array(NODES).fill(quick)).download(5, LENGTH - 1), undefined);
});

test("while every node withholds a file the page says so, asks gently, and takes it when it comes", async (t) => {
  let isBack = false;
  const returning: Pace = () => (isBack ? LENGTH : -1);
  const { download, asked, news } = network(t, [refusing, refusing, returning, refusing, refusing]);
  setTimeout(() => (isBack = true), 30 * TIMING.tickMs);
  assert.equal(await download(60), 2);
  assert.ok(asked.length <= 6 * NODES, `${asked.length} requests`);
  assert.deepEqual(news.at(0), { news: "waiting", isWaiting: true });
  assert.deepEqual(news.at(-1), { news: "waiting", isWaiting: false });
});

test("a waiting audit takes fewer endless answers from liars than Firefox can unpack", async (t) => {
  const MOST_FOR_FIREFOX = 25;
  const { asked, download } = network(t, [silent, silent, silent, refusing, refusing]);
  assert.equal(await download(1000), undefined);
  const endless = asked.filter((node) => node < 3).length;
  assert.ok(endless < MOST_FOR_FIREFOX, "liars cannot keep an auditor in Firefox waiting");
});
