import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock, ROUGHLY_MS } from "../../src/net/clock.ts";

const HOUR = 3_600_000;

test("T servers can neither set the time that a member sees, nor put it back", (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 0 });
  const shown = (...readings: number[]) => {
    const clock = new Clock(4);
    clock.set(readings, ROUGHLY_MS);
    return clock.isChecked ? clock.nowMs() : undefined;
  };
  assert.equal(shown(HOUR, HOUR + 20, HOUR - 9_000, HOUR), HOUR);
  assert.equal(shown(HOUR, HOUR + 9_000, HOUR, HOUR), HOUR);
  for (const lie of [0, 2 * HOUR, NaN]) {
    assert.equal(shown(lie, lie, lie), undefined);
    assert.equal(shown(lie, lie, lie, HOUR), undefined);
    assert.equal(shown(lie, lie, lie, HOUR, HOUR, HOUR, HOUR), HOUR);
  }
});

test("the time is the servers' only while T+1 have agreed on it", () => {
  const clock = new Clock(4);
  clock.confirm();
  assert.deepEqual([clock.isChecked, clock.isAgreed], [true, false]);
  clock.set([0, 0, 0, 0], ROUGHLY_MS);
  assert.equal(clock.isAgreed, true);
  clock.forget();
  assert.equal(clock.isAgreed, false);
});
