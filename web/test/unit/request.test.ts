// How the pages keep clear of compressed answers that never end.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { survey } from "../../src/audit/survey.ts";
import { utf8 } from "../../src/crypto/bytes.ts";
import { request } from "../../src/net/request.ts";
import { Servers } from "../../src/net/servers.ts";
import { TIMING } from "../../src/net/timing.ts";
import { rememberedUnfinished } from "../../src/net/unfinished.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { knownIssue } from "../support/known.ts";
import { FORM, certify, credential, key, round } from "../support/pretend.ts";
import { busy, ok } from "../support/serve.ts";
import { transfer } from "../support/transfer.ts";

for (const [status, sent, file] of [
  [200, "file", "file"],
  [206, "file", "file"],
  [416, "a proxy's own page", ""],
] as const) {
  test(`an answer of ${status} to the whole range is the whole file`, async (t) => {
    t.mock.method(globalThis, "fetch", async (_: string, { headers }: RequestInit) => {
      assert.deepEqual(headers, { range: "bytes=0-" });
      return new Response(sent, { status });
    });
    // Only a blob can be empty.
    if (file) {
      const answer = await request("url", { mostBytes: file.length }, 60_000);
      assert.deepEqual(answer, { status: 200, bytes: utf8(file) });
    }

    assert.deepEqual(await transfer({ limit: file.length }), utf8(file));
  });
}

test("in a long outage, a server whose answers never end is asked five times, and others for ever", async (t) => {
  const [LIARS, LAPS] = [3, 20];
  const submission = new SealedBallot(round, key, credential, blankBallot(FORM)).cast();
  const asked = Array<number>(round.manifest.servers.length).fill(0);
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    const server = Number(/node(\d+)/.exec(url)![1]);
    const lap = asked[server]!++;
    if (server >= LIARS) return lap < LAPS ? busy() : ok(certify(submission));
    const start = (body: ReadableStreamDefaultController) =>
      signal!.addEventListener("abort", () => body.error());
    return new Response(new ReadableStream({ start }), { status: [200, 416, 503][server]! });
  });
  const pauses = { shortestPauseMs: 1, longestPauseMs: 1 };
  const timing = { ...TIMING, ...pauses, hedgeMs: 1, latestHedgeMs: 1, timeoutMs: 1 };
  const servers = new Servers(round, 0, { ...timing, lookUpMs: 1 });
  assert.equal((await servers.submit(submission)).kind, "receipt");
  // "Ask the servers why" must not add to them.
  await servers.statuses();
  assert.deepEqual(asked.slice(0, LIARS), [5, 5, 5]);
});

test("an audit that surveys again and again stops asking a node whose answers never end", async (t) => {
  let asked = 0;
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (!url.includes("node0.")) return Response.json({ end_height: 70 });
    asked++;
    const start = (body: ReadableStreamDefaultController) =>
      signal!.addEventListener("abort", () => body.error());
    return new Response(new ReadableStream({ start }));
  });
  for (let surveys = 0; surveys < 5; surveys++) assert.equal((await survey(round))?.whole, 70);
  // Each survey asks twice at once, so the fifth request has a sixth beside it.
  assert.equal(asked, 6);
});

test("a server whose answers are no longer wanted once they have begun is still asked", async (t) => {
  let cancelled = new AbortController();
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    const pull = (body: ReadableStreamDefaultController) => {
      cancelled.abort();
      if (signal!.aborted) body.error();
      else body.close();
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  });
  const unfinished = { count: 0 };
  for (let asked = 0; asked < 20; asked++) {
    cancelled = new AbortController();
    await request("url", { mostBytes: 1 }, 60_000, cancelled.signal, unfinished).catch(() => {});
  }
  assert.equal(unfinished.count, 0);
});

for (const [headers, isCounted] of [
  [{ "content-encoding": "identity" }, false],
  [{ "content-encoding": "identity, gzip" }, true],
  [{ "access-control-expose-headers": "*" }, true],
  [{ "access-control-expose-headers": "*", "content-encoding": "gzip" }, true],
  [{ "access-control-expose-headers": "access-control-expose-headers" }, true],
] as const) {
  test(`an answer that times out with ${JSON.stringify(headers)} ${isCounted ? "counts" : "never counts"} against its server`, async (t) => {
    t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
      const start = (body: ReadableStreamDefaultController) =>
        signal!.addEventListener("abort", () => body.error());
      return new Response(new ReadableStream({ start }), { headers });
    });
    const unfinished = { count: 0 };
    await assert.rejects(request("url", { mostBytes: 1 }, 1, undefined, unfinished));
    assert.equal(unfinished.count, Number(isCounted));
  });
}

/** Gives the test a browser's storage, which Node.js lacks. */
function storage(t: TestContext): Map<string, string> {
  const stored = new Map<string, string>();
  const localStorage = {
    getItem: (name: string) => stored.get(name) ?? null,
    setItem: (name: string, value: string) => stored.set(name, value),
    removeItem: (name: string) => stored.delete(name),
  };
  Object.defineProperty(globalThis, "localStorage", { value: localStorage, configurable: true });
  t.after(() => Reflect.deleteProperty(globalThis, "localStorage"));
  return stored;
}

test("a reload of a page takes no more endless answers from a liar", async (t) => {
  storage(t);
  const [MOST_FOR_FIREFOX, LIARS, LOADS] = [25, 3, 3];
  let endless = 0;
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (Number(/node(\d+)/.exec(url)![1]) >= LIARS) return busy();
    endless++;
    const start = (body: ReadableStreamDefaultController) =>
      signal!.addEventListener("abort", () => body.error());
    return new Response(new ReadableStream({ start }));
  });
  for (let load = 0; load < LOADS; load++) {
    const servers = new Servers(round, 0, { ...TIMING, lookUpMs: 1 });
    for (let asked = 0; asked < 10; asked++) await servers.statuses();
  }
  assert.ok(endless < MOST_FOR_FIREFOX, "liars cannot stop a page in Firefox");
});

test("a reload forgets the counts if more servers are passed over than can be lying", (t) => {
  const stored = storage(t);
  for (const unfinished of rememberedUnfinished(round, 9).slice(0, 3)) unfinished.count = 5;
  assert.equal(rememberedUnfinished(round, 9)[0]!.count, 5);
  rememberedUnfinished(round, 9)[3]!.count = 5;
  assert.equal(rememberedUnfinished(round, 9)[0]!.count, 0);
  assert.equal(stored.size, 0);
});

test("known_issue_26: the ballot page's site and the checker's each take five endless answers from a liar", async (t) => {
  const [MOST_FOR_FIREFOX, LIARS, SITES] = [25, 3, 2];
  let endless = 0;
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (Number(/node(\d+)/.exec(url)![1]) >= LIARS) return busy();
    endless++;
    const start = (body: ReadableStreamDefaultController) =>
      signal!.addEventListener("abort", () => body.error());
    return new Response(new ReadableStream({ start }));
  });
  for (let site = 0; site < SITES; site++) {
    storage(t);
    const servers = new Servers(round, 0, { ...TIMING, lookUpMs: 1 });
    for (let asked = 0; asked < 10; asked++) await servers.statuses();
  }
  knownIssue(26, "liars cannot stop a page in Firefox", endless < MOST_FOR_FIREFOX);
});
