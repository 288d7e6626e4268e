// A round with no questions, from the first message to their publication.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { OF_VOTES } from "../support/member.ts";

const MESSAGE = "The night shift needs a second nurse.";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({
    ...round,
    members: 9,
    comments: "together",
    wording: 'title = "Speak up"',
  });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

async function visit(t: TestContext, url: string): Promise<Page> {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(url);
  return page;
}

/** Reads the whole screen in both languages, with its folded parts. */
async function read(page: Page, title: string): Promise<void> {
  await heading(page, title);
  for (const language of ["fr", "en"]) {
    await page.locator("#language").selectOption(language);
    const lines = await page.locator("body *:not(:has(*)), p").allTextContents();
    assert.doesNotMatch([await page.title(), ...lines].join("\n"), OF_VOTES);
  }
}

test("the pages and the terminal speak of messages, and never of ballots or votes", async (t) => {
  const [credential, manifest] = [cluster.credential(), "--manifest manifest.json"];
  const page = await visit(t, cluster.link(credential));
  for (const nothing of ["", " \n\u200b"]) {
    await page.getByLabel("Your message").fill(nothing);
    await press(page, "Review my message");
    await page.getByRole("alert").getByText("Write your message first").waitFor();
  }
  await inspect(page, "message-empty");
  await page.getByLabel("Your message").fill(MESSAGE);
  await read(page, "Speak up");
  const warning = page.getByText("can see who has sent a message");
  assert.ok(await warning.isVisible(), "the warning is missing, or folded away");
  await inspect(page, "message");
  await press(page, "Review my message");
  await read(page, "Review your message");
  await press(page, "Send my message");
  await read(page, "Your message is sent");
  await inspect(page, "message-sent");

  await cluster.settle();
  const checker = await visit(t, cluster.checkerUrl);
  await read(checker, "Check a message");
  await checker.getByLabel("Your number").fill(`${readCredential(credential).member}`);
  await press(checker, "Look it up");
  await read(checker, "This message is in the box");

  const link = cluster.link();
  assert.throws(() => cluster.parmix(`submit ${manifest} --message=`, link), { stderr: /empty/ });
  const said = [
    cluster.parmix(`submit ${manifest} --message Hello`, link),
    cluster.parmix(`check-receipt receipt.bin ${manifest}`),
    cluster.parmix(`status ${manifest}`),
    cluster.parmix(`status ${manifest} --nodes`),
    cluster.parmix("explain manifest.json"),
  ];
  cluster.close();
  await cluster.reach(0, ({ mirror }) => mirror.state === "verified");
  cluster.parmix(`fetch record ${manifest}`);
  said.push(cluster.parmix("verify record --receipt receipt.bin"));
  for (const text of said) assert.doesNotMatch(text, OF_VOTES);
  assert.match(said.at(-1)!, /Messages 2/);

  const asked: string[] = [];
  page.on("request", (request) => asked.push(request.url()));
  await press(page, "Check now");
  await page.getByText("The messages cannot be read here yet").waitFor();
  assert.equal(await page.getByText("Your message is published.").count(), 0);

  cluster.parmix("comments 0 --show");
  const onlooker = await visit(t, `${cluster.urls[0]}/`);
  await onlooker.getByText(MESSAGE).waitFor();
  await read(onlooker, "How well are senders hidden?");
  await inspect(onlooker, "message-public");

  cluster.parmix("comments 1 --show");
  // The page's own asking may have got the list already, and taken the button away.
  await page.evaluate(`document.querySelector(".news .actions button")?.click()`);
  await page.getByRole("listitem").getByText(MESSAGE).waitFor();
  await page.getByText("Your message is published.").waitFor();
  await page.getByRole("listitem").getByText("Hello", { exact: true }).waitFor();
  assert.match(asked.join(), /\/v1\/comments/);
  assert.doesNotMatch(asked.join(), /[?&]q=/);
  await inspect(page, "message-published");
});
