// Chromium or Firefox, driven alike by Puppeteer.

import { type Browser, type ElementHandle, type Page, launch } from "puppeteer-core";
import { installed } from "./browser.ts";
import { PATIENCE_MS } from "./cluster.ts";

export const BROWSERS = ["chromium", "firefox"] as const;

export type BrowserName = (typeof BROWSERS)[number];

/** A browser that is given a `profile` leaves it behind, with its saved session. With a `proxyPort`, Firefox sends HTTPS there, and takes any certificate. */
export function launchEither(
  name: BrowserName,
  profile?: string,
  proxyPort?: number,
): Promise<Browser> {
  const both = {
    timeout: PATIENCE_MS,
    protocolTimeout: PATIENCE_MS,
    ...(profile && { userDataDir: profile }),
  };
  if (name === "firefox") {
    const executablePath = installed("FIREFOX", ["firefox-esr", "firefox"]);
    const extraPrefsFirefox = {
      "intl.accept_languages": "en-GB",
      ...(profile && { "browser.sessionstore.interval": 500 }),
      ...(proxyPort && {
        "network.proxy.type": 1,
        "network.proxy.ssl": "127.0.0.1",
        "network.proxy.ssl_port": proxyPort,
        "network.proxy.allow_hijacking_localhost": true,
      }),
    };
    return launch({
      ...both,
      acceptInsecureCerts: !!proxyPort,
      browser: "firefox",
      executablePath,
      extraPrefsFirefox,
    });
  }
  const executablePath = installed("CHROMIUM", ["chromium", "chromium-browser", "google-chrome"]);
  const args = ["--no-sandbox", "--disable-gpu", "--accept-lang=en-GB"];
  return launch({ ...both, executablePath, args });
}

export const textOf = async (page: Page, selector: string) =>
  String(await page.evaluate(`document.querySelector("${selector}")?.innerText`));

/** It needs no pointer, so it works in a tab that is not in front. */
export async function press(page: Page, text: string): Promise<void> {
  const found = await page.waitForSelector(`xpath///button[contains(., "${text}")]`, {
    timeout: PATIENCE_MS,
  });
  await found!.evaluate((button) => (button as HTMLElement).click());
}

export async function chooseFile(page: Page, selector: string, path: string): Promise<void> {
  const input = await page.waitForSelector(selector, { timeout: PATIENCE_MS });
  await (input as ElementHandle<HTMLInputElement>).uploadFile(path);
}
