// What the audit page makes of the nodes' word about their records.

import assert from "node:assert/strict";
import { test } from "node:test";
import { survey } from "../../src/audit/survey.ts";
import { round } from "../support/pretend.ts";
import { serve } from "../support/serve.ts";

test("three servers and both witnesses cannot send an audit after a record that never was", async (t) => {
  const liars = [0, 1, 2, 9, 10];
  serve(t, (node) => Response.json({ end_height: liars.includes(node) ? 2 ** 40 : 70, inputs: 5 }));
  assert.equal((await survey(round))?.whole, 70);
});
