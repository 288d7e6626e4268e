// The pages say only what they know, with nine servers of which the first three are dead.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import {
  cast,
  code,
  fillIn,
  lookUpApart,
  review,
  standing,
  submissions,
} from "../support/member.ts";

const BALLOT = { choices: [[1]], comment: "" };
/** What a page may say only on a server's word. */
const CLAIMS = /can still|Not cast yet|not been used|Voting closes on|Review my ballot/;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const round = { servers: "ABCDEFGHI".split(""), witnesses: ["J", "K"], tolerate: 3 };
  await cluster.start({ ...round, members: 60, comments: "apart", opensLater: true });
  for (const node of [0, 1, 2]) await cluster.kill(node);
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const fresh = (t: TestContext) => device(t, browser, cluster.origins, PHONE);
const linkOf = (member: number) =>
  cluster.link(cluster.credential((text) => readCredential(text).member === member));

/** Sets the device's clock to the nodes'. */
async function keepTime(page: Page): Promise<void> {
  await page.clock.setSystemTime((await cluster.reach(3, () => true)).now_ms);
}

test("a page that was opened early finds out by itself that voting has opened", async (t) => {
  const { page } = await fresh(t);
  await page.clock.install();
  await page.goto(linkOf(4));
  await page.getByText("Voting opens on").waitFor();
  await cluster.open();
  await keepTime(page);
  await page.getByRole("timer").getByText("left").waitFor();
  assert.doesNotMatch(await page.innerText("main"), /opens on|not opened/);
  await fillIn(page, BALLOT);
});

test("a member whose first three servers are dead is told that their ballot is in, and not accused", async (t) => {
  const [{ page }, link] = [await fresh(t), linkOf(54)];
  await keepTime(page);
  await page.goto(link);
  await review(page, BALLOT);
  await cast(page);
  const shown = await code(page);
  // Safari does this after a week.
  await page.evaluate("localStorage.clear(), sessionStorage.clear()");
  await page.goto("about:blank");
  await page.goto(link);
  await heading(page, "Your ballot is in");
  assert.equal(await code(page), shown);
  const said = await page.innerText("body");
  assert.match(said, /went into the box[^]*If you did not cast it, tell the organiser/);
  assert.doesNotMatch(said, /someone else|already been used/);
  await inspect(page, "returned");
});

test("such a member is told that their code was replaced", async (t) => {
  const [{ page }, link] = [await fresh(t), linkOf(9)];
  const rows = readFileSync(cluster.path("letters/credentials.csv"), "utf8").split("\n");
  const [id] = rows.find((row) => row.includes(link))!.split(",");
  cluster.parmix(`issuer reissue ${id}`);
  await cluster.settle();
  await keepTime(page);
  await page.goto(link);
  await heading(page, "Your code has been replaced");
});

test("a page that no server answers says so, and tells of the member's ballot once one does", async (t) => {
  const [first, second, link] = [await fresh(t), await fresh(t), linkOf(5)];
  await first.page.goto(link);
  await review(first.page, BALLOT);
  await cast(first.page);
  const { page, sent } = second;
  await lookUpApart(page);
  await page.route("**/rounds/**", (route) => route.abort());
  await page.goto(link);
  await page.getByText("to tell whether you have voted already").waitFor();
  assert.equal(await standing(page), "These answers are not cast");
  assert.doesNotMatch(await page.innerText("body"), /can still|Not cast yet|not been used/);
  await inspect(page, "unknown");
  await page.unrouteAll();
  await heading(page, "Your ballot is in");
  assert.deepEqual(submissions(sent), []);
});

test("a link opens though a mail program has wrapped it and added to it", async (t) => {
  const [{ page }, link] = [await fresh(t), linkOf(6)];
  await page.goto(`${link.slice(0, -30)}%20${link.slice(-30)}?utm_source=mail`);
  await page.getByText("Voter number 6", { exact: true }).waitFor();
  assert.equal(new URL(page.url()).hash, "");
});

test("the checker does not take a space for voter 0", async (t) => {
  const { page, sent } = await fresh(t);
  await page.goto(cluster.checkerUrl);
  await page.getByLabel("Your voter number").fill(" ");
  await press(page, "Look it up");
  await heading(page, "No voter has this number");
  assert.ok(!sent.some(({ url }) => url.includes("members")));
});

test("the countdown runs to the close, and a ballot that is cast after it still gets in", async (t) => {
  const { page } = await fresh(t);
  const { close_ms, cutoff_ms } = cluster.round.manifest.times;
  await keepTime(page);
  await page.goto(linkOf(7));
  const seconds = (ms: number) => `:${String(new Date(ms).getSeconds()).padStart(2, "0")} `;
  await page
    .getByText(new RegExp(`by .*${seconds(close_ms!)}.* until .*${seconds(cutoff_ms)}`))
    .waitFor();
  await review(page, BALLOT);
  await page.route("**/v1/members/*", (route) => route.abort());
  await page.clock.setFixedTime(close_ms!);
  await page.getByText("The closing time has passed").waitFor();
  await inspect(page, "late");
  await cast(page);
});

test("after the close, a page that is blocked does not say that the member can vote", async (t) => {
  const [{ page }, { page: leftOpen }] = [await fresh(t), await fresh(t)];
  await keepTime(leftOpen);
  await leftOpen.goto(linkOf(11));
  await leftOpen.getByText("your code has not been used").waitFor();
  await leftOpen.route("**/v1/**", (route) => route.abort());
  cluster.close();
  await cluster.reach(3, ({ mirror }) => mirror.state === "verified");
  await keepTime(page);
  await lookUpApart(page);
  await page.route("**/rounds/**", (route) => route.abort());
  await page.goto(linkOf(8));
  await heading(page, "Voting is probably over");
  assert.doesNotMatch(await page.innerText("body"), CLAIMS);
  await inspect(page, "over");
  await page.unrouteAll();
  // Too few have voted for this round to be counted.
  await heading(page, "This vote was called off");

  // Nor does one that was told so before the close. Its member may have voted elsewhere since.
  await keepTime(leftOpen);
  await leftOpen.getByText("Too few servers have answered").waitFor();
  assert.doesNotMatch(await leftOpen.innerText("body"), /can still|Not cast yet|not been used/);
});

test("nor does it once the nodes no longer have the round", async (t) => {
  const { page } = await fresh(t);
  await keepTime(page);
  // This is what a node answers for any round that it does not have.
  const gone = await fetch(`${cluster.urls[3]!.replace(/[\da-f]{8}$/, "00000000")}/v1/members/10`);
  const headers = { "access-control-allow-origin": "*" };
  const answer = { status: gone.status, headers, body: await gone.text() };
  assert.doesNotMatch(answer.body, /voting/);
  await lookUpApart(page);
  await page.route("**/rounds/**", (route) => route.fulfill(answer));
  await page.goto(linkOf(10));
  await heading(page, "Voting is probably over");
  assert.doesNotMatch(await page.innerText("body"), CLAIMS);

  // These servers can be reached, so the page must not blame the connection alone.
  await press(page, "Fill in a ballot anyway");
  await review(page, BALLOT);
  await press(page, "Cast my ballot");
  await press(page, "Ask the servers why");
  await page.getByText("or none has this round").waitFor();
  await page.goto(`${cluster.checkerUrl}audit.html`);
  await page.getByText("or none still has this round").waitFor();

  // Nor does it say that voting has yet to open, once they no longer have the register.
  await page.route("**/registers/**", (route) => route.fulfill(answer));
  await page.goto(linkOf(12));
  await page.getByText("they may have removed everything").waitFor();
  assert.doesNotMatch(await page.innerText("body"), /not opened/);
});
