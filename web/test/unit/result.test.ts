import assert from "node:assert/strict";
import { test } from "node:test";
import { type Published, awaitsComments } from "../../src/protocol/api.ts";

test("a result of the answers awaits the comments, with local questions too", () => {
  const awaits = (...tracks: Published["tracks"]) =>
    awaitsComments({ outcome: "published", tracks } as Published);
  assert.ok(awaits("answers") && awaits("answers", "local"));
  assert.ok(!awaits("answers", "local", "comments") && !awaits("ballots", "local"));
});
