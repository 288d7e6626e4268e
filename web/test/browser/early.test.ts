// The public page and the audit page on a round with an early seal, in whose early work a server cheats.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { DESKTOP, device, heading, inspect, launch, press, unfold } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { crowdVotes } from "../support/crowd.ts";

const [CHEAT, HONEST] = [0, 1];
const [EARLY, LATE] = [72, 6];
const PAST_THE_EARLY_SEAL_MS = 90 * 60_000;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  await cluster.start({
    servers: ["North", "South", "East", "West"],
    witnesses: [],
    tolerate: 1,
    members: 100,
    comments: "apart",
    lies: { [CHEAT]: "replace" },
    earlySeal: "1h",
  });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

test("the public page says that voting is open during the early work, and later shows all of it", async (t) => {
  await crowdVotes(cluster, HONEST, EARLY);
  cluster.moveClocks(PAST_THE_EARLY_SEAL_MS);
  await cluster.reach(HONEST, ({ blamed }) => blamed.length > 0);
  const { page } = await device(t, browser, cluster.origins, DESKTOP);
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByText("Voting is open until").waitFor();
  await page.getByText("Caught cheating: North.").waitFor();
  await unfold(page);
  await inspect(page, "public-early-work");

  await crowdVotes(cluster, HONEST, LATE);
  cluster.close();
  await page.getByText("This server has checked every proof").waitFor();
  await unfold(page);
  await page.getByRole("cell", { name: "North was caught cheating" }).waitFor();
  const { batches } = await cluster.reach(HONEST, ({ phase }) => phase === "published");
  assert.ok(batches.some((batch) => batch.dealt_on));
  const widths = await page
    .locator("#mixing tr")
    .evaluateAll((rows: HTMLTableRowElement[]) =>
      rows.map((row) => [...row.cells].reduce((sum, cell) => sum + cell.colSpan, 0)),
    );
  assert.deepEqual(widths, Array(batches.length + 2).fill(6));
  await inspect(page, "public-early-result");
});

test("the audit page verifies the early, the late and the decrypted batches", async (t) => {
  const { page } = await device(t, browser, cluster.origins, DESKTOP);
  await page.goto(`${cluster.checkerUrl}audit.html`);
  await press(page, "Verify the answers");
  await heading(page, "The count is right");
  await inspect(page, "audit-early-seal");
});
