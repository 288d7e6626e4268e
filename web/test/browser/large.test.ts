// On a large roll too, the page shows a ballot only once the servers have said which round is open, and who has withdrawn.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { toHex } from "../../src/crypto/bytes.ts";
import type { NoBallot } from "../../src/protocol/api.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press, read } from "../support/browser.ts";
import { Cluster, until } from "../support/cluster.ts";
import { cast, standing, submissions } from "../support/member.ts";

const WORDING = `title = "The council"
  [[question]]
  title = "Who should chair it?"
  options = ["Ann", "Bo", "Cy"]
  seats = 1`;
const [LIAR, OTHERS] = [0, [1, 2, 3]];

const cluster = new Cluster();
/** The link of a member who has voted in the first round. */
let usedLink: string;
let browser: Browser;

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  const round = { members: 2_001, wording: WORDING, opensLater: true };
  await cluster.start({ ...nodes, ...round, comments: "together" });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

const linkOfLiars = () =>
  cluster.link(cluster.credential((text) => readCredential(text).member % 4 === LIAR));

const lookUp = async (node: number): Promise<NoBallot> =>
  (await fetch(`${cluster.urls[node]}/v1/members/2000`)).json();

/** A true opening, with its proof, that the liar keeps for later. */
let keptOpening: object | undefined;

async function keepAnswers(): Promise<NoBallot> {
  const url = `${cluster.register.urls[LIAR]}/v1/opening?nonce=${"07".repeat(16)}`;
  await until("it has a proof", async () => {
    keptOpening = await (await fetch(url)).json();
    return "assured" in keptOpening!;
  });
  return lookUp(LIAR);
}

/** A device that shows this time, or else the servers'. */
async function visit(t: TestContext, link = linkOfLiars(), atMs?: number, said?: object) {
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  await page.clock.install({ time: atMs ?? (await lookUp(1)).now_ms });
  if (said) await lie(page, said);
  await page.goto(link);
  return { page, sent, link };
}

async function choose(page: Page, name: string): Promise<void> {
  await (await read(page, page.getByText(name, { exact: true }))).click();
  await press(page, "Review my ballot");
}

/** Has the member's first server answer each look-up so, and show the opening that it has kept. */
async function lie(page: Page, said: object) {
  const isItsLookUp = ({ href }: URL) => href.startsWith(`${cluster.urls[LIAR]}/v1/members/`);
  const headers = { "access-control-allow-origin": "*" };
  const json = { ...keptOpening, standing: said };
  const isItsOpening = ({ href }: URL) => href.startsWith(`${cluster.register.urls[LIAR]}/v1/op`);
  if (keptOpening) await page.route(isItsOpening, (route) => route.fulfill({ headers, json }));
  await page.route(isItsLookUp, (route) => route.fulfill({ status: 404, headers, json: said }));
}

test("a device that is fast shows no ballot before the opening, whatever one server says", async (t) => {
  const now_ms = cluster.round.manifest.times.open_ms + 30_000;
  const said = { ...(await lookUp(LIAR)), voting: "open", now_ms };
  const { page, sent } = await visit(t, linkOfLiars(), now_ms, said);
  await heading(page, "Voting has not opened yet");
  assert.ok(sent.every(({ body }) => !body));
  await page.unrouteAll();
  await cluster.open();
  await heading(page, "The council");
  await choose(page, "Cy");
  await cast(page);
});

test("a second device finds the member's ballot unasked", async (t) => {
  const { page, link } = await visit(t);
  await heading(page, "The council");
  await inspect(page, "large-roll");
  await choose(page, "Ann");
  await cast(page);

  usedLink = link;
  await cluster.settle();
  const second = await visit(t, link);
  await heading(second.page, "Your ballot is in");
  assert.deepEqual(submissions(second.sent), []);
});

test("a member who presses Cast while no server answers is counted once one does", async (t) => {
  const { page } = await visit(t);
  await heading(page, "The council");
  await page.route("**/v1/**", (route) => route.abort());
  await choose(page, "Ann");
  await press(page, "Cast my ballot");
  await heading(page, "Casting your ballot");
  assert.equal(await standing(page), "Not confirmed yet");
  await page.unrouteAll();
  await heading(page, "Your ballot is cast");
});

test("one server cannot hide a withdrawal, which is struck out before the ballot is shown", async (t) => {
  const earlier = await keepAnswers();
  cluster.parmix("withdraw Bo --yes");
  await cluster.settle();
  // This device is as slow as the liar could wish.
  const { page } = await visit(t, linkOfLiars(), earlier.now_ms, earlier);
  await heading(page, "The council");
  assert.equal(await page.getByText("Withdrew: Bo.").count(), 1);
  assert.ok(await page.getByLabel("Bo", { exact: true }).isDisabled());
});

test("nor an abort, and answers to the aborted vote are never cast in its correction", async (t) => {
  const earlier = await keepAnswers();
  const { page, sent } = await visit(t);
  await choose(page, "Ann");
  const round = toHex(cluster.round.id);
  for (const node of OTHERS) cluster.parmix(`abort ${node} --round ${round} --reason Order`);
  assert.throws(() => cluster.parmix("finish"), { stdout: /abort/i });
  await cluster.settle();
  const later = await visit(t, linkOfLiars(), earlier.now_ms, { ...earlier, withdrawn: [] });
  await heading(later.page, "This vote was called off");
  await page.clock.fastForward(120_000);
  await until("it is called off", async () => /Called off/.test(await standing(page)));
  assert.deepEqual(submissions(sent), []);

  mkdirSync(cluster.path("aborted"));
  for (const name of ["record", "result"]) {
    renameSync(cluster.path(name), cluster.path(`aborted/${name}`));
  }
  const plan = readFileSync(cluster.path("round.toml"), "utf8");
  const again = plan.replace("The council", "Once more").replace('"in 1h"', '"in 61m"');
  writeFileSync(cluster.path("round.toml"), again.replace('"Ann", "Bo", "Cy"', '"Cy", "Ann"'));
  cluster.parmix("propose");
  for (const node of [LIAR, ...OTHERS]) cluster.parmix(`approve ${node}`);
  cluster.moveClocks(62 * 60_000);
  await heading(page, "Once more");
  for (const name of ["Ann", "Cy"]) assert.ok(!(await page.getByLabel(name).isChecked()));
  await choose(page, "Cy");
  await cast(page);
});

test("a member who voted in the aborted vote is led to its correction, and is never told that they have voted", async (t) => {
  const { page } = await visit(t, usedLink, cluster.round.manifest.times.open_ms + 1_000);
  await heading(page, "Once more");
  await choose(page, "Ann");
  await cast(page);
  await cluster.settle();
  await page.goto("about:blank");
  await page.goto(usedLink);
  await heading(page, "Your ballot is cast");
});

test("a vote for which the page was not built takes no request for its manifest or key", async (t) => {
  const { page, sent } = await visit(t);
  await heading(page, "Once more");
  await choose(page, "Cy");
  await cast(page);
  const fetched = sent.map(({ url }) => url).filter((url) => /\/v1\/(files|key)/.test(url));
  assert.deepEqual(fetched, []);
});
