// A single vote on real nodes that is aborted, and held again with its options in another order.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { PHONE, device, launch, press, read } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast } from "../support/member.ts";
import { toHex } from "../../src/crypto/bytes.ts";

const cluster = new Cluster();
const NODES = [0, 1, 2, 3];
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  const wording = 'title = "The offer"\n[[question]]\ntitle = "Take it?"\noptions = ["Aye", "Nay"]';
  await cluster.start({ ...nodes, members: 4, comments: "together", wording });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function choose(page: Page): Promise<void> {
  await (await read(page, page.getByText("Aye", { exact: true }))).click();
  await press(page, "Review my ballot");
}

function holdAgain(): void {
  const round = toHex(cluster.round.id);
  for (const node of NODES.slice(1))
    cluster.parmix(`abort ${node} --round ${round} --reason Order`);
  assert.throws(() => cluster.parmix("finish"), { stdout: /abort/i });
  mkdirSync(cluster.path("aborted"));
  for (const name of ["record", "result"]) {
    renameSync(cluster.path(name), cluster.path(`aborted/${name}`));
  }
  const plan = readFileSync(cluster.path("round.toml"), "utf8");
  writeFileSync(cluster.path("round.toml"), plan.replace('"Aye", "Nay"', '"Nay", "Aye"'));
  cluster.parmix("propose");
  for (const node of NODES) cluster.parmix(`approve ${node}`);
}

test("answers to an aborted vote are never cast in its correction", async (t) => {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(cluster.link());
  await choose(page);
  holdAgain();

  await press(page, "Cast my ballot");
  await page.getByText(/The earlier vote was called off\..* you must vote again/).waitFor();
  for (const option of ["Aye", "Nay"]) assert.ok(!(await page.getByLabel(option).isChecked()));
  await choose(page);
  await cast(page);

  const link = cluster.link();
  const submit = (url: string) => cluster.parmix(`submit ${link} --url ${url} --answer 1`);
  assert.throws(() => submit(cluster.origins[1]!), /say which of the register's rounds/);
  assert.throws(() => submit(cluster.urls[1]!), { stdout: /NOT cast/ });
});
