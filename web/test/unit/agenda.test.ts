// Which of a register's rounds the pages take for the latest, and for the next.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import vectors from "../../../vectors/agendas.json";
import { toHex } from "../../src/crypto/bytes.ts";
import { Prospects } from "../../src/net/prospects.ts";
import { RegisterServers } from "../../src/net/register.ts";
import { agendaOf } from "../../src/protocol/agenda.ts";
import type { ListedRound } from "../../src/protocol/api.ts";
import { manifest } from "../support/pretend.ts";
import {
  certifyIn,
  listed,
  openingEntry,
  register,
  roundCalled,
  status,
} from "../support/register.ts";

const ids = (rounds: ListedRound[] = []) => rounds.map(({ id }) => id);
const [ANNUAL, URGENT] = [roundCalled("Annual"), roundCalled("Urgent")];
const OUT_OF_ORDER = status([listed(ANNUAL, 0, "retired", 3), listed(URGENT, 1, "retired", 1)]);

test("the agenda has the order of the vectors", () => {
  for (const { name, rounds, agenda } of vectors.cases) {
    const { isOrdered, opened, coming } = agendaOf(status(rounds as ListedRound[]));
    const expected = agenda && [agenda.opened, agenda.coming];
    assert.deepEqual(isOrdered ? [ids(opened), ids(coming)] : null, expected, name);
  }
});

/** A register whose server `n` has the status `says(n)`. */
function serving(t: TestContext, says: (server: number) => object) {
  t.mock.method(globalThis, "fetch", async (url: string) =>
    Response.json(says(Number(/node(\d)/.exec(url)![1]))),
  );
  return new RegisterServers(register, 0);
}

test("T liars can neither reorder the votes nor call one off", async (t) => {
  for (const lie of [{ opened_at: 0 }, { standing: "aborted" as const }]) {
    const forged = status([{ ...OUT_OF_ORDER.rounds[0]!, ...lie }, OUT_OF_ORDER.rounds[1]!]);
    const agenda = await serving(t, (n) => (n > 0 && n < 4 ? forged : OUT_OF_ORDER)).agenda();
    assert.deepEqual(agenda, agendaOf(OUT_OF_ORDER));
  }
});

test("servers that are catching up show old votes, but not which is the latest", async (t) => {
  const servers = serving(t, () => ({ ...OUT_OF_ORDER, caught_up: false }));
  assert.equal(await servers.agenda(), undefined);
  assert.equal((await servers.agenda(true))?.opened.length, 2);
});

test("a receipt is found in its own round, and in no other", () => {
  const [servers, agenda] = [new RegisterServers(register, 0), agendaOf(OUT_OF_ORDER)];
  const found = [ANNUAL, URGENT, roundCalled("Invented")].map(
    (round) => servers.roundOfReceipt(agenda, certifyIn(round, openingEntry(1)))?.title,
  );
  assert.deepEqual(found, ["Annual", "Urgent", undefined]);
});

/** The seconds of an hour at which a page asks for an agenda that stays the same. */
async function questions(t: TestContext, opensInS: number[], isSitting: boolean) {
  let nowMs = 0;
  t.mock.method(Date, "now", () => nowMs);
  t.mock.method(Math, "random", () => 0);
  const rounds = opensInS.map((s) =>
    roundCalled("Next", { times: { ...manifest.times, open_ms: s * 1000 } }),
  );
  const agenda = {
    ...agendaOf(status(rounds.map((it, n) => listed(it, n, "approved")))),
    isSitting,
  };
  const round = async (id: Uint8Array) => rounds.find((it) => toHex(it.id) === toHex(id));
  const prospects = new Prospects(
    { agenda: async () => agenda, round },
    new AbortController().signal,
  );
  const asked = [];
  for (; nowMs < 3_600_000; nowMs += 1000) if (await prospects.refresh()) asked.push(nowMs / 1000);
  return asked;
}

test("a page asks what is to come ever more rarely, and again when an opening fails to come", async (t) => {
  assert.deepEqual(
    await questions(t, [1000], false),
    [0, 4, 16, 52, 160, 484, 1010, 1610, 2210, 2810, 3410],
  );
});

test("an idle page in a meeting asks only once", async (t) => {
  assert.deepEqual(await questions(t, [], true), [0]);
  assert.deepEqual((await questions(t, [1000], true)).slice(0, 2), [0, 1010]);
});

test("a page that gets no agreed agenda asks again", async (t) => {
  let nowMs = 0;
  t.mock.method(Date, "now", () => nowMs);
  const servers = serving(t, () => ({ ...status([]), caught_up: nowMs > 0 }));
  const prospects = new Prospects(servers, new AbortController().signal);
  await prospects.refresh();
  assert.equal(prospects.agenda, undefined);
  nowMs = 10_000;
  await prospects.refresh();
  assert.deepEqual(prospects.agenda, agendaOf(status([])));
});

test("a vote that never opened is called off until another takes its place, or a later one opens", () => {
  const next = roundCalled("Next", { times: { ...manifest.times, open_ms: 5e12 } });
  const aborted = listed(ANNUAL, 0, "aborted");
  const cases: [ListedRound[], string[]][] = [
    [[aborted], ["Annual"]],
    [[aborted, listed(URGENT, 0, "proposed")], ["Annual"]],
    [[aborted, listed(URGENT, 0, "withdrawn")], ["Annual"]],
    [[aborted, listed(URGENT, 0, "approved")], []],
    [[aborted, listed(URGENT, 0, "aborted")], ["Urgent"]],
    [[aborted, listed(next, 1, "approved")], ["Annual"]],
    [[aborted, listed(next, 1, "open", 1)], []],
    [[listed(next, 0, "aborted"), listed(URGENT, 1, "retired", 1)], ["Next"]],
    [[listed(ANNUAL, 0, "aborted", 1)], []],
    [[listed(ANNUAL, 0, "withdrawn")], ["Annual"]],
    [[listed(ANNUAL, 0, "withdrawn"), listed(URGENT, 0, "proposed")], []],
  ];
  for (const [at, [rounds, titles]] of cases.entries()) {
    const { calledOff } = agendaOf(status(rounds));
    assert.deepEqual(
      calledOff.map(({ title }) => title),
      titles,
      `case ${at}`,
    );
  }
});
