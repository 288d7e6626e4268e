// A real board that has stopped for good, beside a liar who claims a result, in Chromium and Firefox.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { provesBlockAfter } from "../../src/protocol/receipt.ts";
import { Cluster, until } from "../support/cluster.ts";
import { BROWSERS, launchEither, press, textOf } from "../support/either.ts";
import { type StandIn, standIn } from "../support/standin.ts";

const [HONEST, LIAR, DEAD] = [[0, 1], 2, 3];

const cluster = new Cluster();
let liar: StandIn;

const read = (node: number, path: string) => fetch(`${cluster.urls[node]}/v1/${path}`);
const statusOf = async (node: number) => (await read(node, "status")).json();
const firstPage = async () => new Uint8Array(await (await read(0, "blocks?from=1")).arrayBuffer());

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 24, comments: "apart" });
  for (const node of [...HONEST, LIAR]) cluster.parmix(`give-up ${node} --reason Gone`);
  for (const node of HONEST) await cluster.reach(node, ({ gave_up }) => gave_up.length === 3);
  const lie = JSON.stringify({ ...(await statusOf(LIAR)), phase: "published", end_height: 1e6 });
  const oldBlocks = await firstPage();
  await cluster.kill(DEAD);
  liar = await standIn(cluster, LIAR);
  liar.conduct = ({ url }, response) => response.end(url!.includes("blocks") ? oldBlocks : lie);
  for (const node of HONEST) await cluster.stalled(node, 2);
});
after(() => (liar?.close(), cluster.stop()));

test("a node's page of blocks proves its first block, and no later one", async () => {
  assert(provesBlockAfter(cluster.round, await firstPage(), 0));
  assert(!provesBlockAfter(cluster.round, await firstPage(), 1));
});

for (const name of BROWSERS) {
  test(`in ${name}, every page says that the round is given up`, async (t) => {
    const browser = await launchEither(name);
    t.after(() => browser.close());
    const page = await browser.newPage();
    const isTold = (which: string) =>
      until(`${which} says so`, async () =>
        /servers has given up/.test(await textOf(page, "body")),
      );

    await page.goto(cluster.checkerUrl);
    await press(page, "Look for the result");
    await isTold("the checker");
    await page.goto(`${cluster.checkerUrl}audit.html`);
    await isTold("the audit page");
    await page.goto(`${cluster.urls[0]}/`);
    await isTold("the public page");
    await page.goto(cluster.link());
    for (const button of ["Review my ballot", "Cast my ballot", "Ask the servers why"])
      await press(page, button);
    await isTold("the ballot page");
  });
}
