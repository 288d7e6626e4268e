// A round in several languages, with descriptions and a help contact.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Browser, Page } from "playwright-core";
import { WEB } from "../../scripts/pages.ts";
import { attempt } from "../../src/crypto/bytes.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { DESKTOP, PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import {
  cast,
  code,
  lookUp,
  lookUpApart,
  openTest,
  paste,
  resume,
  standing,
} from "../support/member.ts";
import { WORDING } from "../support/wording.ts";

const MINUTE_MS = 60_000;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const servers = ["North", "South", "East", "West"];
  const round = { servers, witnesses: [], tolerate: 1, members: 20 };
  await cluster.start({ ...round, comments: "apart", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function visit(t: TestContext, url: string, options = {}) {
  const { page } = await device(t, browser, [...cluster.origins, "null"], { ...PHONE, ...options });
  await page.goto(url);
  return page;
}

const hrefs = (page: Page) =>
  page.locator("a").evaluateAll((links) => links.map((link) => link.getAttribute("href")));

/** Playwright's own would wait for a document to load. */
const back = (page: Page) => page.evaluate("history.back()");

test("a link that ends a sentence opens, Back keeps the answers, and the ballot is cast", async (t) => {
  const credential = cluster.credential();
  const page = await visit(t, `${cluster.link(credential)}>).`);
  await page.getByText("Reject").click();
  await page.getByText("Candidate C").click();
  await page.getByText("A nurse").click();
  await page
    .getByRole("timer")
    .getByText(/^1\d\d minutes left$/)
    .waitFor();
  assert.deepEqual(await hrefs(page), [
    "https://union.example/agreement",
    "mailto:help@union.example",
  ]);
  await page.getByText("<b>Bold</b> plans").waitFor();
  await inspect(page, "described");

  await press(page, "Review my ballot");
  await heading(page, "Review your ballot");
  await back(page);
  await heading(page, "Annual ballot");
  await press(page, "Review my ballot");
  assert.deepEqual(await page.locator("dd").allInnerTexts(), [
    "Reject",
    "Candidate C",
    "No answer",
  ]);
  const shown = await code(page);
  await cast(page);
  await page.evaluate("new Promise((done) => (onpopstate = () => done(), history.back()))");
  assert.equal(await standing(page), "Cast and confirmed");
  await page.reload();
  await resume(page);
  await heading(page, "Your ballot is cast");

  const checker = await visit(t, cluster.checkerUrl);
  await cluster.settle();
  await lookUp(checker, readCredential(credential).member);
  assert.equal(await code(checker), shown);
  await back(checker);
  await heading(checker, "Check a ballot");
});

test("a ballot is tested from disk, and Back from the test clears its answers", async (t) => {
  const saved = (file: string) => pathToFileURL(cluster.path(`pages/${file}.html`)).href;
  const page = await visit(t, `${saved("ballot")}#${cluster.credential()}`);
  await page.getByText("Reject").click();
  await press(page, "Review my ballot");
  const checker = await visit(t, saved("checker"));
  await paste(checker, await openTest(page));
  await checker.getByText("Reject").waitFor();
  await back(page);
  assert.equal(await page.getByLabel("Reject").isChecked(), false);
});

test("a damaged link and the public page both show whom to ask", async (t) => {
  for (const url of [cluster.link().slice(0, -1), `${cluster.urls[0]}/`]) {
    const page = await visit(t, url);
    await page.getByText("Call 0800 123 456").waitFor();
    await inspect(page, `help-${url.includes("#") ? "ballot" : "public"}`);
  }
});

test("a node compresses its page for a client that accepts that, and only then", async () => {
  const get = async (accepted: string) => {
    const answer = await fetch(`${cluster.urls[0]}/`, { headers: { "accept-encoding": accepted } });
    return [answer.headers.get("content-encoding"), await answer.text()];
  };
  const page = readFileSync(join(WEB, "dist/public.html"), "utf8");
  assert.deepEqual(await get("br, gzip;q=0.5"), ["gzip", page]);
  for (const accepted of ["identity", "gzip;q=0"])
    assert.deepEqual(await get(accepted), [null, page]);
});

test("questions are in the reader's language, or else the main one, and answers survive a change", async (t) => {
  const page = await visit(t, cluster.link(), { ...DESKTOP, isMobile: false, locale: "fr-FR" });
  await page.getByText("Nei", { exact: true }).click();
  assert.equal(await standing(page), "Pas encore déposé");
  await inspect(page, "described-desktop");
  await page.getByLabel("Langue").selectOption("ar");
  assert.ok(await page.getByLabel("لا", { exact: true }).isChecked());
  assert.equal(await page.locator("legend h2").first().getAttribute("lang"), "ar");
  await inspect(page, "described-arabic");
  await page.getByLabel("Langue").selectOption("en");
  assert.ok(await page.getByLabel("Reject").isChecked());
});

test("an organiser's translation gives the pages' own words in a further language", async (t) => {
  const words = JSON.parse(cluster.parmix("pages --show-words"));
  const arabic = { ...words, "standing.uncast": "لم يتم الإدلاء بعد", "checker.title": "تحقق" };
  writeFileSync(cluster.path("ar.json"), JSON.stringify(arabic));
  const plan = cluster.path("round.toml");
  writeFileSync(plan, `words = ["ar.json"]\n${readFileSync(plan, "utf8")}`);
  cluster.parmix("invite");
  const page = await visit(t, cluster.link(), { locale: "ar" });
  await page.getByText("لم يتم الإدلاء بعد").waitFor();
  assert.equal(await page.locator("html").getAttribute("dir"), "rtl");
  await inspect(page, "translated");
  await heading(await visit(t, cluster.checkerUrl, { locale: "ar" }), "تحقق");
});

test("the time left follows the servers and an extension, whatever this device's clock and a liar say", async (t) => {
  const { cutoff_ms } = cluster.round.manifest.times;
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.clock.install({ time: Date.now() - 3 * 24 * 60 * MINUTE_MS });
  const first = cluster.credential((text) => readCredential(text).member % 4 === 0);
  const lie = { voting: "open", now_ms: cutoff_ms - 600 * MINUTE_MS };
  await lookUpApart(page);
  await page.route(`${cluster.urls[0]}/v1/members/*`, (route) =>
    route.fulfill({ status: 404, headers: { "access-control-allow-origin": "*" }, json: lie }),
  );
  await page.goto(cluster.link(first));
  const timer = page.getByRole("timer");
  const left = await timer.getByText(/^1\d\d minutes left$/).innerText();

  await page.clock.fastForward((parseInt(left) - 4) * MINUTE_MS);
  await page.getByText("Voting closes in a few minutes").waitFor();
  await inspect(page, "hurry");
  await page.context().setOffline(true);
  await page.clock.fastForward(5 * MINUTE_MS);
  await timer.getByText("Time is up").waitFor();

  const later = new Date(cutoff_ms + 300 * MINUTE_MS);
  // The command fails until a majority has run it.
  for (const server of [0, 1, 2])
    attempt(() => cluster.parmix(`extend ${server} --until ${later.toISOString()}`));
  for (const node of [0, 1, 2, 3]) await cluster.reach(node, (it) => it.cutoff_ms === +later);
  cluster.close(30 * MINUTE_MS);
  for (const node of [0, 1, 2, 3]) await cluster.reach(node, ({ now_ms }) => now_ms > cutoff_ms);
  await page.context().setOffline(false);
  await page.clock.fastForward(5 * MINUTE_MS);
  await page.getByText("has extended the vote").waitFor();
  await timer.getByText("4 hours left").waitFor();
  await press(page, "Review my ballot");
  await cast(page);
});

test("the ballot says beforehand that the cutoff may move, if it may", async (t) => {
  const moving = new Cluster();
  t.after(() => moving.stop());
  const round = { servers: ["North"], witnesses: [], tolerate: 0, members: 20 };
  await moving.start({ ...round, comments: "apart", autoExtend: "30m" });
  for (const [shown, notices] of [
    [cluster, 0],
    [moving, 1],
  ] as const) {
    const { page } = await device(t, browser, [...shown.origins, "null"], PHONE);
    await page.goto(shown.link(shown.credential()));
    await page.getByText("Voting closes on").waitFor();
    assert.equal(await page.getByText("may stay open longer, up to").count(), notices);
  }
});

test("the first question is on a phone's first screen, and a long statement is folded", async (t) => {
  const page = await visit(t, cluster.link(cluster.credential()));
  const question = (await page.locator("legend").first().boundingBox())!;
  assert.ok(question.y + question.height < PHONE.viewport.height, `it is ${question.y} px down`);
  const statement = page.getByText("I will stand up for every branch.");
  assert.equal(await statement.isVisible(), false);
  await page.getByText("Read more").click();
  await statement.waitFor();
});
