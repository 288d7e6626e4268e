// A general meeting: a weighted vote in advance that the chair closes, and then the delegates' motion, with proxies.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { VoteFolder } from "../../src/console/schema.ts";
import type { RegisterStatus } from "../../src/protocol/api.ts";
import { readRegister } from "../../src/protocol/register.ts";
import { DESKTOP, PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { until } from "../support/cluster.ts";
import { cast } from "../support/member.ts";
import {
  Bodies,
  Caller,
  Console,
  cleanUp,
  click,
  download,
  fillIn,
  sees,
  signIn,
  title,
  webHost,
} from "./support.ts";

const RULE =
  "at least three quarters of the votes in Investors and more than half of the votes in Borrowers";
const CLASSES = {
  Savers: { weight: 1, college: "Investors", ids: [1, 2, 3, 4, 5] },
  Borrowers: { weight: 2, college: "Borrowers", ids: [6, 7, 8, 9, 10] },
  Trust: { weight: 3, college: "Investors", ids: [11] },
};

/** Each member's answer, by id. */
type Answers = Record<number, "Yes" | "No">;

/** The votes in favour and all votes, in Investors and in Borrowers. */
function count(answers: Answers): number[][] {
  return ["Investors", "Borrowers"].map((name) => {
    const own = Object.values(CLASSES).filter(({ college }) => college === name);
    const votes = own.flatMap(({ ids, weight }) =>
      ids.flatMap((id) => Array(weight).fill(answers[id])),
    );
    return [votes.filter((it) => it === "Yes").length, votes.filter(Boolean).length];
  });
}

const csv = (name: string, text: string) => ({
  name,
  mimeType: "text/csv",
  buffer: Buffer.from(text),
});

test("a meeting with weights, votes in advance, delegates and proxies loses a server and counts right", async (t) => {
  const [browser, office] = [await launch(), await new Console().start()];
  const bodies = new Bodies(["North", "South", "East", "West"]);
  const { page } = await device(t, browser, [new URL(office.url).origin], DESKTOP);
  t.after(() => browser.close().finally(cleanUp));
  const [officer, host] = [await new Caller(office).join(office.link!, "Olga"), await webHost()];
  await bodies.federate(officer);

  async function configure(vote: string, set: object) {
    const { version } = (await officer.ok<VoteFolder>("GET", `votes/${vote}`)).settings;
    const usual = {
      help: "Ask in the hall.",
      open: "in 1s",
      close: "in 2h",
      fewest_ballots: 3,
      closing_period: "5s",
    };
    await officer.ok("PUT", `votes/${vote}/settings`, {
      version,
      edit: { set: { ...usual, ...set } },
    });
  }
  async function propose() {
    for (const button of ["Review the proposal", "Yes"]) await click(page, button);
    await bodies.approve(...bodies.names);
    await page.getByText("Has approved", { exact: true }).nth(3).waitFor();
    await click(page, "Continue");
  }
  async function compare(folder: string, answers: Answers, outcome: string) {
    await sees(page, "Verified. This machine has checked every proof.");
    assert.equal(await page.locator(".outcome").innerText(), outcome);
    const path = join(office.dir, folder, "chair/votes/1/result/result.json");
    const result = JSON.parse(readFileSync(path, "utf8"));
    const declared: { votes: number; base: number }[] = result.declarations[0].majorities;
    assert.deepEqual(
      declared.map(({ votes, base }) => [votes, base]),
      count(answers),
    );
    return result;
  }

  await officer.ok("POST", "votes", { title: "AGM", is_meeting: false });
  const rows = Object.entries(CLASSES).flatMap(([name, { ids }]) =>
    ids.map((id) => `${id},${name}\n`),
  );
  await officer.ok("PUT", "votes/agm/files/members.csv", `id,class\n${rows.join("")}`);
  await configure("agm", {
    members: "members.csv",
    member_count: rows.length,
    constituency_column: "class",
    lowest_turnout: "60%",
    chair_closes_from: "in 5s",
    chair_notice: "30s",
    ballot_page: host.url,
    checker_page: (await webHost()).url,
    question: [{ title: "Should we merge?", options: ["Yes", "No"], carried_by: RULE }],
  });
  await page.goto(office.url);
  await signIn(page, "Olga");
  await page.getByRole("link", { name: "AGM" }).click();
  await click(page, "Check the list");
  await sees(page, "11 members");
  await page.getByRole("link", { name: /^Details/ }).click();
  await page.getByText("Weights and colleges").click();
  for (const [name, { weight, college }] of Object.entries(CLASSES)) {
    await fillIn(page, { [`Weight of ${name}`]: `${weight}`, [`College of ${name}`]: college });
  }
  await page.getByLabel("Open vote of Trust").check();
  await inspect(page, "console-weights");
  await click(page, "Save and continue");
  await title(page, "Preview");
  await click(page, "Continue");
  await propose();
  await click(page, "Make the pages and codes");
  host.file = await download(page, "ballot.html");
  await page.getByRole("link", { name: "The chair" }).click();

  const letters = readFileSync(join(office.dir, "agm/letters/credentials.csv"), "utf8");
  const linkOf = (id: number) =>
    new RegExp(`^"?${id}\\b.*?(http[^",]+#[\\w-]+)`, "m").exec(letters)![1]!;
  async function visit(id: number): Promise<Page> {
    const origins = [new URL(host.url).origin, ...bodies.origins];
    const phone = (await device(t, browser, origins, PHONE)).page;
    await phone.goto(linkOf(id));
    return phone;
  }
  async function vote(phone: Page, answer: string) {
    await phone.getByText(answer, { exact: true }).click();
    await press(phone, "Review my ballot");
    await cast(phone);
  }
  async function voteAll(answers: Answers) {
    for (const [id, answer] of Object.entries(answers)) {
      const phone = await visit(Number(id));
      await vote(phone, answer);
      await phone.close();
    }
  }

  const inAdvance: Answers = { 1: "Yes", 2: "Yes", 3: "Yes", 6: "Yes", 7: "Yes", 8: "No" };
  await voteAll(inAdvance);
  const trust = await visit(11);
  await sees(trust, "Trust votes openly, so your answers are NOT secret.");
  await sees(trust, "This ballot counts as 3 votes.");
  await sees(trust, "the chair can close it");
  await inspect(trust, "open-constituency");
  await vote(trust, "No");
  await sees(page, "7 of 11 members have voted.");
  await sees(page, "the chair closes it");
  const inHall = await visit(4);
  await sees(inHall, "the chair can close it");
  await click(page, "Close the vote");
  await sees(inHall, "Closing early");
  await vote(inHall, "Yes");
  await inHall.close();
  // Six of eight are in favour, but only four of the investors' seven votes.
  await compare("agm", { ...inAdvance, 4: "Yes", 11: "No" }, "Lost");
  await inspect(page, "console-double-majority");
  const { servers } = JSON.parse(readFileSync(join(office.dir, "agm/manifest.json"), "utf8"));
  const onlooker = (await device(t, browser, bodies.origins, DESKTOP)).page;
  await onlooker.goto(`${servers[0].url}/`);
  for (const reader of [onlooker, trust]) await sees(reader, /4 of 7.*Investors, by weight/);
  await inspect(onlooker, "public-double-majority");
  await onlooker.close();

  await officer.ok("POST", "votes", { title: "Floor", is_meeting: true, after: "agm" });
  await configure("floor", {
    lowest_turnout: "100%",
    series: { least_window: "1s", notice: "2s", majorities: [RULE] },
  });
  await page.goto(`${office.url}#/vote/floor/details`);
  await page.getByText("Who may vote, and proxies").click();
  await page.getByLabel("Only some members may vote").check();
  await page.getByLabel("Some members have given a proxy").check();
  const delegates = csv("delegates.csv", "id\n1\n2\n3\n4\n6\n7\n8\n9\n11\n");
  await page.getByLabel("The list of those who may").setInputFiles(delegates);
  await page.getByLabel("The list of proxies").setInputFiles(csv("p.csv", "id,holder\n4,1\n9,1\n"));
  await page.getByText("The list is uploaded.").nth(1).waitFor();
  await fillIn(page, {
    "Who are they?": "Registered delegates",
    "How many are they?": "9",
    "How many proxies?": "2",
    "Most for one holder": "2",
  });
  await inspect(page, "console-electorate");
  await click(page, "Save and continue");
  await propose();
  const register = readRegister(readFileSync(join(office.dir, "agm/register.json")));
  for (const url of register.urls) {
    await until("every server has a key ready", async () => {
      const status: Partial<RegisterStatus> = await (await fetch(`${url}/v1/status`)).json();
      return status.prekeys?.length === register.urls.length;
    });
  }
  await fillIn(page, {
    "The question": `Open a branch? ${"It would serve the isles. ".repeat(25)}`,
  });
  await page.getByLabel("Open for").selectOption("900");
  await click(page, "Call the vote");

  await sees(trust, "Open a branch?");
  await vote(trust, "Yes");
  await bodies.kill("West");
  const outsider = await visit(5);
  await heading(outsider, "You are not listed this time");
  await sees(outsider, "This is only for: Registered delegates (9).");
  await inspect(outsider, "not-an-elector");

  const holder = await visit(1);
  await sees(holder, "You hold proxies.");
  await inspect(holder, "proxies");
  await vote(holder, "Yes");
  for (const done of [1, 2]) {
    assert.equal(await holder.getByText(/^✓/).count(), done);
    await holder
      .getByRole("button", { name: /^For number/ })
      .first()
      .click();
    await sees(holder, "Review my ballot");
    await vote(holder, "No");
  }
  assert.equal(await holder.getByText(/^✓/).count(), 3);
  const giver = await visit(4);
  await sees(giver, "It came from number");

  const inPerson: Answers = { 2: "Yes", 3: "Yes", 6: "Yes", 7: "Yes", 8: "Yes" };
  await voteAll(inPerson);
  await sees(page, "9 of 9 members have voted.");
  await click(page, "Close the vote");
  const all: Answers = { ...inPerson, 1: "Yes", 4: "No", 9: "No", 11: "Yes" };
  assert.equal((await compare("floor", all, "Carried")).by_proxy, 2);
  await sees(holder, "Carried");
  const opened = page.context().waitForEvent("page");
  await page.getByRole("link", { name: "Open the projector's view" }).click();
  const { y, height } = (await (await opened).locator(".chart").boundingBox())!;
  assert.ok(y + height <= DESKTOP.viewport.height, "a long motion leaves room for its result");
});
