import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { runInThisContext } from "node:vm";
import { gzipSync } from "node:zlib";
import openapi from "../../../docs/openapi.json";
import { WEB, build } from "../../scripts/pages.ts";
import memberWords from "../../src/strings/member.en.json";
import words from "../../src/strings/public.en.json";

const MOST_COMPRESSED_BYTES = 100_000;

const read = (...path: string[]) => readFileSync(join(WEB, ...path), "utf8");

test("a build in another folder gives exactly the committed pages", (t) => {
  const elsewhere = mkdtempSync(join(tmpdir(), "parmix-web-"));
  t.after(() => rmSync(elsewhere, { recursive: true }));
  const libraries = ["node_modules/@noble", "node_modules/qr", "node_modules/lean-qr"];
  for (const part of ["src", "tsconfig.json", "package.json", ...libraries]) {
    cpSync(join(WEB, part), join(elsewhere, part), { recursive: true });
  }
  for (const [name, text] of Object.entries(build(elsewhere))) {
    assert.ok(text === read("dist", name), `dist/${name} is stale; run \`make web\``);
  }
});

test("each page is under 100 KB compressed, with all that it needs", () => {
  for (const name of ["ballot.html", "checker.html", "audit.html", "public.html"]) {
    assert.ok(gzipSync(read("dist", name)).length < MOST_COMPRESSED_BYTES, name);
  }
});

test("each of the members' strings is in some page", () => {
  const pages = Object.values(build()).join("");
  const listed = pages
    .match(/(?<=keys:")[^"]*/g)!
    .join("|")
    .split("|");
  const isIn = (key: string) => listed.includes(key);
  assert.deepEqual(
    Object.keys(memberWords).filter((key) => !isIn(key)),
    [],
  );
});

test("the libraries still load after the build has trimmed them", () => {
  for (const name of ["ballot.html", "checker.html"]) {
    const script = /<script type="module">([^]*?)<\/script>/.exec(read("dist", name))![1]!;
    assert.throws(() => runInThisContext(script), /(navigator|document) is not defined/, name);
  }
});

test("every build stores a draft's order under the same name", () => {
  assert.ok(build()["ballot.html"]!.includes("orderSeed:"));
});

test("the lock file names no registry", () => {
  assert.doesNotMatch(read("package-lock.json"), /"resolved"/);
});

test("the public page has words for every phase and every lie that a node can report", () => {
  const { Phase, Evidence } = openapi.components.schemas;
  const lies = Evidence.oneOf.map(({ properties }) => `lie.${properties.lie.enum[0]}`);
  for (const key of [...Phase.enum.map((phase) => `phase.${phase}`), ...lies]) {
    assert.ok(key in words, `add ${key} to src/strings/public.*.json`);
  }
});
