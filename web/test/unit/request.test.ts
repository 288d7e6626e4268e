// What the pages make of the answers to a request for the range that is a whole file.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Sources } from "../../src/audit/sources.ts";
import { concat, utf8 } from "../../src/crypto/bytes.ts";
import { request } from "../../src/net/request.ts";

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
    const answer = await request("url", { mostBytes: file.length }, 60_000);
    assert.deepEqual(answer, { status: 200, bytes: utf8(file) });

    const wanted = { path: "", limit: file.length, nodes: [0], holders: [], is_needed: false };
    const got = await new Sources(["url"], () => {}).download(wanted);
    assert.deepEqual(got && concat(...got.chunks), utf8(file));
  });
}
