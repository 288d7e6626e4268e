// Each page is one file that holds its own script and style, so one hash names all that it does.

import { createHash } from "node:crypto";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { type BuildOptions, buildSync } from "esbuild";
import { minify_sync } from "terser";
import LANGUAGES from "../src/strings/languages.json";
import { merged } from "./wordings.ts";

export const WEB = fileURLToPath(new URL("..", import.meta.url));

/** `parmix invite` fills in each `%NAME%` of the pages for members. */
const FOR_MEMBERS = {
  style: "src/ballot/style.css",
  connect: "%SERVERS%",
  head: `<meta name="parmix-round" content="%ROUND%">
<meta name="parmix-manifest" content='%MANIFEST%'>
<meta name="parmix-register" content='%REGISTER%'>
<meta name="parmix-key" content="%KEY%">
<meta name="parmix-audit-url" content="%AUDIT%">
<meta name="parmix-translations" content="%TRANSLATIONS%">
<!-- It includes @noble/curves, @noble/hashes and qr (MIT, Paul Miller), and lean-qr (MIT, David Evans). -->
`,
};

const PAGES = {
  ballot: FOR_MEMBERS,
  checker: { ...FOR_MEMBERS, style: "src/checker/style.css" },
  audit: {
    style: "src/audit/style.css",
    connect: "%NODES%",
    head: `${FOR_MEMBERS.head}<meta name="parmix-verifier" content="%VERIFIER%">
<!-- That includes wasi-libc (MIT), and the crates that parmix's own notices list. -->\n`,
  },
  public: { style: "src/public/style.css", connect: "'self'", head: "" },
  console: { style: "src/console/style.css", connect: "'self'", head: "" },
};

type Name = keyof typeof PAGES;

const sha256 = (text: string) => createHash("sha256").update(text);

/** The content of `dist/`, by file name. */
export function build(root = WEB): Record<string, string> {
  const names = Object.keys(PAGES) as Name[];
  return Object.fromEntries(names.map((name) => [`${name}.html`, page(root, name)]));
}

/** The script is in the head, so that it survives in a copy that a browser saves while it runs. */
function page(root: string, name: Name): string {
  const script = scriptOf(root, name);
  const style = bundle(root, PAGES[name].style);
  const hasWorkers = name === "audit";
  const policy = [
    "default-src 'none'",
    `script-src 'sha256-${sha256(script).digest("base64")}'${hasWorkers ? " 'wasm-unsafe-eval'" : ""}`,
    ...(hasWorkers ? ["worker-src blob:"] : []),
    `style-src 'sha256-${sha256(style).digest("base64")}'`,
    `connect-src ${PAGES[name].connect}`,
    "img-src data:",
    "base-uri 'none'",
    "form-action 'none'",
    "require-trusted-types-for 'script'",
    `trusted-types ${hasWorkers ? "worker" : "'none'"}`,
  ];
  return `<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="${policy.join("; ")}">
<meta name="referrer" content="no-referrer">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>parmix</title>
<link rel="icon" href="data:,">
<!-- parmix, under MIT OR Apache-2.0. -->
${PAGES[name].head}<style>${style}</style>
<script type="module">${script}</script>
</head>
<body>
<main class="column">
<h1>parmix</h1>
<p>This page needs JavaScript, and a recent browser.</p>
<p lang="fr">Cette page nécessite JavaScript et un navigateur récent.</p>
</main>
</body>
</html>
`;
}

/** The pages for members share their words, and each carries only those that its code can name. */
function scriptOf(root: string, name: Name): string {
  const entry = `src/${name}/main.ts`;
  const code = bundle(root, entry, { MEMBER_WORDS: "{}" });
  const read = (file: string): Record<string, string> =>
    JSON.parse(readFileSync(join(root, `src/strings/${file}.json`), "utf8"));
  const keys = Object.keys(read(`member.${LANGUAGES[0]}`)).filter((key) => canName(code, key));
  // A page compresses best if each language's words are together.
  const texts = LANGUAGES.map((tag) => {
    const [usual, twins] = [read(`member.${tag}`), read(`member.messages.${tag}`)];
    return keys.map((key) => merged(usual[key]!, twins[key])).join("|");
  });
  const words = { keys: keys.join("|"), texts };
  const worker = name === "audit" ? bundle(root, "src/audit/worker.ts") : "";
  const define = { MEMBER_WORDS: JSON.stringify(words), WORKER_SCRIPT: JSON.stringify(worker) };
  if (name === "audit") return bundle(root, entry, define);
  // The audit page shares such names with its workers, and reports its errors. No other page does either.
  // These have strings and forms of their own, whose keys are properties.
  if (name === "public" || name === "console")
    return withoutErrorTexts(bundle(root, entry, define));
  const mangleProps = new RegExp(`^(${privateNames(bundle(root, entry, define)).join("|")})$`);
  // A field that is declared with no value would keep its long name.
  const tsconfigRaw = { compilerOptions: { useDefineForClassFields: false } };
  const script = withoutErrorTexts(bundle(root, entry, {}, { mangleProps, tsconfigRaw }));
  const short = shortened(
    withNumberedKeys(withoutEnsuredTexts(root, withoutSquareRoots(script)), keys),
  );
  // In the middle of the code, the words would put its first half out of gzip's reach.
  const last = `function words(){return{keys:"${words.keys}",texts:${JSON.stringify(texts)}}}`;
  return `${short.replace("MEMBER_WORDS", "words()")};${last}`;
}

/** Terser drops what is left of errors' messages, and picks names that compress better than esbuild's. */
function shortened(code: string): string {
  const unused = code.replace(/new (Type|Range)?Error\((?!\))/g, "$&0&&");
  // Nothing in the pages reads a function's `length`, or uses a plain one as a class.
  const compress = { passes: 3, lhs_constants: false, keep_fargs: false, unsafe_arrows: true };
  const short = minify_sync(unused, { module: true, ecma: 2020, compress }).code!;
  // Nor does anything ask for an error's kind.
  return short
    .replace(/new (Type|Range)?Error\(0\)/g, "Error()")
    .replace(/\bBigInt\((\d+)\)/g, "$1n");
}

/** A tab keeps these across a reload, which may bring another build. */
const STORED_NAMES = ["orderSeed"];
/** The commonest other names of the pages and their libraries. No API has them, and no string spells one. */
const OWN_NAMES =
  `credential knowledge timing unfinished withdrawals clock agreed plan latest agenda known
  statuses survey stopped failed gist manner hear follow poll judge prove notices reach leave learn u16 u32 u64
  ORDER BYTES pos outputLen blockLen padOffset destroyed buffer32 fromAffine negate compress _cloneInto`.split(
    /\s+/,
  );
const CAMEL_CASE = /\b[a-z]+[A-Z]\w*/g;

/** The names of the language and the browser, from the compiler's declarations. The API's have no capitals. */
function platformNames(): string[] {
  const compiler = `@typescript/typescript-${process.platform}-${process.arch}`;
  const folder = join(WEB, "node_modules", compiler, "lib");
  const files = readdirSync(folder).filter((file) => file.endsWith(".d.ts"));
  return files.flatMap((file) => readFileSync(join(folder, file), "utf8").match(CAMEL_CASE) ?? []);
}

/** The properties that can be shortened: nothing outside the page knows them, and no string in it spells them. */
function privateNames(code: string): string[] {
  const spelt = code.match(/(?<=["'`])[\w.|-]+(?=["'`])|(?<=\{)\w+(?=\})/g) ?? [];
  const kept = new Set([
    ...STORED_NAMES,
    ...platformNames(),
    ...spelt.flatMap((text) => text.split(/\W/)),
  ]);
  return [...new Set(code.match(CAMEL_CASE))].filter((name) => !kept.has(name)).concat(OWN_NAMES);
}

/** Names each string by its place in `keys`, which `member/text.ts` takes too, so that a page spells no key twice. */
const withNumberedKeys = (code: string, keys: string[]) =>
  code.replace(/(?<=[(?:])"(\w+\.[\w.]+)"(?=[,):])/g, (literal, key: string) =>
    keys.includes(key) ? String(keys.indexOf(key)) : literal,
  );

/** Empties the literal with which an error's message begins. Those are mostly the libraries', and no member sees one. */
const withoutErrorTexts = (code: string) =>
  code.replace(/(?<=new (Type|Range)?Error\()("[^"\\]*"|'[^'\\]*'|`[^`\\]*`)(?=[)+])/g, '""');

/**
 * Empties the library's square root for any field, which takes four algorithms with it. Only a curve that has no root
 * of its own would call it, and Curve25519 has one. The library checks that the method is there.
 */
const withoutSquareRoots = (code: string) =>
  code.replace(
    /\bsqrt\([\w$]+\)\{let [\w$]+=[\w$]+\.get\(this\);[^{}]*\}/,
    "sqrt(){throw Error()}",
  );

/** Drops the sentences that our own code gives to `ensure`, likewise. */
function withoutEnsuredTexts(root: string, code: string): string {
  const files = readdirSync(join(root, "src"), { recursive: true, encoding: "utf8" });
  const sources = files
    .filter((file) => file.endsWith(".ts"))
    .map((file) => readFileSync(join(root, "src", file), "utf8"));
  const calls = sources.join("").matchAll(/\bensure\([^;]*?("[^"\n]* [^"\n]*"),?\s*\);/g);
  return [...calls].reduce((rest, [, text]) => rest.replaceAll(`,${text})`, ")"), code);
}

/** Whether the code has the key itself, or a template such as `group.${name}` or `${group}.name`. */
function canName(code: string, key: string): boolean {
  const [group, ...rest] = key.split(".");
  const beginnings = code.match(/(?<=`)\w+\.[\w.]*(?=\$\{)/g) ?? [];
  if (code.includes(`"${key}"`) || beginnings.some((start) => key.startsWith(start))) return true;
  const endings: string[] = code.match(/(?<=`\$\{[\w$]+\}\.)[\w.]+(?=`)/g) ?? [];
  return code.includes(`"${group}"`) && endings.includes(rest.join("."));
}

function bundle(root: string, entry: string, define = {}, more: BuildOptions = {}): string {
  const { outputFiles } = buildSync({
    ...more,
    absWorkingDir: root,
    entryPoints: [entry],
    define,
    bundle: true,
    minify: true,
    write: false,
    charset: "utf8",
    legalComments: "none",
    target: ["chrome103", "firefox100", "safari16"],
  });
  return outputFiles.map((file) => file.text).join("");
}
