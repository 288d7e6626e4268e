// What the page takes as known from the servers' answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Knowledge } from "../../src/ballot/knowledge.ts";
import type { Servers } from "../../src/net/servers.ts";
import { credential } from "../support/pretend.ts";

test("a page that presumes shows no receipt until the register has said that its round stands", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  let hearRegister = () => {};
  const watched = new Promise<void>((heard) => (hearRegister = heard));
  const servers = {
    isPresumed: true,
    lookUp: async () => ({ is: "voted" }),
    awaitWatch: () => watched,
  };
  const knowledge = new Knowledge(servers as unknown as Servers, credential, () => {});

  const asked = knowledge.ask("quick");
  await new Promise(setImmediate);
  assert.equal(knowledge.known.is, "unknown");
  hearRegister();
  await asked;
  assert.equal(knowledge.known.is, "voted");
});
