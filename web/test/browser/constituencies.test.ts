// A round with constituencies, of which one falls short, and candidates in random order.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { Servers } from "../../src/net/servers.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { constituencyOf } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast, lookUp, openTest, paste, resume } from "../support/member.ts";

/** In the order of their names. */
const [ISLES, NORTH] = [0, 1];
/** So many that no two random orders are ever the same. */
const CANDIDATES = [..."ABCDEFGHIJKLMN"].map((letter) => `Candidate ${letter}`);
const WORDING = `title = "Annual meeting"
  description = "It's <b>100%</b> &amp; \\"secret\\",\\t\\\\ \\u200b é 🗳"
  constituency_column = "region"
  results_by_constituency = true
  fewest_ballots = 2
  [[question]]
  title = "Do you accept the accounts?"
  options = ["Accept", "Reject"]
  carried_by = "more than half of the votes"
  [[question]]
  title = "Who should be the northern delegates?"
  options = ${JSON.stringify(CANDIDATES)}
  choose_up_to = 2
  seats = 2
  random_order = true
  only_in = ["North"]
  [[question]]
  title = "Should we pay for a ferry?"
  options = ["Pay", "Wait"]
  only_in = ["Isles"]`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const rows = Array.from({ length: 9 }, (_, id) => `${id},${id < 3 ? "Isles" : "North"}`);
  const members = ["id,region", ...rows].join("\n");
  const round = { servers: ["A", "B", "C", "D"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members, comments: "apart", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const memberOf = (constituency: number) =>
  cluster.credential(
    (text) => constituencyOf(cluster.round.manifest, readCredential(text).member) === constituency,
  );

async function visit(t: TestContext, url: string): Promise<Page> {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(url);
  return page;
}

async function shownOrder(page: Page): Promise<string[]> {
  await heading(page, "Questions for North");
  return page.locator(".upTo label").allInnerTexts();
}

test("a member gets their own constituency's candidates, in an order that only their tab knows", async (t) => {
  const link = cluster.link(memberOf(NORTH));
  const page = await visit(t, link);
  const order = await shownOrder(page);
  assert.deepEqual([...order].sort(), CANDIDATES);
  assert.equal(await page.getByText("ferry").count(), 0);
  await page.getByText("counted for North, so they are hidden only among those of its 6").waitFor();
  await page.getByText("If fewer than 2 do, these questions are never counted").waitFor();
  await inspect(page, "constituency");

  await page.reload();
  await resume(page);
  assert.deepEqual(await shownOrder(page), order);
  assert.notDeepEqual(await shownOrder(await visit(t, link)), order, "it follows from the code");

  // The answers are read back from the ciphertext, by a page that knows nothing of the order.
  const choose = async () => {
    for (const option of ["Accept", "Candidate M", "Candidate B"]) {
      await page.getByText(option, { exact: true }).click();
    }
    await press(page, "Review my ballot");
  };
  await choose();
  await inspect(page, "constituency-review");
  const checker = await visit(t, cluster.checkerUrl);
  await paste(checker, await openTest(page));
  await heading(checker, "What the tested ballot holds");
  const opened = await checker.locator(".answers").innerText();
  assert.match(opened, /North[^]*Accept[^]*delegates\?\s+Candidate B\s+Candidate M/);
  await inspect(checker, "constituency-test");

  await press(page, "Start again");
  assert.deepEqual(await shownOrder(page), order);
  await choose();
  await cast(page);
});

test("a short constituency's member is told that only their common answers were counted", async (t) => {
  const [islander, northerner] = [memberOf(ISLES), readCredential(memberOf(NORTH))];
  const page = await visit(t, cluster.link(islander));
  await page.getByText("Reject", { exact: true }).click();
  await page.getByText("Pay", { exact: true }).click();
  await press(page, "Review my ballot");
  await cast(page);
  const servers = new Servers(cluster.round, 0);
  const ballot = { choices: [[0]], local: [[1, 12]], comment: "" };
  const sealed = new SealedBallot(cluster.round, (await servers.key())!, northerner, ballot);
  assert.equal((await servers.submit(sealed.cast())).kind, "receipt");

  cluster.close();
  for (const node of cluster.urls.keys()) {
    await cluster.reach(node, ({ mirror }) => mirror.state === "verified");
  }
  const notCounted = "own questions were not counted";
  const checker = await visit(t, cluster.checkerUrl);
  await lookUp(checker, readCredential(islander).member);
  await checker.getByText(notCounted).waitFor();
  await inspect(checker, "constituency-short");

  await press(checker, "Go back");
  await lookUp(checker, northerner.member);
  await checker.getByText(/Elected online:.*Candidate B.*Candidate M/).waitFor();
  assert.equal(await checker.getByText(notCounted).count(), 0);
  await inspect(checker, "constituency-result");
});

test("the audit's verdict and the counts as CSV say whose local questions were called off", async (t) => {
  const page = await visit(t, `${cluster.checkerUrl}audit.html`);
  await press(page, "Verify everything");
  await heading(page, "The count is right");
  const verdict = (await page.innerText("main")).split("What is now proved")[0]!;
  assert.match(verdict, /local questions were called off, and have no outcome: Isles\./);
  const csv = await (await fetch(`${cluster.urls[0]}/v1/result.csv`)).text();
  assert.match(csv, /,,"\(aborted: too few ballots\)",,local,"Isles"/);
});
