// An annual meeting on real nodes: a member moves to paper, the result waits for its embargo, and the paper is added.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { toHex } from "../../src/crypto/bytes.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";

const HOUR_MS = 3_600_000;
const WORDING = `title = "Annual meeting"
  embargo_until = "in 50h"
  paper_ballots = 2
  constituency_column = "region"
  results_by_constituency = true
  fewest_ballots = 2
  [[question]]
  title = "Do you accept the accounts?"
  options = ["Accept", "Reject"]
  carried_by = "more than half of the votes"
  [[question]]
  title = "Who should be the northern delegate?"
  options = ["Ann", "Bo", "Cy"]
  rank_up_to = 2
  seats = 1
  only_in = ["North"]`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const rows = Array.from({ length: 8 }, (_, n) => `${n + 1},${n < 6 ? "North" : "Isles"}`);
  const round = { servers: ["A", "B", "C", "D"], witnesses: [], tolerate: 1 };
  const members = ["id,region", ...rows].join("\n");
  await cluster.start({ ...round, members, comments: "apart", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

function linkOf(id: number): string {
  const rows = readFileSync(cluster.path("letters/credentials.csv"), "utf8").split("\n");
  return rows[id]!.match(/http[^,"]+#[\w-]+/)![0];
}

async function visit(t: TestContext, url: string): Promise<Page> {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(url);
  return page;
}

/** The command fails, says why, and tells nobody to hand out paper. */
function refuses(command: string, why: RegExp): void {
  const isRefusal = ({ stdout }: { stdout: string }) =>
    why.test(stdout) && !/HAND OUT/.test(stdout);
  assert.throws(() => cluster.parmix(command), isRefusal);
}

test("a member who is handed paper can no longer vote online, and is told so", async (t) => {
  const answers = ["Accept 1", "Accept 1", "Reject 2", "Reject 2", "Accept 3,2"];
  for (const [n, both] of answers.entries()) {
    const [common, local] = both.split(" ");
    cluster.parmix(`submit ${linkOf(n + 1)} --answer ${common} --local ${local} --receipt r${n}`);
  }
  const page = await visit(t, linkOf(6));
  await page.getByText("Accept", { exact: true }).click();
  await press(page, "Review my ballot");

  await cluster.settle();
  assert.match(cluster.parmix("issuer paper 6"), /HAND OUT one paper ballot/);
  await cluster.settle();
  refuses("issuer paper 6", /on paper already/);
  refuses("issuer paper 1", /a ballot was cast/);

  await press(page, "Cast my ballot");
  await heading(page, "You are listed as voting on paper");
  await inspect(page, "on-paper");
  await heading(await visit(t, linkOf(6)), "You are listed as voting on paper");

  // A new code is for the register's later votes, and does not undo the mark.
  const { link } = JSON.parse(cluster.parmix("issuer reissue 6 --json"));
  await heading(await visit(t, link), "You are listed as voting on paper");
});

test("the result waits for the embargo, and the paper then changes the outcome", async (t) => {
  cluster.close();
  for (const node of cluster.urls.keys()) {
    await cluster.reach(node, ({ phase }) => phase === "embargoed");
  }
  assert.match(cluster.parmix("status"), /embargoed[^]*The result is due/);
  const page = await visit(t, `${cluster.urls[0]}/`);
  await page.getByText("The result is due on").waitFor();
  const member = await visit(t, linkOf(6));
  await heading(member, "You are listed as voting on paper");
  await member.getByText("The result is due on").waitFor();

  cluster.moveClocks(51 * HOUR_MS);
  await cluster.reach(0, ({ mirror }) => mirror.state === "verified");
  await page.reload();
  await page.locator(".outcome").getByText("Carried online").waitFor();
  await page.getByText("Members who vote on paper: 1.").waitFor();
  await page.locator(".region", { hasText: "North" }).getByText("Elected online: Bo").waitFor();
  const link = await page.locator("a", { hasText: /North.+BLT/ }).getAttribute("href");
  const blt = await fetch(new URL(link!, page.url()));
  assert.match(await blt.text(), /^3 1\n2 1 0\n/);

  const totals =
    '[[totals]]\nfrom = "paper"\nquestion = "Do you accept the accounts?"\nballots = 1\nvotes = { Reject = 1 }';
  writeFileSync(cluster.path("totals.toml"), `round = "${toHex(cluster.round.id)}"\n${totals}`);
  cluster.parmix("fetch record");
  cluster.parmix("report record --add totals.toml");
  const report = readFileSync(cluster.path("report.html"), "utf8");
  assert.match(report, /<strong>Lost<[^]*By the online ballots alone: Carried/);
});
