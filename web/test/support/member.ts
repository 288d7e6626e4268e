// What a member does on the ballot page and the checker, and sees there.

import type { Page } from "playwright-core";
import type { Ballot } from "../../src/protocol/form.ts";
import { type Sent, heading, press, read } from "./browser.ts";
import { FORM } from "./pretend.ts";

/** Words that a round with no questions must never use, in English and in French. */
export const OF_VOTES =
  /ballot|\bvot(?!re\b)|\bcast|\banswers|\bcomment|counted|scrutin|bulletin|\burne|électeur|dépos|dépouill|réponses/i;

export async function fillIn(page: Page, { choices, comment }: Ballot): Promise<void> {
  await read(page, page.getByRole("button", { name: "Review my ballot" }));
  for (const [question, chosen] of choices.entries()) {
    const { options } = FORM.questions[question]!;
    for (const option of chosen) await page.getByText(options[option]!, { exact: true }).click();
  }
  await page.getByRole("textbox", { name: "Comment" }).fill(comment);
}

export async function review(page: Page, ballot: Ballot): Promise<void> {
  await fillIn(page, ballot);
  await press(page, "Review my ballot");
  await heading(page, "Review your ballot");
}

export async function cast(page: Page): Promise<void> {
  await press(page, "Cast my ballot");
  await heading(page, "Your ballot is cast");
}

/** Answers the question that follows a reload. */
export const resume = (page: Page) => press(page, "Yes, carry on");

export const standing = (page: Page) => page.locator("#standing").innerText();

export const code = (page: Page) => page.locator(".code").innerText();

/** The different submissions that a device has sent, in hexadecimal. */
export const submissions = (sent: Sent[]) => [
  ...new Set(
    sent.flatMap(({ url, body }) =>
      body && !url.includes("/v1/presence") ? [body.toString("hex")] : [],
    ),
  ),
];

/** Goes from the review to the QR code, and returns its text. */
export async function openTest(page: Page): Promise<string> {
  await press(page, "Test instead of casting");
  await press(page, "Test this ballot");
  return page.getByRole("textbox", { name: "Or copy this text" }).inputValue();
}

export async function paste(checker: Page, text: string): Promise<void> {
  await checker.getByLabel("Or paste the test").fill(text);
  await press(checker, "Read this test");
}

export async function lookUp(checker: Page, member: number): Promise<void> {
  await checker.getByLabel("Your voter number").fill(String(member));
  await press(checker, "Look it up");
}

/** Has the servers leave the member's standing out of the opening, so that what a test does to look-ups holds for the first too. */
export const lookUpApart = (page: Page) =>
  page.route(/v1\/opening.*&member=/, (route) =>
    route.continue({
      url: route
        .request()
        .url()
        .replace(/&member=\d+/, ""),
    }),
  );
