// The ballot page and the checker, against a small round of real nodes.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Browser } from "playwright-core";
import { attempt, fromBase64Url, toBase64Url, toHex } from "../../src/crypto/bytes.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { readOpening } from "../../src/protocol/sealed.ts";
import { DESKTOP, PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { cameraFlags, holdUp } from "../support/camera.ts";
import { Cluster, until } from "../support/cluster.ts";
import {
  cast,
  code,
  fillIn,
  lookUp,
  lookUpApart,
  openTest,
  paste,
  resume,
  review,
  standing,
  submissions,
} from "../support/member.ts";

const BALLOT = { choices: [[1], [2, 0], [0, 3], []], comment: "More night buses, please." };
const EXTENSION_MS = 3_600_000;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const servers = ["North", "South", "East", "West"];
  await cluster.start({ servers, witnesses: [], tolerate: 1, members: 30, comments: "together" });
  browser = await launch(cameraFlags(cluster.path("camera.y4m")));
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const fresh = (t: TestContext, options = {}) =>
  device(t, browser, cluster.origins, { ...PHONE, ...options });
const { link } = cluster;

async function reviewing(t: TestContext, url = link()) {
  const phone = await fresh(t);
  await phone.page.goto(url);
  await review(phone.page, BALLOT);
  return phone;
}

test("a member casts, and neither the credential nor the answers leave the device", async (t) => {
  const [{ page, sent }, credential] = [await fresh(t), cluster.credential()];
  await page.goto(link(credential));
  await fillIn(page, BALLOT);
  assert.equal(await standing(page), "Not cast yet");
  await page.getByText("next to your answers").waitFor();
  await page.getByText("What stays secret").click();
  await inspect(page, "choose");
  await press(page, "Review my ballot");
  await inspect(page, "review");
  assert.deepEqual([await standing(page), submissions(sent)], ["Not cast yet", []]);
  const shown = await code(page);
  await cast(page);
  await inspect(page, "cast");
  assert.deepEqual([await standing(page), await code(page)], ["Cast and confirmed", shown]);

  const kept = await page.evaluate<string[]>("Object.values(localStorage)");
  const requests = sent.map(({ url, headers }) => Buffer.from(url + JSON.stringify(headers)));
  const bodies = sent.flatMap(({ body }) => (body ? [body] : []));
  const seen = Buffer.concat([
    ...requests,
    ...bodies,
    ...kept.map(fromBase64Url),
    Buffer.from(page.url()),
  ]);
  const secrets = [
    fromBase64Url(credential).subarray(36, 52),
    readCredential(credential).signingSeed,
  ];
  for (const secret of [...secrets, credential.slice(48), BALLOT.comment]) {
    assert.ok(!seen.includes(Buffer.from(secret)));
  }
});

test("the whole ballot can be cast from the keyboard", async (t) => {
  const { page } = await device(t, browser, cluster.origins, DESKTOP);
  await page.goto(link());
  await heading(page, "Annual ballot");
  const keys = async (names: string) => {
    for (const name of names.split(" ")) await page.keyboard.press(name);
  };
  const tabs = (count: number) => Array(count).fill("Tab").join(" ");
  await keys(`Tab ArrowUp ${tabs(3)} Space Shift+Tab Space ${tabs(4)} Space ${tabs(13)} o k`);
  await inspect(page, "choose-desktop");
  await keys("Tab Enter");
  await heading(page, "Review your ballot");
  const answers = (await page.locator("dd").allInnerTexts()).join("; ");
  assert.equal(answers, "Reopen talks; Candidate C\nCandidate B; Safe staffing; No answer; ok");
  await keys("Tab Enter");
  await heading(page, "Your ballot is cast");
  assert.equal(await page.evaluate("document.activeElement.tagName"), "H1");
});

test("too many choices, or too many characters, are stopped and explained", async (t) => {
  const { page } = await fresh(t);
  await page.goto(link());
  await fillIn(page, { choices: [[], [], [], [0, 1, 2]], comment: "é".repeat(71) });
  await page.getByText("You can choose at most 2").waitFor();
  assert.equal(await page.getByLabel("May").isChecked(), false);
  await page.getByText("Characters to remove: about 1").waitFor();
  await press(page, "Review my ballot");
  assert.equal(await page.evaluate("document.activeElement.id"), "comment");
  await inspect(page, "too-much");
  await fillIn(page, { choices: [], comment: "Да".repeat(10) });
  await page.getByText("Characters left: about 50.").waitFor();
  await fillIn(page, { choices: [], comment: "é" });
  await page.getByText("Characters left: about 138.").waitFor();
  await fillIn(page, { choices: [], comment: "Yes" });
  await page.getByText("Characters left: 137").waitFor();
  await review(page, { choices: [], comment: "é".repeat(70) });
});

test("a reload between a ballot's arrival and its receipt finds the receipt", async (t) => {
  const { page, sent } = await reviewing(t);
  const shown = await code(page);
  let [arrived, reloaded] = [false, false];
  await page.route("**/v1/submissions", async (route) => {
    if (reloaded) return route.continue();
    const swallowed = await route.fetch().catch(() => undefined);
    arrived ||= swallowed?.ok() ?? false;
  });
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 600_000);
  await press(page, "Cast my ballot");
  await until("the ballot has arrived", async () => arrived);
  assert.equal(await standing(page), "Not confirmed yet");

  await cluster.settle();
  reloaded = true;
  await page.reload();
  await page.clock.resume();
  await resume(page);
  await heading(page, "Your ballot is cast");
  assert.equal(submissions(sent).length, 1);
  assert.equal(await code(page), shown);
});

test("a lost connection leaves the ballot unconfirmed, and it is resent on its return", async (t) => {
  const { page, sent } = await reviewing(t);
  await page.clock.install();
  await page.context().setOffline(true);
  await press(page, "Cast my ballot");
  await inspect(page, "sending");
  await page.clock.fastForward(61_000);
  await page.getByText("This device is offline").waitFor();
  await press(page, "Ask the servers why");
  await page.getByText("No server can be reached").waitFor();
  assert.equal(await standing(page), "Not confirmed yet");
  await page.context().setOffline(false);
  await page.clock.fastForward(16_000);
  await heading(page, "Your ballot is cast");
  assert.equal(submissions(sent).length, 1);
});

test("a second tab is refused and then shows the first ballot, and another device is refused", async (t) => {
  const url = link();
  const [first, elsewhere] = [await reviewing(t, url), await reviewing(t, url)];
  const tab = await first.page.context().newPage();
  await tab.goto(url);
  await review(tab, { ...BALLOT, comment: "Second thoughts" });
  await cast(first.page);
  await press(tab, "Cast my ballot");
  await heading(tab, "Your link has already been used");
  assert.equal(await standing(tab), "This ballot was not cast");
  await tab.reload();
  await resume(tab);
  await tab.getByText("sent from this device earlier").waitFor();
  assert.deepEqual([await code(tab), submissions(first.sent).length], [await code(first.page), 1]);
  await press(tab, "Remove my link and receipt");
  await heading(tab, "Enter the code on your letter");
  assert.doesNotMatch(await tab.evaluate("Object.keys(localStorage).join()"), /receipt|submission/);

  await press(elsewhere.page, "Cast my ballot");
  await heading(elsewhere.page, "Your link has already been used");
  await inspect(elsewhere.page, "refused");
});

test("a browser that stores nothing can still cast", async (t) => {
  const { page } = await fresh(t);
  await page.addInitScript("Storage.prototype.setItem = () => { throw new Error('full') }");
  await page.goto(link());
  await review(page, BALLOT);
  await cast(page);
});

test("a tested ballot is scanned from the checker, and is never the one that is cast", async (t) => {
  const credential = cluster.credential();
  const { page, sent } = await reviewing(t, link(credential));
  const [tested, answers] = [await code(page), await page.locator("dd").allInnerTexts()];
  await press(page, "Test instead of casting");
  await inspect(page, "test");
  await press(page, "Test this ballot");
  await inspect(page, "open");
  assert.equal(await standing(page), "Not cast yet");
  const text = await page.getByLabel("Or copy this text").inputValue();
  const opening = readOpening(text);
  await holdUp(page, cluster.path("camera.y4m"));

  const { page: checker } = await fresh(t, { permissions: ["camera"] });
  await checker.goto(cluster.checkerUrl);
  await inspect(checker, "checker");
  await press(checker, "Scan the square");
  await heading(checker, "What the tested ballot holds");
  await inspect(checker, "check");
  assert.deepEqual(await checker.locator("dd").allInnerTexts(), answers);
  assert.equal(await code(checker), tested);
  assert.equal(await checker.locator(".voter").innerText(), `${readCredential(credential).member}`);

  await press(page, "Start again");
  assert.equal(await page.getByLabel("Reject").isChecked(), false, "made-up answers were kept");
  await review(page, BALLOT);
  await cast(page);
  assert.notEqual(await code(page), tested);
  assert.ok(
    !submissions(sent)
      .join()
      .includes(toHex(opening.body.subarray(0, 32))),
  );

  // Byte 36 is the first of the randomizer.
  const bytes = fromBase64Url(text.slice("test-".length));
  await press(checker, "Go back");
  await paste(checker, `test-${toBase64Url(bytes.with(36, bytes[36]! ^ 1))}`);
  await heading(checker, "This ballot fails the test");
});

test("the checker explains a missing camera, a false receipt and an unused number", async (t) => {
  const { page } = await fresh(t);
  await page.goto(cluster.checkerUrl);
  await press(page, "Scan the square");
  await page.getByText("The camera could not be used").waitFor();
  await inspect(page, "no-camera");
  await press(page, "Go back");
  writeFileSync(cluster.path("false.receipt"), "not a receipt");
  await page.getByLabel("choose the receipt").setInputFiles(cluster.path("false.receipt"));
  await heading(page, "not a receipt for this vote");
  await press(page, "Go back");
  await lookUp(page, readCredential(cluster.credential()).member);
  await heading(page, "no ballot with this number");
});

test("a damaged link is explained", async (t) => {
  const { page } = await fresh(t);
  await page.goto(link().slice(0, -1));
  await page.getByText("incomplete or mistyped").waitFor();
  await inspect(page, "start");
});

test("both pages work from disk, with a pasted link", async (t) => {
  // A browser's "save page" writes out the document as it then is.
  const { page: online } = await fresh(t);
  await online.goto(cluster.ballotUrl);
  writeFileSync(cluster.path("pages/saved.html"), await online.content());
  const fromDisk = async (name: string) => {
    const { page } = await device(
      t,
      browser,
      [...cluster.urls.map((url) => new URL(url).origin), "null"],
      PHONE,
    );
    await page.goto(pathToFileURL(cluster.path(`pages/${name}.html`)).href);
    return page;
  };
  const [page, checker] = [await fromDisk("saved"), await fromDisk("checker")];
  await page.getByLabel("Your code or link").fill(` ${link()} `);
  await press(page, "Continue");
  await review(page, BALLOT);
  await paste(checker, await openTest(page));
  await checker.getByText(BALLOT.comment).waitFor();
  await press(page, "Start again");
  await review(page, BALLOT);
  await cast(page);
});

test("the page follows the browser's language, and keeps the answers if that changes", async (t) => {
  const { page } = await fresh(t, { locale: "fr-FR" });
  await page.goto(link());
  await page.getByText("Candidate B").click();
  assert.equal(await standing(page), "Pas encore déposé");
  await inspect(page, "choose-fr");
  await page.getByLabel("Langue").selectOption("en");
  assert.equal(await page.evaluate("document.documentElement.lang"), "en");
  assert.ok(await page.getByLabel("Candidate B").isChecked());
});

test("the policy lets the page reach the round's servers and nothing else", async (t) => {
  const context = await browser.newContext();
  t.after(() => context.close());
  const page = await context.newPage();
  await page.goto(link());
  const reaches = (url: string) =>
    page.evaluate(`fetch("${url}/v1/status").then(() => true, () => false)`);
  assert.equal(await reaches(cluster.urls[3]!), true);
  assert.equal(await reaches(cluster.urls[3]!.replace("127.0.0.1", "localhost")), false);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>markup</b>'"));
});

test("neither page works inside another site's frame", async (t) => {
  const context = await browser.newContext({ locale: "en-GB" });
  t.after(() => context.close());
  const page = await context.newPage();
  await page.goto(`${cluster.urls[0]}/v1/status`);
  for (const url of [link(), cluster.checkerUrl]) {
    await page.setContent(`<iframe src="${url}"></iframe>`);
    const shown = page.frameLocator("iframe").getByRole("heading", { level: 1 });
    await shown.filter({ hasNotText: /parmix|One moment/ }).waitFor();
    assert.equal(await shown.innerText(), "Something went wrong");
  }
});

test("when the board stands still, both pages name the nodes, and the ballot page keeps trying", async (t) => {
  const [{ page }, { page: onlooker }] = [await reviewing(t), await fresh(t)];
  cluster.signal([2, 3], "SIGSTOP");
  t.after(() => cluster.signal([2, 3], "SIGCONT"));
  await page.clock.install();
  await press(page, "Cast my ballot");
  await onlooker.goto(`${cluster.urls[0]}/`);
  for (const node of [0, 1]) await cluster.stalled(node, 2);
  await press(page, "Ask the servers why");
  for (const shown of [page, onlooker]) {
    await shown.getByText(/ballot box has stopped/).waitFor();
    await shown.getByText("Waiting for East, West.").waitFor();
  }
  assert.doesNotMatch(await onlooker.locator("main").innerText(), /Voting is open|Nothing is lost/);
  await inspect(page, "stalled");
  await inspect(onlooker, "public-stalled");

  await page.clock.fastForward(600_000);
  assert.equal(await standing(page), "Not confirmed yet");
  cluster.signal([2, 3], "SIGCONT");
  await heading(page, "Your ballot is cast");
  await onlooker.getByText("Voting is open until").waitFor();
});

test("both pages follow an extension, and a ballot is cast after the first cutoff", async (t) => {
  const later = new Date(cluster.round.manifest.times.cutoff_ms + EXTENSION_MS);
  // The command fails until a majority has run it.
  for (const server of [0, 1, 2])
    attempt(() => cluster.parmix(`extend ${server} --until ${later.toISOString()}`));
  for (const node of [0, 1, 2, 3])
    await cluster.reach(node, ({ cutoff_ms }) => cutoff_ms === +later);
  cluster.close();
  const { close_ms, cutoff_ms } = cluster.round.manifest.times;
  const time = new Date(+later - (cutoff_ms - close_ms!)).toLocaleTimeString("en-GB", {
    timeZone: "Europe/London",
    hour: "numeric",
    minute: "2-digit",
  });

  const [{ page }, { page: onlooker }] = [await fresh(t), await fresh(t)];
  await page.goto(link());
  await onlooker.goto(`${cluster.urls[0]}/`);
  for (const shown of [page, onlooker]) {
    await shown.getByText("has extended the vote").waitFor();
    await shown.locator(".lead").getByText(time).waitFor();
  }
  await inspect(page, "extended");
  await inspect(onlooker, "public-extended");
  await review(page, BALLOT);
  await cast(page);
});

test("a page that is still trying at the cutoff learns of an extension, and gets in", async (t) => {
  // The nodes' clocks are past the manifest's cutoff, which the test above has extended.
  const { page } = await fresh(t);
  await page.clock.install();
  // One server hides the extension. Then none can be reached.
  const json = {
    voting: "open",
    now_ms: Date.now(),
    halves: [],
  };
  const headers = { "access-control-allow-origin": "*" };
  await lookUpApart(page);
  await page.context().route("**/rounds/**", (route) => route.abort());
  await page.route("**/v1/members/*", (route) => route.fulfill({ status: 404, headers, json }), {
    times: 1,
  });
  await page.goto(link());
  await review(page, BALLOT);
  await press(page, "Cast my ballot");
  await heading(page, "Casting your ballot");
  await page.clock.fastForward(cluster.round.manifest.times.cutoff_ms - Date.now() + 1_000);
  await page.getByText("cannot open a connection").waitFor();

  await page.context().route("**/v1/members/*", (route) => route.continue());
  await page.clock.fastForward(120_000);
  await page.getByText("has extended the vote until").waitFor();
  await inspect(page, "trying-extended");
  await page.context().unrouteAll({ behavior: "wait" });
  await page.clock.fastForward(16_000);
  await heading(page, "Your ballot is cast");
});

test("after the cutoff a ballot is refused, and the page says so", async (t) => {
  const { page } = await reviewing(t);
  cluster.close(EXTENSION_MS);
  await cluster.reach(0, ({ phase }) => phase !== "intake");
  await press(page, "Cast my ballot");
  await heading(page, "Voting has closed");
  assert.equal(await standing(page), "This ballot was not cast");
  await page.reload();
  await resume(page);
  await page.getByText("No ballot was cast with this link").waitFor();
  await inspect(page, "closed");
});
