// A long manifest comes packed, and a liar's packing costs a page little.

import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { unpack } from "../../src/net/packed.ts";
import { RegisterServers } from "../../src/net/register.ts";
import { register, roundCalled } from "../support/register.ts";
import { ok, serve } from "../support/serve.ts";

test("a page fetches a long manifest packed", async (t) => {
  const description = Array.from({ length: 100_000 }, (_, n) => `Candidate ${n}`).join();
  const round = roundCalled("Long", { description });
  let sentBytes = 0;
  serve(t, (_, __, url) => {
    const bytes = url.endsWith("?packed") ? gzipSync(round.bytes) : round.bytes;
    sentBytes += bytes.length;
    return ok(new Uint8Array(bytes));
  });
  const got = await new RegisterServers(register, 0).round(round.id, t.signal);
  assert.equal(got?.manifest.description, description);
  assert.ok(sentBytes < round.bytes.length / 4, `${sentBytes} of ${round.bytes.length} bytes`);
});

test("a file that unpacks to too much, or is cut short, is refused", async () => {
  const packed = new Uint8Array(gzipSync(new Uint8Array(64 << 20)));
  await assert.rejects(unpack(packed, 1 << 20), /too long/);
  await assert.rejects(unpack(packed.subarray(0, 1_000), 16 << 20));
});
