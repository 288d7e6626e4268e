// A meeting, with no mouse: the officer proposes it, and the chair calls a vote and closes it.

import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Sitting, VoteFolder } from "../../src/console/schema.ts";
import type { RegisterStatus } from "../../src/protocol/api.ts";
import { readRegister } from "../../src/protocol/register.ts";
import { DESKTOP, device, inspect, launch } from "../support/browser.ts";
import { until } from "../support/cluster.ts";
import {
  Bodies,
  Caller,
  Console,
  MARKUP,
  PASSWORD,
  byKeyboard,
  cleanUp,
  parmix,
  scratch,
  sees,
  succeed,
  title,
  webHost,
} from "./support.ts";

const enter = (page: Page, role: "button" | "link", name: string) =>
  byKeyboard(page.getByRole(role, { name }).first(), "\n");

const type = (page: Page, label: string, keys: string) =>
  byKeyboard(page.getByLabel(label, { exact: true }), keys);

test("a chair holds a vote by keyboard, and the projector follows it through a restart", async (t) => {
  const [browser, office, bodies] = [await launch(), await new Console().start(), new Bodies()];
  const { page } = await device(t, browser, [new URL(office.url).origin], DESKTOP);
  t.after(() => browser.close().finally(cleanUp));

  const officer = await new Caller(office).join(office.link!, "Olga");
  await bodies.federate(officer);
  await officer.ok("POST", "votes", { title: "Congress", is_meeting: true });
  await officer.ok("PUT", "votes/congress/files/members.csv", "id\n11\n12\n13\n14\n");
  const set = {
    members: "members.csv",
    member_count: 4,
    help: "Ask in the hall.",
    open: "in 1s",
    close: "in 2h",
    lowest_turnout: "100%",
    fewest_ballots: 2,
    closing_period: "5s",
    ballot_page: (await webHost()).url,
    checker_page: (await webHost()).url,
    series: { least_window: "1s", notice: "2s" },
  };
  const { version } = (await officer.ok<VoteFolder>("GET", "votes/congress")).settings;
  await officer.ok("PUT", "votes/congress/settings", { version, edit: { set } });
  await officer.add("Chris", "chair");
  const signIn = (name: string) =>
    type(page, "Your name", name).then(() => type(page, "Password", `${PASSWORD}\n`));

  await page.goto(office.url);
  await signIn("Olga");
  await enter(page, "link", "Congress");
  await enter(page, "button", "Check the list");
  await enter(page, "button", "Continue");
  await title(page, "Details");
  for (const button of ["Save and continue", "Review the proposal", "Yes"])
    await enter(page, "button", button);
  await bodies.approve(...bodies.names);
  await page.getByText("Has approved", { exact: true }).nth(2).waitFor();
  for (const button of ["Continue", "Make the pages and codes", "They are online"])
    await enter(page, "button", button);
  await title(page, "Codes");
  await enter(page, "link", "The chair");
  await title(page, "The chair");
  await enter(page, "button", "Sign out");

  await signIn("Chris");
  await sees(page, "No vote has been called yet");
  await inspect(page, "console-chair");
  const opened = page.context().waitForEvent("page");
  await enter(page, "link", "Open the projector's view");
  const projector = await opened;
  await sees(projector, "No vote has been called yet");
  await page.bringToFront();
  const register = readRegister(readFileSync(join(office.dir, "congress/register.json")));
  for (const url of register.urls) {
    await until("every server has a key ready", async () => {
      const status: Partial<RegisterStatus> = await (await fetch(`${url}/v1/status`)).json();
      return status.prekeys?.length === register.urls.length;
    });
  }
  await type(page, "The question", `Amendment ${MARKUP}\n`);
  await sees(projector, `Vote 1: Amendment ${MARKUP}`);

  const { round } = await until("the vote opens", async () => {
    const { latest } = await officer.ok<Sitting>("GET", "votes/congress/meeting");
    return latest?.stage === "intake" && latest;
  });
  const links = readFileSync(join(office.dir, "congress/letters/credentials.csv"), "utf8").match(
    /http[^",]+#[\w-]+/g,
  )!;
  for (const [at, answer] of ["Yes", "No", "Yes"].entries()) {
    succeed(
      scratch(),
      "submit",
      links[at]!,
      "--url",
      register.urls[0]!,
      "--round",
      round,
      "--answer",
      answer,
    );
  }
  await sees(projector, "3 of 4 members have voted.");
  assert.match(await projector.locator(".figures").innerText(), /Closes in\s+\d:\d\d/);
  await inspect(projector, "console-projector-open");
  await inspect(page, "console-chair-open");

  await office.kill();
  await sees(projector, "The console does not answer.");
  await office.start();
  await title(projector, "Sign in");
  await signIn("Chris");
  await enter(page, "button", "Close the vote");
  await sees(projector, "Verified. This machine has checked every proof.");
  assert.equal(await projector.locator(".outcome").innerText(), "Carried");
  assert.deepEqual(await projector.locator(".chart strong").allInnerTexts(), ["2", "1"]);
  await inspect(projector, "console-projector-result");
  await page.getByRole("link", { name: "Vote 1" }).waitFor();
  await inspect(page, "console-chair-result");

  // One more member votes in the room, which ties it. The projector hears nothing from before that count until after it.
  let [isHeld, hasAsked] = [true, false];
  await projector.route(
    "**/meeting",
    async (route) => {
      hasAsked = true;
      await until("the projector may ask", async () => !isHeld);
      await route.continue();
    },
    { times: 1 },
  );
  await until("the projector asks", async () => hasAsked);
  const folder = join(office.dir, "congress/chair");
  const totals = `{ from = "meeting", question = 1, ballots = 1, votes = { Yes = 0, No = 1 } }`;
  writeFileSync(join(folder, "votes/1/totals.toml"), `round = "${round}"\ntotals = [${totals}]`);
  succeed(folder, "chair", "result");
  await sees(page, "2 of 4 were in favour");
  isHeld = false;
  await sees(projector, "2 of 4 were in favour");

  const call = async () => parmix(folder, "chair", "call", "Adjourn?").status === 0;
  await until("the servers have keys for another vote", call);
  // A request that still takes vote 1 for the latest would verify it unasked.
  for (const screen of [projector, page]) await sees(screen, "Vote 2: Adjourn?");
  rmSync(join(folder, "votes/1"), { recursive: true });
  await enter(page, "button", "Verify vote 1");
  await page.getByRole("link", { name: "Vote 1" }).waitFor();
});
