// TypeScript's agreement with `vectors/`, for every part of the specification that the pages use.

import assert from "node:assert/strict";
import { test } from "node:test";
import ballots from "../../../vectors/ballots.json";
import localBallots from "../../../vectors/local-ballots.json";
import board from "../../../vectors/board.json";
import changes from "../../../vectors/changes.json";
import encoding from "../../../vectors/encoding.json";
import presences from "../../../vectors/presence.json";
import played from "../../../vectors/round.json";
import signatures from "../../../vectors/signatures.json";
import submissions from "../../../vectors/submissions.json";
import { attempt, fromHex, toHex, utf8 } from "../../src/crypto/bytes.ts";
import { check, encrypt, open, readKey } from "../../src/crypto/encryption.ts";
import {
  decodePiece,
  drawScalar,
  encodePiece,
  readPoint,
  scalars,
} from "../../src/crypto/group.ts";
import { hash, xof } from "../../src/crypto/hash.ts";
import { publicKey, sign, verify } from "../../src/crypto/signature.ts";
import type { Form } from "../../src/protocol/api.ts";
import { codeLetters, linkOfCode, readCredential } from "../../src/protocol/credential.ts";
import { constituencyOf, decode, encode, width } from "../../src/protocol/form.ts";
import { checkInclusion, checkKey, checkReceipt } from "../../src/protocol/receipt.ts";
import { noticeDigest } from "../../src/protocol/notices.ts";
import { presenceDigest, signPresence } from "../../src/protocol/presence.ts";
import { checkRefusal } from "../../src/protocol/refusal.ts";
import { readRound } from "../../src/protocol/round.ts";
import { readSubmission, signSubmission } from "../../src/protocol/submission.ts";

test("the hash, its stream and its scalars are those of the vectors", () => {
  const { stream } = encoding;
  const input = fromHex(stream.input);
  assert.equal(toHex(hash(input)), stream.hash);
  assert.equal(toHex(xof(stream.tag, stream.xof.length / 2, input)), stream.xof);
  assert.equal(toHex(scalars.toBytes(drawScalar(stream.tag, input))), stream.scalars[0]);
});

test("exactly the canonical points decode", () => {
  for (const { bytes, valid, name } of encoding.points) {
    assert.equal(attempt(() => readPoint(fromHex(bytes))) !== undefined, valid, name);
  }
});

test("pieces encode to their points, and back", () => {
  for (const { piece, point } of encoding.pieces) {
    assert.equal(toHex(encodePiece(fromHex(piece)).toBytes()), point);
    assert.equal(toHex(decodePiece(readPoint(fromHex(point)))), piece);
  }
});

test("signing reproduces", () => {
  for (const { seed, key, message, signature } of signatures.signing) {
    assert.equal(toHex(publicKey(fromHex(seed))), key);
    assert.equal(toHex(sign(fromHex(seed), fromHex(message))), signature);
  }
});

test("signatures are judged by ZIP-215, low-order and non-canonical points included", () => {
  assert.ok(signatures.cases.length > 196);
  for (const { key, message, signature, valid, name } of signatures.cases) {
    assert.equal(verify(fromHex(key), fromHex(message), fromHex(signature)), valid, name);
  }
});

for (const { round, key, member, valid, invalid, not_least } of submissions) {
  const context = { round: fromHex(round), key: readKey(fromHex(key)), member };
  const width = context.key.points.length;

  test(`ciphertexts of width ${width} reproduce from their seeds, and open only with r`, () => {
    for (const { plaintext, seed, bytes, r } of valid) {
      const encrypted = encrypt(context, fromHex(plaintext), fromHex(seed));
      assert.deepEqual([toHex(encrypted.body), toHex(encrypted.r)], [bytes, r]);
      assert.equal(toHex(open(context, encrypted)), plaintext);
      assert.throws(() => open(context, { ...encrypted, r: scalars.toBytes(7n) }));
    }
  });

  test(`a ciphertext of width ${width} does not open if any of its points is not least`, () => {
    assert.equal(not_least.length, width);
    for (const { bytes, r } of not_least) {
      const encrypted = { body: fromHex(bytes), r: fromHex(r) };
      check(context, encrypted.body);
      assert.throws(() => open(context, encrypted), { message: "point" });
    }
  });

  test(`forged ciphertexts of width ${width} fail with the error that is named`, () => {
    for (const { bytes, error, name } of invalid) {
      assert.throws(() => check(context, fromHex(bytes)), { message: error }, name);
    }
  });
}

test("exactly the valid inclusion proofs hold", () => {
  const committee = {
    id: fromHex(board.round),
    board: fromHex(board.round),
    keys: board.keys.map(fromHex),
    quorum: 3,
  };
  for (const { entry, inclusion, valid, about } of board.inclusions) {
    const proven = attempt(() => checkInclusion(committee, fromHex(entry), fromHex(inclusion)));
    assert.equal(proven !== undefined, valid, about);
  }
});

test("ballots encode to their plaintexts and back, and the spoiled ones are no ballots", () => {
  for (const vector of ballots) {
    const form = vector.form as Form;
    assert.equal(width(form), vector.width);
    for (const { ballot, plaintext } of vector.valid) {
      assert.equal(toHex(encode(form, ballot)), plaintext);
      assert.deepEqual(decode(form, fromHex(plaintext)), ballot);
    }
    for (const { name, plaintext } of vector.spoiled) {
      assert.equal(decode(form, fromHex(plaintext)), undefined, name);
    }
  }
});

test("a ballot with local answers is encoded for its member's constituency", () => {
  for (const vector of localBallots) {
    const { manifest, width } = readRound(new TextEncoder().encode(vector.manifest));
    assert.equal(width, vector.width);
    for (const { member, constituency, ballot, plaintext } of vector.valid) {
      assert.equal(constituencyOf(manifest, member), constituency);
      assert.equal(toHex(encode(manifest.form, ballot, constituency)), plaintext);
      assert.deepEqual(decode(manifest.form, fromHex(plaintext), constituency), ballot);
    }
  }
});

test("a member's part in a round reproduces, from the manifest to the receipt", () => {
  const round = readRound(utf8(played.manifest), fromHex(played.round));
  const key = checkKey(round, fromHex(played.key_receipt));
  const member = { round: round.id, member: played.member };
  const plaintext = encode(round.manifest.form, played.ballot);
  const { body } = encrypt({ ...member, key }, plaintext, fromHex(played.encryption_seed));
  const submission = signSubmission(
    { ...member, issuer: 0, version: 0, signingSeed: fromHex(played.signing_seed) },
    body,
  );
  assert.equal(toHex(submission), played.submission);
  assert.deepEqual(checkReceipt(round, fromHex(played.receipt)).entry, submission);
  const notice = played.give_up;
  const digest = noticeDigest(round, notice.server, notice.body);
  assert.ok(verify(round.keys[notice.server]!, digest, fromHex(notice.signature)));
  for (const refusal of played.refusals) {
    const { reason } = checkRefusal(round, submission, utf8(JSON.stringify(refusal)));
    assert.equal(reason, refusal.body.reason);
  }
  assert.throws(() => checkReceipt(round, fromHex(played.key_receipt)));
  assert.throws(() => checkKey(round, fromHex(played.receipt)));
});

test("two halves sign a submission as the vectors say", () => {
  const round = readRound(utf8(changes.manifest), fromHex(changes.round));
  const { member, body } = readSubmission(round, fromHex(changes.submission));
  const [first, second] = changes.signing_seeds.map((seed, issuer) => {
    const version = changes.versions[issuer]!;
    return { round: round.id, member, issuer, version, signingSeed: fromHex(seed) };
  });
  assert.equal(toHex(signSubmission({ ...first!, second }, body)), changes.submission);
});

const CREDENTIAL = "AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAQAAg3R3ZWx2ZSBieXRlc0khTVs1";
const CODE = "080G-0043-EHVP-AV3P-CMG6-4YBM-CNSM-J8AD";

test("the specification's credential gives its key", () => {
  const { round, member, issuer, version, signingSeed } = readCredential(CREDENTIAL);
  assert.deepEqual([toHex(round), member, issuer, version], ["02".repeat(32), 258, 1, 3]);
  assert.equal(
    toHex(publicKey(signingSeed)),
    "623998160c3c1ac6b0ad1909b4f788e4158843aa652fa1a64e7751529055c10a",
  );
});

test("a typed code forgives case, spaces and look-alikes, but no slip and no other round", () => {
  const { round } = readCredential(CREDENTIAL);
  const typed = CODE.toLowerCase().replaceAll("-", " ").replaceAll("0", "o");
  for (const it of [CODE, typed]) assert.equal(linkOfCode(round, it), CREDENTIAL);
  assert.equal(codeLetters("iI–lL oO"), "111100");
  assert.equal(codeLetters("٠٩-۴ ७ ๕"), "09475");
  for (const [place, letter] of [...CODE].entries()) {
    const slipped = CODE.slice(0, place) + (letter === "X" ? "Y" : "X") + CODE.slice(place + 1);
    assert.throws(() => linkOfCode(round, slipped));
  }
  assert.throws(() => linkOfCode(new Uint8Array(32), CODE));
});

test("a credential that is mistyped, cut or extended is noticed", () => {
  for (const [place, letter] of [...CREDENTIAL].entries()) {
    const [before, after] = [CREDENTIAL.slice(0, place), CREDENTIAL.slice(place + 1)];
    assert.throws(() => readCredential(before + (letter === "x" ? "y" : "x") + after));
    assert.throws(() => readCredential(before));
  }
  assert.throws(() => readCredential(`${CREDENTIAL}AAAA`));
});

test("a presence has the layout of the vectors, and its halves sign what theirs do", () => {
  for (const { round, member, keys, at_ms, ...said } of presences) {
    const id = fromHex(round);
    const seeds = keys.map((key) => hash(fromHex(key)));
    const [first, second] = seeds.map((signingSeed, issuer) => ({
      round: id,
      member,
      issuer,
      version: 0,
      signingSeed,
    }));
    for (const attendance of ["here", "left"] as const) {
      const own = signPresence({ ...first!, ...(second && { second }) }, at_ms, attendance);
      const theirs = fromHex(said[attendance]);
      const unsigned = theirs.subarray(0, -64 * keys.length);
      const digest = presenceDigest(id, unsigned);
      const signatures = seeds.map((seed) => toHex(sign(seed, digest)));
      assert.equal(toHex(own), toHex(unsigned) + signatures.join(""));
      for (const [half, key] of keys.entries()) {
        const signature = theirs.subarray(unsigned.length + 64 * half).subarray(0, 64);
        assert.ok(verify(fromHex(key), digest, signature));
      }
    }
  }
});
