// Real Chromium. Every device is watched for errors, policy violations and stray requests.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import axe from "axe-core";
import {
  type Browser,
  type BrowserContextOptions,
  type Locator,
  type Page,
  chromium,
} from "playwright-core";
import { PATIENCE_MS } from "./cluster.ts";

export const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };
export const DESKTOP = { viewport: { width: 1280, height: 800 } };

/** A folder in which to leave a picture of every state that is inspected. */
const SCREENSHOTS = process.env.SCREENSHOTS;

/** The path in the environment's `variable`, or else of the first of `names` that is installed. */
export function installed(variable: string, names: string[]): string {
  const folders = process.env.PATH?.split(delimiter) ?? [];
  const paths = names.flatMap((name) => folders.map((folder) => join(folder, name)));
  const path = process.env[variable] ?? paths.find(existsSync);
  assert.ok(path, `install ${names[0]}, or set ${variable} to its path`);
  return path;
}

export function launch(flags: string[] = []): Promise<Browser> {
  const executablePath = installed("CHROMIUM", ["chromium", "chromium-browser", "google-chrome"]);
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...flags] });
}

export interface Sent {
  url: string;
  type: string;
  headers: Record<string, string>;
  body: Buffer | null;
}

export interface Device {
  page: Page;
  sent: Sent[];
}

/** A browser with nothing in it. The test fails if it asks any host but `hosts`. */
export async function device(
  t: TestContext,
  browser: Browser,
  hosts: string[],
  options: BrowserContextOptions,
): Promise<Device> {
  const settings = {
    locale: "en-GB",
    timezoneId: "Europe/London",
    deviceScaleFactor: SCREENSHOTS ? 2 : 1,
  };
  const context = await browser.newContext({ ...settings, ...options });
  context.setDefaultTimeout(PATIENCE_MS);
  const [sent, errors]: [Sent[], string[]] = [[], []];
  context.on("request", (request) => {
    sent.push({
      url: request.url(),
      type: request.resourceType(),
      headers: request.headers(),
      body: request.postDataBuffer(),
    });
  });
  context.on("weberror", (error) => errors.push(error.error().message));
  context.on("console", (message) => {
    if (/Content.Security.Policy|Trusted/i.test(message.text())) errors.push(message.text());
  });
  t.after(async () => {
    await context.close();
    assert.deepEqual(errors, []);
    const strays = sent.filter(({ url }) => !hosts.includes(new URL(url).origin));
    assert.deepEqual(strays, []);
  });
  return { page: await context.newPage(), sent };
}

/** Checks what is on the screen with axe, light and dark, and that it fits the screen's width. */
export async function inspect(page: Page, state: string): Promise<void> {
  if (await page.evaluate("!window.axe")) await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    if (SCREENSHOTS) {
      const path = join(SCREENSHOTS, `${state}-${colorScheme}.png`);
      await page.evaluate("scrollTo(0, 0)");
      await page.screenshot({ path, fullPage: true, caret: "initial", animations: "disabled" });
    }
    const options = {
      preload: false,
      ...(colorScheme === "dark" && { runOnly: "color-contrast" }),
    };
    const { violations } = await page.evaluate<axe.AxeResults>(
      `axe.run(${JSON.stringify({ ...options, resultTypes: ["violations"] })})`,
    );
    const found = violations.map(({ id, nodes }) => `${id}: ${nodes.map((node) => node.html)}`);
    assert.deepEqual(found, [], `${state}, ${colorScheme}: ${found}`);
  }
  const width = await page.evaluate("document.documentElement.scrollWidth");
  assert.equal(width, page.viewportSize()?.width, `${state} is wider than the screen`);
}

export const heading = (page: Page, name: string) => page.getByRole("heading", { name }).waitFor();

/** Skips the moment in which a new screen takes no tap, as a member does by reading it. */
export async function read(page: Page, target: Locator): Promise<Locator> {
  await target.waitFor();
  await page.evaluate(
    `document.getAnimations().forEach((it) => it.id === "settling" && it.finish())`,
  );
  return target;
}

export const press = async (page: Page, name: string) =>
  (await read(page, page.getByRole("button", { name }))).click();

/** Opens every section of the public page that is folded away. */
export async function unfold(page: Page): Promise<void> {
  const folded = page.locator(".fold:not([open]):not([hidden]) > summary");
  while ((await folded.count()) > 0) await folded.first().click();
}
