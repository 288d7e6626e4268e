// On a large roll the page shows its ballot before it has asked any server. These are the ways in which that can be wrong.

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
  (await fetch(`${cluster.urls[node]}/v1/members/2000?nonce=${"07".repeat(16)}`)).json();

/** The first server's answer, once it can assure a page of so many withdrawals. */
const assuredOf = (withdrawals: number) =>
  until("the servers have given their assurances", async () => {
    const said = await lookUp(LIAR);
    return said.assured?.withdrawn.length === withdrawals && said;
  });

/** A device that shows this time, or else the servers'. */
async function visit(t: TestContext, link = linkOfLiars(), atMs?: number) {
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  await page.clock.install({ time: atMs ?? (await lookUp(1)).now_ms });
  await page.goto(link);
  const asked = () => sent.filter(({ url }) => url.includes("/v1/"));
  return { page, sent, asked, link };
}

async function choose(page: Page, name: string): Promise<void> {
  await (await read(page, page.getByText(name, { exact: true }))).click();
  await press(page, "Review my ballot");
}

/** Has the member's first server answer each look-up so. */
function lie(page: Page, said: object) {
  const isItsLookUp = ({ href }: URL) => href.startsWith(`${cluster.urls[LIAR]}/v1/members/`);
  const headers = { "access-control-allow-origin": "*" };
  return page.route(isItsLookUp, (route) => route.fulfill({ status: 404, headers, json: said }));
}

test("a device that is fast signs nothing before the opening, and keeps its answers for it", async (t) => {
  const { open_ms } = cluster.round.manifest.times;
  const { page, sent, asked } = await visit(t, linkOfLiars(), open_ms - 30_000);
  await heading(page, "Voting has not opened yet");
  await page.clock.runFor(25_000);
  await until("it has connected", async () => asked().length > 0);
  assert.equal(asked()[0]!.url, `${cluster.urls[LIAR]}/v1/key?keep`);
  await page.clock.runFor(5_000);
  await heading(page, "The council");
  assert.ok(asked().every(({ url }) => url.endsWith("/v1/key?keep")));

  await lie(page, { ...(await lookUp(LIAR)), voting: "open", now_ms: open_ms });
  await choose(page, "Cy");
  await heading(page, "Voting has not opened yet");
  assert.ok(sent.every(({ body }) => !body));
  await page.unrouteAll();
  await cluster.open();
  await heading(page, "The council");
  assert.ok(await page.getByLabel("Cy", { exact: true }).isChecked());
  await press(page, "Review my ballot");
  await cast(page);
});

test("a member asks one server, at the review, and a second device then finds their ballot", async (t) => {
  await assuredOf(0);
  const { page, asked, link } = await visit(t);
  await heading(page, "The council");
  await inspect(page, "presumed");
  assert.deepEqual(asked(), []);
  // A slow host must set off no hedge.
  await page.clock.pauseAt((await page.evaluate<number>("Date.now()")) + 4_000);
  await choose(page, "Ann");
  await cast(page);
  const paths = asked().map(({ url }) =>
    url
      .replace(cluster.urls[LIAR]!, "")
      .replace(/s\/\d+/, "s/N")
      .replace(/=\w{32}$/, "=N"),
  );
  assert.deepEqual(paths, ["/v1/members/N?keep&nonce=N", "/v1/submissions"]);

  usedLink = link;
  await cluster.settle();
  for (const ask of [
    (other: Page) => choose(other, "Bo"),
    (other: Page) => press(other, "Check whether your code has been used"),
  ]) {
    const second = await visit(t, link);
    await ask(second.page);
    await until("it has the ballot", async () => /was cast with/.test(await standing(second.page)));
    assert.deepEqual(submissions(second.sent), []);
  }
});

test("a member who presses Cast while no server answers is counted once one does", async (t) => {
  const { page, sent } = await visit(t);
  await page.route("**/v1/**", (route) => route.abort());
  await choose(page, "Ann");
  await press(page, "Cast my ballot");
  await heading(page, "Casting your ballot");
  assert.equal(await standing(page), "These answers are not cast");
  assert.deepEqual(submissions(sent), []);
  await page.unrouteAll();
  await heading(page, "Your ballot is cast");
});

test("one server cannot hide a withdrawal, and the review names it above the button", async (t) => {
  const earlier = await assuredOf(0);
  cluster.parmix("withdraw Bo --yes");
  await cluster.settle();
  const { assured } = await assuredOf(1);
  const shown = [undefined, { ...assured, withdrawn: [] }, earlier.assured];
  for (const assured of shown) {
    // This device is as slow as the liar could wish.
    const { page } = await visit(t, linkOfLiars(), earlier.now_ms);
    await lie(page, { ...earlier, now_ms: await page.evaluate("Date.now()"), assured });
    await choose(page, "Bo");
    const note = page.getByText("Withdrew: Bo.");
    const button = page.getByRole("button", { name: "Cast my ballot" });
    await button.waitFor();
    assert.ok((await note.boundingBox())!.y < (await button.boundingBox())!.y);
  }
});

test("nor an abort, and answers to the aborted vote are never cast in its correction", async (t) => {
  const earlier = await assuredOf(1);
  const round = toHex(cluster.round.id);
  for (const node of OTHERS) cluster.parmix(`abort ${node} --round ${round} --reason Order`);
  assert.throws(() => cluster.parmix("finish"), { stdout: /abort/i });
  const { page, sent } = await visit(t, linkOfLiars(), earlier.now_ms);
  await lie(page, { ...earlier, withdrawn: [] });
  await choose(page, "Ann");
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
  await heading(page, "The council");
  await choose(page, "Ann");
  await heading(page, "Once more");
});
