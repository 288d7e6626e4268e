// A meeting on real nodes that goes on while a member's page cannot hear it.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { PHONE, device, inspect, launch, press, read } from "../support/browser.ts";
import { Cluster, until } from "../support/cluster.ts";
import { cast, standing, submissions } from "../support/member.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...nodes, members: 4, comments: "together", isSeries: true });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function visit(t: TestContext, link = cluster.link()) {
  const phone = await device(t, browser, cluster.origins, PHONE);
  await phone.page.goto(link);
  return phone;
}

async function choose(page: Page, motion: string): Promise<void> {
  await page.getByRole("heading", { name: motion, level: 1 }).waitFor();
  await (await read(page, page.getByText("For", { exact: true }))).click();
  await press(page, "Review my ballot");
}

async function endVote(): Promise<void> {
  cluster.chair("close", "--yes");
  for (const url of cluster.urls) {
    const news = async () => (await (await fetch(`${url}/v1/opening`)).json()).news;
    await until("the vote has ended", async () => (await news()) === 2);
  }
}

test("a ballot that had no answer for two votes gets its true outcome, and then the open vote", async (t) => {
  const [{ page: lost }, { page: arrived }] = [await visit(t), await visit(t)];
  cluster.chair("call", "Motion one");
  let hasArrived = false;
  for (const page of [lost, arrived]) {
    await choose(page, "Motion one");
    await page.route("**/v1/**", async (route) => {
      if (page === arrived && route.request().method() === "POST")
        hasArrived ||= (await route.fetch()).ok();
      await route.abort();
    });
    await press(page, "Cast my ballot");
  }
  await until("one ballot is in", async () => hasArrived);
  await endVote();
  cluster.chair("call", "Motion two");
  await endVote();
  cluster.chair("call", "Motion three");

  for (const page of [lost, arrived]) await page.unrouteAll({ behavior: "ignoreErrors" });
  await lost.getByText("“Motion one”, is over, and this page cast no ballot").waitFor();
  // That ballot has its receipt, but one ballot is too few to be counted.
  await arrived.getByText("The earlier vote was called off").waitFor();
  const stored = await arrived.evaluate<string[]>("Object.keys(localStorage)");
  assert.equal(stored.filter((name) => name.endsWith("/receipt")).length, 1);
  await choose(lost, "Motion three");
  await cast(lost);
  await endVote();
});

test("neither a reload nor a second tab carries answers into the next vote", async (t) => {
  const link = cluster.link();
  const { page, sent } = await visit(t, link);
  const tab = await page.context().newPage();
  await tab.goto(link);
  cluster.chair("call", "Motion four");
  for (const one of [page, tab]) {
    await choose(one, "Motion four");
    await one.route("**/v1/**", (route) => route.abort());
  }
  await endVote();
  cluster.chair("call", "Motion five");

  await page.unrouteAll();
  page.removeAllListeners("dialog").on("dialog", (dialog) => void dialog.accept().catch(() => {}));
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByRole("heading", { name: "Motion five", level: 1 }).waitFor();
  assert.ok(!(await page.getByLabel("For", { exact: true }).isChecked()));
  assert.deepEqual(submissions(sent), []);
  await press(tab, "Cast my ballot");
  await tab.unrouteAll();
  await tab.getByText("“Motion four”, is over, and this page cast no ballot").waitFor();
  await choose(page, "Motion five");
  await cast(page);
  await endVote();
});

test("a page that waits for the next vote says when it would not hear of one", async (t) => {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.clock.install();
  await page.goto(cluster.link());
  cluster.chair("call", "Motion six");
  await choose(page, "Motion six");
  await cast(page);
  const warning = page.getByText(/cannot open a connection|device is offline/);
  assert.equal(await warning.count(), 0);

  await page.route("**/v1/**", (route) => route.abort());
  await endVote();
  cluster.chair("call", "Motion seven");
  await page.clock.runFor(40_000);
  await warning.waitFor();
  assert.equal(await standing(page), "Cast and confirmed");
  await inspect(page, "cut-off");

  await page.unrouteAll();
  await choose(page, "Motion seven");
  await cast(page);
  await page.getByText("it appears here by itself").waitFor();
  assert.equal(await warning.count(), 0);
});
