// Times the audit page on a record, and measures the browser's memory. Linux only.
//
// usage: npm run bench:audit -- RECORD [--from saved|answers|whole] [--browser chromium|firefox]
//
// With `answers` or `whole` it downloads from the round's nodes, which must be running, and takes only the manifest
// from the folder RECORD. Use taskset to choose the cores.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { launchEither, press, textOf, chooseFile } from "../test/support/either.ts";
import { builtPage } from "../test/support/built.ts";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    from: { type: "string", default: "saved" },
    browser: { type: "string", default: "chromium" },
  },
});
const record = resolve(process.env.INIT_CWD ?? ".", positionals[0]!);
const scratch = mkdtempSync(join(tmpdir(), "parmix-audit-"));
process.on("exit", () => rmSync(scratch, { recursive: true }));
const [html, archive] = [join(scratch, "audit.html"), join(scratch, "record.tar")];
const registerPath = join(record, "register.json");
const register = existsSync(registerPath) ? readFileSync(registerPath, "utf8") : undefined;
writeFileSync(
  html,
  builtPage("audit", readFileSync(join(record, "manifest.json")), true, register),
);

/** The memory and the CPU time of a process and all below it. Shared pages are counted once. */
function usageOf(pid: number | string): { mb: number; seconds: number } {
  try {
    const read = (name: string) => readFileSync(`/proc/${pid}/${name}`, "utf8");
    const [user, system] = read("stat").split(") ").at(-1)!.split(" ").slice(11, 13);
    const usage = {
      mb: Number(/Pss: +(\d+)/.exec(read("smaps_rollup"))![1]) * 1.024e-3,
      seconds: (Number(user) + Number(system)) / 100,
    };
    const children = readdirSync(`/proc/${pid}/task`).map((task) => read(`task/${task}/children`));
    for (const child of children.join(" ").match(/\d+/g) ?? []) {
      const { mb, seconds } = usageOf(child);
      [usage.mb, usage.seconds] = [usage.mb + mb, usage.seconds + seconds];
    }
    return usage;
  } catch {
    return { mb: 0, seconds: 0 };
  }
}

const browser = await launchEither(values.browser as "chromium" | "firefox");
const page = await browser.newPage();
await page.goto(pathToFileURL(html).href);
if (values.from === "saved") {
  execFileSync("tar", ["cf", archive, "-C", record, "."]);
  await chooseFile(page, "#archive", archive);
}
await page.waitForSelector(".points");
const promised = (await textOf(page, "main")).match(/^(Downloads|Takes|Needs|The record is).*/gm);
const before = usageOf(browser.process()!.pid!);
await press(page, { saved: "this record", answers: "the answers" }[values.from] ?? "everything");

const startMs = performance.now();
const elapsed = () => Math.round((performance.now() - startMs) / 100) / 10;
let [peakMb, cpuSeconds, boardSeconds] = [0, 0, 0];
for (let text; /Checking on this device/.test((text = await textOf(page, "main")));) {
  if (/Step 1/.test(text)) boardSeconds = elapsed();
  const { mb, seconds } = usageOf(browser.process()!.pid!);
  [peakMb, cpuSeconds] = [Math.max(peakMb, mb), Math.max(cpuSeconds, seconds - before.seconds)];
  await pause(Math.min(200 + elapsed() * 10, 1000));
}
const [seconds, said] = [elapsed(), await textOf(page, "main")];
const error = await page.evaluate("document.querySelector('#details code').textContent");
await browser.close();
assert.match(said, /The count is right/, `${said}\n${error}`);
const inputs = /in the box: ([\d,]+\d)/.exec(said)![1];
const [idleMb, peak, cpu] = [before.mb, peakMb, cpuSeconds].map(Math.round);
const figures = { seconds, boardSeconds, cpuSeconds: cpu, idleMb, peakMb: peak };
console.log(JSON.stringify({ ...values, inputs, ...figures, promised }));
