// The browsers of a rehearsal must cost a server what real ones do. So Chromium, Firefox and the lab each cast a
// ballot through the same taps, and must make the same connections and the same requests.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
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
import * as either from "../support/either.ts";
import { cast, review } from "../support/member.ts";
import { patience } from "../support/patience.ts";
import { DELAY_MS, type Silence, type Tap, tap } from "../support/tap.ts";

const SERVERS = ["North", "South", "East", "West"];
const BALLOT = { choices: [[0], [], [], []], comment: "" };
/** Members whose numbers leave this remainder ask the servers in the order 1, 0, 3, 2. */
const [MODULUS, REMAINDER, FIRST] = [8, 5, 1];
/** Its pages are present from the review on. */
const LARGE_ROLL = 2_001;
/** A page hedges 100 ms after the taps' delay, or 400 ms if its server holds the ballot. A slow host may bring that about. */
const [PROMPT_MS, PROMPT_RECEIPT_MS] = [DELAY_MS - 50, DELAY_MS + 250];

const [large, small] = [new Cluster(), new Cluster()];
/** The one on which the present test votes. */
let cluster: Cluster;
/** Whether its member reviews until a presence has been renewed, at 5 s or after that has failed at 7 s. */
let isLongReview = false;
const LONG_REVIEW_MS = 9_500;

before(async () => {
  const round = { servers: SERVERS, witnesses: [], tolerate: 1, tls: true };
  await large.start({ ...round, comments: "together", members: LARGE_ROLL, autoExtend: "30m" });
  await small.start({ ...round, comments: "together", members: 128 });
});
after(() => Promise.all([large.stop(), small.stop()]));

const tls = () => ({
  cert: readFileSync(cluster.path("tls.pem")),
  key: readFileSync(cluster.path("tls.key")),
});

const nextMember = () =>
  cluster.credential((text) => readCredential(text).member % MODULUS === REMAINDER);

async function newTaps(t: TestContext, silenceOf?: (server: number) => Silence | undefined) {
  const ports = cluster.urls.map((url) => Number(new URL(url).port));
  const taps = await Promise.all(
    ports.map((port, server) => tap(port, tls(), silenceOf?.(server))),
  );
  t.after(() => taps.forEach((it) => it.close()));
  return taps;
}

/** A person reads the review for longer than its look-up takes. That of the arrival comes with the opening. */
const isLastBeforeCast = (url: string) =>
  url.includes(isLongReview ? "/v1/presence" : "/v1/members/");

async function openInChromium(t: TestContext, taps: Tap[], script?: string) {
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
  if (script) await page.addInitScript(script);
  await page.goto(cluster.link(nextMember()));
  return page;
}

async function chromiumVotes(t: TestContext, taps: Tap[], script?: string): Promise<void> {
  const page = await openInChromium(t, taps, script);
  const lookedUp = page.waitForEvent("requestfinished", (it) => isLastBeforeCast(it.url()));
  await Promise.all([lookedUp, review(page, BALLOT)]);
  await cast(page);
}

/** Firefox cannot be told to map a port, so it reaches the taps through a proxy. */
async function firefoxVotes(t: TestContext, taps: Tap[], script: string): Promise<void> {
  const proxy = createServer().on("connect", ({ url }, client) => {
    const found = taps[cluster.urls.findIndex((it) => new URL(it).host === url)];
    if (!found) return client.destroy();
    const server = connect(found.port, "127.0.0.1");
    client.write("HTTP/1.1 200 OK\r\n\r\n");
    client.on("error", () => server.destroy()).pipe(server);
    server.on("error", () => client.destroy()).pipe(client);
  });
  await once(proxy.unref().listen(0, "127.0.0.1"), "listening");
  const browser = await either.launchEither(
    "firefox",
    undefined,
    (proxy.address() as AddressInfo).port,
  );
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.evaluateOnNewDocument(script);
  let hasLookedUp = false;
  page.on("requestfinished", (it) => (hasLookedUp ||= isLastBeforeCast(it.url())));
  await page.goto(cluster.link(nextMember()));
  await either.press(page, "Review my ballot");
  await until("the review has asked", async () => hasLookedUp);
  await either.press(page, "Cast my ballot");
  await until("it is cast", async () => /confirmed$/.test(await either.textOf(page, "#standing")));
}

/** Returns when its member pressed Cast. */
async function labVotes(
  t: TestContext,
  taps: Tap[],
  think_ms = 10_000,
  later_vote = false,
): Promise<number> {
  const { round } = cluster;
  const certificate = await (await fetch(`${cluster.urls[0]}/v1/key`)).arrayBuffer();
  const key = checkKey(round, new Uint8Array(certificate));
  const link = nextMember();
  const credential = readCredential(link);
  const bytes = toHex(new SealedBallot(round, key, credential, BALLOT).cast());
  const at_ms = Date.now() + think_ms - round.manifest.times.open_ms;
  const castAtMs = performance.now() + think_ms;
  const job = {
    manifest: readFileSync(cluster.path("manifest.json"), "hex"),
    servers: taps.map(({ port }) => `127.0.0.1:${port}`),
    round_trip_ms: 0,
    loss_percent: 0,
    think_ms,
    later_vote,
    review_ms: isLongReview ? LONG_REVIEW_MS : null,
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
  return castAtMs;
}

type Votes = (t: TestContext, taps: Tap[], script: string) => Promise<number | void>;
const inLab: Votes = (t, taps) => labVotes(t, taps, isLongReview ? 2 * LONG_REVIEW_MS : undefined);

/** For each server, what each connection to it offered and asked. */
async function trace(t: TestContext, votes: Votes, silence?: Silence) {
  const taps = await newTaps(t, (server) => (server === FIRST ? silence : undefined));
  isLongReview = silence === "at the presence";
  t.after(() => void (isLongReview = false));
  const castAtMs = await votes(t, taps, patience(cluster.origins[FIRST]!, silence));

  const firstBallot = (among: Tap[]) =>
    among
      .flatMap((it) => it.connections.flatMap(({ requests }) => requests))
      .filter(({ line }) => line.endsWith("/submissions"))
      .sort((a, b) => a.atMs - b.atMs)[0]!;
  const ballot = firstBallot(taps.filter((_, server) => !silence || server !== FIRST));
  // The lab's hedge runs from Cast, however late a tap on a slow host sees the ballot.
  const lateMs = castAtMs ? firstBallot(taps).atMs - castAtMs : 0;
  const sentAtMs = ballot.atMs - lateMs;
  if (castAtMs) t.diagnostic(`the taps saw the lab's ballot after ${Math.round(lateMs)} ms`);
  const { answeredAtMs = Infinity, endedAtMs = Infinity } = ballot;
  const isPrompt = answeredAtMs < sentAtMs + PROMPT_MS && endedAtMs < sentAtMs + PROMPT_RECEIPT_MS;
  const counts = ({ atMs }: { atMs: number }) =>
    isPrompt || atMs <= ballot.atMs || atMs < sentAtMs + PROMPT_MS;
  return taps.map(({ connections }) =>
    connections.filter(counts).map(({ hello, isResumed, requests }) => ({
      hello,
      isResumed,
      requests: requests
        .filter(counts)
        .map(({ line }) => line.replace(/(members\/|member=|nonce=|here=)\w+/g, "$1N")),
    })),
  );
}

/** With each, the most connections that a member may make. */
const CASES: [Cluster, string, Silence | undefined, number][] = [
  [large, "in a healthy round", undefined, 1],
  [large, "when the member's first server is silent", "always", 2],
  [large, "when that server resets every connection", "resets", 3],
  [large, "when that server swallows the ballot", "at the ballot", 2],
  [large, "when that server falls silent at the review", "at the review", 2],
  [large, "when that server falls silent during a long review", "at the presence", 2],
  [small, "in a healthy round", undefined, 1],
  [small, "when the member's first server is silent", "always", 2],
  [small, "when that server resets every connection", "resets", 3],
  [small, "when that server swallows the ballot", "at the ballot", 2],
];

for (const [roll, when, silence, mostConnections] of CASES) {
  test(`on a ${roll === large ? "large" : "small"} roll, the lab's browsers connect and ask as Chromium does, ${when}`, async (t) => {
    cluster = roll;
    const chromium = await trace(t, chromiumVotes, silence);
    t.diagnostic(JSON.stringify(chromium.map((it) => it.map(({ requests }) => requests))));
    assert.deepEqual(await trace(t, inLab, silence), chromium);
    assert.ok(chromium.flat().length <= mostConnections);
    if (!silence) assert.equal(chromium.flat()[0]!.requests.length, 3);
  });
}

for (const [roll, when, silence] of CASES) {
  // How often a browser tries again after a reset is its own affair.
  if (roll !== large || silence === "resets") continue;
  test(`on a large roll, they also connect and ask as Firefox does, ${when}`, async (t) => {
    cluster = roll;
    const requestsOf = async (votes: Votes) =>
      (await trace(t, votes, silence)).map((it) => it.map(({ requests }) => requests));
    assert.deepEqual(await requestsOf(inLab), await requestsOf(firefoxVotes));
  });
}

test("after a 503 both ask T+1 other servers at once", async (t) => {
  cluster = large;
  for (const votes of [chromiumVotes, inLab]) {
    const openings = (await trace(t, votes, "busy")).map(
      (it) => it.flatMap(({ requests }) => requests).filter((line) => /opening/.test(line)).length,
    );
    assert.deepEqual(openings, [1, 1, 0, 1]);
  }
});

test("in a later vote they ask as a page does that lacks the round's key", async (t) => {
  cluster = large;
  const file = cluster.path("pages/ballot.html");
  const page = readFileSync(file, "utf8");
  writeFileSync(file, page.replace(/(?<="parmix-key" content=")[^"]+/, ""));
  t.after(() => writeFileSync(file, page));
  const chromium = await trace(t, chromiumVotes);
  assert.deepEqual(await trace(t, (_, taps) => labVotes(t, taps, undefined, true)), chromium);
  assert.deepEqual(
    chromium.flat().map(({ requests }) => requests[0]),
    ["GET /v1/opening?keep&nonce=N&member=N"],
  );
});

test("in an overload, both send the ballot on the first connection that is ready", async (t) => {
  cluster = small;
  const overloadAfterArrival = async (taps: Tap[]) => {
    const requests = () => taps.flatMap((it) => it.connections).flatMap((it) => it.requests);
    await until("the member is looked up", async () =>
      requests().some(({ line, endedAtMs }) => line.includes("opening") && endedAtMs),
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

  const chromium = await newTaps(t);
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
  const [lab, thinkMs] = [await newTaps(t), 8_000];
  await Promise.all([
    labVotes(t, lab, thinkMs),
    overloadAfterArrival(lab),
    sleep(thinkMs + 6_000).then(lab[server]!.wake),
  ]);
  assert.match(lines(lab), expected);
});

// Past capacity, a port that spends handshakes on anything but ballots counts a fraction of what it could.
for (const [who, votes] of Object.entries({ Chromium: chromiumVotes, "the lab": labVotes })) {
  test(`in ${who}, a member who wins a single handshake has a receipt`, async (t) => {
    cluster = large;
    const taps = await newTaps(t, (server) => (server === 2 ? "resets but one" : "resets"));
    const hasReceipt = await Promise.race([votes(t, taps).then(() => true), sleep(30_000, false)]);
    assert.ok(
      taps[2]!.connections.some(({ requests }) => requests.length > 0),
      "the member never won the handshake",
    );
    assert.ok(hasReceipt, "one handshake is not enough for a receipt");
  });
}
