// A result on a small projector, which nobody can scroll.

import assert from "node:assert/strict";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { WEB } from "../../scripts/pages.ts";
import { device, launch } from "../support/browser.ts";

const bundle = (entry: string) =>
  buildSync({
    absWorkingDir: WEB,
    entryPoints: [entry],
    bundle: true,
    write: false,
    globalName: "drawn",
  }).outputFiles[0]!.text;

test("a projector of 1280 by 720 shows the counts of ten candidates", async (t) => {
  const browser = await launch();
  const { page } = await device(t, browser, [], { viewport: { width: 1280, height: 720 } });
  t.after(() => browser.close());
  await page.setContent(
    `<main class="projector"><h1>Congress</h1><h2>Vote 1: Treasurer</h2></main>`,
  );
  await page.addStyleTag({ content: bundle("src/console/style.css") });
  await page.addScriptTag({ content: bundle("src/console/announcement.ts") });
  const votes = [...Array(10).keys()];
  const question = {
    outcome: { headline: "Elected: Candidate 9", reason: "They had the most votes." },
    options: votes.map((n) => `Candidate ${n}`),
    votes,
    chose: 45,
    majorities: [],
  };
  await page.evaluate(
    `document.querySelector("main").append(drawn.verdict({}), drawn.declared(${JSON.stringify(question)}))`,
  );
  const bottoms = await page
    .locator(".chart li")
    .evaluateAll((rows) => rows.map((row) => row.getBoundingClientRect().bottom));
  assert.ok(bottoms.length === 10 && Math.max(...bottoms) <= 720, `they end at ${bottoms.join()}`);
});
