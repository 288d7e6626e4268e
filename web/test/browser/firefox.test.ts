// The pages in Firefox. Puppeteer drives it, since Playwright needs a build of its own.

import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { type Browser, type Page, launch } from "puppeteer-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { installed } from "../support/browser.ts";
import { Cluster, PATIENCE_MS, until } from "../support/cluster.ts";
import { WORDING } from "../support/wording.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 9, comments: "apart", wording: WORDING });
  browser = await launch({
    browser: "firefox",
    executablePath: installed("FIREFOX", ["firefox-esr", "firefox"]),
    extraPrefsFirefox: { "intl.accept_languages": "en-GB" },
    defaultViewport: { width: 360, height: 740 },
    timeout: PATIENCE_MS,
  });
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function visit(t: TestContext, url: string): Promise<Page> {
  const context = await browser.createBrowserContext();
  const [page, errors] = [await context.newPage(), [] as unknown[]];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => errors.push(error));
  t.after(async () => {
    await context.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(url);
  return page;
}

const textOf = async (page: Page, selector: string) =>
  String(await page.evaluate(`document.querySelector("${selector}")?.innerText`));

const shows = (page: Page, text: RegExp) =>
  until(`the page shows ${text}`, async () => text.test(await textOf(page, "body")));

async function click(page: Page, text: string): Promise<void> {
  await shows(page, new RegExp(text));
  const [target] = await page.$$(`xpath///*[self::button or self::label][contains(., "${text}")]`);
  await target!.evaluate((element) => element.scrollIntoView({ block: "center" }));
  await page.waitForFunction(`!document.getAnimations().some((it) => it.id === "settling")`);
  await target!.click();
}

async function fitsThePhone(page: Page, state: string): Promise<void> {
  const overflow = "document.documentElement.scrollWidth - document.documentElement.clientWidth";
  assert.equal(await page.evaluate(overflow), 0);
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `firefox-${state}.png`), fullPage: true });
}

test("in Firefox, a ballot is tested from disk", async (t) => {
  const saved = (file: string) => pathToFileURL(cluster.path(`pages/${file}.html`)).href;
  const page = await visit(t, `${saved("ballot")}#${cluster.credential()}`);
  for (const text of ["Reject", "Review my", "Test instead", "Test this"]) await click(page, text);
  await shows(page, /Scan this/);
  const opening = String(await page.evaluate("document.getElementById('opening').value"));

  const checker = await visit(t, saved("checker"));
  await checker.$eval("input#opening", (input, text) => (input.value = text), opening);
  await click(checker, "Read this test");
  await shows(checker, /Do you accept the agreement\?\s+Reject/);
  assert.equal(await textOf(checker, ".code"), await textOf(page, ".code"));
});

test("in Firefox, a ballot survives Back, is cast, is found by the checker, and is counted", async (t) => {
  const credential = cluster.credential();
  const page = await visit(t, `${cluster.link(credential)}.`);
  for (const text of ["Reject", "Candidate C", "Candidate A"]) await click(page, text);
  await page.type("#comment", "Déjà vu");
  await shows(page, /1\d\d minutes left[^]*Characters left: about 101\./);
  await fitsThePhone(page, "choose");
  await click(page, "Review my ballot");
  await shows(page, /Review your ballot/);
  await page.evaluate("history.back()");
  await click(page, "Review my ballot");
  await shows(page, /Reject[^]*Candidate C\s+Candidate A[^]*Déjà vu[^]*Ballot code/);
  const code = await textOf(page, ".code");
  await click(page, "Cast my ballot");
  await shows(page, /Cast and confirmed/);
  await page.reload();
  await click(page, "Yes, carry on");
  await shows(page, /sent from this device earlier/);
  await fitsThePhone(page, "cast");

  await cluster.settle();
  const checker = await visit(t, cluster.checkerUrl);
  await checker.type("#number", `${readCredential(credential).member}`);
  await click(checker, "Look it up");
  await shows(checker, new RegExp(`This ballot is in the box[^]*${code}`));

  cluster.close();
  const onlooker = await visit(t, `${cluster.urls[0]}/`);
  await shows(onlooker, /has checked every proof[^]*Accept\s+0\s[^]*Reject\s+1\s/);
  await shows(onlooker, /Elected online: Candidate C; Candidate A\s+.*transferable vote/);
  await fitsThePhone(onlooker, "public");

  const auditor = await visit(t, `${cluster.checkerUrl}audit.html`);
  await click(auditor, "Verify everything");
  await shows(auditor, /The count is right[^]*Candidate C; Candidate A/);
  await fitsThePhone(auditor, "audit");
});
