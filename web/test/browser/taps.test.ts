// No tap, click or key that was meant for one screen acts on the next.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { DESKTOP, PHONE, device, heading, inspect, launch, read } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import * as either from "../support/either.ts";
import { lookUpApart, submissions } from "../support/member.ts";

const WORDING = `title = "Annual meeting"
  [[question]]
  title = "Shall we merge?"
  options = ["For", "Against"]`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 16, comments: "apart", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const named = (page: Page, name: string) => page.getByRole("button", { name });

/** From now on a screen takes a thousand times as long to settle, so that a slow host cannot miss that moment. */
const STRETCH = `{
  const { animate } = Element.prototype;
  Element.prototype.animate = function (...how) {
    return Object.assign(animate.apply(this, how), { playbackRate: 0.001 });
  };
}`;

/** A ballot that is scrolled so that Review is where Cast will be. Returns the middle of both. */
async function aligned(t: TestContext, options: BrowserContextOptions) {
  const { page, sent } = await device(t, browser, cluster.origins, options);
  await page.goto(cluster.link());
  await (await read(page, named(page, "Review my ballot"))).click();
  const cast = (await (await read(page, named(page, "Cast my ballot"))).boundingBox())!;
  await named(page, "Change my answers").click();
  const review = await read(page, named(page, "Review my ballot"));
  await page.evaluate(`document.body.style.paddingBottom = "100vh"`);
  await page.evaluate(`scrollBy(0, ${(await review.boundingBox())!.y - cast.y})`);
  assert.ok(Math.abs((await review.boundingBox())!.y - cast.y) < 2);
  await page.evaluate(STRETCH);
  return { page, sent, x: cast.x + cast.width / 2, y: cast.y + cast.height / 2 };
}

const WATCH = `presses = 0, addEventListener("pointerdown", () => presses++, true)`;

async function assertUnread(page: Page, presses: number) {
  assert.equal(await page.evaluate("presses"), presses);
  assert.equal(await page.innerText("h1"), "Review your ballot");
}

async function hasSettled(page: Page): Promise<void> {
  await page.waitForFunction(() => {
    for (const animation of document.getAnimations()) animation.playbackRate = 1;
    return document.getAnimations().length === 0;
  });
}

for (const gapsMs of [[450], [100, 400, 400, 400, 400]]) {
  test(`taps ${gapsMs.join(", ")} ms after one on Review cast nothing, and a later one does`, async (t) => {
    const { page, sent, x, y } = await aligned(t, PHONE);
    await page.evaluate(WATCH);
    let tapped = page.touchscreen.tap(x, y);
    for (const gapMs of gapsMs) {
      await Promise.all([tapped, pause(gapMs)]);
      // The screen counts the gap as planned, however long this host took.
      await page.evaluate(`document.getAnimations().forEach((it) => (it.currentTime += ${gapMs}))`);
      tapped = page.touchscreen.tap(x, y);
    }
    await tapped;
    await hasSettled(page);
    await assertUnread(page, gapsMs.length + 1);
    assert.deepEqual(submissions(sent), []);
    await page.touchscreen.tap(x, y);
    await heading(page, "Your ballot is cast");
  });
}

test("a member whose tap on Cast came too soon is told that it did nothing", async (t) => {
  const { page, sent, x, y } = await aligned(t, PHONE);
  const told = page.getByText("That tap did nothing");
  await page.touchscreen.tap(x, y);
  await heading(page, "Review your ballot");
  const title = (await page.locator("h1").boundingBox())!;
  await page.touchscreen.tap(title.x + 5, title.y + 5);
  assert.equal(await told.count(), 0);
  await page.touchscreen.tap(x, y);
  assert.ok(await told.isVisible());
  await hasSettled(page);
  await inspect(page, "tap-dropped");
  assert.deepEqual(submissions(sent), []);
  await page.touchscreen.tap(x, y);
  await heading(page, "Your ballot is cast");
  assert.equal(await told.count(), 0);
});

test("on a narrow phone, the end of the countdown neither moves Cast nor holds it up", async (t) => {
  const narrow = { ...PHONE, viewport: { width: 320, height: 740 } };
  const { page } = await device(t, browser, cluster.origins, narrow);
  const closeMs = cluster.round.manifest.times.close_ms!;
  await page.goto(cluster.link());
  await (await read(page, named(page, "Review my ballot"))).tap();
  await page.getByRole("timer").getByText("by this device’s clock").waitFor();
  // A clock that is set makes the page forget the time, so this one runs on.
  await page.route("**/v1/members/*", (route) => route.abort());
  const leap = (toMs: number) =>
    page.evaluate(`{
      const [wall, steady, ms] = [Date.now, performance.now.bind(performance), ${toMs} - Date.now()];
      Date.now = () => wall() + ms;
      performance.now = () => steady() + ms;
    }`);
  await leap(closeMs - 50_000);
  await page.getByText("Under a minute left").waitFor();
  const cast = await read(page, named(page, "Cast my ballot"));
  const place = await cast.boundingBox();
  await leap(closeMs);
  await page.getByText("Time is up").waitFor();
  assert.deepEqual(await cast.boundingBox(), place);
  assert.equal(await page.evaluate("document.getAnimations().length"), 0);
});

test("neither a double click nor a second click that is held down casts", async (t) => {
  const { page, sent, x, y } = await aligned(t, DESKTOP);
  await page.evaluate(WATCH);
  await page.mouse.dblclick(x, y);
  await page.mouse.down();
  await hasSettled(page);
  await page.mouse.up();
  await assertUnread(page, 3);
  assert.deepEqual(submissions(sent), []);
  await page.mouse.click(x, y);
  await heading(page, "Your ballot is cast");
});

test("in Firefox too, a click on Cast counts only once the review has settled", async (t) => {
  const firefox = await either.launchEither("firefox");
  t.after(() => firefox.close());
  const page = await firefox.newPage();
  await page.goto(cluster.link());
  await page.evaluate(STRETCH);
  await either.press(page, "Review my ballot");
  await page.click("button.primary");
  assert.equal(await either.textOf(page, "h1"), "Review your ballot");
  await page.evaluate(`document.getAnimations().forEach((it) => it.finish())`);
  await page.click("button.primary");
  await page.waitForSelector(".standing.good");
});

test("a key that is held down on Review casts nothing", async (t) => {
  const { page, sent } = await aligned(t, DESKTOP);
  await named(page, "Review my ballot").focus();
  for (let repeat = 0; repeat < 5; repeat++) await page.keyboard.down("Enter");
  await hasSettled(page);
  await page.keyboard.down("Enter");
  assert.deepEqual([await page.innerText("h1"), submissions(sent)], ["Review your ballot", []]);
});

test("a tap does not land on what a notice has just moved under it", async (t) => {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await lookUpApart(page);
  await page.route("**/rounds/**", (route) => route.abort());
  await page.goto(cluster.link());
  await read(page, page.getByText("Too few servers have answered"));
  await page.evaluate(STRETCH);
  await page.unrouteAll();
  await page.waitForFunction(() => !document.querySelector("[role=status] .note"));
  const { x, y } = (await page.getByLabel("Against").boundingBox())!;
  await page.touchscreen.tap(x + 5, y + 5);
  assert.equal(await page.getByLabel("Against").isChecked(), false);
});

test("a second tap on Change my answers changes no answer", async (t) => {
  const { page } = await aligned(t, PHONE);
  const option = page.getByLabel("Against");
  await page.evaluate("scrollTo(0, 0)");
  const { x, y } = (await option.boundingBox())!;
  await named(page, "Review my ballot").tap();
  await (await read(page, named(page, "Change my answers"))).tap();
  await page.touchscreen.tap(x + 5, y + 5);
  await hasSettled(page);
  assert.equal(await option.isChecked(), false);
  await page.touchscreen.tap(x + 5, y + 5);
  assert.equal(await option.isChecked(), true);
});
