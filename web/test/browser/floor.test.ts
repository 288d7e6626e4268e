// A motion that wins online and is lost in the meeting, and a language tag that browsers refuse.

import assert from "node:assert/strict";
import { copyFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { WEB } from "../../scripts/pages.ts";
import { toHex } from "../../src/crypto/bytes.ts";
import { Servers } from "../../src/net/servers.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { PHONE, device, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";

const WORDING = `languages = ["en", "zh-yue"]
  words = ["zh-yue.json"]
  title = "Annual meeting"
  [[question]]
  title = "Shall we merge?"
  options = ["For", "Against"]
  carried_by = "more than half of the votes"`;
const TOTALS = `[[totals]]
  from = "meeting"
  question = 1
  ballots = 4
  votes = { "For" = 0, "Against" = 4 }`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  copyFileSync(join(WEB, "src/strings/member.en.json"), cluster.path("zh-yue.json"));
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 20, comments: "apart", wording: WORDING });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

test("a member can vote in every language that the manifest may name", async (t) => {
  const { page } = await device(t, browser, cluster.origins, { ...PHONE, locale: "zh-HK" });
  await page.goto(cluster.link());
  const title = page.getByRole("heading", { name: /Annual meeting|Something went wrong/ });
  assert.equal(await title.innerText(), "Annual meeting");
});

test("a member reads that the outcome is only the online one before they read Carried", async (t) => {
  const servers = new Servers(cluster.round, 0);
  const key = (await servers.key())!;
  for (const option of [0, 0, 0, 1, 1]) {
    const [credential, choices] = [readCredential(cluster.credential()), [[option]]];
    const sealed = new SealedBallot(cluster.round, key, credential, { choices, comment: "" });
    await servers.submit(sealed.cast());
  }
  cluster.close();
  for (const node of cluster.urls.keys()) {
    await cluster.reach(node, ({ mirror }) => mirror.state === "verified");
  }
  cluster.parmix(`fetch record --url ${cluster.urls[0]} --round ${toHex(cluster.round.id)}`);
  writeFileSync(cluster.path("totals.toml"), `round = "${toHex(cluster.round.id)}"\n${TOTALS}`);
  assert.match(cluster.parmix("result record --add totals.toml"), /Shall we merge\?\s+Lost/);

  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(cluster.checkerUrl);
  await press(page, "Look for the result");
  const headline = await page.locator(".outcome").innerText();
  const above = (await page.innerText(".news")).split(headline)[0];
  assert.equal(headline, "Carried online");
  assert.match(above!, /Votes in a meeting can change/);
});
