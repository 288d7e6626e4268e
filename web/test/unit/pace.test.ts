import assert from "node:assert/strict";
import { test } from "node:test";
import { type Heard, Pace, untilPlannedMs } from "../../src/public/pace.ts";
import { manifest } from "../support/pretend.ts";

/** How often a page asks in ten minutes, while the mix runs. */
function requests(heard: Heard): number {
  const pace = new Pace();
  let count = 0;
  for (let ms = 0; ms < 600_000; ms += pace.next(heard, "mixing")) count++;
  return count;
}

test("the public page asks less often with no news, less still after failures, and hardly at the end", () => {
  assert.ok(requests("news") <= 270);
  assert.ok(requests("no-news") <= 70);
  assert.ok(requests("failure") <= 20);
  assert.ok(requests("settled") <= 3);
});

test("the public page comes back to its usual pace by steps", () => {
  const pace = new Pace();
  for (let n = 0; n < 9; n++) pace.next("failure");
  const waits = Array.from({ length: 6 }, () => pace.next("news", "mixing"));
  assert.ok(waits[0]! > 20_000 && waits[5]! < 4_000);
});

test("the public page asks within 5 s of the opening and of the embargo's end, and seldom if they fail to come", () => {
  const times = { ...manifest.times, open_ms: 500_000, reveal_ms: 500_000 };
  for (const phase of ["ready", "embargoed"] as const) {
    const [pace, asked] = [new Pace(), [] as number[]];
    for (let ms = 0; ms < 1_100_000;) {
      ms += pace.next("no-news", phase, untilPlannedMs({ ...manifest, times }, phase, ms));
      if (ms >= 500_000) asked.push(ms - 500_000);
    }
    assert.ok(asked[0]! < 5_000 && asked.length < 35, `${asked}`);
  }
});
