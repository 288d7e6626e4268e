// The closing period is for ballots that were begun by the close.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PHONE, device, heading, inspect, launch } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast, review, submissions } from "../support/member.ts";

const BALLOT = { choices: [[0]], comment: "" };

test("after the close a page finishes a ballot that is open, and shows no new one", async (t) => {
  const [cluster, browser] = [new Cluster(), await launch()];
  t.after(() => Promise.all([cluster.stop(), browser.close()]));
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...nodes, members: 8, comments: "apart", closingPeriod: "10m" });
  const visit = () => device(t, browser, cluster.origins, PHONE);
  const [timely, late, fast] = [await visit(), await visit(), await visit()];

  // No device's own clock turns its member away.
  await fast.page.clock.install({ time: cluster.round.manifest.times.close_ms! + 60_000 });
  await fast.page.goto(cluster.link());
  await heading(fast.page, "Annual ballot");
  await timely.page.goto(cluster.link());
  await review(timely.page, BALLOT);

  cluster.close(-540_000);
  for (const node of nodes.servers.keys())
    await cluster.reach(node, ({ now_ms }) => now_ms > cluster.round.manifest.times.close_ms!);
  await late.page.goto(cluster.link());
  await heading(late.page, "Voting has closed");
  await inspect(late.page, "past-the-close");
  assert.deepEqual(submissions(late.sent), []);
  await cast(timely.page);
});
