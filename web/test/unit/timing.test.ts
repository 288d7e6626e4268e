// When the page asks which server, in simulated time. docs/spec-clients.md gives the rules.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { utf8 } from "../../src/crypto/bytes.ts";
import type { Manner } from "../../src/net/lookup.ts";
import { Servers } from "../../src/net/servers.ts";
import { orderOf } from "../../src/net/schedule.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import * as pretend from "../support/pretend.ts";
import { type Reply, busy, held, no, ok, serve, wordOf } from "../support/serve.ts";

const { FORM, certify, credential, key, manifest, refusal, round } = pretend;

const [TICK_MS, HEDGE_MS, HOUR_MS] = [25, 300, 3_600_000];
const [CLOSE_MS, CUTOFF_MS] = [manifest.times.close_ms!, manifest.times.cutoff_ms];
const PERIOD_MS = CUTOFF_MS - CLOSE_MS;

const submission = new SealedBallot(round, key, credential, blankBallot(FORM)).cast();
const receipt = certify(submission);

const unused = (more = {}) => {
  const halves = [{ version: 0, revoked: false }];
  return Response.json({ voting: "open", now_ms: Date.now(), halves, ...more }, { status: 404 });
};

/** A member whose first server is number 0, and whose device shows `leftMs` before the close. */
class Visit {
  readonly servers: Servers;
  reply: (server: number, takesFrame: boolean) => Reply | Promise<Reply> = () => unused();
  #nowMs = 0;
  #requests: [ms: number, server: number][] = [];

  constructor(
    private readonly t: TestContext,
    leftMs = HOUR_MS,
    periodMs = PERIOD_MS,
  ) {
    const times = { ...manifest.times, cutoff_ms: CLOSE_MS + periodMs };
    this.servers = new Servers({ ...round, manifest: { ...manifest, times } }, 0);
    t.mock.timers.reset();
    t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: CLOSE_MS - leftMs });
    t.mock.method(performance, "now", () => this.#nowMs);
    t.mock.method(Math, "random", () => 0.9999);
    serve(t, (server, _, url, takesFrame) => {
      // A silent server here holds requests, as one does while the board is down. It still answers a probe.
      // line.test.ts has the servers that no packet reaches.
      if (url.includes("/v1/key")) return ok(new Uint8Array());
      this.#requests.push([this.#nowMs, server]);
      return this.reply(server, takesFrame);
    });
  }

  async lookUp(manner: Manner = "quick", forMs = Infinity) {
    const { outcome, asked } = await this.#runFor(forMs, () =>
      this.servers.lookUp(7, manner, { credential }),
    );
    return { found: outcome && wordOf(outcome), isCertain: Object(outcome).isAgreed, asked };
  }

  timedLookUp(forMs: number) {
    return this.#runFor(forMs, () => this.servers.lookUp(7, "keep", { credential }));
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
const holds = () => held(new Promise(() => {}));
const holdsBehindProxy = (_: number, takesFrame: boolean) =>
  takesFrame ? held(new Promise(() => {}), false) : silent();
const holdsFor = (ms: number, status: number, body: Uint8Array) => () =>
  held(new Promise((answer) => setTimeout(answer, ms, [status, body])));

test("in a healthy round, a member asks one server, and its word is not taken as certain", async (t) => {
  const visit = new Visit(t);
  assert.deepEqual(await visit.lookUp(), { found: "open", isCertain: false, asked: [0] });
  assert.deepEqual((await visit.cast(holdsFor(375, 200, receipt))).asked, [0]);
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
    assert.deepEqual((await visit.lookUp()).asked, fault === silent ? [0, 1, 2, 3] : [0, 1]);
    assert.deepEqual((await visit.cast(() => ok(receipt))).asked, [1]);
  }
});

test("no one server can turn a member away, or set the clock that they see, or make them ask four", async (t) => {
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
    assert.equal(visit.servers.cutoff.closeMs - visit.servers.clock.nowMs(), HOUR_MS);
    assert.deepEqual((await visit.cast(holds, 375)).asked, [1]);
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
  const visit = new Visit(t, -PERIOD_MS - 5_000);
  visit.reply = (server) => unused(server < 3 ? {} : { voting: "closed" });
  assert.equal((await visit.lookUp()).found, "closed");
  visit.servers.first = 0;
  visit.servers.clock.forget();
  assert.equal((await visit.timedLookUp(10_000)).outcome?.is, "closed");
});

test("no number of servers takes back a certified opening", async (t) => {
  const visit = new Visit(t);
  visit.reply = (server) => unused(server < 8 ? { voting: "not-open" } : {});
  assert.equal((await visit.lookUp()).found, "open");
});

test("silence brings in T more servers after a round trip and 100 ms, and always within a second", async (t) => {
  for (const [answerMs, hedgeMs] of [
    [150, 250],
    [600, 600],
    [3_000, 1_000],
  ] as const) {
    const visit = new Visit(t);
    visit.reply = after(answerMs, unused);
    await visit.lookUp();
    assert.deepEqual((await visit.cast(silent, 1_000)).times, [0, hedgeMs, hedgeMs, hedgeMs]);
  }
});

test("a server that says that it holds the ballot gains 300 ms, and never more than the first second", async (t) => {
  for (const [answerMs, hedgeMs] of [
    [150, 550],
    [600, 900],
    [3_000, 1_000],
  ] as const) {
    const visit = new Visit(t);
    visit.reply = after(answerMs, unused);
    await visit.lookUp();
    assert.deepEqual((await visit.cast(holds, 1_000)).times, [0, hedgeMs, hedgeMs, hedgeMs]);
  }
});

test("what a server holds and then answers counts as its answer", async (t) => {
  const refused = (server: number) => utf8(JSON.stringify(refusal(server, submission, "closed")));
  const cast = await new Visit(t).cast((server) => holdsFor(25, 422, refused(server))());
  assert.deepEqual(
    [cast.outcome, cast.asked],
    [{ kind: "refused", reason: "closed" }, [0, 1, 2, 3]],
  );
  const undecided = await new Visit(t).cast(holdsFor(25, 503, utf8("{}")), 100);
  assert.deepEqual([undecided.outcome, undecided.times], [undefined, [0, 25, 50, 75]]);
});

test("T servers that are down, busy or refuse do not delay a ballot", async (t) => {
  const faults = [down, busy, () => no(refusal(2, submission, "closed"))];
  const cast = await new Visit(t).cast((server) => faults[server]?.() ?? ok(receipt));
  assert.deepEqual(cast.times, [0, 0, 0, 0]);
});

/** The longest that any server went unasked, from `fromMs` to `untilMs` after Cast. */
function longestGap(
  { times, asked }: { times: number[]; asked: number[] },
  fromMs: number,
  untilMs: number,
) {
  const gaps = manifest.servers.flatMap((_, server) => {
    const own = times.filter((ms, n) => asked[n] === server && ms >= fromMs);
    return [...own, untilMs].map((ms, n) => ms - (own[n - 1] ?? fromMs));
  });
  return Math.max(...gaps);
}

/** Two fifths of the period, and what this simulation's timers add. */
const PASS_MS = 0.4 * PERIOD_MS + TICK_MS;

test("from the close on, every server is asked in each half period, however old the ballot is", async (t) => {
  for (const fault of [silent, down, busy, holds, holdsBehindProxy]) {
    for (const leftMs of [0, 250, 1_600, 5_000, 60_000]) {
      const forMs = leftMs + 3 * PERIOD_MS;
      const gapMs = longestGap(await new Visit(t, leftMs).cast(fault, forMs), leftMs, forMs);
      assert.ok(gapMs <= PASS_MS, `${fault.name}, ${leftMs} ms before the close: ${gapMs} ms`);
    }
  }
});

test("a hidden page, whose timers fire once a second, keeps that pace in any period", async (t) => {
  Object.assign(globalThis, { document: { hidden: true } });
  t.after(() => Object.assign(globalThis, { document: undefined }));
  for (const periodMs of [4_000, 5_000, 6_000, 8_000, 10_000]) {
    for (const leftMs of [0, 450]) {
      const visit = new Visit(t, leftMs, periodMs);
      const exact = setTimeout;
      const rounded = t.mock.method(globalThis, "setTimeout", (run: () => void, ms: number) => {
        const nowMs = performance.now();
        return exact(run, 1_000 * Math.ceil((nowMs + ms) / 1_000) - nowMs);
      });
      const gapMs = longestGap(await visit.cast(down, 3 * periodMs), leftMs, 3 * periodMs);
      rounded.mock.restore();
      assert.ok(
        gapMs <= 0.4 * periodMs + 2 * TICK_MS,
        `in a period of ${periodMs} ms: ${gapMs} ms`,
      );
    }
  }
});

test("a ballot cast at the close gets in through the one server that is not busy or silent", async (t) => {
  for (const fault of [silent, busy]) {
    const cast = await new Visit(t, 0).cast(
      (server) => (server < 8 ? fault() : ok(receipt)),
      PASS_MS,
    );
    assert.equal(cast.outcome?.kind, "receipt");
  }
});

test("neither a slow device nor T slow servers keep a ballot from every server after the close", async (t) => {
  for (const slowMs of [0, 1_001, 9_000, HOUR_MS]) {
    // The device's clock is right, or too slow for the liars to bear it out. The next test has the other case.
    // That takes over 1 s if it shows the last minute, and otherwise over 10 s.
    const beyondMs = slowMs < HOUR_MS ? 2_000 : 11_000;
    for (const deviceSlowMs of [0, slowMs + beyondMs, 2 * HOUR_MS]) {
      const visit = new Visit(t, deviceSlowMs + 500);
      visit.reply = (server) =>
        unused({ now_ms: Date.now() + deviceSlowMs - (server < 3 ? slowMs : 0) });
      await visit.lookUp();
      const leftMs = Math.max(CLOSE_MS - deviceSlowMs - Date.now(), 0);
      const gapMs = longestGap(await visit.cast(silent, PERIOD_MS), leftMs, PERIOD_MS);
      assert.ok(gapMs <= PASS_MS, `liars ${slowMs} ms slow, device ${deviceSlowMs}: ${gapMs} ms`);
    }
  }
});

test("a device that is slow in the last minute learns the time from T+1 servers", async (t) => {
  for (const slowMs of [2_000, HOUR_MS]) {
    const visit = new Visit(t, slowMs + 250);
    visit.reply = () => unused({ now_ms: CLOSE_MS - 250 });
    assert.deepEqual((await visit.lookUp()).asked, [0, 1, 2, 3]);
    assert.equal(visit.servers.clock.nowMs(), CLOSE_MS - 250);
  }
});

test("a slow device that a liar bears out still asks T+1 servers in every period", async (t) => {
  const visit = new Visit(t, HOUR_MS);
  await visit.lookUp();
  const { times, asked } = await visit.cast(silent, 6 * PERIOD_MS);
  for (let fromMs = 0; fromMs <= 5 * PERIOD_MS; fromMs += TICK_MS) {
    const inSpan = asked.filter((_, n) => times[n]! >= fromMs && times[n]! <= fromMs + PERIOD_MS);
    assert.ok(new Set(inSpan).size >= round.threshold, `from ${fromMs} ms: ${inSpan}`);
  }
});

test("silent servers do not delay a refusal that two have signed", async (t) => {
  const reply = (server: number) =>
    [0, 1, 7, 8].includes(server) ? no(refusal(server, submission, "closed")) : "silent";
  const { outcome, times } = await new Visit(t).cast(reply, HEDGE_MS);
  assert.equal(outcome?.kind, "refused");
  assert.deepEqual(times, [0, 0, 0, ...Array(6).fill(HEDGE_MS)]);
});

test("a reset counts as busy, and after T+1 the pauses grow to a (T+1)th of the period", async (t) => {
  for (const fault of [down, busy]) {
    const seconds = (await new Visit(t).cast(fault, 12_000)).times.map((ms) => ms / 1_000);
    assert.deepEqual(seconds, [0, 0, 0, 0, 1, 2, 4, 6.5, 9, 11.5]);
  }
});

test("a server that refuses again and again does not hurry a page that the others turn away", async (t) => {
  const reply = (server: number) => (server === 8 ? no(refusal(8, submission, "closed")) : "down");
  const { asked } = await new Visit(t).cast(reply, 200_000);
  assert.ok(asked.length <= (await new Visit(t).cast(down, 200_000)).asked.length + 1);
});

test("a ballot that an overload kept out gets its T+1 refusals in two turns and a hedge", async (t) => {
  const overMs = CUTOFF_MS + 10_000;
  const reply = (server: number) =>
    Date.now() > overMs ? no(refusal(server, submission, "closed")) : "down";
  assert.equal((await new Visit(t, 30_000).cast(reply)).outcome?.kind, "refused");
  assert.ok(Date.now() <= overMs + (2 * PASS_MS) / 9 + HEDGE_MS + TICK_MS);
});

test("a ballot is tried past the cutoff, and gets in during an extension that it never heard of", async (t) => {
  const isBack = () => Date.now() > CUTOFF_MS + 90_000;
  const { outcome } = await new Visit(t, 10_000).cast(() => (isBack() ? ok(receipt) : "down"));
  assert.equal(outcome?.kind, "receipt");
});

test("the page hurries from an extended close too, and not before it", async (t) => {
  const extension = pretend.extension(CUTOFF_MS + 60_000, [0, 1, 2, 3, 4]);
  const visit = new Visit(t, -30_000);
  visit.reply = () => unused({ extension });
  assert.deepEqual(await visit.lookUp(), { found: "open", isCertain: true, asked: [0, 1, 2, 3] });
  const cast = await visit.cast(silent, 30_000 + PERIOD_MS);
  assert.ok(longestGap(cast, 0, 30_000) > PERIOD_MS);
  assert.ok(longestGap(cast, 30_000, 30_000 + PERIOD_MS) <= PASS_MS);
});

test("with no answer there is no outcome, and a fifth server is asked within 1.5 s", async (t) => {
  const visit = new Visit(t);
  await visit.lookUp();
  const { outcome, times, asked } = await visit.cast(silent, 120_000);
  assert.equal(outcome, undefined);
  assert.deepEqual(asked.slice(0, 9), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
  assert.deepEqual(times.slice(0, 5), [0, 100, 100, 100, 1_100]);
  assert.ok(times.at(-1)! >= 120_000 - 2_500, "the page gave up");
});

test("a look-up goes past any number of failed servers", async (t) => {
  for (const fault of [down, silent]) {
    for (const failed of [2, 3, 8]) {
      const visit = new Visit(t);
      visit.reply = (server) => (server < failed ? fault() : ok(receipt));
      assert.equal((await visit.lookUp("quick", failed > 3 ? 15_000 : 1_000)).found, "voted");
    }
  }
});
