// One server proves what T+1 say of an open round, and a liar gains nothing by that. In simulated time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromHex, toHex } from "../../src/crypto/bytes.ts";
import { RegisterServers } from "../../src/net/register.ts";
import { Servers } from "../../src/net/servers.ts";
import { Watch } from "../../src/net/watch.ts";
import type { OpenRound } from "../../src/protocol/assurance.ts";
import { assured, key, keyBytes, manifest, statement } from "../support/pretend.ts";
import { certifyIn, closeEntry, opening, register, roundCalled } from "../support/register.ts";
import { type Reply, ok, serve } from "../support/serve.ts";

const TICK_MS = 50;
const [old, round] = [roundCalled("First"), roundCalled("Second")];
const CLOSE_MS = manifest.times.open_ms + 60_000;
const OPEN: OpenRound = { id: round.id, withdrawn: [[-1, 1, 2]], closeMs: CLOSE_MS };
const NOW = {
  ...opening(round, 3),
  news: 1,
  close: toHex(certifyIn(round, closeEntry(round, CLOSE_MS))),
};
const [LIARS, ENOUGH] = [
  [0, 1, 2],
  [0, 1, 2, 5],
];
const MANIFEST = new TextDecoder().decode(round.bytes);
const KEY = certifyIn(round, statement(1, keyBytes(100n)));

type Says = (server: number, nonce: Uint8Array) => object | Promise<object> | Reply;
const truth: Says = (_, nonce) => ({ ...NOW, assured: assured(OPEN, nonce, ENOUGH) });

/** A page that rests once it is current, as outside a meeting. Returns when it is, or the time is up. */
async function load(t: TestContext, says: Says, withinMs = 5_000) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: manifest.times.open_ms });
  t.mock.method(performance, "now", () => Date.now() - manifest.times.open_ms);
  const asked = serve(t, async (server, _, url) => {
    const said = await says(server, fromHex(new URL(url).searchParams.get("nonce")!));
    return typeof said === "string" ? said : Response.json(said);
  });
  const servers = new RegisterServers(register, 0);
  let first: number | undefined;
  const watch: Watch = new Watch(servers, () => ((first = watch.first), watch.stop()));
  watch.start();
  for (let ms = 0; ms < withinMs && first === undefined; ms += TICK_MS) {
    await new Promise(setImmediate);
    t.mock.timers.tick(TICK_MS);
  }
  // Any further request would have left by now.
  await new Promise(setImmediate);
  watch.stop();
  return { asked, first, servers, watch };
}

test("one answer shows the round, its withdrawals and its chair's close", async (t) => {
  const { asked, first, watch } = await load(t, truth);
  assert.deepEqual([asked, first], [[0], 0]);
  const { round: id, withdrawn, closeMs } = watch.latest;
  assert.deepEqual({ id, withdrawn, closeMs }, OPEN);
});

test("a page calls silent servers one at a time, and keeps to the one that answers", async (t) => {
  const { asked, first } = await load(t, (at, nonce) => (at < 2 ? "silent" : truth(at, nonce)));
  assert.deepEqual([asked, first], [[0, 1, 2], 2]);
});

test("without a proof it asks T+1 servers", async (t) => {
  assert.deepEqual((await load(t, () => NOW)).asked, [0, 1, 2, 3]);
});

const before = { ...OPEN, id: old.id, closeMs: undefined };
const LIES: Record<string, (nonce: Uint8Array) => object> = {
  "their own assurances of an old round": (nonce) => ({
    ...opening(old, 1),
    assured: assured(before, nonce, LIARS),
  }),
  "one of those twice": (nonce) => ({
    ...opening(old, 1),
    assured: assured(before, nonce, [0, 1, 2, 2]),
  }),
  "a witness's beside them": (nonce) => ({
    ...opening(old, 1),
    assured: assured(before, nonce, [0, 1, 2, 9]),
  }),
  "true ones for another nonce": () => ({
    ...opening(old, 1),
    assured: assured(before, new Uint8Array(16), ENOUGH),
  }),
  "true ones for another round": (nonce) => ({
    ...opening(old, 1),
    assured: assured({ ...before, id: round.id }, nonce, ENOUGH),
  }),
  "true ones without the chair's close": (nonce) => ({
    ...opening(round, 3),
    assured: assured(OPEN, nonce, ENOUGH),
  }),
  "true ones without the withdrawal": (nonce) => ({
    ...NOW,
    assured: { ...assured(OPEN, nonce, ENOUGH), withdrawn: [] },
  }),
  "ones that are 21 s from the device's clock": (nonce) => ({
    ...opening(old, 1),
    assured: assured(before, nonce, ENOUGH, Date.now() - 21_000),
  }),
  nonsense: () => ({ ...opening(old, 1), assured: { by: 4 } }),
};

for (const [shown, lie] of Object.entries(LIES)) {
  test(`three liars prove nothing with ${shown}`, async (t) => {
    const { watch } = await load(t, (at, nonce) => (at < 3 ? lie(nonce) : truth(at, nonce)));
    const { round: id, withdrawn, closeMs } = watch.latest;
    assert.deepEqual({ id, withdrawn, closeMs }, OPEN);
  });
}

test("a liar who holds a proof back hides none of the time from a slow device", async (t) => {
  const [slowMs, heldMs] = [4_000, 3_000];
  const { watch } = await load(t, (server, nonce) => {
    const said = { ...NOW, assured: assured(OPEN, nonce, ENOUGH, Date.now() + slowMs) };
    return server > 0 ? "silent" : new Promise((late) => setTimeout(late, heldMs, said));
  });
  assert.ok(watch.aheadMs >= slowMs, `${watch.aheadMs} ms`);
});

test("a proof that took over 30 s is asked for again, of the same server", async (t) => {
  const nonces: string[] = [];
  const says: Says = (server, nonce) => {
    if (server > 0) return "silent";
    if (performance.now() > 30_000) nonces.push(toHex(nonce));
    const waitMs = performance.now() === 0 ? 30_500 : performance.now() < 30_000 ? 600_000 : 0;
    return new Promise((late) => setTimeout(() => late(truth(server, nonce) as object), waitMs));
  };
  const { first, watch } = await load(t, says, 32_000);
  assert.deepEqual([first, nonces.length > 0], [0, true]);
  assert.ok(watch.aheadMs < 2_000, `${watch.aheadMs} ms`);
});

const enclosing = (bytes: Uint8Array, receipt: Uint8Array): Says => {
  const enclosed = { manifest: new TextDecoder().decode(bytes), key: toHex(receipt) };
  return (server, nonce) => ({ ...(truth(server, nonce) as object), enclosed });
};

test("the manifest and the key of a later vote cost no request", async (t) => {
  const { asked, servers } = await load(t, enclosing(round.bytes, KEY));
  const found = await new Servers((await servers.round(round.id))!, 0).key();
  assert.deepEqual([found?.digest, asked], [key.digest, [0]]);
});

test("an enclosed manifest of another round counts as a false answer", async (t) => {
  const says = (at: number) => enclosing(at < 3 ? old.bytes : round.bytes, KEY);
  const { first, servers } = await load(t, (at, nonce) => says(at)(at, nonce));
  assert.deepEqual([first, (await servers.round(round.id))?.manifest.title], [3, "Second"]);
});

test("an enclosed key that no quorum has certified is fetched anew", async (t) => {
  const forged = certifyIn(round, statement(1, keyBytes(666n)), 7);
  const { servers } = await load(t, enclosing(round.bytes, forged));
  serve(t, () => ok(KEY));
  const found = await new Servers((await servers.round(round.id))!, 0).key();
  assert.deepEqual(found?.digest, key.digest);
});

const standingOf = (voting: string): Says => {
  return (server, nonce) => {
    const standing = { voting, now_ms: Date.now(), halves: [] };
    return { ...(truth(server, nonce) as object), standing };
  };
};

/** Looks member 0 up, so long after the page has loaded, and returns who was asked for that. */
async function lookUp(t: TestContext, says: Says, laterMs = 0) {
  const { servers } = await load(t, (server, nonce) => {
    const said = says(server, nonce);
    return { ...(said as object), enclosed: { manifest: MANIFEST, key: toHex(KEY) } };
  });
  t.mock.timers.tick(laterMs);
  const said = { voting: "open", now_ms: Date.now(), halves: [] };
  const asked = serve(t, () => Response.json(said, { status: 404 }));
  const ofRound = new Servers((await servers.round(round.id))!, 0);
  const { is } = await ofRound.lookUp(0, "quick");
  return { is, asked, ofRound };
}

test("the standing that comes with the opening saves one look-up, and only one", async (t) => {
  const { is, asked, ofRound } = await lookUp(t, standingOf("open"));
  assert.deepEqual([is, asked], ["open", []]);
  await ofRound.lookUp(0, "keep");
  assert.deepEqual(asked, [0]);
});

test("it turns no member away", async (t) => {
  const { is, asked } = await lookUp(t, standingOf("closed"));
  assert.deepEqual([is, asked], ["open", [1]]);
});

test("the review's look-up calls silent servers one at a time", async (t) => {
  const { ofRound } = await lookUp(t, standingOf("open"));
  const asked = serve(t, () => "silent");
  void ofRound.lookUp(0, "keep");
  for (const expected of [[0], [0, 1], [0, 1, 2]]) {
    await new Promise(setImmediate);
    assert.deepEqual(asked, expected);
    t.mock.timers.tick(1_000);
  }
  ofRound.stopLooking();
});

test("an old one counts for nothing", async (t) => {
  assert.deepEqual((await lookUp(t, standingOf("open"), 5_001)).asked, [0]);
});
