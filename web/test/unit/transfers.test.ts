// The audit page's requests, over connections that break and nodes that never end an answer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SILENCE_MS, Transfers } from "../../src/audit/transfers.ts";
import { transfer } from "../support/transfer.ts";

const LENGTH = 100_000;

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
    const got = await transfer({ path: "/v1/blobs/ab", limit: LENGTH });
    assert.deepEqual(got, takesRanges ? blob : "broken");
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
    const unfinished = [{ count: 0 }];
    assert.deepEqual(await transfer({ limit: LENGTH }, new Transfers(["url"], unfinished)), blob);
    assert.equal(unfinished[0]!.count, 0);
    assert.equal(await transfer({ path: "/v1/blocks", limit: LENGTH }), "broken");
  });
}

test("a result that ends with no error, short of its length, is no server's word", async (t) => {
  const headers = { "content-length": "100" };
  t.mock.method(globalThis, "fetch", async () => new Response('{"round":', { headers }));
  assert.equal(await transfer({ path: "/v1/result", limit: LENGTH }), "broken");
});

test("an answer that is too long is neither taken, nor taken for silence", async (t) => {
  t.mock.method(globalThis, "fetch", async () => new Response(" ".repeat(101)));
  assert.equal(await transfer({ path: "/v1/result", limit: 100 }), "too-long");
});

test("a piece that breaks off goes on within its range", async (t) => {
  const asked: string[] = [];
  t.mock.method(globalThis, "fetch", async (_: string, { headers }: RequestInit) => {
    const { range } = headers as { range: string };
    asked.push(range);
    const place = { "content-range": `${range.replace("=", " ")}/${LENGTH}` };
    return new Response(new Uint8Array(20_000), { status: 206, headers: place });
  });
  assert.deepEqual(
    await transfer({ range: [10_000, 50_000], limit: 40_000 }),
    new Uint8Array(40_000),
  );
  assert.deepEqual(asked, ["bytes=10000-49999", "bytes=30000-49999"]);
});

test("a waiting audit takes fewer endless answers from three liars than Firefox can unpack", async (t) => {
  const MOST_FOR_FIREFOX = 25;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const { mock } = t.mock.method(
    globalThis,
    "fetch",
    async (_: string, { signal }: RequestInit) => {
      const start = (body: ReadableStreamDefaultController) =>
        signal!.addEventListener("abort", () => body.error());
      return new Response(new ReadableStream({ start }));
    },
  );
  const transfers = new Transfers(["url"]);
  for (let lap = 0; lap < 20; lap++) {
    const all = Promise.all(
      Array.from({ length: 12 }, () => transfer({ limit: LENGTH }, transfers)),
    );
    await new Promise(setImmediate);
    t.mock.timers.tick(SILENCE_MS);
    await all;
  }
  assert.ok(
    3 * mock.callCount() < MOST_FOR_FIREFOX,
    "liars can keep an auditor in Firefox waiting",
  );
});
