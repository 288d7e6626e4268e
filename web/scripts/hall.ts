// A meeting on ten real servers, in which every member has the same address.
//
//     npx tsx scripts/hall.ts MEMBERS VOTES [nginx]
//
// So that a few cores can play them all, the pages check no signature. The nodes listen on every interface.

import { fork, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { type Plugin, build } from "esbuild";
import { Cluster } from "../test/support/cluster.ts";
import type { Share } from "./hall-pages.ts";
import { WEB } from "./pages.ts";

const [members, votes] = [Number(process.argv[2]), Number(process.argv[3])];
const portOffset = process.argv[4] === "nginx" ? -9000 : 0;
const [SERVERS, PROCESSES, PATIENCE_MS] = [10, 4, 60_000];

const cluster = new Cluster();
let heard = new Map<string, number[]>();

/** Prints how often each thing happened and when, once every page has reached one of `ends`. */
async function report(step: string, fromMs: number, ...ends: string[]): Promise<void> {
  const ended = () => ends.flatMap((end) => heard.get(end) ?? []).length;
  while (ended() < members && Date.now() < fromMs + PATIENCE_MS) await pause(100);
  console.log(step);
  for (const [what, times] of heard) {
    times.sort((a, b) => a - b);
    const at = (share: number) => (times[Math.floor(share * (times.length - 1))]! - fromMs) / 1000;
    console.log(`  ${what}: ${times.length}, first ${at(0)} s, median ${at(0.5)}, last ${at(1)}`);
  }
  heard = new Map();
}

function configure(node: string): void {
  const file = cluster.path(`${node}/node.toml`);
  const text = readFileSync(file, "utf8").replace('http = "127.0.0.1', 'http = "0.0.0.0');
  const [before, after = ""] = text.split(/^\[port\]$/m);
  const proxies = portOffset ? '["127.0.0.3/32"]' : "[]";
  writeFileSync(file, `${before}\n[port]\nproxies = ${proxies}\n${after}`);
}

function openVotesAtOnce(): void {
  const [file, crowd] = [cluster.path("round.toml"), 'lowest_turnout = "70%"'];
  writeFileSync(file, readFileSync(file, "utf8").replace(/fewest_ballots.*/, crowd));
}

/** Runs deploy/nginx.conf, less its TLS. */
function startProxy(url: string): void {
  const { port } = new URL(url);
  const own = (name: string) => cluster.path(`nginx-${port}-${name}`);
  const site = readFileSync(join(WEB, "../deploy/nginx.conf"), "utf8")
    .replaceAll("127.0.0.1:8080", `127.0.0.2:${port}`)
    .replace(/^ *(ssl_|listen \[).*$/gm, "")
    .replace("443 ssl", `${Number(port) + portOffset}`)
    .replaceAll("/var/cache/", own(""));
  const head = `daemon off; master_process off; pid ${own("pid")};`;
  writeFileSync(
    own("conf"),
    `${head} events { worker_connections 16384; } http { proxy_bind 127.0.0.3; ${site} }`,
  );
  const proxy = spawn("nginx", ["-e", "stderr", "-c", own("conf")], { stdio: "inherit" });
  process.on("exit", () => proxy.kill());
}

const trusting: Plugin = {
  name: "trusting",
  setup: (bundler) =>
    bundler.onLoad({ filter: /crypto\/signature\.ts$/ }, ({ path }) => ({
      contents: readFileSync(path, "utf8").replace(/return ed25519\.verify.*/, "return true;"),
      loader: "ts",
    })),
};
const outfile = cluster.path("pages.cjs");
const entryPoints = [join(WEB, "scripts/hall-pages.ts")];
await build({ entryPoints, outfile, bundle: true, platform: "node", plugins: [trusting] });

const { parmix } = cluster;
cluster.parmix = (command, ...more) => {
  if (command === "propose") openVotesAtOnce();
  const said = parmix(command, ...more);
  if (command.startsWith("join")) configure(command.split(" ")[1]!);
  return said;
};
const servers = Array.from({ length: SERVERS }, (_, at) => `Body ${at + 1}`);
const plan = { servers, witnesses: [], tolerate: 3, members, isSeries: true };
await cluster.start({ ...plan, comments: "together" });
process.setMaxListeners(2 * SERVERS);
if (portOffset) cluster.urls.forEach(startProxy);

const register = readFileSync(cluster.path("register.json"), "utf8");
const all = Array.from({ length: members }, () => cluster.credential());
for (let part = 0; part < PROCESSES; part++) {
  const links = all.filter((_, at) => at % PROCESSES === part);
  const pages = fork(outfile, { execArgv: [] });
  pages.on("message", ([what, atMs]: [string, number]) => {
    if (!heard.get(what)?.push(atMs)) heard.set(what, [atMs]);
  });
  pages.send({ register, links, portOffset } satisfies Share);
}
await report("arrival", Date.now(), "waiting", "waiting unclear");
for (let number = 1; number <= votes; number++) {
  await pause(2_000);
  const calledMs = Date.now();
  cluster.chair("call", `Motion ${number}`);
  await report(`vote ${number}`, calledMs, "receipt", "refused");
  cluster.chair("close");
  await report(`result ${number}`, Date.now(), "result shown");
}
await cluster.stop();
process.exit();
