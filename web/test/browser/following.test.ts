// What an open ballot page does when the round changes under it, at moments that real nodes cannot be held to.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { concat, toBase64Url, toHex } from "../../src/crypto/bytes.ts";
import { tagged } from "../../src/crypto/hash.ts";
import type { Round } from "../../src/protocol/round.ts";
import { builtPage } from "../support/built.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { until } from "../support/cluster.ts";
import { cast, code, fillIn, review, standing, submissions } from "../support/member.ts";
import { keyBytes, manifest, statement } from "../support/pretend.ts";
import { REGISTER_JSON, certifyIn, opening, register, roundCalled } from "../support/register.ts";

const PAGE = "https://vote.example";
const BALLOT = { choices: [[1]], comment: "" };
const SERIES = { id: "", number: 1, chair: "", least_window_ms: 1_000, notice_ms: 1_000 };
const ROUNDS = ["First motion", "Second motion"].map((title) =>
  roundCalled(title, { series: SERIES }),
);

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser?.close());

/** A member at the first motion. The servers answer a ballot only while `takesBallots`. */
async function visit(t: TestContext) {
  const { page, sent } = await device(
    t,
    browser,
    [PAGE, ...manifest.servers.map(({ url }) => url)],
    PHONE,
  );
  const board = { latest: 0, takesBallots: true, shown: new Set<string>() };
  const openings = ROUNDS.map((round, at) => opening(round, 2 * at + 1));
  let keyed: Round;
  const body = builtPage("ballot", ROUNDS[0]!.bytes, true, REGISTER_JSON);
  await page.route(`${PAGE}/`, (route) => route.fulfill({ body, contentType: "text/html" }));
  await page.route("**/v1/**", (route) => {
    const { host, pathname } = new URL(route.request().url());
    const headers = { "access-control-allow-origin": "*" };
    const give = (bytes: Uint8Array) => route.fulfill({ body: Buffer.from(bytes), headers });
    const [what, id] = pathname.split("/v1/")[1]!.split("/");
    if (what === "files") return give(ROUNDS.find((round) => toHex(round.id) === id)!.bytes);
    if (what === "key")
      return give(certifyIn((keyed = ROUNDS[board.latest]!), statement(1, keyBytes(100n))));
    if (what === "submissions" && board.takesBallots)
      return give(certifyIn(keyed, route.request().postDataBuffer()!));
    if (what === "members") {
      const json = { voting: "open", now_ms: Date.now(), halves: [{ version: 0 }] };
      return route.fulfill({ status: 404, json, headers });
    }
    if (what !== "opening") return route.fulfill({ status: 503, headers });
    if (board.latest > 0) board.shown.add(host);
    return route.fulfill({ json: openings[board.latest], headers });
  });
  const named = concat(register.line, new Uint8Array(17));
  const check = tagged("parmix v3 credential check", named).subarray(0, 5);
  await page.goto(`${PAGE}/#${toBase64Url(concat(named, check))}`);
  await heading(page, "First motion");
  return { page, sent, board };
}

test("answers to one motion are never carried to the next, though both have the same options", async (t) => {
  for (const reach of [fillIn, review]) {
    const { page, sent, board } = await visit(t);
    await reach(page, BALLOT);
    board.latest = 1;
    await heading(page, "Second motion");
    await page.getByText("“First motion”, is over, and this page cast no ballot in it").waitFor();
    assert.ok(!(await page.getByLabel("Reject").isChecked()));
    assert.deepEqual([await standing(page), submissions(sent)], ["Not cast yet", []]);
    assert.equal(await page.evaluate("document.activeElement.textContent"), "Second motion");
  }
});

test("a ballot that is on its way gets its receipt before the next motion takes the screen", async (t) => {
  const { page, sent, board } = await visit(t);
  await review(page, BALLOT);
  const first = await code(page);
  board.takesBallots = false;
  await press(page, "Cast my ballot");
  board.latest = 1;
  await until("the page has heard of the next", async () => board.shown.size > register.threshold);
  assert.equal(await standing(page), "Not confirmed yet");
  board.takesBallots = true;
  await page.getByText("“First motion”, your ballot was cast and confirmed").waitFor();
  await inspect(page, "next-motion");

  await review(page, BALLOT);
  await cast(page);
  assert.notEqual(await code(page), first);
  assert.equal(submissions(sent).length, 2);
  const stored = () => page.evaluate<string[]>("Object.keys(localStorage)");
  assert.equal((await stored()).filter((name) => name.endsWith("/receipt")).length, 2);
  await press(page, "Remove my link and receipt");
  await heading(page, "Enter the code");
  assert.deepEqual(
    (await stored()).filter((name) => !name.includes("unfinished")),
    [],
  );
});
