// A candidate's withdrawal on nine real servers, three of which lie about it.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { orderOf } from "../../src/net/schedule.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { constituencyOf } from "../../src/protocol/form.ts";
import { PHONE, device, launch, press, read } from "../support/browser.ts";
import { Cluster, until } from "../support/cluster.ts";
import { cast } from "../support/member.ts";

/** In the order of their names. */
const [ISLES, NORTH] = [0, 1];
const WORDING = `title = "Annual meeting"
  constituency_column = "region"
  fewest_ballots = 2
  [[question]]
  title = "Do you accept the accounts?"
  options = ["Accept", "Reject"]
  [[question]]
  title = "Who should be the northern delegate?"
  options = ["Ann", "Bo", "Cy"]
  seats = 1
  only_in = ["North"]`;

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const rows = Array.from({ length: 10 }, (_, id) => `${id},${id < 5 ? "Isles" : "North"}`);
  const members = ["id,region", ...rows].join("\n");
  const round = { servers: "A B C D E F G H I".split(" "), witnesses: ["J", "K"], tolerate: 3 };
  await cluster.start({ ...round, members, comments: "apart", wording: WORDING });
  cluster.parmix("withdraw Bo --yes");
  await cluster.settle();
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

/** A liar gives no proof of the opening, and leaves the member's standing to a look-up. */
const UNPROVED = { assured: null, standing: null };

/** The three servers that the page asks first add `lie` to their answers. They answer no look-up after the `most`th. */
async function visit(t: TestContext, constituency: number, lie: object, most = Infinity) {
  const { manifest } = cluster.round;
  const text = cluster.credential(
    (it) => constituencyOf(manifest, readCredential(it).member) === constituency,
  );
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  const lookUps = () => sent.filter(({ url }) => url.includes("/v1/members/")).length;
  for (const liar of orderOf(readCredential(text).member, 9).slice(0, 3)) {
    const isItsLie = ({ origin, pathname }: URL) =>
      cluster.urls[liar]!.startsWith(`${origin}/`) && /\/v1\/(opening|members)/.test(pathname);
    await page.route(isItsLie, async (route) => {
      if (route.request().url().includes("/v1/members/") && lookUps() > most) return;
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), ...lie } });
    });
  }
  await page.goto(cluster.link(text));
  const vote = async () => {
    await (await read(page, page.getByText("Accept", { exact: true }))).click();
    await press(page, "Review my ballot");
    await cast(page);
  };
  return { page, lookUps, vote };
}

test("the servers that a page asks first cannot hide a withdrawal, by a lie or by silence", async (t) => {
  for (const most of [Infinity, 1]) {
    const { page, vote } = await visit(
      t,
      NORTH,
      { ...UNPROVED, withdrawn: [], withdrawn_in: [] },
      most,
    );
    await page.getByText("Withdrew: Bo.").waitFor();
    assert.ok(await page.getByLabel("Bo", { exact: true }).isDisabled());
    await vote();
  }
});

test("a withdrawal that one server proves costs no request, though it denies it beside the proof", async (t) => {
  const standing = { voting: "open", now_ms: Date.now(), halves: [{ version: 0 }], withdrawn: [] };
  for (const lie of [{}, { withdrawn_in: [], standing }]) {
    const { page, lookUps } = await visit(t, NORTH, lie);
    await page.getByText("Withdrew: Bo.").waitFor();
    assert.ok(await page.getByLabel("Bo", { exact: true }).isDisabled());
    if (!("standing" in lie)) assert.equal(lookUps(), 0);
  }
});

test("a withdrawal costs the members of other constituencies no request", async (t) => {
  const { lookUps, vote } = await visit(t, ISLES, {});
  await vote();
  assert.ok(lookUps() <= 1, `${lookUps()} look-ups`);
});

test("a false hint of a withdrawal strikes nobody out, and keeps no ballot back", async (t) => {
  const { page, lookUps, vote } = await visit(t, ISLES, { ...UNPROVED, withdrawn_in: [null] }, 1);
  await until("the page has asked again", async () => lookUps() > 1);
  await page.getByRole("button", { name: "Review my ballot" }).waitFor();
  assert.equal(await page.getByText("Withdrew").count(), 0);
  await vote();
});
