// Some of the pages of `hall.ts`. Each runs the ballot page's own network code, on connections of its own.

import { Agent, request } from "node:http";
import { setTimeout as pause } from "node:timers/promises";
import { equalBytes } from "../src/crypto/bytes.ts";
import type { PublicKey } from "../src/crypto/encryption.ts";
import { RegisterServers } from "../src/net/register.ts";
import { Servers } from "../src/net/servers.ts";
import { TIMING } from "../src/net/timing.ts";
import { Watch } from "../src/net/watch.ts";
import type { Status } from "../src/protocol/api.ts";
import { type Credential, readCredential } from "../src/protocol/credential.ts";
import { blankBallot } from "../src/protocol/form.ts";
import { type Register, readRegister } from "../src/protocol/register.ts";
import { newsFrom, newsIn } from "../src/protocol/reports.ts";
import { SealedBallot } from "../src/protocol/sealed.ts";

export interface Share {
  register: string;
  links: string[];
  /** Added to each node's port, to reach its proxy. */
  portOffset: number;
}

const [ARRIVING_MS, CHOOSING_MS] = [8_000, 10_000];

/** With tables, which make encryption several times quicker. */
let sharedKey: PublicKey | undefined;
const agent = new Agent({ keepAlive: true, maxSockets: 6 });
const tell = (what: string) => process.send!([what, Date.now()], () => {});

function fetchFromHall(portOffset: number, address: string, init: RequestInit) {
  const url = new URL(address);
  url.port = `${Number(url.port) + portOffset}`;
  const what = url.pathname.split("/v1/")[1]!.split("/")[0];
  const options = { ...init, agent };
  return new Promise((answered, failed) => {
    const asked = request(url, options as object, (answer) => {
      const status = answer.statusCode!;
      if (status >= 500) tell(`${status} to ${what}`);
      const headers = { get: (name: string) => answer.headers[name] };
      const parts: Buffer[] = [];
      const body = { getReader: () => ({ read: async () => ({ value: parts.shift() }) }) };
      answer.on("data", (part) => parts.push(part)).on("error", failed);
      answer.on("end", () => answered({ status, headers, body }));
    });
    asked.on("error", (error) => {
      if (error.name === "AbortError") return failed(error);
      // A server may close an idle connection just as it is used. A browser then tries again by itself.
      if (asked.reusedSocket) return answered(fetchFromHall(portOffset, address, init));
      tell(`reset of ${what}`);
      failed(error);
    });
    asked.end(init.body as Uint8Array | undefined);
  });
}

async function vote(servers: Servers, credential: Credential): Promise<void> {
  const [{ round }, { member }] = [servers, credential];
  let [key] = await Promise.all([servers.key(), servers.lookUp(member, "quick")]);
  while (!key) key = await servers.key();
  tell("ballot shown");
  if (!sharedKey || !equalBytes(sharedKey.digest, key.digest)) {
    sharedKey = key;
    for (const point of key.points) point.precompute(8);
  }
  key = sharedKey;
  await pause(Math.random() * CHOOSING_MS);
  const sealed = new SealedBallot(round, key, credential, blankBallot(round.manifest.form, 0));
  void servers.lookUp(member, "keep");
  await pause(2_000);
  tell((await servers.submit(sealed.cast())).kind);
}

/** As `newsCard` does. */
async function readResult(servers: Servers): Promise<unknown> {
  for (let pauseMs = 2_000; ; pauseMs *= 2) {
    const { said } = await servers.survey("/v1/overview", (it: Status) => newsFrom(it).join());
    const news = newsIn(servers.round, said);
    const isOut = news === "published" || news === "verified";
    const summary =
      isOut && (await servers.survey("/v1/summary", JSON.stringify, TIMING.timeoutMs));
    if (summary && summary.agreed) return tell("result shown");
    tell("result unclear");
    await pause(pauseMs * (1 + Math.random()));
  }
}

function open(register: Register, link: string): void {
  const credential = readCredential(link);
  const { member } = credential;
  // Each page has its own name for the nodes, so that it shares no connection. All call from 127.0.0.1.
  const own = (url: string) => url.replace("127.0.0.1", `127.1.${member >> 8}.${member % 256}`);
  const all = new RegisterServers({ ...register, urls: register.urls.map(own) }, member);
  let [stage, shown]: [number, Servers?] = [-1];
  const update = async () => {
    const { latest } = watch;
    if (latest.stage !== stage) {
      [stage, shown] = [latest.stage, undefined];
      if (!latest.round) return void tell((await all.agenda()) ? "waiting" : "waiting unclear");
      const round = (await all.round(latest.round, undefined, watch.first))!;
      for (const server of round.manifest.servers) server.url = own(server.url);
      const servers = (shown = new Servers(round, member, TIMING, watch.first));
      servers.onDecided = () => void readResult(servers);
      void vote(servers, credential);
    }
    shown?.hear(latest.closeMs, watch.isDecided);
  };
  const watch = new Watch(all, () => void update());
  watch.start();
}

process.on("disconnect", () => process.exit());
process.once("message", ({ register, links, portOffset }: Share) => {
  Object.assign(globalThis, { fetch: fetchFromHall.bind(undefined, portOffset) });
  const read = readRegister(new TextEncoder().encode(register));
  for (const link of links) setTimeout(open, Math.random() * ARRIVING_MS, read, link);
});
