// The failover and refusal rules, against servers that say whatever a test wants.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { toHex } from "../../src/crypto/bytes.ts";
import { Servers } from "../../src/net/servers.ts";
import { TIMING as REAL_TIMING } from "../../src/net/timing.ts";
import { blankBallot } from "../../src/protocol/form.ts";
import { newsIn, troubleIn } from "../../src/protocol/reports.ts";
import { SealedBallot } from "../../src/protocol/sealed.ts";
import * as pretend from "../support/pretend.ts";
import { type Reply, no, busy, ok, serve, wordOf } from "../support/serve.ts";

const { FORM, certify, credential, key, keyBytes, manifest, refusal, round, statement } = pretend;

const NEVER_MS = 120_000;
/** Nothing times out, and nothing waits. */
const TIMING = {
  ...REAL_TIMING,
  ...{ hedgeMs: 1, latestHedgeMs: 1, silenceMs: 1, shortestPauseMs: 1, longestPauseMs: 1 },
  ...{ lookUpMs: NEVER_MS, patienceMs: NEVER_MS, timeoutMs: NEVER_MS },
};
const UNHEDGED = { ...TIMING, hedgeMs: NEVER_MS, latestHedgeMs: NEVER_MS, silenceMs: NEVER_MS };

const cast = () => new SealedBallot(round, key, credential, blankBallot(FORM)).cast();
const [submission, other] = [cast(), cast()];
const receipt = certify(submission);

const submit = (first = 0, timing = TIMING) => new Servers(round, first, timing).submit(submission);

/** Every server answers as `lie` says, but the last gives the receipt when it is asked again. */
async function assertIgnored(t: TestContext, lie: (server: number) => Reply) {
  serve(t, (server, lap) => (lap > 0 && server === 8 ? ok(receipt) : lie(server)));
  const outcome = await submit();
  assert.deepEqual(outcome.kind === "receipt" && outcome.receipt.bytes, receipt);
}

test("one honest answer is enough, and nobody else is asked", async (t) => {
  const asked = serve(t, () => ok(receipt));
  assert.equal((await submit(13, UNHEDGED)).kind, "receipt");
  assert.deepEqual(asked, [4]);
});

test("servers that are silent, down or busy are passed over", async (t) => {
  await assertIgnored(t, (server) => (["silent", "down", busy()] as const)[server % 3]!);
});

test("a receipt without a quorum, or for other bytes, is passed over", async (t) => {
  const lies = [certify(submission, round.quorum - 1), certify(other), receipt.subarray(1)];
  await assertIgnored(t, (server) => ok(lies[server % 3]!));
});

test("an endless answer is cut off", async (t) => {
  const pull = (stream: ReadableStreamDefaultController) => stream.enqueue(new Uint8Array(1 << 16));
  await assertIgnored(t, () => new Response(new ReadableStream({ pull })));
});

test("T refusals are not final, however often they are repeated", async (t) => {
  await assertIgnored(t, (server) => no(refusal(server % 3, submission, "closed")));
});

test("a server counts once, however its number is written", async (t) => {
  const spellings = [1, "1", [1], [[1]], ["1"]];
  const signed = refusal(1, submission, "closed");
  await assertIgnored(t, (server) => no({ ...signed, server: spellings[server % 5] }));
});

test("refusals for different reasons do not add up", async (t) => {
  const reasons = ["closed", "repeated", "already-submitted"] as const;
  await assertIgnored(t, (server) => no(refusal(server, submission, reasons[server % 3]!)));
});

test("refusals of other bytes, and those of witnesses, do not count", async (t) => {
  await assertIgnored(t, (server) =>
    no(refusal([0, 1, 2, 9, 10][server] ?? server, server < 5 ? submission : other, "closed")),
  );
});

test("T+1 refusals for one reason are final", async (t) => {
  serve(t, (server) => (server < 5 ? "silent" : no(refusal(server, submission, "closed"))));
  assert.deepEqual(await submit(), { kind: "refused", reason: "closed" });
});

test("only a key that the board certified as the key is taken", async (t) => {
  const answers = [
    certify(statement(1, keyBytes(5n)), round.quorum - 1),
    certify(statement(2, keyBytes(5n))),
    keyBytes(5n),
    certify(statement(1, keyBytes(100n))),
  ];
  serve(t, (server) => (answers[server] ? ok(answers[server]) : "down"));
  assert.deepEqual((await new Servers(round, 0, TIMING).key())?.digest, key.digest);
});

test("a page that was built with the key asks for none, and checks it all the same", async (t) => {
  const asked = serve(t, () => "down");
  const keyOf = (signers: number) => {
    const keyReceipt = certify(statement(1, keyBytes(100n)), signers);
    return new Servers({ ...round, keyReceipt }, 0).key();
  };
  assert.deepEqual((await keyOf(round.quorum))?.digest, key.digest);
  await assert.rejects(keyOf(round.quorum - 1));
  assert.deepEqual(asked, []);
});

test("a member has not voted only if T+1 servers say so, and has if one proves it", async (t) => {
  const unused = (voting: string) => Response.json({ voting, now_ms: 0 }, { status: 404 });
  const anothers = { ...credential, member: credential.member + 1 };
  const foreign = certify(new SealedBallot(round, key, anothers, blankBallot(FORM)).cast());
  let [liar, honest]: (() => Reply)[] = [];
  const asked = serve(t, (server) => (server < 3 ? liar!() : honest!()));
  const find = (timing = TIMING, withinMs = NEVER_MS) =>
    new Servers(round, 0, timing).lookUp(credential.member, "full", { withinMs });
  const lookUp = async (timing = TIMING) => wordOf(await find(timing));

  liar = honest = () => unused("open");
  assert.deepEqual([await lookUp(UNHEDGED), asked], ["open", [0, 1, 2, 3]]);
  honest = () => ok(receipt);
  assert.deepEqual(Object(await find()).receipt.bytes, receipt);
  honest = () => "down";
  const earlier = asked.length;
  assert.equal(wordOf(await find(TIMING, 500)), "unknown");
  assert.equal(new Set(asked.slice(earlier)).size, 9);
  honest = () => unused("open");
  for (liar of [() => unused("closed"), () => ok(foreign), () => "silent" as const]) {
    assert.equal(await lookUp(), "open");
  }
});

test("a credential is replaced or revoked only if T+1 servers say so", async (t) => {
  let [sayers, half] = [3, { version: 1, revoked: false }];
  serve(t, (server) => {
    const halves = [server < sayers ? half : { version: 0, revoked: false }];
    return Response.json({ voting: "open", now_ms: 0, halves }, { status: 404 });
  });
  const lookUp = async (version = 0) => {
    const servers = new Servers(round, 0, TIMING);
    const options = { credential: { ...credential, version } };
    return wordOf(await servers.lookUp(credential.member, "quick", options));
  };
  assert.equal(await lookUp(), "open");
  sayers = 4;
  assert.deepEqual(
    [await lookUp(), await lookUp(1), await lookUp(2)],
    ["replaced-first", "open", "open"],
  );
  half = { version: 0, revoked: true };
  assert.equal(await lookUp(), "revoked");
});

test("news of the result takes T+1 servers", async (t) => {
  const status = (phase: string, state: string) =>
    Response.json({ round: toHex(round.id), caught_up: true, phase, mirror: { state } });
  let claiming = 3;
  serve(t, (server) =>
    server < claiming ? status("published", "verified") : status("mixing", "partial"),
  );
  const servers = new Servers(round, 0);
  assert.equal(newsIn(round, await servers.statuses()), "running");
  claiming = 4;
  assert.equal(newsIn(round, await servers.statuses()), "verified");
});

test("a survey believes only what T+1 servers say alike, and asks no more if they do", async (t) => {
  let honest: () => Reply = () => Response.json("true");
  let liars = 0;
  const asked = serve(t, (server) => (server < liars ? Response.json("false") : honest()));
  const survey = async () => (await new Servers(round, 0, UNHEDGED).survey("", String)).agreed;
  assert.deepEqual([await survey(), asked], ["true", [0, 1, 2, 3]]);
  liars = 3;
  assert.equal(await survey(), "true");
  honest = () => "down";
  assert.equal(await survey(), undefined);
});

test("T servers can neither announce a stall, nor hide one, nor blame a node for it", async (t) => {
  let [liars, honest]: unknown[] = [];
  serve(t, (server) => {
    const stalled = server < 3 ? liars : honest;
    return stalled === "down" ? "down" : Response.json({ round: toHex(round.id), stalled });
  });
  const trouble = async () => troubleIn(round, await new Servers(round, 0).statuses());
  [liars, honest] = [{ nodes: [4] }, null];
  assert.deepEqual(await trouble(), { kind: "slow", nodes: [] });
  honest = { nodes: [0, 1, 2, 9] };
  for (liars of [{ nodes: [4] }, { nodes: 7 }, null]) {
    assert.deepEqual(await trouble(), { kind: "stalled", nodes: [0, 1, 2, 9] });
  }
  honest = "down";
  assert.deepEqual(await trouble(), { kind: "unreachable", nodes: [3, 4, 5, 6, 7, 8] });
});

test("the cutoff moves only to the latest time that a majority signed, within the limit", async (t) => {
  const { cutoff_ms, latest_cutoff_ms: latest } = manifest.times;
  const [signed, majority] = [pretend.extension, [0, 1, 2, 3, 8]];
  const offered = [
    signed(cutoff_ms + 2, majority),
    signed(cutoff_ms + 1, majority),
    signed(latest + 1, majority),
    signed(latest, [0, 1, 2, 3]),
    signed(latest, [0, 1, 2, 3, 3]),
    signed(latest, [0, 1, 2, 3, 9]),
    { ...signed(cutoff_ms + 1, majority), cutoff_ms: latest },
    { cutoff_ms: latest, signatures: "many" },
  ];
  let extension: unknown;
  serve(t, () => Response.json({ round: toHex(round.id), extension }));
  const servers = new Servers(round, 0);
  for (extension of offered) {
    await servers.statuses();
    assert.equal(servers.cutoff.extendedToMs, cutoff_ms + 2);
  }
});

test("T servers can neither announce an extension that they alone hold, nor hide one", async (t) => {
  const later = manifest.times.cutoff_ms + 2;
  const extension = pretend.extension(later, [0, 1, 2, 3, 4]);
  let holds = (server: number) => server < 3;
  serve(t, (server) => {
    const answer = { round: toHex(round.id), voting: "open", now_ms: 0 };
    return Response.json({ ...answer, ...(holds(server) && { extension }) }, { status: 404 });
  });
  const shown = async () => {
    const servers = new Servers(round, 0, TIMING);
    assert.equal(wordOf(await servers.lookUp(credential.member, "quick")), "open");
    return servers.cutoff.extendedToMs;
  };
  assert.equal(await shown(), undefined);
  holds = (server) => server >= 3;
  assert.equal(await shown(), later);
});

test("nothing in a status can make the page fail", async (t) => {
  const poison = { toString: 0, valueOf: 0 };
  const extension = { cutoff_ms: poison, signatures: poison };
  const status = { round: toHex(round.id), extension, stalled: { nodes: poison }, mirror: null };
  serve(t, (server) => Response.json(server === 0 ? status : { round: toHex(round.id) }));
  const statuses = await new Servers(round, 0).statuses();
  assert.deepEqual([troubleIn(round, statuses).kind, newsIn(round, statuses)], ["slow", "unclear"]);
});

test("asking why reads no answer that grows with the round, which a slow phone would cancel", async (t) => {
  const paths = new Set<string>();
  serve(t, (_server, _lap, url) => (paths.add(new URL(url).pathname), "down"));
  await new Servers(round, 0).statuses();
  assert.deepEqual([...paths], ["/v1/overview"]);
});

/** Whether the page takes a true receipt with so many `later` headers, which the first so many `servers` have. */
async function takesLongReceipt(t: TestContext, later: number, servers: number) {
  const long = certify(submission, round.quorum, later);
  // The short one only ends the test. No real server would have it.
  serve(t, (server, lap) => (lap > 3 ? ok(receipt) : server < servers ? ok(long) : "down"));
  const outcome = await submit(0, TIMING);
  return outcome.kind === "receipt" && outcome.receipt.bytes.length === long.length;
}

test("a receipt is taken even if days of blocks became final at once", async (t) => {
  assert.ok(await takesLongReceipt(t, 11_000, 1));
  assert.ok(await takesLongReceipt(t, 12_000, round.threshold));
  assert.ok(await takesLongReceipt(t, 60_000, round.threshold));
});

test("T servers cannot make the page read a long answer", async (t) => {
  assert.ok(!(await takesLongReceipt(t, 12_000, round.threshold - 1)));
});

test("a look-up finds a long receipt", async (t) => {
  const long = certify(submission, round.quorum, 60_000);
  serve(t, () => ok(long));
  const known = await new Servers(round, 0, TIMING).lookUp(credential.member, "full");
  assert.equal(known.is === "voted" && known.receipt.bytes.length, long.length);
});

test("a candidate has withdrawn only if T+1 servers say so, and T cannot then deny it", async (t) => {
  const believes = async (sayers: number[]) => {
    serve(t, (server) => {
      const withdrawn = sayers.includes(server) ? [{ question: 0, option: 1 }] : [];
      const said = { voting: "open", now_ms: Date.now(), halves: [], withdrawn };
      return Response.json(said, { status: 404 });
    });
    const servers = new Servers(round, 0, TIMING);
    await servers.lookUp(credential.member, "quick");
    return [false, true].map((isLocal) => servers.withdrawals.has(isLocal, 0, 1));
  };
  assert.deepEqual(await believes([0, 1, 2]), [false, false]);
  assert.deepEqual(await believes([0, 4, 5, 6, 7, 8]), [true, false]);
});

test("one server's hint of a withdrawal on this ballot stands until T+1 have answered, and counts once", async (t) => {
  serve(t, (server) => {
    const withdrawn = server === 0 ? [] : [{ question: 0, option: 1 }];
    const said = { voting: "open", now_ms: Date.now(), halves: [], withdrawn };
    return Response.json(said, { status: 404 });
  });
  const servers = new Servers(round, 0, TIMING);
  const state = () => [servers.withdrawals.areInDoubt, servers.withdrawals.has(false, 0, 1)];
  servers.hearRumours([[], [5]], false);
  assert.deepEqual(state(), [false, false]);
  servers.hearRumours([[], [5], [null]], false);
  await servers.lookUp(credential.member, "quick");
  assert.deepEqual(state(), [true, false]);
  await servers.lookUp(credential.member, "full");
  servers.hearRumours([[null], [0]], false);
  assert.deepEqual(state(), [false, true]);
});
