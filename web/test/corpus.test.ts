// The audit page gives the expected verdict on every record of the conformance corpus, as `parmix verify` does.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page } from "puppeteer-core";
import type { Signer } from "../src/audit/messages.ts";
import { attempt, toHex } from "../src/crypto/bytes.ts";
import { tagged } from "../src/crypto/hash.ts";
import { builtPage } from "./support/built.ts";
import { PHONE, device, heading, inspect, launch } from "./support/browser.ts";
import { PATIENCE_MS, PROGRAMS } from "./support/cluster.ts";
import { chooseFile, launchEither, press, textOf } from "./support/either.ts";

interface Case {
  name: string;
  check: string | null;
  signer: Signer | null;
}

/** A case, and the page that is to judge it. */
type Shown = Case & { path: string };

const CORES_A_BROWSER = 3;
/** These are on a register, but their manifests are invalid in themselves, so no page can be built for them. */
const INVALID_ON_A_REGISTER = /^manifest-(electors|holder|chair)-/;
const EVERY = Number(process.env.EVERY ?? 1);

const dir = mkdtempSync(join(tmpdir(), "parmix-corpus-"));
/** Making the corpus takes a while, so `CORPUS` may name one that is made already. */
const corpus = process.env.CORPUS ?? join(dir, "corpus");
const all: Shown[] = [];

before(() => {
  if (!process.env.CORPUS) execFileSync(join(PROGRAMS, "parmix-conformance"), ["corpus", corpus]);
  const cases: Case[] = JSON.parse(readFileSync(join(corpus, "expected.json"), "utf8"));
  const pageOf = new Map<string, string>();
  const registers = new Map<string, string>();
  for (const { name } of cases) {
    const bytes = attempt(() => readFileSync(join(corpus, name, "register.json")));
    if (bytes) registers.set(toHex(tagged("parmix v4 register", bytes)), String(bytes));
  }
  for (const one of cases) {
    // A page is built for one round. A record with no valid manifest is shown to that of the first.
    const own = join(corpus, one.name, "manifest.json");
    const register = INVALID_ON_A_REGISTER.test(one.name)
      ? undefined
      : attempt(() => registers.get(JSON.parse(readFileSync(own, "utf8")).register));
    const isUsable =
      register || (one.check !== "manifest" && one.check !== "version" && existsSync(own));
    const manifest = readFileSync(isUsable ? own : join(corpus, cases[0]!.name, "manifest.json"));
    const page = pageOf.get(String(manifest)) ?? join(dir, `${one.name}.html`);
    if (!existsSync(page)) writeFileSync(page, builtPage("audit", manifest, false, register));
    pageOf.set(String(manifest), page);
    all.push({ ...one, path: page });
    execFileSync("tar", ["cf", join(dir, `${one.name}.tar`), "-C", corpus, one.name]);
  }
});
after(() => rmSync(dir, { recursive: true }));

/** Keeps the report that the page would have saved. */
const KEEP_REPORT = `
  URL.createObjectURL = (blob) => ((window.report = blob), "");
  HTMLAnchorElement.prototype.click = () => {};`;

async function verdictOn(page: Page, name: string): Promise<Case> {
  await chooseFile(page, "#archive", join(dir, `${name}.tar`));
  await press(page, "Verify this record");
  await press(page, "Save the report");
  const title = await textOf(page, "h1");
  const report = JSON.parse(String(await page.evaluate("report.text()")));
  await press(page, "Start again");
  if (report.verdict === "other-version") {
    assert.equal(title, "Nothing is proved yet");
    return { name, check: "version", signer: null };
  }
  assert.equal(report.verdict, /right|called off/.test(title) ? "right" : "wrong", report.error);
  return { name, check: report.check ?? null, signer: report.signers?.[0] ?? null };
}

/** Takes cases off `queue` until there is none. */
async function judgeAll(t: TestContext, name: "chromium" | "firefox", queue: Shown[]) {
  const browser = await launchEither(name);
  t.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  for (let next, open; (next = queue.shift()); open = next.path) {
    const { path, ...expected } = next;
    if (path !== open) {
      await page.goto(pathToFileURL(path).href);
      await page.evaluate(KEEP_REPORT);
    }
    assert.deepEqual(await verdictOn(page, expected.name), expected);
  }
}

for (const name of ["chromium", "firefox"] as const) {
  test(`in ${name}, every record of the corpus gets its verdict`, async (t) => {
    assert.ok(all.length > 300, "the corpus has shrunk");
    const queue = all.filter((_, n) => n % EVERY === 0);
    t.diagnostic(`${queue.length} of ${all.length} records`);
    const browsers = Math.ceil(availableParallelism() / CORES_A_BROWSER);
    await Promise.all(Array.from({ length: browsers }, () => judgeAll(t, name, queue)));
  });
}

test("a record's folder is read too, and each kind of flaw is put in a member's words", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const wanted = [
    [/^proof-row-doubled/, "The count fails", /A shuffle by .+ has a false proof.+also signed/],
    [/^blame-/, "The count fails", /signed a false accusation/],
    [/^entry-submission-copied/, "The count fails", /It came from: Voter number 11\./],
    [/^files-shuffle-changed/, "This copy fails", /blames no server/],
    [/^version-other-version/, "Nothing is proved yet", /another version.+not checked/],
    [/^valid-.*abort/, "The vote was called off", /This device has checked/],
  ] as const;
  const { page } = await device(t, browser, ["null"], PHONE);
  await page.addInitScript("fetch = () => Promise.reject(new Error('these nodes do not exist'))");
  for (const [pattern, title, words] of wanted) {
    const { path, name } = all.find(({ name }) => pattern.test(name))!;
    await page.goto(pathToFileURL(path).href);
    await page.setInputFiles("#folder", join(corpus, name));
    await page.getByRole("button", { name: "Verify this record" }).click();
    await heading(page, title);
    assert.match(await page.locator(".note").first().innerText(), words);
    await page.getByText("For experts").click();
    await inspect(page, `audit-${name}`);
  }
});
