// When the page asks which server, in simulated time. Section 3.6 of the specification gives the rules.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Servers } from "../../src/net/servers.ts";
import { orderOf } from "../../src/net/walk.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { knownIssue } from "../support/known.ts";
import * as pretend from "../support/pretend.ts";
import { type Reply, busy, no, ok, serve } from "../support/serve.ts";

const { FORM, certify, credential, key, manifest, refusal, round } = pretend;

const [TICK_MS, HOUR_MS] = [25, 3_600_000];
const CUTOFF_MS = manifest.times.cutoff_ms;

const submission = new SealedBallot(round, key, credential, blankBallot(FORM)).cast();
const receipt = certify(submission);

const unused = (more = {}) => {
  const halves = [{ version: 0, revoked: false }];
  return Response.json({ voting: "open", now_ms: Date.now(), halves, ...more }, { status: 404 });
};

/** A member whose first server is number 0, and whose device shows `leftMs` before the cutoff. */
class Visit {
  readonly servers = new Servers(round, 0);
  reply: (server: number) => Reply | Promise<Reply> = () => unused();
  #nowMs = 0;
  #requests: [ms: number, server: number][] = [];

  constructor(
    private readonly t: TestContext,
    leftMs = HOUR_MS,
  ) {
    t.mock.timers.reset();
    t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: CUTOFF_MS - leftMs });
    t.mock.method(performance, "now", () => this.#nowMs);
    t.mock.method(Math, "random", () => 1);
    serve(t, (server) => (this.#requests.push([this.#nowMs, server]), this.reply(server)));
  }

  async lookUp() {
    const { outcome, asked } = await this.#runFor(Infinity, () =>
      this.servers.lookUp(7, "quick", credential),
    );
    return { found: outcome!.found, isCertain: outcome!.isCertain, asked };
  }

  /** What a ballot has done after `forMs`, or by its outcome. */
  cast(reply: Visit["reply"], forMs = Infinity) {
    this.reply = reply;
    return this.#runFor(forMs, () => this.servers.submit(submission));
  }

  async #runFor<T>(forMs: number, start: () => Promise<T>) {
    const startMs = this.#nowMs;
    let outcome: T | undefined;
    this.#requests = [];
    void start().then((ended) => (outcome = ended));
    for (await new Promise(setImmediate); !outcome && this.#nowMs - startMs < forMs;) {
      this.#nowMs += TICK_MS;
      this.t.mock.timers.tick(TICK_MS);
      await new Promise(setImmediate);
    }
    const times = this.#requests.map(([ms]) => ms - startMs);
    return { outcome, times, asked: this.#requests.map(([, server]) => server) };
  }
}

const silent = () => "silent" as const;
const down = () => "down" as const;
const after = (ms: number, reply: () => Reply) => () =>
  new Promise<Reply>((answer) => setTimeout(() => answer(reply()), ms));

test("in a healthy round, a member asks one server, and its word is not taken as certain", async (t) => {
  const visit = new Visit(t);
  assert.deepEqual(await visit.lookUp(), { found: "open", isCertain: false, asked: [0] });
  assert.deepEqual((await visit.cast(after(450, () => ok(receipt)))).asked, [0]);
});

test("every member asks every server, and a failed server's members spread over six others", () => {
  for (const servers of [1, 2, 4, 7, 9, 12]) {
    for (let member = 0; member < 150; member++) {
      assert.equal(new Set(orderOf(member, servers)).size, servers);
    }
  }
  const seconds = [0, 9, 18, 27, 36, 45].map((member) => orderOf(member, 9)[1]);
  assert.deepEqual(seconds, [1, 2, 4, 5, 7, 8]);
});

test("the ballot goes to the server that last answered", async (t) => {
  for (const fault of [down, silent, busy]) {
    const visit = new Visit(t);
    visit.reply = (server) => (server === 0 ? fault() : unused());
    assert.deepEqual((await visit.lookUp()).asked, [0, 1]);
    assert.deepEqual((await visit.cast(() => ok(receipt))).asked, [1]);
  }
});

test("no one server can turn a member away, or set their clock, or make them ask four", async (t) => {
  const lies = [
    { voting: "closed" },
    { voting: "not-open" },
    { halves: [{ version: 0, revoked: true }] },
    { halves: [{ version: 1, revoked: false }] },
    { now_ms: CUTOFF_MS - 250 },
    { extension: pretend.extension(CUTOFF_MS + 1, [0, 1, 2, 3, 4]) },
  ];
  for (const lie of lies) {
    const visit = new Visit(t);
    visit.reply = (server) => unused(server === 0 ? lie : {});
    assert.deepEqual(await visit.lookUp(), { found: "open", isCertain: false, asked: [0, 1] });
    assert.equal(visit.servers.cutoff.atMs - visit.servers.clock.nowMs(), HOUR_MS);
    assert.deepEqual((await visit.cast(silent, 450)).asked, [1]);
  }
});

test("T servers cannot turn a member away, and T+1 can", async (t) => {
  for (const [sayers, found] of [
    [3, "open"],
    [4, "closed"],
  ] as const) {
    const visit = new Visit(t);
    visit.reply = (server) => unused(server < sayers ? { voting: "closed" } : {});
    assert.equal((await visit.lookUp()).found, found);
  }
});

test("T servers cannot say that voting is open against the device's clock", async (t) => {
  for (const [leftMs, truth] of [
    [CUTOFF_MS - manifest.times.open_ms + 5_000, "not-open"],
    [-5_000, "closed"],
  ] as const) {
    const visit = new Visit(t, leftMs);
    visit.reply = (server) => unused(server < 3 ? {} : { voting: truth });
    assert.equal((await visit.lookUp()).found, truth);
  }
});

test("silence brings in T more servers by the measured time, and always within a second", async (t) => {
  for (const [answerMs, hedgeMs] of [
    [150, 575],
    [600, 800],
    [3_000, 1_000],
  ] as const) {
    const visit = new Visit(t);
    visit.reply = after(answerMs, unused);
    await visit.lookUp();
    assert.deepEqual((await visit.cast(silent, 1_000)).times, [0, hedgeMs, hedgeMs, hedgeMs]);
  }
});

test("T servers that are down, busy or refuse do not delay a ballot", async (t) => {
  const faults = [down, busy, () => no(refusal(2, submission, "closed"))];
  const cast = await new Visit(t).cast((server) => faults[server]?.() ?? ok(receipt));
  assert.deepEqual(cast.times, [0, 0, 0, 0]);
});

test("a ballot started 250 ms before the cutoff goes to T+1 servers at once", async (t) => {
  assert.deepEqual((await new Visit(t, 250).cast(silent, 750)).times, [0, 0, 0, 0]);
});

test("a ballot that is waiting 1.5 s before the cutoff goes to T more servers then", async (t) => {
  assert.deepEqual((await new Visit(t, 1_600).cast(silent, 750)).times, [0, 100, 100, 100]);
});

test("near the cutoff, busy servers are replaced at once, however many they are", async (t) => {
  const cast = await new Visit(t, 250).cast((server) => (server < 8 ? busy() : ok(receipt)));
  assert.deepEqual(cast.times, Array(9).fill(0));
});

test("after two refusals alike, every other server is asked at once", async (t) => {
  const reply = (server: number) =>
    server < 2 ? no(refusal(server, submission, "closed")) : "silent";
  assert.deepEqual((await new Visit(t).cast(reply, 250)).times, Array(9).fill(0));
});

test("a device whose clock is slow learns from T+1 servers that the cutoff is near", async (t) => {
  for (const slowMs of [2_000, HOUR_MS]) {
    const visit = new Visit(t, slowMs + 250);
    visit.reply = () => unused({ now_ms: CUTOFF_MS - 250 });
    assert.deepEqual((await visit.lookUp()).asked, [0, 1, 2, 3]);
    assert.deepEqual((await visit.cast(silent, 250)).times, [0, 0, 0, 0]);
  }
});

test("a reset counts as busy, and after T+1 the pauses double up to 4 s", async (t) => {
  for (const fault of [down, busy]) {
    const seconds = (await new Visit(t).cast(fault, 20_000)).times.map((ms) => ms / 1_000);
    assert.deepEqual(seconds, [0, 0, 0, 0, 1, 2, 4, 8, 12, 16, 20]);
  }
});

test("a member who is crowded out from the start sends one request at a time", async (t) => {
  const visit = new Visit(t);
  visit.reply = down;
  const [opening, review] = [await visit.lookUp(), await visit.lookUp()];
  assert.deepEqual([opening.found, opening.asked, review.asked], ["unknown", [0, 1], [2, 3]]);
  const { times } = await visit.cast(down, 16_000);
  assert.deepEqual(times, [0, 1_000, 2_000, 4_000, 8_000, 12_000, 16_000]);
});

test("a ballot that an overload kept out gets its T+1 refusals together", async (t) => {
  const isOver = () => Date.now() > CUTOFF_MS + 10_000;
  const reply = (server: number) => (isOver() ? no(refusal(server, submission, "closed")) : "down");
  const { outcome, times } = await new Visit(t, 30_000).cast(reply);
  assert.equal(outcome?.kind, "refused");
  assert.equal(times.at(-4), times.at(-1));
});

test("a server that refuses again and again does not hurry a page that the others turn away", async (t) => {
  const reply = (server: number) => (server === 8 ? no(refusal(8, submission, "closed")) : "down");
  const { asked } = await new Visit(t).cast(reply, 200_000);
  assert.ok(asked.length <= (await new Visit(t).cast(down, 200_000)).asked.length + 1);
});

test("a ballot begun 5 s before the cutoff has twenty tries, and one that is old has ten", async (t) => {
  const triesInLastCall = async (leftMs: number) => {
    const { times } = await new Visit(t, leftMs).cast(down, leftMs);
    return times.filter((ms) => ms >= leftMs - 5_000).length;
  };
  assert.ok((await triesInLastCall(5_000)) >= 20);
  assert.equal(await triesInLastCall(60_000), 10);
});

test("a ballot is tried past the cutoff, and gets in during an extension that it never heard of", async (t) => {
  const isBack = () => Date.now() > CUTOFF_MS + 90_000;
  const { outcome } = await new Visit(t, 10_000).cast(() => (isBack() ? ok(receipt) : "down"));
  assert.equal(outcome?.kind, "receipt");
});

test("the page hurries for an extended cutoff too, and not long before it", async (t) => {
  const extension = pretend.extension(CUTOFF_MS + 60_000, [0, 1, 2, 3, 4]);
  for (const [leftMs, atOnce] of [
    [-30_000, 1],
    [-59_750, 4],
  ] as const) {
    const visit = new Visit(t, leftMs);
    visit.reply = () => unused({ extension });
    assert.deepEqual(await visit.lookUp(), { found: "open", isCertain: true, asked: [0, 1, 2, 3] });
    assert.equal((await visit.cast(silent, 200)).asked.length, atOnce);
  }
});

test("with no answer there is no outcome, and silence brings in every server in turn", async (t) => {
  const visit = new Visit(t);
  await visit.lookUp();
  const { outcome, times, asked } = await visit.cast(silent, 120_000);
  assert.equal(outcome, undefined);
  assert.deepEqual(asked.slice(0, 9), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
  assert.deepEqual(times.slice(0, 9), [0, 500, 500, 500, 16_500, 30_500, 34_500, 38_500, 46_500]);
  assert.ok(times.at(-1)! >= 120_000 - 16_000, "the page gave up");
});

test("known_issue_152: past T+1 silent servers, the next is asked only after 16 s", async (t) => {
  const visit = new Visit(t);
  await visit.lookUp();
  const { times } = await visit.cast(silent, 120_000);
  knownIssue(152, "a fifth server is asked within 1.5 s", times[4]! <= 1_500);
});

test("T servers whose clocks are slow cannot keep a ballot cast half a second before the cutoff from T+1", async (t) => {
  for (const slowMs of [1_000, 1_001, 9_000, HOUR_MS]) {
    // The device's clock is right, or so slow that the page must take the servers' time.
    for (const deviceSlowMs of [0, 2 * HOUR_MS]) {
      const visit = new Visit(t, deviceSlowMs + 500);
      visit.reply = (server) => unused({ now_ms: CUTOFF_MS - 500 - (server < 3 ? slowMs : 0) });
      await visit.lookUp();
      const { times } = await visit.cast(silent, 250);
      assert.deepEqual(times, [0, 0, 0, 0], `liars ${slowMs} ms slow, device ${deviceSlowMs}`);
    }
  }
});
