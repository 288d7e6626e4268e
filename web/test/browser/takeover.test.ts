// A server that dies once the others count on it, as the public page shows that.

import { test } from "node:test";
import { concat, u16, u64 } from "../../src/crypto/bytes.ts";
import { DESKTOP, device, launch, unfold } from "../support/browser.ts";
import { Cluster, until } from "../support/cluster.ts";
import { crowdVotes } from "../support/crowd.ts";

const SERVERS = ["North", "South", "East", "West"];
const [HONEST, DEAD] = [0, 2];
const SPEED = 13;

test("the public page names the dead server that another stands in for", async (t) => {
  const [cluster, browser] = [new Cluster(), await launch()];
  t.after(() => Promise.all([cluster.stop(), browser.close()]));
  const nodes = { servers: SERVERS, witnesses: [], tolerate: 1 };
  await cluster.start({
    ...nodes,
    members: 60,
    comments: "apart",
    batches: 4,
    closingPeriod: "10m",
  });
  await crowdVotes(cluster, HONEST, 24);

  // A server gets turns only if it has stated its speed, which it does in the closing period.
  cluster.close(-540_000);
  const speed = concat(
    u16(DEAD),
    Uint8Array.of(SPEED),
    u64(cluster.round.manifest.times.cutoff_ms),
  );
  await until("its speed is on the board", async () => {
    const blocks = await fetch(`${cluster.urls[HONEST]}/v1/blocks?from=1`);
    return Buffer.from(await blocks.arrayBuffer()).includes(Buffer.from(speed));
  });
  await cluster.kill(DEAD);
  cluster.close();

  const { page } = await device(t, browser, cluster.origins, DESKTOP);
  await cluster.reach(HONEST, ({ mirror }) => mirror.state === "verified");
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByText("This server has checked every proof").waitFor();
  await unfold(page);
  await page
    .getByRole("cell", { name: `standing in for ${SERVERS[DEAD]}` })
    .first()
    .waitFor();
});
