// The browsers of a rehearsal must cost a server what real ones do. So Chromium and the lab each cast a
// ballot through the same taps, and must make the same connections and the same requests.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type TestContext, after, before, test } from "node:test";
import { toHex } from "../../src/crypto/bytes.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { checkKey } from "../../src/protocol/receipt.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import { DESKTOP, device, heading, launch, press } from "../support/browser.ts";
import { Cluster, PATIENCE_MS, PROGRAMS, until } from "../support/cluster.ts";
import { cast, review } from "../support/member.ts";
import { type Silence, type Tap, tap } from "../support/tap.ts";

const SERVERS = ["North", "South", "East", "West"];
const BALLOT = { choices: [[0], [], [], []], comment: "" };
/** Members whose numbers leave this remainder ask the servers in the order 1, 0, 3, 2. */
const [MODULUS, REMAINDER, FIRST] = [8, 5, 1];
/** Its pages are present from the review on. */
const LARGE_ROLL = 2_001;
/** If a ballot's answer takes longer than this, the page may soon hedge because this host is slow. */
const PROMPT_MS = 350;

const cluster = new Cluster();

before(() => {
  const round = { servers: SERVERS, witnesses: [], tolerate: 1, members: LARGE_ROLL };
  return cluster.start({ ...round, comments: "together", tls: true, autoExtend: "30m" });
});
after(() => cluster.stop());

const tls = () => ({
  cert: readFileSync(cluster.path("tls.pem")),
  key: readFileSync(cluster.path("tls.key")),
});

const nextMember = () =>
  cluster.credential((text) => readCredential(text).member % MODULUS === REMAINDER);

async function openInChromium(t: TestContext, taps: Tap[]) {
  const rules = taps.map(
    ({ port }, n) => `MAP ${new URL(cluster.urls[n]!).host} 127.0.0.1:${port}`,
  );
  const { publicKey } = new X509Certificate(tls().cert);
  const pin = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const browser = await launch([
    `--host-resolver-rules=${rules.join(",")}`,
    `--ignore-certificate-errors-spki-list=${pin.digest("base64")}`,
  ]);
  const { page } = await device(t, browser, cluster.origins, DESKTOP);
  t.after(() => browser.close());
  await page.goto(cluster.link(nextMember()));
  return page;
}

async function chromiumVotes(t: TestContext, taps: Tap[]): Promise<void> {
  const page = await openInChromium(t, taps);
  // A person reads the review for longer than its look-up and its presence take.
  const lookedUp = page.waitForEvent("requestfinished", (it) => it.url().includes("/v1/presence"));
  await review(page, BALLOT);
  await lookedUp;
  await cast(page);
}

async function labVotes(t: TestContext, taps: Tap[], think_ms = 4000): Promise<void> {
  const { round } = cluster;
  const certificate = await (await fetch(`${cluster.urls[0]}/v1/key`)).arrayBuffer();
  const key = checkKey(round, new Uint8Array(certificate));
  const link = nextMember();
  const credential = readCredential(link);
  const bytes = toHex(new SealedBallot(round, key, credential, BALLOT).cast());
  const at_ms = Date.now() + think_ms - round.manifest.times.open_ms;
  const job = {
    manifest: readFileSync(cluster.path("manifest.json"), "hex"),
    servers: taps.map(({ port }) => `127.0.0.1:${port}`),
    round_trip_ms: 0,
    loss_percent: 0,
    think_ms,
    earliest_ms: -PATIENCE_MS,
    last_cutoff_ms: at_ms + PATIENCE_MS,
    keep_receipts: false,
    visits: [{ number: 0, at_ms, via: FIRST, member: credential.member, bytes, credential: link }],
  };
  const lab = spawn(join(PROGRAMS, "parmix-lab"), ["browsers"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  t.after(() => lab.kill());
  lab.stdin.write(`${JSON.stringify(job)}\n`);
  const reports = createInterface(lab.stdout);
  const [report] = await once(reports, "line", { signal: AbortSignal.timeout(PATIENCE_MS) });
  assert.equal(JSON.parse(report).answer.outcome, "receipt");
}

/** For each server, what each connection to it offered and asked. */
async function trace(t: TestContext, votes: typeof labVotes, silence?: Silence) {
  const ports = cluster.urls.map((url) => Number(new URL(url).port));
  const taps = await Promise.all(
    ports.map((port, server) => tap(port, tls(), server === FIRST ? silence : undefined)),
  );
  t.after(() => taps.forEach((it) => it.close()));
  await votes(t, taps);

  const live = taps.filter((_, server) => !silence || server !== FIRST);
  const requests = live.flatMap((it) => it.connections.flatMap(({ requests }) => requests));
  const [ballot] = requests
    .filter(({ line }) => line.endsWith("/submissions"))
    .sort((a, b) => a.atMs - b.atMs);
  const promptUntilMs = ballot!.atMs + PROMPT_MS;
  const isPrompt = (ballot!.answeredAtMs ?? Infinity) < promptUntilMs;
  const counts = ({ atMs }: { atMs: number }) => isPrompt || atMs < promptUntilMs;
  return taps.map(({ connections }) =>
    connections.filter(counts).map(({ hello, isResumed, requests }) => ({
      hello,
      isResumed,
      requests: requests
        .filter(counts)
        .map(({ line }) => line.replace(/members\/\d+/, "members/N")),
    })),
  );
}

/** With each, the connections that only ask for the opening, and the most that all else may take. */
const CASES: [string, Silence | undefined, number, number][] = [
  ["in a healthy round", undefined, 1, 2],
  ["when the member's first server is silent", "always", 2, 3],
  ["when that server resets every connection", "resets", 2, 4],
  ["when that server swallows the ballot", "at the ballot", 1, 3],
];

const isForOpening = ({ requests }: { requests: string[] }) =>
  requests.length === 1 && requests[0]!.includes("/v1/opening");

for (const [when, silence, forOpening, mostConnections] of CASES) {
  test(`the lab's browsers connect and ask as Chromium does, ${when}`, async (t) => {
    const chromium = await trace(t, chromiumVotes, silence);
    t.diagnostic(JSON.stringify(chromium.map((it) => it.map(({ requests }) => requests))));
    assert.deepEqual(await trace(t, labVotes, silence), chromium);
    assert.equal(chromium.flat().filter(isForOpening).length, forOpening);
    assert.ok(chromium.flat().length - forOpening <= mostConnections);
  });
}

test("in an overload, both send the ballot on the first connection that is ready", async (t) => {
  const ports = cluster.urls.map((url) => Number(new URL(url).port));
  const newTaps = async () => {
    const taps = await Promise.all(ports.map((port) => tap(port, tls())));
    t.after(() => taps.forEach((it) => it.close()));
    return taps;
  };
  const overloadAfterArrival = async (taps: Tap[]) => {
    const requests = () => taps.flatMap((it) => it.connections).flatMap((it) => it.requests);
    await until("the member is looked up", async () =>
      requests().some(({ line, answeredAtMs }) => line.includes("members") && answeredAtMs),
    );
    for (const one of taps) one.fallSilent();
  };
  // This server alone then gets through one handshake, and the ballot must need no other.
  const server = 3;
  const lines = (taps: Tap[]) =>
    taps[server]!.connections.flatMap(
      ({ requests }) => requests.map(({ line }) => line).join(", ") || [],
    ).join("\n");
  const expected = /^POST \/v1\/submissions$/;

  const chromium = await newTaps();
  const page = await openInChromium(t, chromium);
  await overloadAfterArrival(chromium);
  await review(page, BALLOT);
  await press(page, "Cast my ballot");
  await page.waitForRequest((it) => it.url().startsWith(cluster.urls[server]!));
  await until("the server is called", async () => chromium[server]!.connections[0]?.hello);
  chromium[server]!.wake();
  await heading(page, "Your ballot is cast");
  assert.match(lines(chromium), expected);

  // The lab has asked every server 5 s after Cast. Nothing shows that, so this goes by the clock.
  const [lab, thinkMs] = [await newTaps(), 8_000];
  await Promise.all([
    labVotes(t, lab, thinkMs),
    overloadAfterArrival(lab),
    sleep(thinkMs + 6_000).then(lab[server]!.wake),
  ]);
  assert.match(lines(lab), expected);
});
