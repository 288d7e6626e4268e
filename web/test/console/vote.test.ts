// A whole vote in a browser, from an empty folder to the report. Only the bodies' operators use commands.

import assert from "node:assert/strict";
import { appendFileSync, existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { WEB } from "../../scripts/pages.ts";
import type { DeskTop } from "../../src/console/schema.ts";
import { DESKTOP, PHONE, device, inspect, launch, press } from "../support/browser.ts";
import { until } from "../support/cluster.ts";
import { cast } from "../support/member.ts";
import { PostOffice } from "./post-office.ts";
import {
  Bodies,
  Caller,
  Console,
  MARKUP,
  PASSWORD,
  cleanUp,
  click,
  download,
  fillIn,
  sees,
  signIn,
  succeed,
  title,
  webHost,
} from "./support.ts";

/** Members 101 to 104 are in North, and 105 to 108 in Isles. 103's name is markup, and 108 has no mail address. */
const WORKBOOK = join(WEB, "test/console/members.xlsx");
const VOTE = "annual-vote";
const HOUR_MS = 3_600_000;

const [office, bodies, post] = [
  await new Console().start(),
  new Bodies(),
  await new PostOffice().start(),
];
const [ballotHost, checkerHost] = [await webHost(), await webHost()];

const step = async (page: Page, name: string) => {
  await page
    .getByRole("link", { name: new RegExp(`^${name}`) })
    .first()
    .click();
  await title(page, name);
};

test("an officer holds a vote with no commands, and a clerk helps its members", async (t) => {
  const [browser, publicFiles] = [await launch(), await bodies.init()];
  const open = async (urls: string[], screen = DESKTOP) =>
    (
      await device(
        t,
        browser,
        urls.map((url) => new URL(url).origin),
        screen,
      )
    ).page;
  const [officer, clerk] = [await open([office.url]), await open([office.url])];
  const member = await open([ballotHost.url, ...bodies.origins], PHONE);
  t.after(() => browser.close().finally(cleanUp));

  await officer.goto(office.link!);
  await title(officer, "Welcome");
  await inspect(officer, "console-welcome");
  await fillIn(officer, { "Your name": "Olga" });
  await choosePassword(officer);

  await title(officer, "Who will count the votes?");
  await officer.getByLabel("The bodies' files").setInputFiles(publicFiles);
  await fillIn(officer, { "Your organisation's name": "The Federation" });
  await inspect(officer, "console-federation");
  await click(officer, "Set up");
  await bodies.join(
    await download(officer, "Download federation.json"),
    await officer.locator("code").innerText(),
  );
  await fillIn(officer, { Title: "Annual vote" });
  await click(officer, "Begin");

  await uploadMembers(officer);
  await writeQuestions(officer);
  await giveDetails(officer);
  await preview(officer);
  await propose(officer);
  await hostPages(officer);
  await sendCodes(officer);
  await vote(member, post.codes("m101@members.test")[0]!, "Yes");
  await helpDesk(officer, clerk);
  await vote(member, post.codes("new@members.test")[0]!, "Yes");
  await vote(member, post.codes("late@members.test")[0]!, "Yes");
  await vote(member, post.codes("m105@members.test")[0]!, "No");
  await followTurnout(officer);
  await finish(officer);
});

async function choosePassword(page: Page): Promise<void> {
  await fillIn(page, { "Choose a password": PASSWORD, "The password again": PASSWORD });
  await click(page, "Join");
}

async function uploadMembers(page: Page): Promise<void> {
  const faulty = "Member no,name,Region\n1,Ada,North\n1,Bo,North\n2,Cy,Isles\n2,Di,Isles\n";
  const file = { name: "list.csv", mimeType: "text/csv", buffer: Buffer.from(faulty) };
  await page.getByLabel("The list of members").setInputFiles(file);
  await fillIn(page, { "How many members?": "4" });
  await click(page, "Check the list");
  await sees(page, "2 problems");
  assert.match(await page.locator(".note.bad").innerText(), /Row 3: [^]*Row 5: /);
  await inspect(page, "console-problems");

  await page.getByLabel("Replace the list").setInputFiles(WORKBOOK);
  await sees(page, MARKUP);
  assert.equal(await page.locator(".note.bad, img").count(), 0);
  await page.getByLabel("Region", { exact: true }).selectOption("Region");
  await click(page, "Check the list");
  await sees(page, "more rows than the 4 members");
  await fillIn(page, { "How many members?": "8" });
  await click(page, "Check the list");
  await sees(page, "8 members");
  await inspect(page, "console-members");
  await click(page, "Continue");
}

async function writeQuestions(page: Page): Promise<void> {
  await fillIn(page, { "The question": `Do you accept ${MARKUP}?` });
  await click(page, "Add a question");
  const second = page.getByRole("group", { name: "Question 2" });
  await second.getByLabel("Kind").selectOption("meek");
  await fillIn(second, {
    "The question": "Who should chair the council?",
    "Options, one on each line": "Ines\nJon\nKai",
  });
  await inspect(page, "console-questions");
  await click(page, "Save and continue");
}

async function giveDetails(page: Page): Promise<void> {
  const inTwoHours = new Date(Date.now() + 2 * HOUR_MS).toISOString().slice(0, 16);
  await page.getByLabel("Time zone").selectOption("Atlantic/Reykjavik");
  await fillIn(page, {
    "Where to get help": "Call 0800 123 456.",
    Opens: new Date(Date.now() + 3 * HOUR_MS).toISOString().slice(0, 16),
    Closes: inTwoHours,
    "Lowest turnout": "50%",
    "The ballot page": ballotHost.url,
    "The checker": checkerHost.url,
  });
  await inspect(page, "console-details");
  await click(page, "Save and continue");
  await title(page, "Preview");

  await step(page, "Approval");
  await click(page, "Review the proposal");
  await sees(page, "too few to hide");
  assert.equal(await page.locator(".note.bad li").count(), 2, "the times and the crowd, at once");
  await sees(page, "“Fewest ballots to open”, under Details");
  await inspect(page, "console-faults");

  // The form takes whole minutes, and no test should wait that long for an opening.
  await step(page, "Details");
  await page.getByText("All settings").click();
  const source = page.getByLabel("The file round.toml");
  const text = await source.inputValue();
  assert.ok(text.includes(`close = "${inTwoHours.replace("T", " ")}+00:00[Atlantic/Reykjavik]"`));
  await source.fill(text.replace(/^open = .*/m, 'open = "in 1s"\nauto_extend = "off"'));
  await click(page, "Save the file");
  await source.waitFor({ state: "hidden" });
  await fillIn(page, { "Fewest ballots to open": "2" });
  await click(page, "Save and continue");
}

async function preview(page: Page): Promise<void> {
  const ballot = page.getByRole("region", { name: "The ballot" });
  await ballot.getByText("Jon", { exact: true }).click();
  await inspect(page, "console-preview");
  await ballot.getByRole("button", { name: "Review" }).click();
  await sees(page, "Here a member would cast the ballot.");
  assert.deepEqual(await ballot.getByRole("button").allInnerTexts(), ["Start again"]);
  await click(page, "Continue");
}

async function propose(page: Page): Promise<void> {
  await click(page, "Review the proposal");
  await click(page, "No");
  await click(page, "Review the proposal");
  await sees(page, "shall it go to the bodies");
  assert.ok(!existsSync(join(office.dir, VOTE, "manifest.json")), "a no proposes nothing");
  await page.reload();
  await sees(page, "shall it go to the bodies");
  await inspect(page, "console-review");
  await click(page, "Yes");

  const answerOf = (body: string, text: string) =>
    page.getByRole("row", { name: body }).getByText(text).waitFor();
  await bodies.approve("North");
  await answerOf("North", "Has approved");
  await answerOf("South", "Has yet to approve");
  await inspect(page, "console-approvals");
  await bodies.approve("South", "Isles");
  await sees(page, "Enough bodies have approved.");
  await click(page, "Continue");
}

async function hostPages(page: Page): Promise<void> {
  await step(page, "Turnout");
  await sees(page, "It is open until");
  await step(page, "Pages");
  await click(page, "Make the pages and codes");
  ballotHost.file = await download(page, "ballot.html");
  await inspect(page, "console-pages");
  await click(page, "They are online");
}

async function sendCodes(page: Page): Promise<void> {
  await page.getByLabel("Encryption").selectOption("none");
  await fillIn(page, {
    "Mail server": "127.0.0.1",
    Port: `${post.port}`,
    From: "vote@office.test",
  });
  await inspect(page, "console-mail-settings");
  await click(page, "Save the mail settings");
  await fillIn(page, { "First send a test to": "olga@office.test" });
  await click(page, "Send a test");
  await sees(page, "The test was sent.");
  assert.equal(post.codes("olga@office.test").length, 1);

  post.stallsAt = "m104@members.test";
  await click(page, "Send the codes");
  await click(page, "Yes");
  await until("the mailing is held up", async () => post.hasStalled);
  await page.reload();
  await sees(page, "This goes on if you close the tab.");
  await inspect(page, "console-sending");
  await office.kill();
  await sees(page, "The console does not answer.");
  post.stallsAt = undefined;
  await office.start();
  await signIn(page, "Olga");
  await sees(page, "Press “Send the codes” to go on");
  await click(page, "Send the codes");
  await click(page, "Yes");

  const forPost = readFileSync(await download(page, "Download the list for the post"), "utf8");
  assert.deepEqual(forPost.match(/^"?1\d\d\b/gm)?.length, 1);
  assert.match(forPost, /Hugo Falk/);
  const letters = readFileSync(await download(page, "Download the list with the codes"), "utf8");
  for (let id = 101; id <= 107; id++) {
    const [code] = post.codes(`m${id}@members.test`);
    assert.ok(
      letters
        .split("\n")
        .find((line) => line.includes(`m${id}@`))!
        .includes(code!),
    );
  }
  await inspect(page, "console-codes");
}

/** By the one link of the mails, which holds no secret. */
async function vote(page: Page, code: string, answer: string): Promise<void> {
  assert.doesNotMatch(post.mails.map(({ text }) => text).join(), /http\S*#/);
  const tab = await page.context().newPage();
  await tab.goto(/http\S+/.exec(post.mails[0]!.text)![0]);
  await tab.getByLabel("Your code or link").fill(code);
  await press(tab, "Continue");
  for (const option of [answer, "Jon"]) await tab.getByText(option, { exact: true }).click();
  await press(tab, "Review my ballot");
  await cast(tab);
  await tab.close();
}

async function helpDesk(officer: Page, clerk: Page): Promise<void> {
  await step(officer, "People");
  await fillIn(officer, { Name: "Carl" });
  await click(officer, "Make their link");
  const link = await officer.locator("code").innerText();
  await inspect(officer, "console-people");
  await step(officer, "Votes");
  await inspect(officer, "console-votes");
  await officer.getByRole("link", { name: "Annual vote" }).click();
  await step(officer, "Help desk");

  const seen: Promise<string>[] = [];
  clerk.on("response", (response) => seen.push(response.text()));
  await clerk.goto(link);
  await choosePassword(clerk);
  await clerk.getByRole("link", { name: "Annual vote" }).click();
  const find = async (words: string, id: number) => {
    await fillIn(clerk, { "Name, address or number": words });
    await click(clerk, "Search");
    await click(clerk, `Help ${id}`);
  };
  const confirm = async (outcome: string) => {
    await sees(clerk, "It waits for a second person.");
    assert.equal(await clerk.getByRole("button", { name: "Confirm" }).count(), 0);
    await click(officer, "Confirm");
    await sees(officer, outcome);
    await officer.getByRole("button", { name: "Confirm" }).waitFor({ state: "hidden" });
    await clerk.getByText("It waits for a second person.").waitFor({ state: "hidden" });
  };
  const sendCode = () =>
    click(officer, "Send them their code").then(() => sees(officer, "Sent to the address"));

  await find("lind ada", 101);
  await click(clerk, "Have they voted?");
  await sees(clerk, "They have voted.");
  await clerk.getByText("Changes that take a second person").click();
  await click(clerk, "Remove from the roll");
  await confirm("Not done: this member has voted");

  await find("Ada Lynd", 101);
  await find("onerror", 103);
  await click(clerk, "Resend the code");
  await sees(clerk, "Sent to the address on file.");
  assert.ok(post.mails.at(-1)!.to === "m103@members.test");
  await clerk.getByText("Changes that take a second person").click();
  await clerk.getByRole("textbox", { name: "email" }).fill("new@members.test");
  await click(clerk, "Change the address");
  await sees(officer, "Change the address: member 103");
  await inspect(clerk, "console-desk");
  await inspect(officer, "console-request");
  await refusesOwnConfirmation();
  await confirm("Done for member 103.");
  await sendCode();

  await clerk.getByText("Someone was left off the roll").click();
  const late = clerk.locator("details", { hasText: "Someone was left off the roll" });
  await fillIn(late, {
    "Member no": "109",
    name: "Ivo Late",
    email: "late@members.test",
    Region: "North",
  });
  await click(clerk, "Add to the roll");
  await confirm("Done for member 109.");
  await sendCode();
  await officer.getByText("The latest acts").click();
  await sees(officer, "Carl and Olga");
  await inspect(officer, "console-log");

  const shown = (await Promise.all(seen)).join();
  clerk.removeAllListeners("response");
  const codes = post.mails.flatMap(
    ({ text }) => text.match(/(?<=#)[\w-]{20,}|(\w{4}[ -]){7}\w{4}/g) ?? [],
  );
  assert.ok(
    codes.length > 10 && codes.every((code) => !shown.includes(code)),
    "a clerk sees no code",
  );
  await click(clerk, "Sign out");
  await title(clerk, "Sign in");
  await inspect(clerk, "console-sign-in");
}

/** The page has no such button, and the console itself must refuse too. */
async function refusesOwnConfirmation(): Promise<void> {
  const carl = await new Caller(office).enter("session", { name: "Carl" });
  const { pending } = await carl.ok<DeskTop>("GET", `votes/${VOTE}/desk`);
  const answer = await carl.send("POST", `votes/${VOTE}/desk/requests/${pending[0]!.ticket}`);
  assert.equal(answer.status, 422);
}

async function followTurnout(page: Page): Promise<void> {
  await step(page, "Turnout");
  await page.getByRole("row", { name: "North 3 of 5" }).waitFor();
  await page.getByRole("row", { name: "Isles 1 of 4" }).waitFor();
  const before = post.mails.length;
  await click(page, "Send a reminder");
  await click(page, "Yes");
  await sees(page, "Not reached");
  const reminded = post.mails.slice(before).map(({ to }) => to.slice(1, 4));
  assert.deepEqual(reminded.sort(), ["102", "104", "106", "107"]);
  await fillIn(page, { "Their name, as on the ballot": "Kai" });
  await click(page, "Withdraw them");
  await click(page, "Yes");
  await sees(page, "They have withdrawn.");
  await inspect(page, "console-turnout");
  assert.match(succeed(join(office.dir, VOTE), "issuer", "look-up", "105"), /has voted/);
}

async function finish(page: Page): Promise<void> {
  await step(page, "Result");
  await click(page, "Verify the result");
  await sees(page, "Waiting for the result");
  bodies.moveClocks(2 * HOUR_MS + 360_000);
  await sees(page, "Verified. This machine has checked every proof.");
  assert.deepEqual(await page.locator(".outcome").allInnerTexts(), ["Carried", "Elected: Jon"]);
  assert.deepEqual(await page.locator(".chart strong").allInnerTexts(), ["3", "1", "0", "4", "0"]);
  await inspect(page, "console-result");
  await page.setViewportSize(PHONE.viewport);
  await inspect(page, "console-result-phone");

  const opened = page.context().waitForEvent("page");
  await page.getByRole("link", { name: "Open the report to print" }).click();
  const report = await opened;
  await sees(report, `Do you accept ${MARKUP}?`);
  assert.equal(await report.evaluate("origin"), "null");

  await laterVote(page);
  await page.goto(`${office.url}#/vote/${VOTE}/result`);
  await sees(page, "Verified. This machine");
  appendFileSync(join(office.dir, VOTE, "result/report.html"), "as if a command had added totals");
  await page.reload();
  await click(page, "Verify the result");
  await click(page, "Destroy what is no longer needed");
  await click(page, "Yes");
  await sees(page, "The letters are destroyed");
  assert.ok(existsSync(join(office.dir, VOTE, "issuer.secret")));
  await click(page, "Destroy what is no longer needed");
  await click(page, "Yes");
  await sees(page, "the help desk's secrets are destroyed");
  assert.ok(!existsSync(join(office.dir, VOTE, "issuer.secret")));
}

/** On the same codes, with each region's own candidates. */
async function laterVote(page: Page): Promise<void> {
  await step(page, "Votes");
  await fillIn(page, { Title: "Delegates" });
  await page.getByLabel("Members and codes").selectOption(VOTE);
  await click(page, "Begin");
  await fillIn(page, { "The question": "Who should be your delegate?" });
  await page.getByLabel("Kind").selectOption("scottish");
  await page.getByLabel("Each region has its own candidates").check();
  const buffer = Buffer.from("Region,name\nNorth,Lena\nNorth,Mo\nIsles,Nils\nIsles,Oda\n");
  await page
    .getByLabel("The file of candidates")
    .setInputFiles({ name: "ours.csv", mimeType: "text/csv", buffer });
  await sees(page, "The candidates are uploaded.");
  await fillIn(page, { "How many candidates?": "4" });
  await click(page, "Save and continue");
  const inDays = (days: number) =>
    new Date(Date.now() + days * 24 * HOUR_MS).toISOString().slice(0, 11) + "12:00";
  await fillIn(page, {
    Opens: inDays(7),
    Closes: inDays(14),
    "Lowest turnout": "100%",
    "Fewest ballots to open": "2",
  });
  await click(page, "Save and continue");
  await sees(page, "Oda");
  await page.getByLabel("As a member in").selectOption("North");
  await sees(page, "Lena");
  await click(page, "Continue");
  await click(page, "Review the proposal");
  await click(page, "No");
}
