// The console that `make demo OPEN=1` opens.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { DESKTOP, device, launch } from "../support/browser.ts";
import { PATIENCE_MS, PROGRAMS } from "../support/cluster.ts";
import { PASSWORD, adopt, cleanUp, click, fillIn, scratch, sees } from "./support.ts";

test("in the demo, the bodies approve by themselves and the pages are hosted", async (t) => {
  const words = ["demo", "--submissions", "20", "--console", "--open", "60"];
  // With no display it opens no browser of its own.
  const env = { ...process.env, DISPLAY: undefined, WAYLAND_DISPLAY: undefined };
  const demo = spawn(join(PROGRAMS, "parmix-lab"), words, {
    cwd: scratch(),
    env,
    stdio: ["ignore", "pipe", "ignore"],
  });
  adopt(demo);
  t.after(cleanUp);
  const [line] = await once(createInterface(demo.stdout), "line", {
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const [link, browser] = [new URL(line.split(" ").at(-1)), await launch()];
  const { page } = await device(t, browser, [link.origin], DESKTOP);
  t.after(() => browser.close());

  await page.goto(link.href);
  await fillIn(page, {
    "Your name": "Vera",
    "Choose a password": PASSWORD,
    "The password again": PASSWORD,
  });
  await click(page, "Join");
  for (const name of ["A trial vote", "Approval"]) await page.getByRole("link", { name }).click();
  for (const button of ["Review the proposal", "Yes"]) await click(page, button);
  await page
    .getByText("Has approved", { exact: true })
    .nth(2)
    .waitFor()
    .catch(async () => assert.fail(await page.locator("main").innerText()));
  for (const button of ["Continue", "Make the pages and codes"]) await click(page, button);
  await sees(page, "Give each file to its host");
  const [, , url, sha256] = await page
    .getByRole("row", { name: "ballot.html" })
    .getByRole("cell")
    .allInnerTexts();
  const served = await (await fetch(url!)).text();
  assert.equal(createHash("sha256").update(served).digest("hex"), sha256);
});
