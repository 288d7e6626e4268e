// A meeting of three votes on real nodes: one code and one open page for each member.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { PHONE, device, heading, inspect, launch, press, read } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast, code, standing, submissions } from "../support/member.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...nodes, members: 4, comments: "together", isSeries: true });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function visit(t: TestContext, url: string) {
  const phone = await device(t, browser, cluster.origins, PHONE);
  await phone.page.goto(url);
  return phone;
}

async function choose(page: Page, motion: string, option: string): Promise<void> {
  await page.getByRole("heading", { name: motion, level: 1 }).waitFor();
  await (await read(page, page.getByText(option, { exact: true }))).click();
  await press(page, "Review my ballot");
}

const vote = (page: Page, motion: string, option: string) =>
  choose(page, motion, option).then(() => cast(page));

const call = (motion: string): string =>
  JSON.parse(cluster.chair("call", motion, "--carried-by", "more than half of the votes", "--json"))
    .round;

async function result(page: Page): Promise<string> {
  await page.getByRole("status").getByText("checked every step").first().waitFor();
  return page.locator(".news").first().innerText();
}

async function pick(page: Page, motion: string): Promise<void> {
  await (await read(page, page.getByText("Other votes"))).click();
  await press(page, motion);
}

test("open pages show each vote, the chair's close and each result, with no reload", async (t) => {
  const links = [0, 1, 2].map(() => cluster.link());
  const [ann, bo] = [await visit(t, links[0]!), await visit(t, links[1]!)];
  const submit = (name: string, ...more: string[]) =>
    cluster.parmix(
      `submit ${links[2]} --url ${cluster.origins[1]} --answer Against --receipt ${name}`,
      ...more,
    );
  await heading(ann.page, "Voting has not opened yet");

  const first = call("Motion one");
  await vote(ann.page, "Motion one", "For");
  await vote(bo.page, "Motion one", "For");
  const firstCode = await code(ann.page);
  assert.throws(() => submit("one.bin"), /say which of the register's rounds/);
  cluster.chair("close");
  assert.match(await result(ann.page), /Carried/);
  await inspect(ann.page, "between-votes");

  // A server dies, and Bo is still at the review when the vote ends.
  await cluster.kill(0);
  const second = call("Motion two");
  await vote(ann.page, "Motion two", "Against");
  await choose(bo.page, "Motion two", "For");
  assert.throws(() => submit("one.bin", "--round", first), { stdout: /NOT cast/ });
  submit("two.bin", "--round", second);
  cluster.chair("close");
  await bo.page.getByRole("status").getByText("The chair is closing this vote early").waitFor();
  assert.doesNotMatch(await result(ann.page), /Carried/);
  const counted = (await result(bo.page)).replace("At least", "Your ballot was counted. At least");
  await ann.page.getByText("Your ballot was counted.").waitFor();
  assert.equal(await result(ann.page), counted);
  assert.equal(await standing(bo.page), "No ballot was cast with this link");

  // Bo gets a new code between two votes.
  const { link } = JSON.parse(cluster.parmix(`issuer reissue ${cluster.idOf(links[1]!)} --json`));
  call("Motion three");
  await heading(bo.page, "Your code has been replaced");
  await vote((await visit(t, link)).page, "Motion three", "For");
  await ann.page.getByText("“Motion two”, your ballot was cast and confirmed").waitFor();
  await vote(ann.page, "Motion three", "For");
  cluster.chair("close");
  assert.match(await result(ann.page), /Carried/);

  assert.deepEqual(
    [ann, bo].map(({ sent }) => submissions(sent).length),
    [3, 1],
  );
  assert.equal(ann.sent.filter(({ type }) => type === "document").length, 1);
  await pick(ann.page, "Motion one");
  assert.equal(await ann.page.locator(".others .code").innerText(), firstCode);
  await inspect(ann.page, "other-votes");
});

test("the audit page verifies any one of the votes, and the checker shows it", async (t) => {
  const { page } = await visit(t, `${cluster.checkerUrl}audit.html`);
  await page.getByText("“Motion three”").waitFor();
  await pick(page, "Motion two");
  await page.getByText("“Motion two”").waitFor();
  await (await read(page, page.locator(".card button.primary"))).click();
  await heading(page, "The count is right");
  assert.match(await page.innerText("main"), /Motion two/);

  await page.goto(cluster.checkerUrl);
  await page.getByText("“Motion three”").waitFor();
  await pick(page, "Motion one");
  await page.getByText("“Motion one”").waitFor();
  assert.match(await result(page), /Motion one[^]*Carried/);
});

test("a node's public page lists the votes, and leads to each", async (t) => {
  const { page } = await visit(t, cluster.register.urls[1]!);
  await page.getByRole("link", { name: "Motion three" }).waitFor();
  await inspect(page, "public-register");
  await page.getByRole("link", { name: "Motion one" }).click();
  await page.getByText("Carried").first().waitFor();
  await page.getByRole("link", { name: "All rounds" }).click();
  await heading(page, "All rounds");
});
