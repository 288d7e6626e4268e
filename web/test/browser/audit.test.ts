// The audit page on real nodes, of which one cheats in the mix, and others then lie to the page.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import type { Published } from "../../src/protocol/api.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { crowdVotes } from "../support/crowd.ts";
import { cast, review } from "../support/member.ts";

const [HONEST, LYING, SILENT, WITHHOLDING] = [0, 1, 2, 3];
const CROWD = 12;
const OF_THE_RECORD = /\/v1\/(roll|blocks|blobs)/;

const cluster = new Cluster();
let browser: Browser;
let auditUrl: string;
let own: { member: number; code: string; receipt: string };

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 20, comments: "apart", lies: { [LYING]: "replace" } });
  auditUrl = `${cluster.checkerUrl}audit.html`;
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const says = (page: Page, text: string | RegExp) => page.getByText(text).waitFor();

test("the letter and the ballot page lead to the audit page, which has nothing to check yet", async (t) => {
  assert.ok(
    readFileSync(cluster.path("letters/letters-00001.html"), "utf8")
      .replaceAll("&#x2f;", "/")
      .includes(auditUrl),
  );
  const { page } = await device(t, browser, cluster.origins, PHONE);
  const credential = cluster.credential();
  await page.goto(cluster.link(credential));
  await review(page, { choices: [[0], [3, 1], [2], [8]], comment: "Mine" });
  await cast(page);
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Save my receipt")]);
  const [code, receipt] = [await page.locator(".code").innerText(), cluster.path("own.receipt")];
  await file.saveAs(receipt);
  own = { member: readCredential(credential).member, code, receipt };
  await inspect(page, "audit-link");

  const link = page.getByRole("link", { name: auditUrl });
  const [audit] = await Promise.all([page.context().waitForEvent("page"), link.click()]);
  await says(audit, "There is nothing to check yet");
  await inspect(audit, "audit-early");
});

test("the answers are verified past nodes that lie, stall and withhold, and a receipt is found", async (t) => {
  await crowdVotes(cluster, 0, CROWD);
  cluster.close();
  for (const node of cluster.urls.keys())
    await cluster.reach(node, ({ phase }) => phase === "published");
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  let isHonestOneUp = false;
  const misbehave = async (route: Route) => {
    const node = cluster.urls.findIndex((url) => route.request().url().startsWith(url));
    if (node === SILENT) return;
    if (node === WITHHOLDING || (node === HONEST && !isHonestOneUp)) return route.abort();
    if (node === HONEST) return route.continue();
    await route.fulfill({ body: "lies", headers: { "access-control-allow-origin": "*" } });
  };
  await page.context().route(OF_THE_RECORD, misbehave);
  await page.goto(auditUrl);
  await says(page, `leaves out the written comments. Ballots: ${CROWD + 1}.`);
  assert.match(
    await page.innerText("main"),
    /Downloads about [\d.]+ MB\.\s+Takes about \d+ seconds/,
  );
  await inspect(page, "audit-start");

  await press(page, "Verify the answers");
  await says(page, "No server is sending a part of the record");
  await says(page, "Passed over, for not sending what was asked: South.");
  await inspect(page, "audit-waiting");
  const ended = page.workers().map((worker) => new Promise((end) => worker.once("close", end)));
  assert.ok(ended.length >= 2);
  await press(page, "Stop");
  await Promise.all(ended);

  isHonestOneUp = true;
  await press(page, "Verify the answers");
  await heading(page, "The count is right");
  await says(page, "The written comments were not checked.");
  const { tally }: Published = await (await fetch(`${cluster.urls[HONEST]}/v1/summary`)).json();
  const shown = await page.locator(".chart strong").allInnerTexts();
  assert.deepEqual(
    shown.map(Number),
    tally.questions.flatMap(({ counts }) => counts),
  );
  assert.ok(!sent.some(({ url }) => url.includes("/v1/summary")));

  await page.setInputFiles("#receipt", own.receipt);
  await says(page, "This ballot is among those counted");
  assert.deepEqual(await page.locator(".code, .voter").allInnerTexts(), [
    own.code,
    `${own.member}`,
  ]);
  await inspect(page, "audit-right");
  await page.setInputFiles("#receipt", cluster.path("manifest.json"));
  await says(page, "This is not a receipt for this vote");
  const absentee = readCredential(cluster.credential()).member;
  for (const [member, words] of [
    [absentee, "holds no ballot"],
    [own.member, own.code],
  ] as const) {
    await page.fill("#number", `${member}`);
    await press(page, "Look it up");
    await says(page, words);
  }
});

test("an audit that waits for a lost blob starts again once the servers have a later record", async (t) => {
  // It looks like a remix: at first the record ends sooner, and a blob of that record never comes.
  const { page } = await device(t, browser, cluster.origins, PHONE);
  let [isRemixed, isAskedAgain] = [false, false];
  await page.context().route("**/v1/records", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    if (!isRemixed) json.end_height = 1;
    await route.fulfill({ response, json }).catch(() => {});
  });
  await page.context().route(OF_THE_RECORD, (route) => {
    const url = route.request().url();
    isAskedAgain ||= isRemixed && url.endsWith("/v1/roll");
    return url.includes("/v1/blobs/") && !isAskedAgain ? route.abort() : route.continue();
  });
  await page.goto(auditUrl);
  await press(page, "Verify everything");
  await says(page, "No server is sending a part of the record");
  isRemixed = true;
  await heading(page, "The count is right");
  await page.context().unrouteAll({ behavior: "ignoreErrors" });
});

test("nodes that agree on a false result cannot make the page show it", async (t) => {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.context().route("**/v1/result", async (route) => {
    const response = await route.fetch();
    const result = await response.json();
    result.tally.questions[0].counts.reverse();
    // The true answer's headers would announce another length, as if this one had broken off.
    await route.fulfill({ json: result, headers: { "access-control-allow-origin": "*" } });
  });
  await page.goto(auditUrl);
  await press(page, "Verify everything");
  await says(page, "announce a result that is not the one that the ballots give");
  assert.equal(await page.locator(".chart").count(), 0);
});

test("the record that a node serves as one file is verified with no node, also in French", async (t) => {
  const archive = await (await fetch(`${cluster.urls[HONEST]}/v1/record.tar`)).arrayBuffer();
  writeFileSync(cluster.path("record.tar"), new Uint8Array(archive));
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.context().route("**/v1/**", (route) => route.abort());
  await page.goto(auditUrl);
  await says(page, "No server can be reached");
  await page.getByText("Check a saved record").click();
  await inspect(page, "audit-offline");
  await page.setInputFiles("#archive", own.receipt);
  await says(page, "That file is not a record");
  await press(page, "Go back");
  await page.setInputFiles("#archive", cluster.path("record.tar"));
  await says(page, "stays on this device");
  await inspect(page, "audit-saved");
  await press(page, "Verify this record");
  await heading(page, "The count is right");
  assert.equal(await page.getByText("comments were not checked").count(), 0);
  await page.selectOption("#language", "fr");
  await heading(page, "Le décompte est exact");
  await inspect(page, "audit-right-fr");
});
