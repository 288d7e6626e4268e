// A round with local questions alone, in which one constituency is short.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { PHONE, device, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";

const WORDING = `title = "Delegates"
  constituency_column = "region"
  fewest_ballots = 2
  [[question]]
  title = "Who should be the delegate?"
  options = ["Ann", "Bo"]
  seats = 1
  only_in = ["Isles", "North"]`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const rows = Array.from({ length: 8 }, (_, n) => `${n + 1},${n < 4 ? "Isles" : "North"}`);
  const round = { servers: ["A", "B", "C", "D"], witnesses: [], tolerate: 1 };
  const members = ["id,region", ...rows].join("\n");
  await cluster.start({ ...round, members, comments: "together", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

test("the lone voter of a short constituency is never told that some answers were counted", async (t) => {
  const links = readFileSync(cluster.path("letters/credentials.csv"), "utf8").match(
    /http[^,"]+#[\w-]+/g,
  )!;
  for (const n of [0, 4, 5, 6, 7]) cluster.parmix(`submit ${links[n]} --local Ann --receipt r${n}`);
  cluster.close();
  for (const node of cluster.urls.keys()) {
    await cluster.reach(node, ({ mirror }) => mirror.state === "verified");
  }
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(links[0]!);
  const own = await page.getByText("own questions were not counted").innerText();
  await page.goto(`${cluster.checkerUrl}audit.html`);
  await press(page, "Verify everything");
  await page.getByText("The count is right").waitFor();
  await page.setInputFiles("#receipt", cluster.path("r0"));
  const audited = await page.innerText("#found .note");
  cluster.parmix("fetch record");
  const verified = cluster.parmix("verify record --receipt r0");

  const said = [own, audited, verified].join("\n");
  assert.doesNotMatch(said, /questions were counted|among the outputs/);
  assert.match(said, /its answers were never opened[^]*NONE of its answers was counted/);
});
