// Ballots that are cast at the close itself are counted, though the first three servers that they ask are paused.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, launch } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { review } from "../support/member.ts";

const MEMBERS = 4;
/** One member in this many asks servers 0, 1 and 2 first. */
const IN_ORDER = 54;
/** The pages are at the review, and the nodes' clocks are set, this long before the close. */
const LEAD_MS = 8_000;
const PAUSED_BEFORE_MS = 900;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const nodes = { servers: "ABCDEFGHI".split(""), witnesses: ["J", "K"], tolerate: 3 };
  await cluster.start({ ...nodes, members: IN_ORDER * MEMBERS, comments: "apart" });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

test("ballots that are cast at the close, on devices two hours slow, get past three paused servers", async (t) => {
  const reviewing = async () => {
    const { page } = await device(t, browser, cluster.origins, PHONE);
    const credential = cluster.credential((it) => readCredential(it).member % IN_ORDER === 0);
    await page.goto(cluster.link(credential));
    await review(page, { choices: [[0]], comment: "" });
    return page;
  };
  const pages = await Promise.all(Array.from({ length: MEMBERS }, reviewing));

  const closeMs = Date.now() + LEAD_MS;
  cluster.moveClocks(cluster.round.manifest.times.close_ms! - closeMs);
  const cast = `document.querySelector("button.primary").click()`;
  for (const page of pages)
    await page.evaluate(`setTimeout(() => ${cast}, ${closeMs} - Date.now())`);
  await pause(closeMs - PAUSED_BEFORE_MS - Date.now());
  cluster.signal([0, 1, 2], "SIGSTOP");

  for (const page of pages) {
    const outcome = page.getByRole("heading", { name: /is cast|has closed/ });
    assert.equal(await outcome.innerText(), "Your ballot is cast");
  }
  const { inputs } = await cluster.reach(3, ({ phase }) => phase !== "intake");
  assert.equal(inputs, MEMBERS);
});
