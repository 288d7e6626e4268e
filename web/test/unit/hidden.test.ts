// A waiting ballot in a hidden tab, where Chromium slows any timer that is the fifth of a chain.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Servers } from "../../src/net/servers.ts";
import { TIMING } from "../../src/net/timing.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { FORM, certify, credential, key, round } from "../support/pretend.ts";
import { ok, serve } from "../support/serve.ts";

const SLOWED_FROM = 5;

test("a hidden page that no server answers makes no chain of timers", async (t) => {
  Object.assign(globalThis, { document: { hidden: true } });
  // What a timer's own task sets, also after an `await`, continues its chain.
  const realTimeout = setTimeout;
  let [depth, deepest] = [0, 0];
  t.mock.method(globalThis, "setTimeout", (run: () => void, ms: number) => {
    const own = depth + 1;
    deepest = Math.max(deepest, own);
    return realTimeout(() => {
      depth = own;
      run();
      // A tick that a microtask asks for runs after all of this task's microtasks.
      queueMicrotask(() => process.nextTick(() => (depth = 0)));
    }, ms);
  });
  const submission = new SealedBallot(round, key, credential, blankBallot(FORM)).cast();
  const receipt = certify(submission);
  serve(t, (server) => (server < 8 ? "silent" : ok(receipt)));
  const timing = { ...TIMING, hedgeMs: 20, latestHedgeMs: 20, longestPauseMs: 40 };
  await new Servers(round, 0, timing).submit(submission);
  assert.ok(deepest < SLOWED_FROM, `a chain had ${deepest} timers`);
});
