// What a dishonest server, a false ballot page or a thief might try against a member.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { concat, toBase64Url, toHex, utf8 } from "../../src/crypto/bytes.ts";
import { tagged } from "../../src/crypto/hash.ts";
import { Servers } from "../../src/net/servers.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { readRound } from "../../src/protocol/round.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import * as member from "../support/member.ts";

const { cast, code, lookUp, openTest, paste, review, standing, submissions } = member;

const BALLOT = { choices: [[1], [2, 0], [0, 3], []], comment: "More night buses, please." };
const ANY_ORIGIN = { "access-control-allow-origin": "*" };

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const servers = ["North", "South", "East", "West"];
  await cluster.start({
    servers,
    witnesses: [],
    tolerate: 1,
    members: 30,
    comments: "apart",
    opensLater: true,
  });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const fresh = (t: TestContext) => device(t, browser, cluster.origins, PHONE);
const memberOf = (link: string) => readCredential(link.replace(/.*#/, "")).member;

async function reviewing(t: TestContext, link = cluster.link()) {
  const phone = await fresh(t);
  await phone.page.goto(link);
  await review(phone.page, BALLOT);
  return phone;
}

test("there is no ballot before the opening, whatever the clock and one server say", async (t) => {
  const [{ page, sent }, link] = [await fresh(t), cluster.link()];
  await page.clock.setSystemTime(cluster.round.manifest.times.open_ms + 1);
  // The key's receipt is a true one of this round, but not of its opening.
  const key = await (await fetch(`${cluster.urls[0]}/v1/key`)).arrayBuffer();
  const json = {
    stage: 1,
    round: toHex(cluster.round.id),
    news: 0,
    receipt: toHex(new Uint8Array(key)),
  };
  await page.route(`${cluster.register.urls[memberOf(link) % 4]}/v1/opening*`, (route) =>
    route.fulfill({ headers: ANY_ORIGIN, json }),
  );
  await page.goto(link);
  await page.getByText("Voting opens on").waitFor();
  await inspect(page, "early");
  assert.equal(await page.locator("main input").count(), 0);

  await cluster.open();
  await review(page, { choices: [], comment: "The tab that was left open can cast now." });
  assert.deepEqual([await standing(page), submissions(sent)], ["Not cast yet", []]);
  await cast(page);
});

test("no letter leads to a node, and no node has a page that takes a link", async () => {
  const letters = readFileSync(cluster.path("letters/credentials.csv"), "utf8");
  for (const url of cluster.urls) {
    assert.ok(!letters.includes(url));
    for (const path of ["/vote", "/vote/"]) assert.equal((await fetch(url + path)).status, 404);
    assert.doesNotMatch(await (await fetch(url)).text(), /parmix v\d credential/);
  }
});

test("voting, testing and checking show the servers no secret, and run nothing of theirs", async (t) => {
  const link = cluster.link();
  const [first, second] = [await reviewing(t, link), await fresh(t)];
  const answers = await first.page.locator("dd").allInnerTexts();
  const opening = await openTest(first.page);
  assert.match(opening, /^[\w-]+$/, "a scanner could take it for an address");
  await second.page.goto(cluster.checkerUrl);
  await paste(second.page, opening);
  await heading(second.page, "What the tested ballot holds");
  assert.deepEqual(await second.page.locator("dd").allInnerTexts(), answers);
  await press(first.page, "Start again");
  await review(first.page, BALLOT);
  await cast(first.page);
  await press(second.page, "Go back");
  await lookUp(second.page, memberOf(link));
  await heading(second.page, "This ballot is in the box");
  assert.equal(await code(second.page), await code(first.page));

  const toNodes = [first, second]
    .flatMap(({ sent }) => sent)
    .filter(({ url }) => cluster.urls.some((node) => url.startsWith(new URL("/", node).href)));
  for (const { url, type, body } of toNodes) {
    assert.equal(type, "fetch");
    assert.match(
      url,
      body
        ? /\/v1\/submissions$/
        : /\/v1\/(key|overview|status|members\/\d+\?brief(&keep)?|opening\?(after=\d&news=\d&keep|keep&nonce=\w{32}&has=\w{64}(&member=\d+)?))$/,
    );
  }
  assert.equal(submissions(toNodes).length, 1);
  const elsewhere = `a:not([href="${cluster.checkerUrl}audit.html"])`;
  for (const { page } of [first, second]) assert.equal(await page.locator(elsewhere).count(), 0);
});

test("the checker shows no ballot of an invented round, wherever its manifest is offered", async (t) => {
  const manifest = structuredClone(cluster.round.manifest);
  manifest.form.questions[0]!.title = "Ballot code";
  const invented = readRound(utf8(JSON.stringify(manifest)));
  const key = (await new Servers(cluster.round, 0).key())!;
  const credential = { ...readCredential(cluster.credential()), round: invented.id };
  const opening = new SealedBallot(invented, key, credential, BALLOT).open();

  const { page, sent } = await fresh(t);
  await page.route("**/manifest*", (route) =>
    route.fulfill({ headers: ANY_ORIGIN, body: Buffer.from(invented.bytes) }),
  );
  await page.goto(`${cluster.checkerUrl}?via=${cluster.urls[1]}#${opening}`);
  await paste(page, opening);
  await heading(page, "not made for this vote");
  await inspect(page, "check-other-round");

  // Nor if it only claims to be of this round.
  const bytes = Buffer.from(opening.slice("test-".length), "base64url");
  bytes.set(cluster.round.id);
  await press(page, "Go back");
  await paste(page, `test-${toBase64Url(bytes)}`);
  await heading(page, "This ballot fails the test");
  await inspect(page, "check-failed");
  assert.ok(!sent.some(({ url }) => url.includes("manifest")));
});

test("the checker does not take a voting link, nor the ballot page another round's", async (t) => {
  const { page } = await fresh(t);
  await page.goto(cluster.checkerUrl);
  await paste(page, cluster.link());
  await heading(page, "That is your voting link");
  const body = new Uint8Array(32 + 17);
  const check = tagged("parmix v3 credential check", body).subarray(0, 5);
  await page.goto(`${cluster.ballotUrl}#${toBase64Url(concat(body, check))}`);
  await page.getByText("That link is for another vote").waitFor();
  await page.getByText("Annual ballot of the Federation").waitFor();
});

/** Casts a ballot that reaches no server, closes the page, and returns a new tab of that browser. */
async function castInVain(page: Page): Promise<Page> {
  const context = page.context();
  await context.route("**/v1/submissions", (route) => route.abort());
  await Promise.all([page.waitForEvent("requestfailed"), press(page, "Cast my ballot")]);
  await page.goto("about:blank");
  await context.unrouteAll({ behavior: "wait" });
  return context.newPage();
}

test("a ballot that never arrived is sent again only when the member asks", async (t) => {
  const link = cluster.link();
  const { page, sent } = await reviewing(t, link);
  const shown = await code(page);
  const [later, asked] = [await castInVain(page), [] as string[]];
  later.on("request", (request) => asked.push(request.method()));
  await later.goto(link);
  await heading(later, "Your earlier ballot is not confirmed");
  await inspect(later, "pending");
  assert.ok(!asked.includes("POST"));
  await press(later, "Send it again");
  await heading(later, "Your ballot is cast");
  assert.deepEqual([await code(later), submissions(sent).length], [shown, 1]);
});

test("a member can give up a ballot that never arrived, and cast another", async (t) => {
  const link = cluster.link();
  const { page } = await reviewing(t, link);
  const later = await castInVain(page);
  await later.goto(link);
  await press(later, "Fill in a new ballot");
  await review(later, BALLOT);
  await cast(later);
});

test("the owner of a stolen link learns of it, though their first server denies it", async (t) => {
  const link = cluster.link();
  const thief = await reviewing(t, link);
  await cast(thief.page);
  await cluster.settle();
  const { page } = await fresh(t);
  const halves = [{ version: 0, revoked: false }];
  const now_ms = cluster.round.manifest.times.open_ms + 1;
  await page.clock.setFixedTime(now_ms);
  await page.route(`${cluster.urls[memberOf(link) % 4]}/v1/members/*`, (route) =>
    route.fulfill({
      status: 404,
      headers: ANY_ORIGIN,
      json: { voting: "open", now_ms, halves },
    }),
  );
  await page.goto(link);
  await page.getByText("One server says that your code has not been used").waitFor();
  await press(page, "Ask more servers");
  await heading(page, "Your ballot is in");
  assert.equal(await code(page), await code(thief.page));
  await inspect(page, "used");
});
