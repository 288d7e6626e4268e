// Whether ballots that the page starts 250 ms before the cutoff are counted, while the first three
// servers that it asks are paused.

import { readCredential } from "../src/protocol/credential.ts";
import { PHONE, launch } from "../test/support/browser.ts";
import { Cluster } from "../test/support/cluster.ts";
import { review } from "../test/support/member.ts";

const MEMBERS = 4;
/** One member in this many asks servers 0, 1 and 2 first. */
const IN_ORDER = 54;
const BEFORE_MS = 250;
const WARNING_MS = 20_000;

const pressAt = (ms: number) => `new Promise((pressed) => setTimeout(() => {
  pressed(Date.now());
  document.querySelector("button.primary").click();
}, ${ms} - Date.now()))`;

const [cluster, browser] = [new Cluster(), await launch()];
try {
  const nodes = { servers: [..."ABCDEFGHI"], witnesses: [..."JK"], tolerate: 3 };
  await cluster.start({ ...nodes, members: IN_ORDER * MEMBERS, comments: "apart" });
  // The nodes' clocks jump ahead, so each browser's is nearly two hours slow.
  const cutoffMs = Date.now() + WARNING_MS;
  cluster.moveClocks(cluster.round.manifest.times.cutoff_ms - cutoffMs);
  await cluster.reach(0, ({ now_ms }) => now_ms > Date.now() + WARNING_MS);

  const vote = async () => {
    const page = await browser.newPage(PHONE);
    await page.goto(
      cluster.link(cluster.credential((it) => readCredential(it).member % IN_ORDER === 0)),
    );
    await review(page, { choices: [[0]], comment: "" });
    const pressedMs = await page.evaluate<number>(pressAt(cutoffMs - BEFORE_MS));
    const outcome = await page.getByRole("heading", { name: /is cast|has closed/ }).innerText();
    const waitMs = Date.now() - pressedMs;
    console.log(`${cutoffMs - pressedMs} ms before the cutoff: "${outcome}" after ${waitMs} ms`);
  };
  setTimeout(() => cluster.signal([0, 1, 2], "SIGSTOP"), cutoffMs - 900 - Date.now());
  await Promise.all(Array.from({ length: MEMBERS }, vote));
} finally {
  await Promise.all([cluster.stop(), browser.close()]);
}
