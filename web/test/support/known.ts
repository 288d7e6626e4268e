// Tests of promises that an open bug breaks. The README's known issues describe the bugs.

import assert from "node:assert/strict";

/** Passes only while the promise is broken, so that whoever mends the bug must make this an ordinary assertion. */
export function knownIssue(bug: number, promise: string, holds: boolean): void {
  assert.ok(!holds, `bug ${bug} is gone: ${promise}. Assert that, and take it off the README`);
}
