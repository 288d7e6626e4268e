// When a page that is loaded before its vote opens makes its first request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { waitBeforeAskingMs } from "../../src/ballot/early.ts";
import { manifest } from "../support/pretend.ts";

const { open_ms } = manifest.times;

test("the early pages of 2.4 million members come back over the minute after the opening", () => {
  const waits = [0, 0.5, 1].map((share) => waitBeforeAskingMs(manifest, open_ms - 30_000, share));
  assert.deepEqual(waits, [31_000, 61_000, 91_000]);
});

test("the wait takes at most a tenth of a short vote", () => {
  const times = { ...manifest.times, close_ms: open_ms + 50_000, cutoff_ms: open_ms + 60_000 };
  assert.equal(waitBeforeAskingMs({ ...manifest, times }, open_ms - 1, 1), 6_001);
});

test("any other page asks at once", () => {
  assert.equal(waitBeforeAskingMs(manifest, open_ms, 1), 0);
  assert.equal(waitBeforeAskingMs(manifest, open_ms - 60_001, 1), 0);
  assert.equal(waitBeforeAskingMs({ ...manifest, members: 100_000 }, open_ms - 1, 1), 0);
});
