// When the members' pages and the audit page say that a round is given up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { survey } from "../../src/audit/survey.ts";
import type { Status } from "../../src/protocol/api.ts";
import { isGivenUp } from "../../src/protocol/notices.ts";
import { troubleIn } from "../../src/protocol/reports.ts";
import { knownIssue } from "../support/known.ts";
import { notice, round } from "../support/pretend.ts";
import { serve } from "../support/serve.ts";

const majority = [0, 1, 2, 3, 4].map((server) => notice(server));
const still = (changes = {}) =>
  ({
    phase: "intake",
    stalled: { nodes: [] as number[] },
    gave_up: majority,
    ...changes,
  }) as Status;
const liars = [still(), still(), still()];

test("it takes four servers that stand still, each with the notices of five", () => {
  assert.equal(troubleIn(round, [...liars, still()]).kind, "givenUp");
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

test("known_issue_48: one liar's bare claim of a result keeps a page waiting", () => {
  const honest = Array.from({ length: 8 }, () => still());
  assert.ok(isGivenUp(round, honest));
  const holds = isGivenUp(round, [...honest, still({ phase: "published" })]);
  knownIssue(48, "a page says that a round is given up, whatever one server claims", holds);
});

test("known_issue_48: a page takes a strict round's short wait for a standstill", () => {
  const confirming = still({ phase: "mixing", stalled: null, waiting: { nodes: [5, 6] } });
  const holds = !isGivenUp(round, Array(9).fill(confirming));
  knownIssue(48, "one look at a round that goes on does not give it up", holds);
});
