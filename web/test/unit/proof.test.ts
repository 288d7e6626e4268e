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
const KEY = certifyIn(round, statement(1, keyBytes(100n)));

type Says = (server: number, nonce: Uint8Array) => object | Promise<object> | Reply;
const truth: Says = (_, nonce) => ({ ...NOW, assured: assured(OPEN, nonce, ENOUGH) });

/** A page that rests once it is current, as outside a meeting. Returns when it is, or after 5 s. */
async function load(t: TestContext, says: Says) {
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
  for (let ms = 0; ms < 5_000; ms += TICK_MS) {
    await new Promise(setImmediate);
    t.mock.timers.tick(TICK_MS);
  }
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
