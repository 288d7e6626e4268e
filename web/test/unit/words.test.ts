import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { WEB } from "../../scripts/pages.ts";
import { merged } from "../../scripts/wordings.ts";
import { wordingOf } from "../../src/member/twins.ts";
import { splitLinks } from "../../src/ui/links.ts";
import { OF_VOTES } from "../support/member.ts";

const FILES = readdirSync(join(WEB, "src/strings")).filter((file) => file !== "languages.json");

/** Strings that are shown only if the round has questions. */
const WITH_QUESTIONS =
  /^(next\.stay|news\.live|left\.chair|audit\.(answers|result|receipt\.countedIn)|crowd\.(?!comment)|choose\.(one|upTo|ranked)|(comment|grid|secrecy)\.apart|secrecy\.together|(phase|mirror)\.answers|result\.(?!title|totals)|track\.|files\.(blt|later|answers))/;

const read = (file: string): Record<string, string> =>
  JSON.parse(readFileSync(join(WEB, "src/strings", file), "utf8"));

const placeholders = (text = "") => text.match(/\{\w+\}/g)?.sort();

test("every translation has the English strings, with their placeholders", () => {
  const shape = (file: string) =>
    Object.entries(read(file)).map(([key, text]) => [key, placeholders(text)]);
  for (const file of FILES) {
    assert.deepEqual(shape(file), shape(file.replace(/\w+\.json/, "en.json")), file);
    assert.doesNotMatch(
      Object.values(read(file)).join(),
      /\|/,
      "the build joins strings with that",
    );
  }
});

test("a round with no questions has no string that speaks of ballots or votes", () => {
  const faults = FILES.filter((file) => !file.includes("messages")).flatMap((file) => {
    const twin = file.replace(".", ".messages.");
    const [usual, instead] = [read(file), read(twin)];
    for (const [key, text] of Object.entries(instead)) {
      assert.ok(key in usual, `${twin} has ${key}, which nothing uses`);
      assert.deepEqual(placeholders(text), placeholders(usual[key]), `${twin}, ${key}`);
    }
    return Object.entries({ ...usual, ...instead })
      .filter(
        ([key, text]) => !WITH_QUESTIONS.test(key) && OF_VOTES.test(text.replace(/\{\w+\}/g, "")),
      )
      .map(([key]) => `give ${key} a wording about messages, in src/strings/${twin}`);
  });
  assert.deepEqual(faults, []);
});

test("each of the members' strings and its twin come out of a page as they went in", () => {
  for (const tag of ["en", "fr"]) {
    const twins = read(`member.messages.${tag}.json`);
    for (const [key, usual] of Object.entries(read(`member.${tag}.json`))) {
      const both = merged(usual, twins[key]);
      assert.deepEqual([wordingOf(both, false), wordingOf(both, true)], [usual, twins[key] ?? ""]);
    }
  }
});

const links = (text: string) => splitLinks(text).flatMap(({ href }) => href ?? []);

test("an https or email address becomes a link, without the punctuation around it", () => {
  const text =
    "See https://a.example/b_c?d=1#e. Or (https://b.example), or\nwrite to x+y@c.example!";
  const found = ["https://a.example/b_c?d=1#e", "https://b.example", "mailto:x+y@c.example"];
  assert.deepEqual(links(text), found);
  const pieces = splitLinks(text).map((piece) => piece.text);
  assert.equal(pieces.join(""), text);
});

test("nothing becomes a link that could run, or that leads elsewhere than it seems to", () => {
  for (const text of [
    "javascript:alert(1)",
    "javascript://https://a.example/%0aalert(1)",
    "data:text/html,x",
    "http://a.example",
    "//a.example",
    "https://union.example@evil.example",
    "https://union.example:pass@evil.example/",
    "https://union.example\\@evil.example",
    "https://uniоn.example",
    "x@a.example?bcc=y@evil.example",
  ]) {
    assert.deepEqual(links(`See ${text} now`), [], text);
  }
});
