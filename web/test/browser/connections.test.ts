// How many TLS connections a member costs, counted on the wire between Chromium and real nodes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type Socket, connect, createServer } from "node:net";
import { type TestContext, after, before, beforeEach, test } from "node:test";
import type { Browser, Page, Response } from "playwright-core";
import { readCredential } from "../../src/protocol/credential.ts";
import { PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster, PATIENCE_MS } from "../support/cluster.ts";
import { cast, fillIn, standing } from "../support/member.ts";
import { reservePorts } from "../support/ports.ts";

const BALLOT = { choices: [[0]], comment: "" };
const SERVERS = ["North", "South", "East", "West"];

const cluster = new Cluster();
let browser: Browser;
/** The server of each connection that the browser has made in this test. */
let connections: number[];
/** The servers that reset every connection before its handshake. */
let shedding: number[];
/** Each member has an address of their own: a node keeps no connection open for one that has made many. */
let members = 0;

before(async () => {
  const round = { servers: SERVERS, witnesses: [], tolerate: 1, members: 16 };
  await cluster.start({ ...round, comments: "together", tls: true });
  const rules = await Promise.all(cluster.urls.map(countAt));
  browser = await launch([`--host-resolver-rules=${rules.join()}`, "--ignore-certificate-errors"]);
});
beforeEach(() => void ([connections, shedding] = [[], []]));
after(() => Promise.all([cluster.stop(), browser?.close()]));

/** Relays a server's bytes unread. Returns the rule that sends the browser through the relay. */
async function countAt(url: string, server: number): Promise<string> {
  const [{ host, port }, relayPort] = [new URL(url), await reservePorts(1)];
  const relay = createServer((client: Socket) => {
    connections.push(server);
    if (shedding.includes(server)) return client.resetAndDestroy();
    const node = connect({
      port: Number(port),
      host: "127.0.0.1",
      localAddress: `127.16.0.${members}`,
    });
    for (const [from, to] of [
      [client, node],
      [node, client],
    ] as const) {
      from.on("error", () => to.destroy()).pipe(to);
    }
  });
  await once(relay.unref().listen(relayPort, "127.0.0.1"), "listening");
  return `MAP ${host} 127.0.0.1:${relayPort}`;
}

/** Before a page loads. A clock cannot be paused in its past, so it starts well behind. */
async function stopClock(page: Page): Promise<void> {
  await page.clock.install({ time: Date.now() - PATIENCE_MS });
  await page.clock.pauseAt(Date.now());
}

/** A member who asks the servers in the order of their numbers. The page's clock stands still, so a slow host sets off no hedge. */
async function member(t: TestContext) {
  members++;
  const { page, sent } = await device(t, browser, cluster.origins, PHONE);
  await stopClock(page);
  const isFirstOfOrder = (number: number) => number % 8 < 4;
  const credential = cluster.credential((text) => isFirstOfOrder(readCredential(text).member));
  const first = readCredential(credential).member % SERVERS.length;
  return { page, sent, first, open: () => page.goto(cluster.link(credential)) };
}

test("a member costs one connection, and three requests", async (t) => {
  const { page, sent, first, open } = await member(t);
  await open();
  await fillIn(page, BALLOT);
  await Promise.all([page.waitForEvent("requestfinished"), press(page, "Review my ballot")]);
  await cast(page);
  assert.deepEqual(connections, [first]);
  const paths = sent.slice(1).map(({ url }) => /\/v1\/\w+/.exec(url)![0]);
  assert.deepEqual(paths, ["/v1/opening", "/v1/members", "/v1/submissions"]);
});

test("a member whose first server sheds load asks it once, and then keeps to the next", async (t) => {
  const { page, sent, first, open } = await member(t);
  shedding = [first];
  await open();
  await fillIn(page, BALLOT);
  await Promise.all([page.waitForEvent("requestfinished"), press(page, "Review my ballot")]);
  await cast(page);
  const next = (first + 1) % SERVERS.length;
  const servers = sent.slice(1).map(({ url }) => cluster.origins.indexOf(new URL(url).origin));
  assert.deepEqual(servers, [first, next, next, next]);
  // Chromium itself may try once more after a reset.
  assert.deepEqual(
    connections.filter((it) => it !== first),
    [next],
  );
});

test("a page that can open no connection says so, asks for no status, and gets in later", async (t) => {
  const { page, sent, open } = await member(t);
  shedding = [...SERVERS.keys()];
  await page.clock.resume();
  await open();
  await page.getByText("cannot open a connection").waitFor();
  shedding = [];
  await fillIn(page, BALLOT);
  await page.route("**/v1/**", (route) => route.abort());
  await press(page, "Review my ballot");
  await press(page, "Cast my ballot");
  await page.getByText("cannot open a connection").waitFor();
  assert.equal(await standing(page), "Not confirmed yet");
  await inspect(page, "no-connection");
  await page.unrouteAll();
  await heading(page, "Your ballot is cast");
  assert.ok(!sent.some(({ url }) => /\/v1\/(status|overview)$/.test(url)));
});

test("a page that was built before the key costs no more", async (t) => {
  const file = cluster.path("pages/ballot.html");
  writeFileSync(file, readFileSync(file, "utf8").replace(/(?<="parmix-key" content=")[^"]+/, ""));
  const { page, open } = await member(t);
  await open();
  await fillIn(page, BALLOT);
  await Promise.all([page.waitForEvent("requestfinished"), press(page, "Review my ballot")]);
  await cast(page);
  assert.equal(connections.length, 1);
});

test("presence on a small roll costs T+1 connections in all", async (t) => {
  const small = new Cluster();
  t.after(() => small.stop());
  const round = { servers: SERVERS, witnesses: [], tolerate: 1, members: 16 };
  await small.start({ ...round, comments: "together", tls: true, autoExtend: "30m" });
  const rules = await Promise.all(small.urls.map(countAt));
  const own = await launch([
    `--host-resolver-rules=${rules.join()}`,
    "--ignore-certificate-errors",
  ]);
  t.after(() => own.close());
  members++;
  const { page } = await device(t, own, small.origins, PHONE);
  await stopClock(page);
  let taken = 0;
  const isLast = (it: Response) => it.url().includes("/v1/presence") && it.ok() && ++taken === 2;
  await Promise.all([page.waitForResponse(isLast), page.goto(small.link())]);
  await fillIn(page, BALLOT);
  await Promise.all([page.waitForEvent("requestfinished"), press(page, "Review my ballot")]);
  await cast(page);
  assert.equal(connections.length, 2);
});
