// A page that is loaded just before a very large vote opens holds no connection while it waits.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { PHONE, device, heading, launch } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { knownIssue } from "../support/known.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...nodes, members: 100_001, comments: "together", opensLater: true });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

/** A page whose clock stands still, so long before the opening. */
async function visit(t: TestContext, earlyMs: number) {
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  const atMs = cluster.round.manifest.times.open_ms - earlyMs;
  await page.clock.install({ time: atMs - 600_000 });
  await page.clock.pauseAt(atMs);
  await page.goto(cluster.link());
  return { page, asked: () => sent.filter(({ url }) => url.includes("/v1/opening")) };
}

test("known_issue_1601: a page that is loaded two minutes early holds no request either", async (t) => {
  const { page, asked } = await visit(t, 120_000);
  await page.clock.resume();
  await heading(page, "Voting has not opened yet");
  await page.waitForTimeout(2_000);
  const isHeld = asked().some(({ url }) => url.includes("after="));
  knownIssue(1601, "an early page holds no request", !isHeld);
});

test("in the last minute a page asks nothing, and shows a ballot once a server has answered", async (t) => {
  const { page, asked } = await visit(t, 30_000);
  await page.getByText(/opens/).first().waitFor();
  await page.clock.runFor(30_000);
  assert.deepEqual([asked(), await page.locator("main input").count()], [[], 0]);
  await cluster.open();
  await page.clock.runFor(4_000);
  await page.clock.resume();
  await heading(page, "Annual ballot");
});
