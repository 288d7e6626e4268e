// What an open ballot page does when the round changes under it, at moments that real nodes cannot be held to.

import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { concat, toBase64Url, toHex } from "../../src/crypto/bytes.ts";
import { tagged } from "../../src/crypto/hash.ts";
import { type RegisterStatus, mostChoices } from "../../src/protocol/api.ts";
import type { Round } from "../../src/protocol/round.ts";
import { builtPage } from "../support/built.ts";
import { PHONE, device, heading, inspect, launch, press, read } from "../support/browser.ts";
import { until } from "../support/cluster.ts";
import { cast, code, fillIn, lookUp, review, standing, submissions } from "../support/member.ts";
import { FORM, keyBytes, manifest, statement } from "../support/pretend.ts";
import {
  REGISTER_JSON,
  certifyIn,
  listed,
  opening,
  register,
  roundCalled,
  status,
} from "../support/register.ts";

const PAGE = "https://vote.example";
const BALLOT = { choices: [[1]], comment: "" };
const SERIES = { id: "", number: 1, chair: "", least_window_ms: 1_000, notice_ms: 1_000 };
const ROUNDS = ["First motion", "Second motion", "Third motion"].map((title) =>
  roundCalled(title, { series: SERIES }),
);

const ABORTED = roundCalled("First motion");
const HELD_AGAIN = [ABORTED, roundCalled("Second motion", { follows: toHex(ABORTED.id) })];

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser?.close());

/** A member at the first motion. The servers answer a ballot only while `takesBallots`, and other paths by `says`.
 * With an `unopened` status, no round has opened. */
async function visit(
  t: TestContext,
  rounds = ROUNDS,
  name: "ballot" | "checker" = "ballot",
  unopened?: RegisterStatus,
) {
  const { page, sent } = await device(
    t,
    browser,
    [PAGE, ...manifest.servers.map(({ url }) => url)],
    PHONE,
  );
  const board = {
    latest: unopened ? -1 : 0,
    sayAdjourned: [] as string[],
    takesBallots: true,
    shown: new Set<string>(),
    sayEnded: [] as string[],
    lookedUp: {},
    says: (unopened ? { status: unopened } : {}) as Record<string, object>,
    /** By host. A look-up's answer always bears out the device's clock. */
    dateOf: (_host: string) => new Date(),
  };
  const openings = rounds.map((round, at) => opening(round, 2 * at + 1));
  let keyed: Round;
  const body = builtPage(name, rounds[0]!.bytes, true, REGISTER_JSON);
  await page.route(`${PAGE}/`, (route) => route.fulfill({ body, contentType: "text/html" }));
  await page.route("**/v1/**", (route) => {
    const { host, pathname } = new URL(route.request().url());
    const headers = {
      "access-control-allow-origin": "*",
      "access-control-expose-headers": "*",
      date: board.dateOf(host).toUTCString(),
      ...(board.sayAdjourned.includes(host) && { "parmix-meeting": "over" }),
    };
    const give = (bytes: Uint8Array) => route.fulfill({ body: Buffer.from(bytes), headers });
    const [what, id] = pathname.split("/v1/")[1]!.split("/");
    if (what === "files") return give(rounds.find((round) => toHex(round.id) === id)!.bytes);
    if (what === "key")
      return give(certifyIn((keyed = rounds[board.latest]!), statement(1, keyBytes(100n))));
    if (what === "submissions" && board.takesBallots)
      return give(certifyIn(keyed, route.request().postDataBuffer()!));
    if (what === "members") {
      const json = { voting: "open", now_ms: Date.now(), halves: [{ version: 0 }] };
      return route.fulfill({ status: 404, json: { ...json, ...board.lookedUp }, headers });
    }
    if (board.says[what!]) return route.fulfill({ json: board.says[what!], headers });
    if (what !== "opening") return route.fulfill({ status: 503, headers });
    if (board.latest < 0) return route.fulfill({ status: 404, json: {}, headers });
    if (board.latest > 0) board.shown.add(host);
    const news = board.sayEnded.includes(host) ? 2 : 0;
    return route.fulfill({ json: { ...openings[board.latest], news }, headers });
  });
  const named = concat(register.line, new Uint8Array(17));
  const check = tagged("parmix v3 credential check", named).subarray(0, 5);
  await page.goto(`${PAGE}/#${toBase64Url(concat(named, check))}`);
  if (!unopened) await heading(page, name === "ballot" ? "First motion" : "Check a ballot");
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

test("a ballot for a round that no server has any more does not keep the page from the next", async (t) => {
  const { page, board } = await visit(t);
  await review(page, BALLOT);
  await page.clock.install();
  board.takesBallots = false;
  await press(page, "Cast my ballot");
  board.latest = 1;
  await until("the page shows the next motion", async () => {
    await page.clock.runFor(1_000);
    return page.getByText("“First motion”, your ballot got no receipt").isVisible();
  });
});

test("a vote that the page has missed does not drop its note on the ballot before", async (t) => {
  const { page, board } = await visit(t);
  await review(page, BALLOT);
  const lost = page.getByText("“First motion”, is over, and this page cast no ballot in it");
  [board.latest, board.lookedUp] = [1, { voting: "closed" }];
  await heading(page, "Voting has closed");
  await lost.waitFor();
  [board.latest, board.lookedUp] = [2, {}];
  await heading(page, "Third motion");
  await lost.waitFor();
});

test("a candidate who withdraws is named on the review, and can no longer be chosen", async (t) => {
  const { page, board } = await visit(t);
  board.lookedUp = { withdrawn: [0, 1].map((option) => ({ question: 0, option })) };
  await review(page, BALLOT);
  await page.getByText("Withdrew: Reject.").waitFor();
  await press(page, "Change my answers");
  await page.getByText("Withdrew: Accept and Reject.").waitFor();
  assert.ok(await page.getByLabel("Accept", { exact: true }).isDisabled());
  assert.ok(await page.getByLabel("Reject").isChecked());
});

test("a tick over the limit is explained in view, however long the list", async (t) => {
  const options = Array.from({ length: 30 }, (_, n) => `Candidate ${n}`);
  const questions = [{ ...FORM.questions[2]!, options }];
  const { page } = await visit(t, [roundCalled("First motion", { form: { ...FORM, questions } })]);
  for (const name of options.slice(0, mostChoices(questions[0]!) + 1))
    await (await read(page, page.getByText(name, { exact: true }))).click();
  const { y, height } = (await page.getByText("Untick one first").boundingBox())!;
  assert.ok(y > 0 && Math.floor(y + height) <= PHONE.viewport.height, `it is at ${y}`);
});

const SAYS_ABORTED = { caught_up: true, phase: "aborted" };

test("a receipt gives way to its vote's abort, announces the rerun, and then shows it", async (t) => {
  const { page, board } = await visit(t, HELD_AGAIN);
  await review(page, BALLOT);
  await cast(page);
  const rounds = [listed(ABORTED, 0, "aborted", 1), listed(HELD_AGAIN[1]!, 0, "approved")];
  board.says = { overview: SAYS_ABORTED, status: status(rounds) };
  await press(page, "Look for the result");
  await page.getByText("will be held again: “Second motion”").waitFor();
  assert.equal(await standing(page), "Called off: no ballot counts");
  await inspect(page, "called-off");
  board.latest = 1;
  await page.getByText("This is a new vote, so you must vote again").waitFor();
});

test("two votes with one title and one end can be told apart", async (t) => {
  const twice = [roundCalled("First motion"), roundCalled("First motion", { min_inputs: 99 })];
  const { page, board } = await visit(t);
  board.says = { status: status(twice.map((round, at) => listed(round, at, "sealed", at + 1))) };
  await (await read(page, page.getByText("Other votes"))).click();
  for (const name of ["First motion (1/2)", "First motion (2/2)"])
    await page.getByRole("button", { name }).waitFor();
});

test("a receipt that is left open shows a rerun within two minutes, if the roll is not large", async (t) => {
  const aborted = roundCalled("First motion", { members: 60_000 });
  const rerun = roundCalled("Second motion", { members: 60_000, follows: toHex(aborted.id) });
  const { page, board } = await visit(t, [aborted, rerun]);
  await review(page, BALLOT);
  await cast(page);
  await page.clock.install();
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByText("Cast and confirmed").waitFor();
  board.latest = 1;
  await page.clock.setFixedTime(Date.now() + 121_000);
  await heading(page, "Second motion");
});

test("a slow device hurries at the close, though its look-ups have heard only a liar", async (t) => {
  const { page, sent, board } = await visit(t, HELD_AGAIN);
  const liars = manifest.servers.slice(0, 3).map(({ url }) => new URL(url).host);
  board.dateOf = (host) => new Date(liars.includes(host) ? Date.now() : manifest.times.close_ms!);
  page.on("dialog", (dialog) => void dialog.accept());
  await page.clock.install();
  await page.reload();
  await press(page, "Yes, carry on");
  await review(page, BALLOT);
  board.takesBallots = false;
  await page.clock.pauseAt(Date.now() + 10_000);
  await press(page, "Cast my ballot");
  await page.clock.runFor(5_000);
  const asked = () => new Set(sent.filter(({ body }) => body).map(({ url }) => url));
  await until("every server has had the ballot in half a period", async () => asked().size === 9);
});

test("on the largest roll, an open receipt sees a rerun within half of its least length", async (t) => {
  const { page, board } = await visit(t, HELD_AGAIN);
  await review(page, BALLOT);
  await cast(page);
  await page.clock.install();
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByText("Cast and confirmed").waitFor();
  board.latest = 1;
  await page.clock.setFixedTime(Date.now() + 1_201_000);
  await heading(page, "Second motion");
});

test("a ballot that is left uncast shows a rerun within two minutes, if the roll is not large", async (t) => {
  const aborted = roundCalled("First motion", { members: 30 });
  const rerun = roundCalled("Second motion", { members: 30, follows: toHex(aborted.id) });
  const { page, board } = await visit(t, [aborted, rerun]);
  await fillIn(page, BALLOT);
  board.latest = 1;
  await page.evaluate("Date.now = ((now) => () => now() + 121_000)(Date.now); 0");
  await heading(page, "Second motion");
});

const HOSTS = manifest.servers.map(({ url }) => new URL(url).host);

test("a vote that is called off before it opens is said to be so, on the ballot page and in the checker", async (t) => {
  const { page, board } = await visit(
    t,
    HELD_AGAIN,
    "ballot",
    status([listed(ABORTED, 0, "approved")]),
  );
  await heading(page, "Voting has not opened yet");
  board.says.status = status([listed(ABORTED, 0, "aborted")]);
  await heading(page, "This vote was called off");
  await page.getByText("“First motion” was called off before it opened").waitFor();
  assert.doesNotMatch(await page.innerText("main"), /appears by itself/);
  await inspect(page, "called-off-unopened");
  board.latest = 1;
  await heading(page, "Second motion");

  const checker = await visit(t, HELD_AGAIN, "checker", board.says.status as RegisterStatus);
  await checker.page.getByText("“First motion (called off)”").waitFor();
  await lookUp(checker.page, 7);
  await heading(checker.page, "This vote was called off");
});

test("a later vote that is called off unopened is mentioned above the earlier one's receipt", async (t) => {
  const later = roundCalled("Second motion");
  const { page, board } = await visit(t, [ABORTED, later]);
  await review(page, BALLOT);
  await cast(page);
  const rounds = [listed(ABORTED, 0, "retired", 1), listed(later, 1, "aborted")];
  [board.says, board.sayEnded] = [{ status: status(rounds) }, HOSTS];
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByText("“Second motion” was called off before it opened").waitFor();
  assert.equal(await standing(page), "Cast and confirmed");
});

test("a page learns that its meeting is over, after a vote or before any, but not from T servers", async (t) => {
  const { page, board } = await visit(t);
  await review(page, BALLOT);
  await cast(page);
  board.sayAdjourned = HOSTS.slice(0, 3);
  board.latest = 1;
  await heading(page, "Second motion");
  await review(page, BALLOT);
  await cast(page);
  await page.getByText("Keep this page open").waitFor();
  board.sayAdjourned = HOSTS;
  await page.getByText("The meeting is over").waitFor();
  assert.doesNotMatch(await page.innerText("main"), /Keep this page open/);
  await inspect(page, "meeting-over");

  const early = await visit(t, ROUNDS, "ballot", status([]));
  early.board.sayAdjourned = HOSTS;
  await heading(early.page, "The meeting is over");
});

for (const [half, said] of [
  [{ version: 1 }, "Your code has been replaced"],
  [{ version: 0, revoked: true }, "Your code has been revoked"],
] as const) {
  test(`between two votes, a member is told "${said}", and not to vote again`, async (t) => {
    for (const rerun of [[], [listed(HELD_AGAIN[1]!, 0, "approved")]]) {
      const { page, board } = await visit(t, HELD_AGAIN);
      const rounds = [listed(ABORTED, 0, "aborted", 1), ...rerun];
      board.says = { overview: SAYS_ABORTED, status: status(rounds) };
      [board.sayEnded, board.lookedUp] = [HOSTS, { voting: "closed", halves: [half] }];
      page.on("dialog", (dialog) => void dialog.accept());
      await page.reload();
      await press(page, "Yes, carry on");
      await heading(page, "This vote was called off");
      await page.getByText(said).waitFor();
      assert.doesNotMatch(await page.innerText("main"), /vote again/);
      await inspect(page, `void-between-votes-${half.version}-${rerun.length}`);
    }
  });
}

test("after a reload in a meeting, a ballot of the vote before still stands", async (t) => {
  const { page, board } = await visit(t);
  await review(page, BALLOT);
  await cast(page);
  [board.says, board.latest] = [{ overview: { caught_up: true, phase: "mixing" } }, 1];
  await heading(page, "Second motion");
  page.on("dialog", (dialog) => void dialog.accept());
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByText("“First motion”, your ballot was cast and confirmed").waitFor();
});

test("one server cannot hide an abort from a member who comes back to their receipt", async (t) => {
  const { page, board } = await visit(t, HELD_AGAIN);
  await review(page, BALLOT);
  await cast(page);
  board.says = { overview: SAYS_ABORTED };
  board.sayEnded = manifest.servers.slice(1).map(({ url }) => new URL(url).host);
  await page.reload();
  await press(page, "Yes, carry on");
  await heading(page, "This vote was called off");
});

test("a page that missed an abort learns of it above the next ballot", async (t) => {
  const { page, board } = await visit(t);
  await review(page, BALLOT);
  await cast(page);
  [board.says, board.latest] = [{ overview: SAYS_ABORTED }, 1];
  await page.getByText("The earlier vote was called off").waitFor();
  assert.doesNotMatch(await page.innerText("main"), /cast and confirmed/);
  page.on("dialog", (dialog) => void dialog.accept());
  await page.reload();
  await press(page, "Yes, carry on");
  await page.getByText("This is a new vote, so you must vote again").waitFor();
});

test("the checker looks in the vote that opened last, names it, and never falls back on another", async (t) => {
  const { page, sent, board } = await visit(t, ROUNDS, "checker");
  await lookUp(page, 7);
  await heading(page, "Too few servers answered");
  assert.ok(!sent.some(({ url }) => url.includes("/members/")));
  await press(page, "Go back");
  await page.getByText("whether this is the latest vote").waitFor();
  board.says.status = status([
    listed(ROUNDS[1]!, 0, "sealed", 3),
    listed(ROUNDS[0]!, 1, "retired", 1),
  ]);
  await lookUp(page, 7);
  await page.getByText("This is only about “Second motion”").waitFor();
  board.says.status = { ...board.says.status, successor: toHex(register.id) };
  await press(page, "Go back");
  await lookUp(page, 7);
  await heading(page, "no ballot with this number");
  await page.getByText("The servers have changed").waitFor();
});
