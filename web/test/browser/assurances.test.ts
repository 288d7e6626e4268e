// The page's code reads a chair's close out of real servers' assurances.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fromHex, toHex } from "../../src/crypto/bytes.ts";
import type { Opening } from "../../src/protocol/api.ts";
import { checkAssured } from "../../src/protocol/assurance.ts";
import { checkClose } from "../../src/protocol/receipt.ts";
import { chainOf } from "../../src/protocol/register.ts";
import { Cluster, until } from "../support/cluster.ts";

const cluster = new Cluster();

before(async () => {
  const nodes = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  const meeting = { isSeries: true, closingPeriod: "5m" };
  await cluster.start({ ...nodes, ...meeting, members: 4, comments: "together" });
});
after(() => cluster.stop());

test("a server cannot leave a chair's close out of its proof", async () => {
  const [{ register }, nonce] = [cluster, crypto.getRandomValues(new Uint8Array(16))];
  const id = fromHex(JSON.parse(cluster.chair("call", "Motion one", "--json")).round);
  cluster.chair("close");
  let said: Partial<Opening> = {};
  await until("a server proves the round open", async () => {
    said = await (await fetch(`${register.urls[0]}/v1/opening?nonce=${toHex(nonce)}`)).json();
    return said.assured && said.close;
  });
  const closeMs = checkClose(chainOf(register, id), fromHex(said.close!));
  assert.deepEqual(checkAssured(register, { id, closeMs }, said.assured!, nonce).withdrawn, []);
  const without = { id, closeMs: undefined };
  assert.throws(() => checkAssured(register, without, said.assured!, nonce), /forged/);
});
