// The outcome on a member's own page, where it counts only if T+1 servers agree on it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { WEB } from "../../scripts/pages.ts";
import { toBase64Url, toHex, utf8 } from "../../src/crypto/bytes.ts";
import { TIMING } from "../../src/net/timing.ts";
import type { Manifest } from "../../src/protocol/api.ts";
import { readRound } from "../../src/protocol/round.ts";
import { PHONE, device, inspect, launch, press } from "../support/browser.ts";
import { meeting } from "../support/meeting.ts";
import { notice } from "../support/pretend.ts";

const CHECKER = "https://checker.example";

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser?.close());

/** The checker page of a round whose servers answer each path by `says`. */
async function visit(t: TestContext, manifest: Manifest, says: (path: string) => unknown) {
  const [bytes, servers] = [
    utf8(`${JSON.stringify(manifest, null, 2)}\n`),
    manifest.servers.map(({ url }) => url),
  ];
  const filled: Record<string, string> = {
    ROUND: toHex(readRound(bytes).id),
    MANIFEST: JSON.stringify(manifest).replaceAll("'", "\\u0027"),
    SERVERS: servers.join(" "),
    TRANSLATIONS: toBase64Url(utf8("{}")),
  };
  const [head, ...rest] = readFileSync(join(WEB, "dist/checker.html"), "utf8").split("<style>");
  const body = [head!.replace(/%([A-Z_]+)%/g, (_, name) => filled[name] ?? ""), ...rest].join(
    "<style>",
  );
  const { page } = await device(t, browser, [CHECKER, ...servers], PHONE);
  await page.route(`${CHECKER}/`, (route) => route.fulfill({ body, contentType: "text/html" }));
  await page.route("**/v1/*", async (route) => {
    const json = await says(route.request().url().replace(/.*\//, ""));
    return route.fulfill({ json, headers: { "access-control-allow-origin": "*" } });
  });
  await page.goto(CHECKER);
  return page;
}

test("a liar's outcome is not shown beside the true counts, and a member picks a region", async (t) => {
  const { manifest, summary, winners } = meeting(13);
  const lie = JSON.parse(JSON.stringify(summary).replace('"carried"', '"lost"'));
  // The second, third and fourth to be asked are the three liars.
  let asked = 0;
  const page = await visit(t, manifest, (path) => {
    if (path === "overview")
      return { caught_up: true, phase: "published", mirror: { state: "verified" } };
    if (path === "winners") return winners;
    return [1, 2, 3].includes(asked++) ? lie : summary;
  });
  await press(page, "Look for the result");
  assert.equal(await page.locator(".outcome").first().innerText(), "Carried online");
  await page.getByText("Members who vote on paper: 37.").waitFor();
  await page.getByLabel("Local questions of").selectOption("Région 3");
  await page.getByText("They were never opened, and have no outcome.").waitFor();
  await page.getByLabel("Local questions of").selectOption("Région 7");
  await page.getByText("Elected online: Bo").waitFor();
  await inspect(page, "member-outcome");
});

test("a member is told when an embargoed result is due", async (t) => {
  const { manifest } = meeting(1);
  const times = { ...manifest.times, reveal_ms: Date.UTC(2096, 9, 20, 9) };
  const status = { caught_up: true, phase: "embargoed", mirror: { state: "partial" } };
  const page = await visit(t, { ...manifest, times }, () => status);
  await press(page, "Look for the result");
  await page.getByText("There is no result yet.").waitFor();
  await page.getByText(/The result is due on 20 October 2096.*10:00/).waitFor();
});

test("a member is told that the vote is given up, until there is a result after all", async (t) => {
  const { manifest, summary, winners } = meeting(1);
  const round = readRound(utf8(`${JSON.stringify(manifest, null, 2)}\n`));
  const gave_up = [0, 1, 2, 3, 4].map((server) => notice(server, "No quorum", server, round));
  const known = { round: toHex(round.id), caught_up: true, gave_up, mirror: { state: "partial" } };
  let status: object = { ...known, phase: "mixing", stalled: { nodes: [] } };
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await press(page, "Look for the result");
  await page.getByText("A majority of the servers has given up").waitFor();
  status = { ...known, phase: "published" };
  await press(page, "Look for the result");
  await page.getByText("Carried online").first().waitFor();
});

test("a member is shown the answers' result, and told that the comments are given up", async (t) => {
  const { manifest, summary, winners } = meeting(1);
  const round = readRound(utf8(`${JSON.stringify(manifest, null, 2)}\n`));
  const gave_up = [0, 1, 2, 3, 4].map((server) => notice(server, "No quorum", server, round));
  const known = { round: toHex(round.id), caught_up: true, gave_up, mirror: { state: "partial" } };
  const status = { ...known, phase: "answers-published", stalled: { nodes: [] } };
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await press(page, "Look for the result");
  await page.getByText("has given up on the comments").waitFor();
  await page.getByText("Carried online").first().waitFor();
});

test("a ranked count that is not done hides no other outcome, and can be asked for again", async (t) => {
  const { manifest, summary, winners } = meeting(1);
  const status = { caught_up: true, phase: "published", mirror: { state: "verified" } };
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await page.route("**/v1/winners", (route) => route.abort());
  await press(page, "Look for the result");
  await page.getByText("the result is out").waitFor();
  assert.match(await page.innerText(".news"), /Carried online[^]*Not counted yet/);
  await page.unroute("**/v1/winners");
  await press(page, "Look for the result");
  await page.getByText("the result is out").waitFor();
  assert.doesNotMatch(await page.innerText(".news"), /Not counted yet|Look for the result/);
});

test("a slow phone gets the result of two hundred constituencies", async (t) => {
  const { manifest, summary, winners } = meeting(200);
  const status = { caught_up: true, phase: "published", mirror: { state: "verified" } };
  const page = await visit(t, manifest, async (path) => {
    // All but the overview grow with the constituencies.
    if (path !== "overview") await pause(TIMING.lookUpMs + 2 * TIMING.silenceMs);
    return { summary, winners }[path] ?? status;
  });
  await press(page, "Look for the result");
  assert.match(await page.innerText(".news [role=status] .note"), /the result is out/);
  assert.equal(await page.locator(".outcome").first().innerText(), "Carried online");
});

test("a seat that was won by lot is told as such, and the stages are shown", async (t) => {
  const { manifest, summary } = meeting(1);
  const status = { caught_up: true, phase: "published", mirror: { state: "verified" } };
  const steps = [
    { option: 2, votes: 15, fate: "elected" },
    { option: 1, votes: 7.5, fate: "excludedByLot" },
    { option: 0, votes: 7.5, fate: "elected" },
  ];
  const won_by_lot = [{ tied: [0, 1], winners: [0] }];
  const winners = [
    { question: 1, winners: [2, 0], tied: true, won_by_lot, won_earlier: [], steps },
  ];
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await press(page, "Look for the result");
  const card = page.locator(".card", { hasText: "won by lot" }).last();
  assert.match(
    await card.locator(".outcome").innerText(),
    /\n(.+) and .+ tied, and \1 won by lot\./,
  );
  await card.getByText("The counts").click();
  assert.match(
    await card.locator("ol").innerText(),
    /is elected\. Votes: 15\.\n.+by lot.+7\.50\.\n/,
  );
});

test("a seat that went by an earlier stage is told as a tie, and not put down to the lot", async (t) => {
  const { manifest, summary, winners } = meeting(1);
  Object.assign(winners[0]!, {
    tied: true,
    won_earlier: [{ tied: [0, 1], ahead: [0] }],
    steps: [{ option: 1, votes: 3, fate: "excludedByEarlierStage" }],
  });
  const status = { caught_up: true, phase: "published", mirror: { state: "verified" } };
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await press(page, "Look for the result");
  const card = page.locator(".card", { hasText: "Candidate A went ahead" }).last();
  await card.getByText("another tie was broken by lot").waitFor();
  await card.getByText("The counts").click();
  assert.match(await card.locator("ol").innerText(), /B is tied, .+ at an earlier stage/);
  await inspect(page, "member-earlier-stage");
});

test("a member reads the method, the reserved seats, and who withdrew", async (t) => {
  const { manifest, summary, winners } = meeting(1);
  const election = manifest.form.questions[1]!;
  const reserved = [{ category: "<b>Youth</b>", seats: 1, options: [0] }];
  election.rule = { ...election.rule!, method: "scottish", reserved };
  summary.declarations![1]!.withdrawn = [1];
  winners[0]!.steps = [{ option: 3, votes: 9, fate: "passedOver" }];
  const status = { caught_up: true, phase: "published", mirror: { state: "verified" } };
  const page = await visit(t, manifest, (path) => ({ summary, winners })[path] ?? status);
  await press(page, "Look for the result");
  const card = page.locator(".card", { hasText: "the Scottish method" }).last();
  await card.getByText("for <b>Youth</b> (Candidate A): 1. Withdrew: Candidate B.").waitFor();
  await card.getByText("The counts").click();
  assert.match(await card.locator("ol").innerText(), /since the seats left are reserved/);
  await inspect(page, "member-rulebook");
});
