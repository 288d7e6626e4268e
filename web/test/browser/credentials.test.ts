// A round with two issuers: typed codes, printed letters, and credentials that change.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, after, before, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import type { Browser, Page } from "playwright-core";
import decodeQR from "qr/decode.js";
import { concat } from "../../src/crypto/bytes.ts";
import { readCredential } from "../../src/protocol/credential.ts";
import { signedDigest } from "../../src/protocol/submission.ts";
import { DESKTOP, PHONE, device, heading, inspect, launch, press } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";
import { cast, review, standing } from "../support/member.ts";

const BALLOT = { choices: [[0]], comment: "" };

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const round = { servers: ["North", "South", "East", "West"], witnesses: [], tolerate: 1 };
  await cluster.start({ ...round, members: 8, comments: "together", twoIssuers: true });
  browser = await launch();
});
after(() => Promise.all([cluster.stop(), browser?.close()]));

interface Letter {
  link: string;
  code: string;
}

/** The two letters of the member with this id. */
function letters(id: number): [Letter, Letter] {
  const from = (file: string) => {
    const [, link, code] = readFileSync(cluster.path(file), "utf8").split("\n")[id]!.split(",");
    return { link: link!, code: code! };
  };
  return [from("letters/credentials.csv"), from("second/letters/credentials.csv")];
}

/** Runs one of an issuer's commands, and returns once every node knows what it did. */
async function issuer(command: string, run: (command: string) => string = cluster.parmix) {
  const said = JSON.parse(run(`issuer ${command} --json`));
  await cluster.settle();
  return said;
}

async function visit(t: TestContext, url: string): Promise<Page> {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  await page.goto(url);
  return page;
}

async function type(page: Page, text: string): Promise<void> {
  await page.getByLabel("Your code or link").fill(text);
  await press(page, "Continue");
}

test("a member types both codes, and each slip is named and left to be mended", async (t) => {
  const [[first, second], [, anothers]] = [letters(1), letters(2)];
  const page = await visit(t, cluster.ballotUrl);
  await type(page, second.code.slice(0, -2));
  await page.getByText("you typed 30").waitFor();
  const slipped = second.code.replace(/.$/, (last) => (last === "X" ? "Y" : "X"));
  await type(page, slipped);
  await page.getByText("That code is mistyped").waitFor();
  assert.equal(await page.getByLabel("Your code or link").inputValue(), slipped);
  await inspect(page, "code-mistyped");

  await type(page, second.code.toLowerCase().replaceAll("-", " ").replaceAll("0", "o"));
  await heading(page, "Enter your second code");
  await inspect(page, "second-code");
  await type(page, anothers.code);
  await page.getByText("You need the one from Secretariat").waitFor();
  await type(page, letters(2)[0].code);
  await page.getByText("belong to different people").waitFor();
  await type(page, first.code);
  await review(page, BALLOT);
  await cast(page);
  await page.reload();
  await type(page, first.code);
  await type(page, second.code);
  await heading(page, "Your ballot is cast");
});

test("a printed letter's QR code and the other issuer's link meet, each in its own tab", async (t) => {
  const [first, second] = letters(2);
  const { page: printed } = await device(t, browser, ["null"], DESKTOP);
  await printed.setContent(readFileSync(cluster.path("letters/letters-00001.html"), "utf8"));
  const letter = printed.locator("section").nth(1);
  assert.match(await letter.innerText(), new RegExp(`Scrutineers[^]*${first.code}`));
  const pixels = await letter.locator("img").evaluate((image: HTMLImageElement) => {
    const side = 4 * image.naturalWidth;
    const canvas = new OffscreenCanvas(side, side).getContext("2d")!;
    canvas.imageSmoothingEnabled = false;
    canvas.drawImage(image, 0, 0, side, side);
    return { width: side, height: side, data: [...canvas.getImageData(0, 0, side, side).data] };
  });
  const scanned = decodeQR({ ...pixels, data: Uint8Array.from(pixels.data) });
  assert.equal(scanned, first.link);

  const page = await visit(t, scanned);
  await heading(page, "Enter your second code");
  const tab = await page.context().newPage();
  await tab.goto(second.link);
  await review(tab, BALLOT);
  assert.deepEqual(await tab.evaluate("Object.keys(localStorage)"), []);
  await cast(tab);
});

test("a typed first code goes to the tab with the other half only while its own tab stays open", async (t) => {
  const [first, second] = letters(8);
  for (const course of ["stays", "reloads", "leaves", "starts afresh"]) {
    const page = await visit(t, cluster.ballotUrl);
    await type(page, first.code);
    await heading(page, "Enter your second code");
    if (course === "reloads") await page.reload();
    if (course === "leaves") await page.goto(cluster.urls[0]!);
    if (course === "starts afresh") await press(page, "Not you? Start afresh");
    if (course === "stays") {
      const tab = await page.context().newPage();
      await tab.goto(second.link);
      await review(tab, BALLOT);
    }
    if (course === "leaves") await page.goBack();
    await heading(page, "Enter the code on your letter");

    const nextUser = await page.context().newPage();
    await nextUser.goto(second.link);
    await heading(nextUser, "Enter your second code");
    // It would have had any answer of another tab before it can take a code.
    await type(nextUser, second.code);
    await nextUser.getByText("You need the one from Secretariat").waitFor();
  }
});

test("a browser stores neither of a member's typed codes, in whatever order they come", async (t) => {
  const { page } = await device(t, browser, cluster.origins, PHONE);
  const [first, second] = letters(7);
  for (const [one, other] of [
    [second, first],
    [first, second],
  ] as const) {
    const tab = await page.context().newPage();
    await tab.goto(cluster.ballotUrl);
    await type(tab, one.code);
    await heading(tab, "Enter your second code");
    await tab.evaluate("dispatchEvent(new Event('blur'))");
    assert.deepEqual(await tab.evaluate("Object.values(localStorage)"), []);
    await type(tab, `Go to the page and paste your code: ${other.code} Keep it safe.`);
    await heading(tab, "Annual ballot");
  }
});

test("a change of language keeps a code that is half typed", async (t) => {
  const page = await visit(t, cluster.ballotUrl);
  await page.locator("#link").fill("AB12");
  await page.locator("#language").selectOption("fr");
  assert.equal(await page.locator("#link").inputValue(), "AB12");
});

test("a member learns which half was replaced, even in mid-vote, and goes on with the new one", async (t) => {
  const [first, second] = letters(3);
  const page = await visit(t, first.link);
  await type(page, second.code);
  await review(page, BALLOT);
  const { code } = await issuer("reissue 3", cluster.secondIssuer);
  await press(page, "Cast my ballot");
  await heading(page, "Your code has been replaced");
  await page.reload();
  await type(page, first.code);
  await type(page, second.code);
  await page.getByText("a new code for you, from Scrutineers.").waitFor();
  assert.equal(await standing(page), "This code no longer works");
  await inspect(page, "replaced");

  await press(page, "Enter another code");
  await type(page, first.code);
  await heading(page, "Enter your second code");
  await type(page, code);
  await review(page, BALLOT);
  await cast(page);
  await cluster.settle();
  const finder = await visit(t, first.link);
  await type(finder, second.link);
  await finder.getByText("The new code has already been used").waitFor();
});

test("a ballot that one issuer signed afresh is still the member's own", async (t) => {
  const [first, second] = letters(5);
  const page = await visit(t, first.link);
  await type(page, second.code);
  await review(page, BALLOT);
  const { signingSeed } = readCredential(second.link.replace(/.*#/, ""));
  await page.route("**/v1/submissions", async (route) => {
    const sent = route.request().postDataBuffer()!;
    const signed = signedDigest(cluster.round.id, sent.subarray(0, -128), 1);
    const body = Buffer.concat([sent.subarray(0, -64), signWithNonce(signingSeed, signed, 7n)]);
    assert.ok(!body.equals(sent));
    assert.ok((await fetch(route.request().url(), { method: "POST", body })).ok);
    await cluster.settle();
    await route.continue();
  });
  await cast(page);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

/** A valid Ed25519 signature that is not the usual one, as only the key's holder can make. */
function signWithNonce(seed: Uint8Array, message: Uint8Array, nonce: bigint): Uint8Array {
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(seed);
  const commitment = ed25519.Point.BASE.multiply(nonce).toBytes();
  const challenge = bytesToNumberLE(sha512(concat(commitment, pointBytes, message)));
  return concat(
    commitment,
    numberToBytesLE(ed25519.Point.Fn.create(nonce + challenge * scalar), 32),
  );
}

test("revoking and adding take both issuers", async (t) => {
  const [first, second] = letters(4);
  await issuer("revoke 4");
  const page = await visit(t, first.link);
  await type(page, second.code);
  await heading(page, "Annual ballot");
  await issuer("revoke 4", cluster.secondIssuer);
  await page.reload();
  await type(page, first.code);
  await type(page, second.code);
  await heading(page, "Your code has been revoked");
  await inspect(page, "revoked");

  assert.throws(() => cluster.secondIssuer("issuer add 99 --number 8"));
  const half = await issuer("add 99");
  const other = await issuer(`add 99 --number ${half.voter_number}`, cluster.secondIssuer);
  const late = await visit(t, half.link);
  await type(late, other.code);
  await review(late, BALLOT);
  await cast(late);
});

test("the public page counts the changes", async (t) => {
  await issuer("revoke 6");
  await issuer("revoke 6", cluster.secondIssuer);
  cluster.close();
  await cluster.reach(0, ({ mirror }) => mirror.state === "verified");
  const page = await visit(t, `${cluster.urls[0]}/`);
  await page.locator("#changes > summary").click();
  const text = (await page.locator("#changes").innerText()).replace(/\s+/g, " ");
  assert.match(text, /used: 2.*Secretariat 0.*Scrutineers 1.*added 1.*revoked 2/);
  // Eight on the roll, one added and two revoked.
  await page.getByText("Entitled: 7").waitFor();
  assert.match(cluster.parmix("result"), /Turnout 5 of 7 entitled members \(71\.4%\)/);
  await inspect(page, "public-changes");
});
