// Following a register past three liars, in simulated time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { toHex } from "../../src/crypto/bytes.ts";
import { RegisterServers } from "../../src/net/register.ts";
import { Servers } from "../../src/net/servers.ts";
import { Watch } from "../../src/net/watch.ts";
import { checkOpening } from "../../src/protocol/receipt.ts";
import { roundOf } from "../../src/protocol/register.ts";
import { certify, manifest } from "../support/pretend.ts";
import {
  certifyIn,
  closeEntry,
  manifestBytes,
  opening,
  openingEntry,
  register,
  roundCalled,
} from "../support/register.ts";
import { type Reply, busy, ok, serve } from "../support/serve.ts";

const [TICK_MS, HOLD_MS] = [50, 20_000];
const [first, second, third] = [roundCalled("First"), roundCalled("Second"), roundCalled("Third")];
const [OLD, NOW, NEXT] = [opening(first, 1), opening(second, 3), opening(third, 5)];
const CLOSE_MS = manifest.times.open_ms + 60_000;
const CLOSE = toHex(certifyIn(second, closeEntry(second, CLOSE_MS)));

type Said = typeof NOW & { close?: string };

/** A page whose first three servers may lie. The others hold a request until they have news. */
class Room {
  readonly watch = new Watch(new RegisterServers(register, 0), () =>
    this.shown.add(this.watch.latest.stage),
  );
  /** Every stage that the page was told to show. */
  readonly shown = new Set<number>();
  readonly asked: number[];
  /** Whether every answer is lost on its way. */
  isCutOff = false;
  #said: Said = NOW;
  #held: (() => void)[] = [];
  #nowMs = 0;

  constructor(
    private readonly t: TestContext,
    public fault: (server: number) => Reply | Promise<Reply> | undefined = () => undefined,
  ) {
    t.mock.timers.reset();
    t.mock.timers.enable({ apis: ["setTimeout"] });
    t.mock.method(performance, "now", () => this.#nowMs);
    this.asked = serve(t, (server, _, url) => this.fault(server) ?? this.#answer(url));
    this.watch.start();
    t.after(() => this.watch.stop());
  }

  async #answer(url: string): Promise<Reply> {
    const query = new URL(url).searchParams;
    const knowsAll =
      query.get("after") === `${this.#said.stage}` && Number(query.get("news")) >= this.#said.news;
    await new Promise<void>((woken) => {
      setTimeout(
        woken,
        knowsAll ? Math.min(HOLD_MS, Number(query.get("wait_ms") ?? HOLD_MS)) : TICK_MS,
      );
      this.#held.push(woken);
    });
    return this.isCutOff ? "silent" : Response.json(this.#said);
  }

  announce(said: Said): void {
    this.#said = said;
    for (const wake of this.#held.splice(0)) wake();
  }

  async pass(ms: number): Promise<void> {
    for (const endMs = this.#nowMs + ms; this.#nowMs < endMs; this.#nowMs += TICK_MS) {
      await new Promise(setImmediate);
      this.t.mock.timers.tick(TICK_MS);
    }
  }
}

const json = (said: unknown) => () => Response.json(said);
const LIES: Record<string, () => Reply> = {
  "are silent": () => "silent",
  "are down": () => "down",
  "are busy": busy,
  "deny any opening": () => new Response("{}", { status: 404 }),
  "show an old opening": json(OLD),
  "give an old opening a high stage": json({ ...OLD, stage: 99 }),
  "show one round's opening for another": json({ ...NOW, round: toHex(third.id) }),
  "certify an opening themselves": json({
    ...NEXT,
    stage: 99,
    receipt: toHex(certifyIn(third, openingEntry(99), 7)),
  }),
  "name the register as the round": json({
    ...NOW,
    round: toHex(register.id),
    receipt: toHex(certify(openingEntry(3), 8, 0, register.id)),
  }),
  "claim a result": json({ ...NOW, news: 2 }),
  "show another round's close": json({
    ...NOW,
    news: 1,
    close: toHex(certifyIn(first, closeEntry(first, 1))),
  }),
  "answer nonsense": json(null),
};

for (const [conduct, lie] of Object.entries(LIES)) {
  test(`three servers that ${conduct} hide nothing, and show nothing old or false`, async (t) => {
    const room = new Room(t, (server) => (server < 3 ? lie() : undefined));
    const { watch } = room;
    await room.pass(3_500);
    assert.deepEqual([[...room.shown], watch.latest.round], [[3], second.id]);
    await room.pass(100_000);
    assert.deepEqual([watch.latest.closeMs, watch.isDecided], [undefined, false]);
    assert.ok(room.asked.length < 80, `${room.asked.length} requests`);

    room.announce({ ...NOW, news: 1, close: CLOSE });
    await room.pass(1_200);
    assert.equal(watch.latest.closeMs, CLOSE_MS);
    room.announce({ ...NOW, news: 2, close: CLOSE });
    await room.pass(3_500);
    assert.ok(watch.isDecided);
    room.announce(NEXT);
    await room.pass(1_200);
    assert.deepEqual(
      [[...room.shown], watch.latest.round, watch.isDecided],
      [[3, 5], third.id, false],
    );
  });
}

test("an idle page costs T+1 held requests, and a result costs no more", async (t) => {
  const room = new Room(t);
  // Three of the first holds are shorter, so that all end in turn.
  await room.pass(3 * HOLD_MS);
  assert.equal(room.asked.length, 4 + 3 + 3 * 4);
  await room.pass(3 * HOLD_MS);
  assert.equal(room.asked.length, 4 + 3 + 6 * 4);
  // The fourth hold ends just now.
  await room.pass(1_000);
  assert.equal(room.asked.length, 4 + 7 * 4);
  room.announce({ ...NOW, news: 2 });
  await room.pass(2 * TICK_MS);
  assert.deepEqual([room.watch.isDecided, room.asked.length], [true, 4 + 8 * 4]);
});

test("three liars and a server that is behind hide a vote only for a moment", async (t) => {
  const room = new Room(t, (server) => (server < 4 ? Response.json(OLD) : undefined));
  await room.pass(500);
  assert.equal(room.watch.latest.stage, 3);
});

test("a page that has slept takes no liar's word for a vote that it missed", async (t) => {
  const room = new Room(t);
  room.announce(OLD);
  await room.pass(500);
  room.watch.stop();
  room.announce(NEXT);
  room.fault = (server) => (server < 3 ? Response.json(NOW) : undefined);
  room.watch.start();
  await room.pass(500);
  assert.deepEqual([...room.shown], [1, 5]);
});

test("servers that are full are left alone for as long as they ask", async (t) => {
  const room = new Room(
    t,
    () => new Response("{}", { status: 503, headers: { "retry-after": "30" } }),
  );
  await room.pass(29_000);
  assert.equal(room.asked.length, 9);
  room.fault = () => undefined;
  await room.pass(20_000);
  assert.deepEqual([...room.shown], [3]);
});

test("a receipt holds only in its own round, and only with its anchor", () => {
  const receipt = certifyIn(first, openingEntry(1));
  assert.equal(checkOpening(first, receipt), 1);
  assert.throws(() => checkOpening(second, receipt), /not included/);
  for (const board of [register.id, first.id]) {
    assert.throws(() => checkOpening(first, certify(openingEntry(1), 8, 0, board)), /no anchor/);
  }
});

test("a manifest with other nodes, or of another register, is refused", () => {
  const { servers, witnesses } = manifest;
  for (const changed of [
    { register: toHex(first.id) },
    { servers: [...servers].reverse() },
    { servers: [...servers, witnesses[0]!], witnesses: witnesses.slice(1) },
    { tolerate: 0 },
    { roll: "00" },
  ]) {
    assert.throws(() => roundOf(register, manifestBytes(changed)), /another register/);
  }
});

test("three servers cannot pass off another round's manifest", async (t) => {
  serve(t, (server) => ok((server < 3 ? first : second).bytes));
  const round = await new RegisterServers(register, 0).round(second.id, t.signal);
  assert.equal(round?.manifest.title, "Second");
});

test("a chair's close moves the cutoff with it", () => {
  const servers = new Servers(roundCalled("Fourth"), 0);
  assert.deepEqual([servers.hear(CLOSE_MS, false), servers.hear(CLOSE_MS, false)], [true, false]);
  assert.deepEqual([servers.cutoff.closeMs, servers.cutoff.atMs], [CLOSE_MS, CLOSE_MS + 10_000]);
});

test("a page whose requests all fail is no longer current, and is again once they work", async (t) => {
  const room = new Room(t);
  await room.pass(2_000);
  room.fault = () => "down";
  room.announce(NEXT);
  await room.pass(2_000);
  assert.ok(!room.watch.isCurrent);
  room.fault = () => undefined;
  await room.pass(5_000);
  assert.ok(room.watch.isCurrent);
});

test("a page whose network falls silent knows so within half the shortest vote, and hears again afterwards", async (t) => {
  for (const quietMs of [2_000, 5_100, 19_900, 41_000]) {
    const room = new Room(t);
    await room.pass(quietMs);
    room.isCutOff = true;
    await room.pass(10_200);
    assert.ok(!room.watch.isCurrent, `after ${quietMs} ms`);
    room.announce(NEXT);
    room.isCutOff = false;
    await room.pass(10_000);
    assert.deepEqual([...room.shown], [3, 5]);
    room.watch.stop();
  }
});

test("three servers that answer late cannot make a page take itself for cut off", async (t) => {
  const room = new Room(t);
  await room.pass(1_000);
  const late = () => new Promise<Reply>((answer) => setTimeout(answer, 25_000, Response.json(NOW)));
  room.fault = (server) => (server < 3 ? late() : undefined);
  for (let second = 0; second < 120; second++) {
    await room.pass(1_000);
    assert.ok(room.watch.isCurrent, `after ${second} s`);
  }
});
