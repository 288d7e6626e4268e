// A whole round with comments apart, on nine servers and two witnesses, of which one is dead and two lie.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser, Locator, Page } from "playwright-core";
import { type Published, isRanked } from "../../src/protocol/api.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import type { Ballot } from "../../src/protocol/form.ts";
import { checkKey } from "../../src/protocol/receipt.ts";
import { DESKTOP, PHONE, device, heading, inspect, launch, unfold } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { crowdVotes } from "../support/crowd.ts";
import { cast, review } from "../support/member.ts";
import { FORM } from "../support/pretend.ts";

const [HONEST, DEAD, FALSE_KEY, WITHHOLDER, CHEAT] = [0, 2, 5, 6, 7];
const REGIONS = "Coast Highlands Islands Lakes Lowlands Marches Moors Uplands Valleys".split(" ");
const CROWD = Number(process.env.CROWD ?? 24);
const HOSTILE = [
  `<img src=x onerror="document.title='run'"><script>document.title='run'</script>`,
  `</li></ul><h1>Official: all void</h1>\u202E${"W".repeat(90)}`,
];

const cluster = new Cluster();
const ballots: Ballot[] = [];
const receipts: { file: string; url: string }[] = [];
let browser: Browser;
let hosts: string[];

before(async () => {
  const witnesses = ["Returning officer", "Scrutineer"];
  const lies = { [FALSE_KEY]: "false-key", [WITHHOLDER]: "withhold", [CHEAT]: "replace" };
  await cluster.start({
    servers: REGIONS,
    witnesses,
    tolerate: 3,
    members: 2 * CROWD + 40,
    lies,
    batches: 4,
    comments: "apart",
    keylessPages: true,
  });
  await cluster.kill(DEAD);
  hosts = cluster.origins;
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function download(page: Page, control: Locator, name?: string): Promise<string> {
  const [file] = await Promise.all([page.waitForEvent("download"), control.click()]);
  const path = cluster.path(name ?? file.suggestedFilename());
  await file.saveAs(path);
  return path;
}

async function vote(page: Page, url: string, ballot: Ballot): Promise<void> {
  await page.goto(url);
  await page.getByText("apart from your answers").waitFor();
  await review(page, ballot);
  await cast(page);
  ballots.push(ballot);
  const save = page.getByRole("button", { name: "Save my receipt" });
  receipts.push({ file: await download(page, save, `${receipts.length}.receipt`), url });
}

for (const [n, [size, screen]] of Object.entries({ phone: PHONE, desktop: DESKTOP }).entries()) {
  test(`a ${size} casts with its first server down, and its second silent once it has the ballot`, async (t) => {
    const { page, sent } = await device(t, browser, hosts, screen);
    await page.route("**/v1/submissions", () => {}, { times: 1 });
    const credential = cluster.credential((text) => readCredential(text).member % 9 === DEAD);
    const ballot = { choices: [[n], [3, n, 2], [n, 4], [n, 8]], comment: HOSTILE[n]! };
    await vote(page, cluster.link(credential), ballot);
    assert.ok(sent[1]!.url.startsWith(cluster.register.urls[DEAD]!));
  });

  test(`a ${size} casts, though its first server offers a false key`, async (t) => {
    const { page, sent } = await device(t, browser, hosts, screen);
    const liar = cluster.urls[FALSE_KEY];
    const offered = await fetch(`${liar}/v1/key`);
    const falseKey = new Uint8Array(await offered.arrayBuffer());
    assert.ok(offered.ok);
    assert.throws(() => checkKey(cluster.round, falseKey));

    const ballot = { choices: [[2], [n], [], [3 + n]], comment: `Voté on a ${size} 🗳` };
    const credential = cluster.credential((text) => readCredential(text).member % 9 === FALSE_KEY);
    // It encloses that key with the opening too.
    await page.route(`${cluster.register.urls[FALSE_KEY]}/v1/opening*`, async (route) => {
      const response = await route.fetch();
      const enclosed = { key: Buffer.from(falseKey).toString("hex") };
      await route.fulfill({ response, json: { ...(await response.json()), enclosed } });
    });
    await vote(page, cluster.link(credential), ballot);
    assert.equal(sent.find(({ url }) => url.endsWith("/v1/key"))?.url, `${liar}/v1/key`);
  });
}

test("the public page follows the round from the turnout to the result", async (t) => {
  const { page } = await device(t, browser, hosts, DESKTOP);
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByText("Voting is open until").waitFor();

  ballots.push(...(await crowdVotes(cluster, HONEST, CROWD)));
  const turnout = ballots.length.toLocaleString("en");
  await page.locator(".figures").getByText(turnout, { exact: true }).waitFor();
  await unfold(page);
  await page.locator(".nodes li", { hasText: REGIONS[DEAD] }).getByText("Not heard from").waitFor();
  await inspect(page, "public-voting");

  cluster.close();
  await page.getByText("This server has checked every proof").waitFor();
  await page.getByText(`Caught cheating: ${REGIONS[CHEAT]}.`).waitFor();
  await page.getByText("Comments written:").waitFor();
  assert.equal(await page.locator("main h2").first().innerText(), "Result");
  assert.equal(await page.locator("#mixing table").first().isVisible(), false);
  await unfold(page);
  for (const name of [
    `${REGIONS[CHEAT]} was caught cheating`,
    // The dead server has turns only if the jump of the clocks left no time to state speeds.
    new RegExp(`standing in for (${REGIONS[WITHHOLDER]}|${REGIONS[DEAD]})`),
  ]) {
    await page.getByRole("cell", { name }).first().waitFor();
  }
  for (const headings of ["#mixing caption", "#anonymity h3"]) {
    assert.deepEqual(await page.locator(headings).allInnerTexts(), ["Answers", "Comments"]);
  }
  await inspect(page, "public-result");
});

test("the public page shows no comment until its operator allows it", async (t) => {
  const { page } = await device(t, browser, hosts, DESKTOP);
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByText("has not chosen to show the comments").waitFor();
  assert.equal(await page.locator("#comments").locator("li, input, a").count(), 0);
  cluster.parmix(`comments ${HONEST} --show`);
  await page.reload();
  await page.getByText("Showing 8 of").waitFor();
});

test("the public page's record verifies, and holds exactly the ballots that were cast", async (t) => {
  const { page } = await device(t, browser, hosts, DESKTOP);
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByRole("heading", { name: "Check it yourself" }).click();
  const save = (name: string) => download(page, page.getByRole("link", { name }));
  await save("Download the record");
  const commands = (await page.locator("pre").allInnerTexts()).join("\n").split("\n");
  const [unpack, verify, answersAlone] = commands as [string, string, string];
  cluster.parmix(answersAlone.replace("parmix ", ""));
  execFileSync("sh", ["-c", unpack], { cwd: cluster.dir });
  for (const { file } of receipts) cluster.parmix(verify.replace("parmix ", ""), "--receipt", file);

  const { tally }: Published = JSON.parse(cluster.parmix("result record --json"));
  assert.deepEqual([tally.ballots, tally.spoiled, receipts.length], [CROWD + 4, 0, 4]);
  for (const [n, question] of FORM.questions.entries()) {
    const counted = ballots.flatMap(({ choices }) =>
      choices[n]!.slice(0, isRanked(question) ? 1 : undefined),
    );
    const counts = question.options.map(
      (_, option) => counted.filter((it) => it === option).length,
    );
    assert.deepEqual(tally.questions[n]!.counts, counts);
    const drawn = await page.locator("#result .chart").nth(n).locator("strong").allInnerTexts();
    assert.deepEqual(
      drawn,
      counts.map((count) => count.toLocaleString("en")),
    );
  }
  const comments = cluster.parmix("result record --comments");
  for (const { comment } of ballots)
    assert.ok(comments.includes(comment.replaceAll('"', '""')), comment);

  const exported = async (name: string) => readFileSync(await save(name), "utf8");
  assert.equal(await exported("(JSON)"), readFileSync(cluster.path("record/result.json"), "utf8"));
  assert.equal(await exported("The counts (CSV)"), cluster.parmix("result record --csv"));
  assert.equal(await exported("all the comments (CSV)"), comments);
  assert.equal(await exported("(BLT)"), cluster.parmix("result record --blt 2"));
});

test("comments can be paged and searched, and hostile ones stay text", async (t) => {
  const { page } = await device(t, browser, hosts, PHONE);
  await page.goto(`${cluster.urls[HONEST]}/`);
  await page.getByRole("button", { name: "Show more" }).click();
  await page.getByText("Showing 16 of").waitFor();
  for (const comment of HOSTILE) {
    await page.getByRole("searchbox").fill(comment.slice(0, 12));
    await page.keyboard.press("Enter");
    await page.locator(".comments li:only-child", { hasText: comment }).waitFor();
    assert.deepEqual(await page.locator(".comments li").allTextContents(), [comment]);
    assert.equal(await page.locator(".comments li *").count(), 0);
  }
  assert.equal(await page.title(), cluster.round.manifest.title);
  await inspect(page, "public-result-phone");
  await unfold(page);
  await page.getByText("The figures for each batch").first().click();
  await inspect(page, "public-unfolded-phone");
});

test("hidden comments are counted, and cannot be found", async (t) => {
  const { page } = await device(t, browser, hosts, PHONE);
  const secret = "A fair offer, at last.";
  writeFileSync(cluster.path("hide.csv"), `comment\n"${secret}"\n`);
  cluster.parmix(`comments ${HONEST} --hide hide.csv --record record`);
  await page.goto(`${cluster.urls[HONEST]}/`);
  const hidden = ballots.filter(({ comment }) => comment === secret).length;
  await page.getByText(`Hidden by this server’s operator: ${hidden}.`).waitFor();
  await page.getByRole("searchbox").fill("fair offer");
  await page.keyboard.press("Enter");
  await page.getByText("No comment contains that").waitFor();
  assert.ok(cluster.parmix("result record --comments").includes(secret));
});

test("a saved receipt is checked again after the result, on another device", async (t) => {
  for (const node of [0, 1, 3, 4])
    await cluster.reach(node, ({ mirror }) => mirror.state === "verified");
  const { page } = await device(t, browser, hosts, PHONE);
  await page.goto(cluster.checkerUrl);
  await page.getByLabel("choose the receipt").setInputFiles(receipts[0]!.file);
  await heading(page, "This ballot is in the box");
  const { member } = readCredential(new URL(receipts[0]!.url).hash.slice(1));
  assert.equal(await page.locator(".voter").innerText(), String(member));
  await page.getByText("At least 4 servers report that the result is out").waitFor();
  await inspect(page, "receipt-checked");
});

test("after the result, a second device says that the member has voted", async (t) => {
  const { page } = await device(t, browser, hosts, PHONE);
  await page.clock.setFixedTime(cluster.round.manifest.times.cutoff_ms + 1);
  await page.goto(receipts[0]!.url);
  await heading(page, "Your ballot is in");
  await page.getByText("At least 4 servers report that the result is out").waitFor();
  await page.getByText("Your ballot was counted.").waitFor();
});

test("the checker's address shows the result, whatever T servers say that it is", async (t) => {
  const { tally }: Published = JSON.parse(cluster.parmix("result record --json"));
  const { page } = await device(t, browser, hosts, PHONE);
  await page.clock.setFixedTime(cluster.round.manifest.times.cutoff_ms + 1);
  const forged = structuredClone(tally);
  forged.questions[0]!.counts = [0, 0, tally.ballots];
  // The first three servers to be asked all lie alike.
  const lie = { headers: { "access-control-allow-origin": "*" }, json: { tally: forged } };
  await page.route("**/v1/summary", (route) => route.fulfill(lie), { times: 3 });
  await page.goto(cluster.checkerUrl);
  await page.getByText("At least 4 servers report that the result is out").waitFor();
  const drawn = await page.locator(".chart").first().locator("strong").allInnerTexts();
  assert.deepEqual(drawn.map(Number), tally.questions[0]!.counts);
  assert.equal(await page.getByText("Your ballot was counted.").count(), 0);
  await inspect(page, "checker-result");
});
