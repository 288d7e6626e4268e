// The states of the public page that a real round passes too quickly, or should never reach.

import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { WEB } from "../../scripts/pages.ts";
import type {
  BatchStatus,
  Count,
  Manifest,
  Published,
  Result,
  Status,
} from "../../src/protocol/api.ts";
import { PHONE, device, inspect, launch, unfold } from "../support/browser.ts";
import { meeting } from "../support/meeting.ts";
import { FORM, manifest, notice } from "../support/pretend.ts";

const NODE = "https://node0.example";
const STATUS: Status = {
  round: "ab".repeat(32),
  node: 0,
  height: 0,
  ready: true,
  caught_up: true,
  now_ms: 0,
  cutoff_ms: manifest.times.cutoff_ms,
  extension: null,
  stalled: null,
  clock_error_ms: null,
  lost_blobs: null,
  lost_secret: false,
  missing: [],
  remixes: [],
  remixing: false,
  tallies_differ: [],
  phase: "mixing",
  inputs: 1_534_210,
  electorate: manifest.members,
  turned_away: [],
  waiting: null,
  absent: [],
  batches: [],
  blamed: [],
  forked_at: null,
  abort_requests: [],
  gave_up: [],
  mirror: { state: "partial" },
  usage: { cpu_s: 0, peak_rss_bytes: 0, received_bytes: 0 },
};

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser?.close());

/** The page on a node that answers with whatever `says` holds at the time. */
async function visit(
  t: TestContext,
  says: { status?: Status; summary?: Result; manifest?: Manifest; winners?: Count[] },
  locale = "en-GB",
) {
  const { page } = await device(t, browser, [NODE], { ...PHONE, locale });
  await page.route(`${NODE}/`, (route) => route.fulfill({ path: join(WEB, "dist/public.html") }));
  await page.route(`${NODE}/v1/*`, (route) => {
    const answers: Record<string, unknown> = { manifest, overview: says.status, ...says };
    const json = answers[route.request().url().replace(/.*\//, "")];
    return json ? route.fulfill({ json }) : route.abort();
  });
  await page.goto(NODE);
  return page;
}

function batch(number: number, done: number): BatchStatus {
  const task = (step: number) => {
    const planned = (number + step) % 9;
    const accepted = step < done ? (planned === 4 ? 8 : planned) : null;
    return {
      due: step === done,
      first_choice: step <= done ? planned : null,
      offers: [],
      accepted,
    };
  };
  return {
    batch: number,
    track: "ballots",
    size: 170_468,
    steps: [0, 1, 2, 3, 4, 5, 6, 7].map(task),
    output: task(8),
    shares: [],
  };
}

test("voting is called open only before the close, and while the node answers", async (t) => {
  const { close_ms, cutoff_ms } = manifest.times;
  const says: { status?: Status | undefined } = { status: { ...STATUS, phase: "intake" } };
  const page = await visit(t, says as { status: Status });
  const lead = (text: RegExp) => page.locator(".lead").getByText(text).waitFor();
  await page.clock.setFixedTime(close_ms! - 1);
  await lead(/^Voting is open until 9 October 2096 at 06:46 BST/);
  await unfold(page);
  await page.getByText(/The close: .*6:46:30.*The cutoff.*6:46:40/).waitFor();
  await page.clock.setFixedTime(close_ms!);
  await lead(/^The closing time, .* has passed/);
  says.status = { ...STATUS, phase: "intake", cutoff_ms: cutoff_ms + 85_000 };
  await lead(/^Voting is open until 9 October 2096 at 06:47 BST/);
  says.status = undefined;
  await lead(/^This page cannot tell whether voting is open/);
});

test("a meeting's vote is not called open on an answer from before a close that the chair could have made", async (t) => {
  const series = { id: "", number: 1, chair: "", least_window_ms: 1_000, notice_ms: 5_000 };
  const page = await visit(t, { status: { ...STATUS, phase: "intake" } });
  await page.route("**/v1/manifest", (route) => route.fulfill({ json: { ...manifest, series } }));
  const nowMs = manifest.times.close_ms! - 60_000;
  await page.clock.setFixedTime(nowMs);
  await page.reload();
  await page.getByText(/^Voting is open until/).waitFor();
  const asked = page.waitForRequest("**/v1/overview");
  await page.route("**/v1/overview", () => {});
  await page.clock.setFixedTime(nowMs + 16_000);
  const request = await asked;
  await page.getByText(/^This page cannot tell whether voting is open/).waitFor();
  assert.equal(request.failure(), null, "it must not take the request's timeout");
});

test("a round that stands still is given up once a majority of the servers says so", async (t) => {
  const gave_up = [0, 1, 2, 3, 4].map((server) => notice(server));
  const stalled = { nodes: [], for_ms: 0, message: "" };
  const says: { status?: Status } = { status: { ...STATUS, stalled, gave_up: gave_up.slice(1) } };
  const page = await visit(t, says);
  await page.getByText("is standing still").waitFor();
  says.status = { ...STATUS, stalled, gave_up };
  await page.getByText("A majority of the servers has given up").waitFor();
  says.status = { ...STATUS, waiting: { nodes: [], recent: true, message: "" }, gave_up };
  await page.getByText("A majority of the servers has given up").waitFor({ state: "detached" });
  says.status = { ...STATUS, phase: "answers-published", stalled, gave_up };
  await page.getByText("has given up on the comments").waitFor();
});

test("the grid moves with the round, and says who is waited for", async (t) => {
  const batches = (done: number) => manifest.servers.map((_, n) => batch(n, done - (n % 3)));
  const says: { status?: Status } = { status: { ...STATUS, batches: batches(2) } };
  const page = await visit(t, says);
  await page.getByRole("cell", { name: "Under way: Region 2" }).first().waitFor();

  const gave_up = [notice(1, "<b>Our line is cut.</b>")];
  const absent = [4, 5, 6, 9];
  says.status = {
    ...STATUS,
    batches: batches(4),
    absent,
    waiting: { nodes: absent, message: "" },
    gave_up,
  };
  await page.getByText("Waiting for Region 4, Region 5, Region 6, Region 9.").waitFor();
  await page.getByText("<b>Our line is cut.</b>").waitFor();
  await page.getByRole("cell", { name: "Region 8, standing in for Region 4" }).first().waitFor();
  await inspect(page, "public-mixing");

  says.status = {
    ...STATUS,
    lost_secret: true,
    lost_blobs: { blob: "5e".repeat(32), count: 1, message: "" },
  };
  await page.getByText("The first missing file is 5e5e5e5e5e5e").waitFor();
  await page.getByText("Its operator should restore the backup.").waitFor();
  await inspect(page, "public-losses");

  says.status = { ...STATUS, forked_at: 12 };
  await page.locator(".note.bad").getByText("two different ballot boxes").waitFor();

  delete says.status;
  await page.getByText("This server is not answering").waitFor();
});

test("a round that aborts with as many ballots as the rules name says why they were not enough", async (t) => {
  const summary: Result = {
    outcome: "aborted",
    inputs: 120,
    reason: "too-few-inputs",
    requests: [],
  };
  const page = await visit(
    t,
    { status: { ...STATUS, phase: "aborted", inputs: 120 }, summary },
    "fr",
  );
  await page.getByText("ajoutés tardivement ne comptent pas parmi les 100").waitFor();
});

test("an aborted round gives its reason and its record, and no counts", async (t) => {
  const summary: Result = {
    outcome: "aborted",
    inputs: 12,
    reason: "too-few-inputs",
    requests: [],
  };
  const page = await visit(
    t,
    { status: { ...STATUS, phase: "aborted", inputs: 12 }, summary },
    "fr",
  );
  await page.getByText("12, alors que le règlement en exige 100").waitFor();
  assert.equal(await page.locator(".chart").count(), 0);
  await unfold(page);
  await page.getByRole("link", { name: "Télécharger le registre" }).waitFor();
  await inspect(page, "public-aborted-fr");
});

function weakResult(): Published {
  const scenario = (known_percent: number | null, known_inputs: number, crowd: number) => ({
    known_percent,
    known_inputs,
    ideal_entropy_bits: Math.log2(80),
    worst_sender_entropy_bits: Math.log2(crowd),
    batches: [],
  });
  const questions = FORM.questions.map(({ options }) => ({
    blank: 0,
    counts: options.map(() => 20),
  }));
  return {
    outcome: "published",
    inputs: 80,
    coin: "",
    tracks: ["ballots"],
    tally: { ballots: 80, spoiled: 0, comments: 0, questions },
    anonymity: [
      scenario(0, 0, 80),
      scenario(40, 32, 20),
      scenario(90, 72, 1),
      scenario(null, 40, 10.9),
    ],
  };
}

test("a result is provisional until the node has verified it", async (t) => {
  const status = (state: Status["mirror"]["state"]): Status => ({
    ...STATUS,
    phase: "published",
    inputs: 80,
    mirror: state === "refuted" ? { state, error: "" } : { state },
  });
  const says = { status: status("complete"), summary: weakResult() };
  const page = await visit(t, says);
  await page.getByText("A provisional result is out").waitFor();
  await page.locator("#result").getByText("Provisional.").waitFor();
  await inspect(page, "public-provisional");
  says.status = status("verified");
  await page.locator("#result").getByText("has checked every proof").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /provisional/i);
});

test("the answers are shown while the comments are mixed, and the comments follow", async (t) => {
  const batches = [9, 9, 3, 2].map((done, n): BatchStatus => ({
    ...batch(n, done),
    track: n < 2 ? "answers" : "comments",
  }));
  const status: Status = { ...STATUS, phase: "answers-published", inputs: 80, batches };
  const summary: Published = { ...weakResult(), tracks: ["answers"] };
  const says = { status, summary };
  const page = await visit(t, says);
  await page.getByText("The comments are still being shuffled").waitFor();
  await page.locator("#result .chart").first().waitFor();
  await unfold(page);
  const numbers = page.getByRole("table", { name: "Comments" }).getByRole("rowheader");
  assert.deepEqual(await numbers.allInnerTexts(), ["2", "3"]);
  assert.equal(await page.getByRole("link", { name: "Download the record" }).count(), 0);
  await inspect(page, "public-answers");

  const comments = { ...summary, tally: { ...summary.tally, comments: 31 } };
  says.status = { ...status, phase: "published" };
  says.summary = { ...summary, tracks: ["answers", "comments"], comments };
  await page.getByText("Comments written: 31.").waitFor();
  await unfold(page);
  await page.getByRole("link", { name: "Download the record" }).waitFor();
});

test("a weak mix and a refuted record are shown as what they are", async (t) => {
  const mirror = { state: "refuted", error: "a proof does not hold" } as const;
  const status: Status = { ...STATUS, phase: "published", inputs: 80, mirror };
  const page = await visit(t, { status, summary: weakResult() });
  await page.getByText("Do not rely on this result").waitFor();
  await page.locator(".note.warn").getByText("in a crowd of about 10.").first().waitFor();
  await unfold(page);

  const lengths = await page
    .locator(".fill.crowd")
    .evaluateAll((bars) =>
      bars.map((bar) => Math.round((80 * bar.clientWidth) / bar.parentElement!.clientWidth)),
    );
  assert.deepEqual(lengths, [80, 20, 10, 1]);
  await inspect(page, "public-refuted");
});

test("a share is of those who chose, and the turnout is of those who could vote", async (t) => {
  const summary = weakResult();
  summary.tally.ballots = 153;
  summary.tally.questions[0] = { counts: [97, 45, 0], blank: 11 };
  const status: Status = { ...STATUS, phase: "published", inputs: 153, electorate: 170 };
  const page = await visit(t, { status, summary });
  const motion = page.locator("#result .card").first();
  await motion.waitFor();
  assert.deepEqual(await motion.locator(".percent").allInnerTexts(), ["68.3%", "31.7%", "0.0%"]);
  await motion.getByText("of the ballots that chose: 142").waitFor();
  await motion.getByText("Left blank: 11, or 7.2% of all valid ballots").waitFor();
  await page.locator(".figures").getByText("90.0%").waitFor();
});

test("the page says that ballots were turned away, and when", async (t) => {
  const from_ms = Date.UTC(2030, 0, 8, 19, 58, 30);
  const turned_away = [
    { from_ms, until_ms: from_ms + 45_000, ballots: 812, connections: 40_000, overloaded: true },
  ];
  const page = await visit(t, { status: { ...STATUS, phase: "intake", turned_away } });
  await page.getByText(/was overloaded.*8 January 2030.*19:58:30.*19:59:15/).waitFor();
  await page.getByText("Each time that it happened").click();
  await page.getByText("Ballots turned away: 812. Connections dropped unread: 40,000.").waitFor();
  await inspect(page, "public-turned-away");
});

test("the page does not call a few dropped connections an overload", async (t) => {
  const from_ms = Date.UTC(2030, 0, 8, 19, 58, 30);
  const spell = { from_ms, until_ms: from_ms + 2_000, ballots: 0, connections: 9_000 };
  const turned_away = [{ ...spell, overloaded: false }];
  const page = await visit(t, { status: { ...STATUS, phase: "intake", turned_away } });
  await page.getByText(/dropped some connections.*19:58:30.*cannot tell whose/).waitFor();
  await inspect(page, "public-dropped-some");
});

test("the page says that a track is being mixed again, and numbers its new batches", async (t) => {
  const status = {
    ...STATUS,
    remixes: [{}] as Status["remixes"],
    remixing: true,
    batches: [batch(9, 2), batch(10, 3)],
  };
  const page = await visit(t, { status });
  await page.getByText("is being mixed again").waitFor();
  assert.deepEqual(await page.getByRole("rowheader").allInnerTexts(), ["9", "10"]);
  await inspect(page, "public-remixing");
});

test("the page says who has withdrawn, before there is a result", async (t) => {
  const page = await visit(t, { status: { ...STATUS, withdrawn: [{ question: 1, option: 1 }] } });
  await page.getByText("Candidate B has withdrawn from").waitFor();
});

const VERIFIED: Status = { ...STATUS, phase: "published", mirror: { state: "verified" } };

test("the page opens with the outcomes, and then each region has a line", async (t) => {
  const page = await visit(t, { status: VERIFIED, ...meeting(13) });
  await page.getByText("Elected online: Candidate C; Candidate A").waitFor();
  assert.deepEqual(await page.locator("#result .outcome").allInnerTexts(), [
    "Carried online",
    "Elected online: Candidate C; Candidate A",
    "Elected online: Training.\nTied online: Pensions; Childcare",
    "No decision online",
  ]);
  await page.getByText("It needed 867, which is at least 2/3 of the votes for and").waitFor();
  await page.getByText("Members who vote on paper: 37.").waitFor();
  await page.getByText("called off, because too few voted: 1.").waitFor();
  assert.equal(await page.locator(".region").count(), 13);
  await inspect(page, "public-outcomes");

  const [first, short] = [page.locator(".region").first(), page.locator(".region").nth(2)];
  assert.match(await first.innerText(), /Delegate Elected online: Bo/);
  await short.locator("summary").click();
  await short.getByText("were never opened, and have no outcome").waitFor();
  await short.getByText("together with those of Région 4").waitFor();
  assert.equal(await short.locator(".outcome").count(), 0, "a region's counts decide nothing");
  await first.locator("summary").click();
  await first.locator(".outcome").getByText("Bo").waitFor();
  await inspect(page, "public-regions");
});

test("two hundred regions keep the page short, and a reader finds their own", async (t) => {
  const status = { ...VERIFIED, tasks: { done: 3600, all: 3600 } };
  const page = await visit(t, { status, ...meeting(200) }, "fr");
  await page.getByText("5 sur 200").waitFor();
  const height = await page.evaluate<number>("document.documentElement.scrollHeight");
  assert.ok(height < 5 * PHONE.viewport.height, `the page is ${height} px long`);
  await inspect(page, "public-200-regions-fr");
  await page.getByLabel("Chercher une circonscription").fill("region 177");
  assert.deepEqual(await page.locator(".region > summary strong").allInnerTexts(), ["Région 177"]);
  await page.getByRole("button", { name: "Tout afficher" }).click();
  assert.equal(await page.locator(".region").count(), 200);
});

test("under an embargo the page says when the result is due", async (t) => {
  const times = { ...manifest.times, reveal_ms: Date.UTC(2096, 9, 20, 9) };
  const status: Status = { ...STATUS, phase: "embargoed", tasks: { done: 3200, all: 3600 } };
  const page = await visit(t, { status, manifest: { ...manifest, times } });
  await page.getByText(/The result is due on 20 October 2096.*10:00/).waitFor();
  await inspect(page, "public-embargo");
  await unfold(page);
  await page.getByText("Steps done: 3,200 of 3,600.").waitFor();
});

test("the least crowd of any local question is told before that of the common ones", async (t) => {
  const { summary, ...rest } = meeting(13);
  assert.ok(summary.outcome === "published");
  const small = summary.by_track!.findLast(({ track }) => track === "local")!;
  small.inputs = 35;
  const page = await visit(t, { status: VERIFIED, summary, ...rest });
  await page.locator("#anonymity > summary").click();
  const said = await page.innerText("#anonymity");
  assert.match(
    said,
    /local questions .* about 25, in Région 13[^]*common questions alone[^]*about 128/,
  );
  await inspect(page, "public-local-crowd");
});

test("a region is found without its accents or its hyphen", async (t) => {
  const round = meeting(200);
  const [first, second] = round.manifest.form.constituencies!.slice(100);
  [first!.name, second!.name] = ["Tromsø", "Saint-Étienne"];
  const page = await visit(t, { status: VERIFIED, ...round });
  for (const [typed, name] of Object.entries({
    tromso: "Tromsø",
    "saint etienne": "Saint-Étienne",
  })) {
    await page.locator("#region").fill(typed);
    await page.locator(".region", { hasText: name }).waitFor();
    assert.equal(await page.locator(".region").count(), 1);
  }
});
