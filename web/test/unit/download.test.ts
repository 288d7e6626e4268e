// A long manifest, from servers that share one rate among a crowd, break off, drip or lie. Time is simulated.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { toHex, utf8 } from "../../src/crypto/bytes.ts";
import { PIECE_BYTES } from "../../src/net/download.ts";
import { lines } from "../../src/net/line.ts";
import { RegisterServers } from "../../src/net/register.ts";
import { readRegister } from "../../src/protocol/register.ts";
import { readRound } from "../../src/protocol/round.ts";
import { manifest } from "../support/pretend.ts";
import "../support/serve.ts";

const TICK_MS = 100;
const { servers, witnesses, tolerate, roll } = manifest;
const register = readRegister(utf8(JSON.stringify({ servers, witnesses, tolerate, roll })));

function roundOfLength(length: number) {
  const text = (description: string) =>
    JSON.stringify({ ...manifest, register: toHex(register.id), description });
  return readRound(utf8(text("x".repeat(length - text("").length))));
}

interface Habit {
  /** What it sends to all its readers together, in a tick. */
  pieces: number;
  pieceBytes?: number;
  file?: Uint8Array;
  /** Each answer breaks off after so many pieces. */
  breaksAfter?: number;
  ignoresRange?: boolean;
  /** The part of its readers who share their place in the line with two others, as addresses do at a node. */
  crowded?: number;
}

interface Reader {
  rest: Uint8Array;
  sent: number;
  /** It is sent a piece in one of so many turns. */
  turnsPerPiece: number;
  turns: number;
  body: ReadableStreamDefaultController;
}

/** Has `members` fetch a manifest at once. Returns the seconds until the last has it, and how many copies were sent. */
async function play(
  t: TestContext,
  length: number,
  members: number,
  habit: (server: number) => Habit,
) {
  const round = roundOfLength(length);
  const queues = servers.map((): Reader[] => []);
  let [nowMs, sentBytes, served] = [0, 0, 0];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  let seed = 1;
  t.mock.method(Math, "random", () => (seed = (seed * 48_271) % 0x7fff_ffff) / 0x7fff_ffff);
  lines.clear();
  t.mock.method(globalThis, "fetch", async (url: string, { signal, headers }: RequestInit) => {
    const server = Number(/node(\d+)/.exec(url)![1]);
    const { file = round.bytes, ignoresRange, crowded = 0 } = habit(server);
    const [, from, last] = /(\d+)-(\d*)/.exec((headers as Record<string, string>).range!)!;
    const rest = ignoresRange ? file : file.subarray(+from!, last ? +last + 1 : undefined);
    const start = (body: ReadableStreamDefaultController) => {
      const reader = {
        rest,
        sent: 0,
        body,
        turns: 0,
        turnsPerPiece: Math.random() < crowded ? 3 : 1,
      };
      queues[server]!.push(reader);
      signal!.addEventListener("abort", () => {
        queues[server] = queues[server]!.filter((other) => other !== reader);
        body.error();
      });
    };
    return new Response(new ReadableStream({ start }), {
      status: ignoresRange ? 200 : 206,
      headers: { "content-encoding": "identity" },
    });
  });

  function sendPiece(server: number): void {
    const { pieceBytes = PIECE_BYTES, breaksAfter } = habit(server);
    const reader = queues[server]!.shift();
    if (!reader) return;
    if (++reader.turns % reader.turnsPerPiece > 0) {
      queues[server]!.push(reader);
      return sendPiece(server);
    }
    if (reader.sent++ === breaksAfter) return reader.body.error();
    const piece = reader.rest.subarray(0, pieceBytes);
    [reader.rest, sentBytes] = [reader.rest.subarray(pieceBytes), sentBytes + piece.length];
    reader.body.enqueue(piece);
    if (reader.rest.length > 0) queues[server]!.push(reader);
    else reader.body.close();
  }

  const stopped = new AbortController();
  for (let member = 0; member < members; member++) {
    void new RegisterServers(register, member).round(round.id, stopped.signal).then((got) => {
      if (got?.bytes.length === length) served++;
    });
  }
  const isWaiting = () => served < members && nowMs < 600_000;
  for (; isWaiting(); nowMs += TICK_MS) {
    t.mock.timers.tick(TICK_MS);
    await new Promise(setImmediate);
    for (const server of servers.keys()) {
      for (let piece = 0; piece < habit(server).pieces; piece++) sendPiece(server);
    }
  }
  stopped.abort();
  assert.equal(served, members);
  return { seconds: nowMs / 1000, copies: sentBytes / length };
}

test("a crowd gets a manifest that takes it minutes, at nearly the servers' rate", async (t) => {
  const [members, length] = [90, 2 << 20];
  const { seconds, copies } = await play(t, length, members, () => ({ pieces: 1 }));
  const leastSeconds = (members * length) / (servers.length * PIECE_BYTES * (1000 / TICK_MS));
  assert.ok(leastSeconds > 120);
  assert.ok(copies < 1.3 * members, `${copies} copies for ${members} members`);
  assert.ok(seconds < 1.4 * leastSeconds, `${seconds} s, of at least ${leastSeconds}`);
});

test("a member whose turn comes less often than others' stays with one server", async (t) => {
  const members = 90;
  const { copies } = await play(t, 2 << 20, members, () => ({ pieces: 1, crowded: 0.3 }));
  assert.ok(copies < 1.2 * members, `${copies} copies for ${members} members`);
});

test("a download that keeps breaking off goes on from where it was", async (t) => {
  const { copies } = await play(t, 1 << 20, 1, () => ({ pieces: 4, breaksAfter: 16 }));
  assert.ok(copies < 1.3, `${copies} copies`);
});

const LIES: Record<string, Habit> = {
  "drip the file": { pieces: 1, pieceBytes: 1 },
  "send a false file": { pieces: 100, file: new Uint8Array(1 << 20) },
  "send an endless file": { pieces: 100, file: new Uint8Array(17 << 20) },
  "fall silent": { pieces: 0 },
};
for (const [lie, habit] of Object.entries(LIES)) {
  test(`three servers that ${lie} after its first piece cost a member seconds`, async (t) => {
    const atFirst = { ...habit, pieces: 1, pieceBytes: PIECE_BYTES };
    const ofLiar = () => (performance.now() < TICK_MS ? atFirst : habit);
    const ofServer = (server: number) => (server < 3 ? ofLiar() : { pieces: 10 });
    const { seconds } = await play(t, 1 << 20, 1, ofServer);
    assert.ok(seconds > 1 && seconds < 15, `${seconds} s`);
  });
}

for (const length of [PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES]) {
  for (const ignoresRange of [false, true]) {
    test(`a manifest of ${length} bytes comes once, ${ignoresRange ? "whole" : "in ranges"}`, async (t) => {
      assert.equal((await play(t, length, 1, () => ({ pieces: 10, ignoresRange }))).copies, 1);
    });
  }
}
