// When the members' pages and the audit page say that a round is given up.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { survey } from "../../src/audit/survey.ts";
import { concat, toHex, u32, utf8 } from "../../src/crypto/bytes.ts";
import { Servers } from "../../src/net/servers.ts";
import { givenUp } from "../../src/net/standstill.ts";
import { TIMING } from "../../src/net/timing.ts";
import type { Status } from "../../src/protocol/api.ts";
import { standstillIn } from "../../src/protocol/notices.ts";
import type { Statuses } from "../../src/protocol/reports.ts";
import type { Round } from "../../src/protocol/round.ts";
import { certify, notice, round } from "../support/pretend.ts";
import { ok, serve } from "../support/serve.ts";

const majority = [0, 1, 2, 3, 4].map((server) => notice(server));
const still = (changes = {}) =>
  ({
    phase: "intake",
    stalled: { nodes: [] as number[] },
    gave_up: majority,
    ...changes,
  }) as Status;
const liars = [still(), still(), still()];

/** By the statuses alone, with no claim to look into. */
function isGivenUp(round: Round, statuses: Statuses): boolean {
  const found = standstillIn(round, statuses);
  return found?.givenUp === "round" && found.claimants.length === 0;
}

/** What a page concludes if each server says its status at each look, and has this page of `blocks`. */
async function told(t: TestContext, looks: Status[][], blocks: Uint8Array = u32(0), height = 0) {
  serve(t, (server, lap, url) => {
    if (url.includes("/v1/blocks")) return ok(blocks);
    const status = looks[Math.min(lap, looks.length - 1)]![server];
    const rest = { round: toHex(round.id), ...(url.endsWith("/status") && { height }) };
    return status ? Response.json({ ...rest, ...status }) : "down";
  });
  const servers = new Servers(round, 0, { ...TIMING, lookAgainMs: 1 });
  return givenUp(servers, await servers.statuses());
}

/** A page with the first block, which has one entry. */
function firstBlock(signers: number): Uint8Array {
  const receipt = certify(utf8("an entry"), signers);
  const [entry, header] = [receipt.subarray(0, 12), receipt.subarray(12, 104)];
  return concat(u32(1), header, entry, receipt.subarray(112));
}

test("it takes four servers that stand still, each with the notices of five", () => {
  assert.ok(isGivenUp(round, [...liars, still()]));
  assert.ok(isGivenUp(round, [...liars, still({ stalled: null, waiting: { nodes: [] } })]));
  assert.ok(!isGivenUp(round, [...liars, ...Array(6), still(), still()]), "witnesses do not count");
  const four = majority.slice(0, 4);
  for (const changes of [
    { stalled: null },
    { gave_up: four },
    { gave_up: [...four, four[0]] },
    { gave_up: [...four, notice(4, "No quorum", 0)] },
    { gave_up: [...four, { server: 4 }] },
    { gave_up: 5 },
  ]) {
    assert.ok(!isGivenUp(round, [...liars, still(changes)]), JSON.stringify(changes));
  }
});

test("one node with a result is enough to go on waiting", () => {
  for (const changes of [
    { phase: "published" },
    { phase: "answers-published" },
    { end_height: 9 },
  ]) {
    assert.ok(!isGivenUp(round, [...liars, still(), still(changes)]));
  }
});

test("the audit page learns that there will be nothing to check", async (t) => {
  serve(t, () => Response.json(still({ end_height: null })));
  assert.equal((await survey(round))?.isGivenUp, true);
});

test("liars and a server that is cut off cannot give up a round that goes on", () => {
  const goingOn = (count: number) => Array(count).fill(still({ stalled: null }));
  assert.ok(!isGivenUp(round, [...liars, still(), ...goingOn(4)]));
  assert.ok(isGivenUp(round, [...goingOn(3), ...liars, still()]));
});

test("a server that has not caught up does not show that the round goes on", () => {
  const behind = Array(4).fill(still({ stalled: null, caught_up: false }));
  assert.ok(isGivenUp(round, [...liars, still(), ...behind]));
});

test("one liar's bare claim of a result does not keep a page waiting", async (t) => {
  const honest = Array.from({ length: 8 }, () => still());
  assert.ok(isGivenUp(round, honest));
  assert.equal(await told(t, [[...honest, still({ phase: "published" })]]), "round");
});

test("a claim counts if it comes with a final block that the others lack", async (t) => {
  // The liars' heights must not lift the one that a claim has to pass.
  const statuses = [...Array(3).fill(still({ height: 99 })), still(), still({ end_height: 1 })];
  assert.equal(await told(t, [statuses], firstBlock(round.quorum)), undefined);
  assert.equal(await told(t, [statuses], firstBlock(round.quorum - 1)), "round");
  assert.equal(await told(t, [statuses], firstBlock(round.quorum), 1), "round");
  const claims = Array(4).fill(still({ phase: "published" }));
  assert.equal(await told(t, [[...liars, still(), ...claims]]), undefined);
});

test("a page does not take a strict round's short wait for a standstill", () => {
  const confirming = (recent: boolean) =>
    still({ phase: "mixing", stalled: null, waiting: { nodes: [5, 6], recent } });
  assert.ok(!isGivenUp(round, Array(9).fill(confirming(true))));
  assert.ok(isGivenUp(round, Array(9).fill(confirming(false))));
});

test("one look does not give a round up", async (t) => {
  const goingOn = Array(5).fill(still({ stalled: null }));
  const lost = [...liars, still()];
  assert.equal(await told(t, [lost, [...lost, ...goingOn]]), undefined);
  assert.equal(await told(t, [lost]), "round");
});

test("it is the comments that are given up, once an honest server has the answers", async (t) => {
  const stuck = (count: number) => Array(count).fill(still({ phase: "answers-published" }));
  assert.equal(await told(t, [stuck(4)]), "comments");
  assert.equal(await told(t, [[...stuck(3), ...Array(4).fill(still())]]), "round");
});
