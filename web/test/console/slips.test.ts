// An officer who changes their mind, makes slips, or has no mail server. None of it may cost a member their vote.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Asked } from "../../src/console/question.ts";
import type { Ticket, VoteFolder } from "../../src/console/schema.ts";
import { DESKTOP, device, inspect, launch } from "../support/browser.ts";
import { CODE, PostOffice } from "./post-office.ts";
import {
  Bodies,
  Caller,
  Console,
  cleanUp,
  click,
  download,
  fillIn,
  scratch,
  sees,
  signIn,
  succeed,
  title,
  webHost,
} from "./support.ts";

const PATH = "votes/postal";
const LINK = /http[^\s",]+#[\w-]+/g;
const LIST = "id,name,address\n11,Ada,1 Quay\n12,Bo,2 Quay\n13,Cy,3 Quay\n";

const [office, bodies] = [await new Console().start(), new Bodies()];
const officer = await new Caller(office).join(office.link!, "Olga");
const clerk = await officer.add("Carl", "clerk");
let page: Page;

const settings = async () => (await officer.ok<VoteFolder>("GET", PATH)).settings;
const questions = async () => ((await settings()).values as { question?: Asked[] }).question!;
const file = (name: string, text: string) => ({ name, mimeType: "", buffer: Buffer.from(text) });

async function set(values: object): Promise<void> {
  const { version } = await settings();
  await officer.ok("PUT", `${PATH}/settings`, { version, edit: { set: values } });
}

async function open(step: string): Promise<void> {
  await page.goto("about:blank");
  await page.goto(`${office.url}#/vote/postal/${step.toLowerCase()}`);
  await title(page, step);
}

const saveQuestions = () => click(page, "Save and continue").then(() => title(page, "Details"));

test("an officer's slips and second thoughts", async (t) => {
  const browser = await launch();
  ({ page } = await device(t, browser, [new URL(office.url).origin], DESKTOP));
  t.after(() => browser.close().finally(cleanUp));
  await bodies.federate(officer);
  await officer.ok("POST", "votes", { title: "Postal", is_meeting: false });
  await officer.ok("PUT", `${PATH}/files/members.csv`, "id,name\n1,Old\n");
  await set({ members: "members.csv", member_count: LIST.trim().split("\n").length - 1 });
  await page.goto(office.url);
  await signIn(page, "Olga");
  await title(page, "Votes");

  await t.test("a list that was replaced is not said to be unsaved", async () => {
    await open("Members");
    await set({ help: "Call us." });
    await page.getByLabel("Replace the list").setInputFiles(file("new.csv", LIST));
    await sees(page, "3 Quay");
  });

  await t.test("saving the questions changes none that was not touched", async () => {
    const question = [
      { title: "Shall we\nmerge?", options: ["Yes", "No"] },
      { title: "Who?", options: ["Ines\nNorth", "Jon", "Kai"], seats: 1 },
      { title: "One vote for two seats", options: ["Ines", "Jon", "Kai"], seats: 2 },
    ];
    await set({ question });
    await open("Questions");
    await saveQuestions();
    assert.deepEqual(await questions(), question);
  });

  await t.test("a limit that nobody typed follows the seats and the candidates", async () => {
    await set({ question: [{ title: "Who?", options: ["Ines", "Jon", "Kai"], seats: 1 }] });
    const after = async (change: () => Promise<unknown>) => {
      await open("Questions").then(change).then(saveQuestions);
      return (await questions())[0]!;
    };
    assert.equal((await after(() => fillIn(page, { Seats: "2" }))).choose_up_to, 2);
    assert.equal((await after(() => page.getByLabel("Kind").selectOption("meek"))).rank_up_to, 3);
    const longer = { "Options, one on each line": "Ines\nJon\nKai\nLena" };
    assert.equal((await after(() => fillIn(page, longer))).rank_up_to, 4);
  });

  await t.test("two regional elections each have their own file of candidates", async () => {
    const local = { seats: 1, options_from: "candidates.csv", candidate_count: 2 };
    await set({ question: ["Chair", "Treasurer"].map((title) => ({ title, ...local })) });
    await open("Questions");
    for (const number of [1, 2]) {
      const card = page.getByRole("group", { name: `Question ${number}` });
      await card.getByLabel("The file of candidates").setInputFiles(file("a.csv", `${number}`));
      await card.getByText("The candidates are uploaded.").waitFor();
    }
    await saveQuestions();
    const read = (it: Asked) => readFileSync(join(office.dir, "postal", it.options_from!), "utf8");
    assert.deepEqual((await questions()).map(read), ["1", "2"]);
  });

  await t.test("a motion can have options in the officer's own words", async () => {
    await set({ question: null });
    await open("Questions");
    await fillIn(page, { "The question": "Merge?", "Options, one on each line": "Merge\nStay" });
    const meaning = page.getByLabel("“Merge” is for, and “Stay” is against");
    await meaning.check();
    await inspect(page, "console-own-words");
    await saveQuestions();
    assert.deepEqual((await questions())[0]!.roles, { for: "Merge", against: "Stay" });
  });

  await t.test("a motion's roles do not pass to other options", async () => {
    const carried_by = "more than half of the votes";
    const roles = { for: "Merge", against: "Stay" };
    await set({ question: [{ title: "Merge?", options: ["Merge", "Stay"], carried_by, roles }] });
    await open("Questions");
    await fillIn(page, { "Options, one on each line": "No\nYes" });
    await saveQuestions();
    assert.equal((await questions())[0]!.roles, undefined);
  });

  await propose();

  await t.test(
    "a change after the proposal is said not to be in force, and can be undone",
    async () => {
      for (const step of ["Questions", "Details", "Preview"]) {
        await open(step);
        await sees(page, "This vote has been proposed.");
      }
      await open("Details");
      await fillIn(page, { Title: "Second thoughts" });
      await click(page, "Save and continue");
      await sees(page, "edited since the proposal");
      await inspect(page, "console-edited");
      await open("Pages");
      await click(page, "Make the pages and codes");
      await sees(page, "Undo that under Details");
      await open("Details");
      await click(page, "Go back to what was proposed");
      await sees(page, "This vote has been proposed.");
      await open("Pages");
      await click(page, "Make the pages and codes");
      await click(page, "They are online");
    },
  );

  await t.test("with no mail server, a replaced code goes by post", async () => {
    const change = { kind: "reissue", id: "11" };
    const { ticket } = await clerk.ok<Ticket>("POST", `${PATH}/desk/requests`, change);
    await officer.ok("POST", `${PATH}/desk/requests/${ticket}`);
    assert.deepEqual(await clerk.ok("POST", `${PATH}/desk/resend`, { id: "11" }), {
      kind: "for-post",
    });
    await open("Codes");
    const name = await page.getByRole("link", { name: /: credentials.csv/ }).innerText();
    cast(readFileSync(await download(page, name), "utf8").match(LINK)![0]);
  });

  const post = await new PostOffice().start();
  const server = { server: "127.0.0.1", port: post.port, security: "none", from: "v@office.test" };
  const template = "Subject: Vote\n\n{{ code }}";
  await officer.ok("PUT", `${PATH}/mail`, { settings: server, template });

  await t.test("the letters for those whom mail missed stay on offer", async () => {
    await set({ email_column: "name" });
    await open("Codes");
    for (const answer of ["Yes", "No"]) {
      await click(page, "Send the codes");
      await click(page, answer);
      await page.getByRole("button", { name: "Send the codes" }).waitFor();
      assert.match(
        readFileSync(await download(page, "Download the list for the post"), "utf8"),
        /Cy/,
      );
    }
    await inspect(page, "console-for-post");
  });

  await t.test("a clerk sees no code that a mail server quotes as it hangs up", async () => {
    const change = { kind: "address", id: "12", cells: { name: "bo@members.test" } };
    const { ticket } = await clerk.ok<Ticket>("POST", `${PATH}/desk/requests`, change);
    await officer.ok("POST", `${PATH}/desk/requests/${ticket}`);
    post.blocksCodes = true;
    const said = await (await clerk.send("POST", `${PATH}/desk/resend`, { id: "12" })).text();
    assert.match(said, /mail server/);
    assert.doesNotMatch(said, CODE);
  });

  await t.test("a candidate withdraws from one of two elections", async () => {
    await open("Turnout");
    await sees(page, "It is open until");
    await fillIn(page, { "Their name, as on the ballot": "Kai" });
    await click(page, "Withdraw them");
    await sees(page, "stands in several elections");
    await fillIn(page, { "Their name, as on the ballot": "Kai" });
    await page.getByLabel("The election").selectOption({ label: "Treasurer" });
    await click(page, "Withdraw them");
    await sees(page, 'question 2, "Treasurer"');
    await click(page, "Yes");
    await sees(page, "They have withdrawn.");
  });

  await t.test("totals with a slip in them can be replaced or removed", async () => {
    const letters = readFileSync(join(office.dir, "postal/letters/credentials.csv"), "utf8");
    letters.match(LINK)!.slice(1).forEach(cast);
    await open("Result");
    await click(page, "Verify the result");
    bodies.moveClocks(2 * 3_600_000 + 360_000);
    const picker = page.getByLabel("Totals from paper or from the room");
    await sees(page, "Verified. This machine");
    await picker.setInputFiles(file("ours.toml", "Jon 3"));
    await sees(page, "is no file of totals");
    await inspect(page, "console-bad-totals");
    await picker.setInputFiles(file("ours.toml", `round = "${"0".repeat(12)}"\ntotals = []`));
    await sees(page, "has the totals of round");
    await click(page, "Remove the totals");
    await sees(page, "Verified. This machine");
  });
});

function cast(link: string): void {
  const manifest = join(office.dir, "postal/manifest.json");
  succeed(scratch(), "submit", link, "--manifest", manifest, "--answer", "Jon", "--answer", "Ines");
}

async function propose(): Promise<void> {
  const options = ["Ines", "Jon", "Kai"];
  await set({
    question: ["Chair", "Treasurer"].map((title) => ({ title, options, seats: 1 })),
    open: "in 1s",
    close: "in 2h",
    auto_extend: "off",
    lowest_turnout: "100%",
    fewest_ballots: 2,
    ballot_page: (await webHost()).url,
    checker_page: (await webHost()).url,
  });
  await open("Approval");
  await click(page, "Review the proposal");
  await click(page, "Yes");
  await bodies.approve(...bodies.names);
  await sees(page, "Enough bodies have approved.");
  await open("Turnout");
  await sees(page, "It is open until");
}
