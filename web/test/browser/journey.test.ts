// Four pages on phones, through a register's whole life on real nodes. Each is judged as it stays open, and as it is opened afresh.

import assert from "node:assert/strict";
import { readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { ListedRound, RegisterStatus } from "../../src/protocol/api.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { Caller, Console, PASSWORD, cleanUp, parmix, succeed } from "../console/support.ts";
import { PHONE, device, launch, press, read } from "../support/browser.ts";
import { Cluster, until } from "../support/cluster.ts";
import { cast, lookUp } from "../support/member.ts";

const NODES = [0, 1, 2, 3];
/** The longest rest of a receipt in a small single vote. */
const REST_MS = 120_000;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...nodes, members: 4, comments: "together", isSeries: true });
  browser = await launch();
});
after(() => cleanUp().finally(() => Promise.all([cluster.stop(), browser?.close()])));

/** The words that need no scrolling. */
const IN_VIEW = `{
  const [texts, range, seen] = [document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), new Range(), []];
  while (texts.nextNode()) {
    range.selectNode(texts.currentNode);
    const { height, top, bottom } = range.getBoundingClientRect();
    if (height > 0 && top >= 0 && bottom <= innerHeight) seen.push(texts.currentNode.data);
  }
  seen.join(" ").replace(/\\s+/g, " ");
}`;

/** What must all be in view, and with a `!` before it, what must not. */
type Words = string[];

async function shows(page: Page, words: Words): Promise<void> {
  let seen = "";
  const holds = (it: string) => (it[0] === "!" ? !seen.includes(it.slice(1)) : seen.includes(it));
  const look = async () => ((seen = await page.evaluate(IN_VIEW)), words.every(holds));
  await until("", look).catch(() =>
    assert.fail(`${page.url()} shows "${seen}", and not ${words.join()}`),
  );
}

/** A phone with one page left open. `ask` is what its reader does before they read. */
async function reader(t: TestContext, url: string, ask = async (_page: Page) => {}) {
  const { page } = await device(t, browser, [...cluster.origins, new URL(url).origin], PHONE);
  await page.goto(url);
  const open = (words: Words) => ask(page).then(() => shows(page, words));
  const fresh = async (words: Words, at = url) => {
    const tab = await page.context().newPage();
    await tab.goto(at);
    await ask(tab);
    await shows(tab, words);
    await tab.close();
  };
  const both = (words: Words, afresh = words) => Promise.all([open(words), fresh(afresh)]);
  const moveTo = (next: string) => page.goto((url = next));
  return { page, open, both, moveTo };
}

/** The round with this title, once it stands so on every node. */
async function stands(title: string, standing: ListedRound["standing"]): Promise<ListedRound> {
  const on = (url: string) =>
    until(`${title} is ${standing}`, async () => {
      const status: Partial<RegisterStatus> = await (await fetch(`${url}/v1/status`)).json();
      return status.rounds?.find((it) => it.title === title && it.standing === standing);
    });
  return (await Promise.all(cluster.urls.map(on)))[0]!;
}

/** A node serves it a moment after the approval. */
async function publicUrl({ name }: ListedRound): Promise<string> {
  const url = `${cluster.origins[0]}/rounds/${name}/`;
  return until("the public page is served", async () => (await fetch(url)).ok && url);
}

async function call(title: string): Promise<ListedRound> {
  const isCalled = async () => parmix(cluster.path("chair"), "chair", "call", title).status === 0;
  await until("the servers have keys for another vote", isCalled);
  return stands(title, "open");
}

async function abort({ id, title }: ListedRound): Promise<void> {
  for (const node of NODES.slice(1)) cluster.parmix(`abort ${node} --round ${id} --reason Slip`);
  await stands(title!, "aborted");
}

/** Proposes the single vote that follows the meeting, or corrects it, and has every body approve. */
function propose(title: string, opens: string): void {
  const plan = cluster.path("later/round.toml");
  const inherited = readFileSync(plan, "utf8").match(/^(register|federation|\w+_page) = .*/gm)!;
  const own = `title = "${title}"\nopen = "${opens}"\nclose = "in 2h"\nfewest_ballots = 2
    [[question]]\ntitle = "Take it?"\noptions = ["For", "Against"]`;
  writeFileSync(plan, [...inherited, own].join("\n"));
  succeed(cluster.path("later"), "propose");
  for (const node of NODES) cluster.parmix(`approve ${node}`);
}

async function vote(page: Page): Promise<void> {
  await (await read(page, page.getByText("For", { exact: true }))).click();
  await press(page, "Review my ballot");
  await cast(page);
}

test("every page names its vote and tells the truth, through aborts, reruns, an outage, a later vote and a correction", async (t) => {
  const [credential, otherLink] = [cluster.credential(), cluster.link()];
  const ballot = await reader(t, cluster.link(credential));
  const checker = await reader(t, cluster.checkerUrl, async (page) => {
    const onward = page.getByRole("button", { name: /^(Go back|Try again)$/ });
    await onward.evaluateAll((buttons: HTMLElement[]) => buttons[0]?.click());
    const field = page.getByLabel("Your voter number");
    await field.or(page.getByText("Too few servers answered to tell")).first().waitFor();
    if (await field.isVisible()) await lookUp(page, readCredential(credential).member);
  });
  const office = new Console();
  symlinkSync(cluster.dir, join(office.dir, "congress"));
  await new Caller(await office.start()).join(office.link!, "Olga");
  const projector = await reader(t, `${office.url}#/projector/congress`);
  await projector.page.getByLabel("Your name").fill("Olga");
  await projector.page.getByLabel("Password").fill(PASSWORD);
  await projector.page.keyboard.press("Enter");

  const first = await call("Motion one");
  const board = await reader(t, await publicUrl(first));
  await ballot.both(["Motion one", "Not cast yet"]);
  await vote(ballot.page);

  await abort(first);
  await Promise.all([
    ballot.both(["Motion one", "This vote was called off", "you must vote again", "!confirmed"]),
    checker.both(["Motion one (called off)", "No ballot in it counts"]),
    board.both(["Motion one", "This vote was called off"]),
    projector.both(["Vote 1: Motion one", "This vote was aborted"]),
  ]);

  const second = await call("Motion one again");
  await board.moveTo(await publicUrl(second));
  await Promise.all([
    ballot.both(["Motion one again", "Not cast yet", "you must vote again"]),
    checker.both(["“Motion one again”", "no ballot with this number", "!this is final"]),
    board.both(["Motion one again", "Voting is open"]),
    projector.both(["Vote 2: Motion one again", "Closes in", "0 of 4"]),
  ]);
  await vote(ballot.page);

  // A paused node gives no error, as in an outage that drops packets. It serves no fresh public page.
  cluster.signal(NODES, "SIGSTOP");
  const noConnection = "cannot open a connection";
  await Promise.all([
    ballot.both(
      ["Motion one again", "Cast and confirmed", noConnection, "!Keep this page open"],
      [noConnection, "!Motion"],
    ),
    checker.both(["Too few servers answered"]),
    board.open(["Motion one again", "This server is not answering", "!Voting is open"]),
    projector.both(["Vote 2: Motion one again", "No node gave"], ["!Closes in", "!No vote"]),
  ]).finally(() => cluster.signal(NODES, "SIGCONT"));

  cluster.parmix(`submit ${otherLink} --url ${cluster.urls[0]} --round ${second.id} --answer For`);
  cluster.chair("close");
  const counted = ["Vote 2: Motion one again", "Verified", "For 2"];
  await Promise.all([
    ballot.both(["Motion one again", "Cast and confirmed", `!${noConnection}`]),
    checker.both(["This ballot is in the box", "Motion one again"]),
    board.both(["Motion one again", "Result", "!not answering"]),
    projector.both(counted),
  ]);

  succeed(cluster.dir, "new", "later", "--after", ".");
  propose("The ofer", "in 1h");
  await board.moveTo(await publicUrl(await stands("The ofer", "approved")));
  await Promise.all([
    ballot.both(
      ["Motion one again", "Cast and confirmed"],
      ["Another vote is to come: “The ofer”"],
    ),
    checker.both(["This ballot is in the box", "Motion one again"]),
    board.both(["The ofer", "!Voting is open"]),
  ]);

  propose("The offer", "in 1s");
  const corrected = await stands("The offer", "open");
  await Promise.all([
    ballot.both(["The offer", "Not cast yet", "This is a new vote", "!The ofer"]),
    checker.both(["“The offer”", "no ballot with this number"]),
    board.both(["The ofer", "will never open"]),
    projector.both(counted),
  ]);
  await vote(ballot.page);
  await board.moveTo(await publicUrl(corrected));

  await abort(corrected);
  await ballot.page.evaluate(`Date.now = ((now) => () => now() + ${REST_MS})(Date.now); 0`);
  await Promise.all([
    ballot.both(["The offer", "This vote was called off", "you must vote again", "!confirmed"]),
    checker.both(["The offer (called off)", "No ballot in it counts"]),
    board.both(["The offer", "This vote was called off"]),
  ]);

  propose("The offer again", "in 1s");
  await board.moveTo(await publicUrl(await stands("The offer again", "open")));
  await Promise.all([
    ballot.both([
      "The offer again",
      "Not cast yet",
      "The earlier vote was called off",
      "you must vote again",
    ]),
    checker.both(["“The offer again”", "no ballot with this number"]),
    board.both(["The offer again", "Voting is open"]),
    projector.both(counted),
  ]);
  await vote(ballot.page);
});
