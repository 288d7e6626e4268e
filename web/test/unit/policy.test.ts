// The page's agreement with the other clients: on whom to ask when, and on what a typed text means.

import assert from "node:assert/strict";
import { test } from "node:test";
import delivery from "../../../vectors/delivery.json";
import links from "../../../vectors/links.json";
import { attempt, fromHex } from "../../src/crypto/bytes.ts";
import { Schedule } from "../../src/net/schedule.ts";
import { findLink, linkOfCode, readVoterNumber } from "../../src/protocol/credential.ts";

interface Step {
  at_ms: number;
  event: string;
  request?: number;
  reason?: string;
  close_ms?: number;
  grace_ms?: number;
  final?: boolean;
  ask?: number[];
  cancel?: number[];
  wake_ms?: number;
}

for (const trace of delivery.traces) {
  test(`the schedule follows the trace: ${trace.name}`, () => {
    const { threshold, closing_ms: closingMs, hedge_ms: hedgeMs, sparing: isSparing } = trace;
    const order = [...Array(trace.servers).keys()];
    const schedule = new Schedule({ order, threshold, closingMs, hedgeMs, isSparing });
    schedule.closeMs = trace.close_ms ?? Infinity;
    let drawn = 0;
    const random = () => trace.random[drawn++ % trace.random.length]!;
    for (const step of trace.steps as Step[]) {
      if (step.event === "close") schedule.closeMs = step.close_ms!;
      if (step.event === "held") schedule.graceMs = step.grace_ms!;
      if (step.event === "failed") schedule.end(step.request!);
      if (step.event === "refused") {
        assert.equal(schedule.refuse(step.at_ms, step.request!, step.reason!), step.final);
      }
      if (step.final) return;
      const turns = schedule.poll(step.at_ms, random);
      assert.deepEqual(
        [
          turns.map(({ server }) => server),
          turns.flatMap(({ replaces }) => replaces ?? []),
          schedule.wakeMs,
        ],
        [step.ask, step.cancel, step.wake_ms],
        `at ${step.at_ms} ms`,
      );
    }
  });
}

test("links and codes are read as mail programs and keyboards leave them", () => {
  for (const { name, text, credential } of links.links) {
    assert.equal(findLink(text) ?? null, credential, name);
  }
  for (const { name, text, credential } of links.codes) {
    assert.equal(attempt(() => linkOfCode(fromHex(links.round), text)) ?? null, credential, name);
  }
});

test("only digits are a voter number", () => {
  const good = ["0", " 54 ", "0054", "５４", "1 234 567", "1\u202f234", "#1", "No. 7"];
  assert.deepEqual(good.map(readVoterNumber), [0, 54, 54, 54, 1_234_567, 1_234, 1, 7]);
  for (const text of ["", " ", "\u00a0", "-1", "+1", "1e3", "0x10", "1.0", "1,000", "5 4", "5a"]) {
    assert.equal(readVoterNumber(text), NaN, text);
  }
});
