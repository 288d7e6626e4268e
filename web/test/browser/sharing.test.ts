// Two members who take turns with one phone.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast, fillIn, resume, review, standing } from "../support/member.ts";

const BALLOT = { choices: [[1], [2, 0]], comment: "Only I may read this." };

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const servers = ["North", "South", "East", "West"];
  await cluster.start({ servers, witnesses: [], tolerate: 1, members: 16, comments: "together" });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

/** A phone on which the first member has chosen their answers. */
async function firstMember(t: TestContext) {
  const [{ page }, credential] = [
    await device(t, browser, cluster.origins, PHONE),
    cluster.credential(),
  ];
  await page.goto(cluster.link(credential));
  await fillIn(page, BALLOT);
  return { page, credential };
}

const whose = (credential: string) => `Voter number ${readCredential(credential).member}`;
const kept = (page: Page) =>
  page.evaluate<string>("JSON.stringify([sessionStorage, localStorage])");

async function assertBlankBallotOf(page: Page, credential: string) {
  await page.getByText(whose(credential), { exact: true }).waitFor();
  await heading(page, "Annual ballot");
  assert.equal(await page.getByLabel("Reject").isChecked(), false);
  assert.equal(await page.getByRole("textbox", { name: "Comment" }).inputValue(), "");
  assert.ok(!(await kept(page)).includes(BALLOT.comment));
}

async function typeCode(page: Page): Promise<string> {
  const credential = cluster.credential();
  await page.getByLabel("Your code or link").fill(credential);
  await press(page, "Continue");
  return credential;
}

test("the next member, who enters the letter's address, is not told that they have voted", async (t) => {
  const { page } = await firstMember(t);
  await press(page, "Review my ballot");
  await cast(page);
  assert.ok(!(await kept(page)).includes(BALLOT.comment));

  await page.goto(cluster.ballotUrl);
  await page
    .getByRole("heading", { level: 1 })
    .filter({ hasNotText: /parmix|One moment/ })
    .waitFor();
  assert.equal(await standing(page), "");
  // A browser may take the same address for a reload.
  if (!(await page.getByLabel("Your code or link").count())) await press(page, "I am someone else");
  await assertBlankBallotOf(page, await typeCode(page));
  await review(page, BALLOT);
  await cast(page);
});

test("a reload asks whose ballot it is, and keeps the answers for that member alone", async (t) => {
  const { page, credential } = await firstMember(t);
  await page.reload();
  await heading(page, "Is this your number?");
  assert.equal(await page.locator(".voter").innerText(), `${readCredential(credential).member}`);
  assert.doesNotMatch(await page.locator("body").innerText(), /Reject|Only I/);
  await inspect(page, "whose");
  await resume(page);
  await press(page, "Review my ballot");
  const answers = await page.locator("dd").allInnerTexts();
  assert.deepEqual([answers[1], answers.at(-1)], ["Candidate C\nCandidate A", BALLOT.comment]);

  await page.reload();
  await press(page, "I am someone else");
  await assertBlankBallotOf(page, await typeCode(page));
});

test("a ballot says whose it is, and offers to start afresh", async (t) => {
  const { page, credential } = await firstMember(t);
  await page.getByText(whose(credential), { exact: true }).waitFor();
  await press(page, "Not you?");
  await heading(page, "Enter the code on your letter");
  assert.doesNotMatch(await kept(page), new RegExp(`${credential}|Only I`));
  await assertBlankBallotOf(page, await typeCode(page));
});

test("the next member's link, in the same tab, shows none of the first member's answers", async (t) => {
  const [{ page }, next] = [await firstMember(t), cluster.credential()];
  await page.goto(cluster.link(next));
  await assertBlankBallotOf(page, next);
});

test("a tab that has left the page gives away neither the ballot nor its answers", async (t) => {
  const { page, credential } = await firstMember(t);
  await page.goto(cluster.checkerUrl);
  await page.goBack();
  await resume(page);
  await assertBlankBallotOf(page, credential);

  await page.goto(cluster.checkerUrl);
  await page.goto(cluster.ballotUrl);
  await heading(page, "Enter the code on your letter");
  assert.ok(!(await kept(page)).includes(credential));
});

test("a pasted code is gone once its member has left, for Back, Forward and a reload", async (t) => {
  const ways: ((page: Page) => Promise<unknown>)[] = [
    (page) => page.goto(cluster.checkerUrl).then(() => page.goBack()),
    (page) => page.goBack().then(() => page.goForward()),
    (page) => page.reload(),
  ];
  for (const [n, comeBack] of ways.entries()) {
    const { page } = await device(t, browser, cluster.origins, PHONE);
    await page.goto(cluster.checkerUrl);
    await page.goto(cluster.ballotUrl);
    await typeCode(page);
    await fillIn(page, BALLOT);
    if (n === 0) {
      await press(page, "Review my ballot");
      await cast(page);
    }
    await comeBack(page);
    await heading(page, "Enter the code on your letter");
    assert.doesNotMatch(await page.locator("body").innerText(), /Voter number|Reject|Only I/);
  }
});
