// Real nodes, set up with the commands that an organiser and the operators would run.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import {
  copyFileSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { WEB } from "../../scripts/pages.ts";
import {
  type Form,
  type Question,
  type RegisterStatus,
  type Status,
  isRanked,
  mostChoices,
} from "../../src/protocol/api.ts";
import { type Register, readRegister } from "../../src/protocol/register.ts";
import { type Round, readRound } from "../../src/protocol/round.ts";
import { reservePorts } from "./ports.ts";
import { FORM } from "./pretend.ts";

export const PROGRAMS = resolve(WEB, "..", process.env.CARGO_TARGET_DIR ?? "target", "debug");
const HOUR_MS = 3_600_000;
const [LATE_OPENING_HOURS, WINDOW_HOURS] = [1, 2];

/** Only so that a broken test ends. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);

export interface Plan {
  servers: string[];
  witnesses: string[];
  tolerate: number;
  /** How many there are, or the text of members.csv. */
  members: number | string;
  comments: Form["comments"];
  /** The second issuer works in the folder `second`. */
  twoIssuers?: boolean;
  /** Voting opens only when the test calls `open`. */
  opensLater?: boolean;
  /** As in round.toml. It is off by default, since to the nodes a move of their clocks is an outage. */
  autoExtend?: string;
  /** As in round.toml. */
  closingPeriod?: string;
  /** As in round.toml. So small a round then names its batches, or it would have only one. */
  earlySeal?: string;
  /** With several batches, every server that is up has shuffles to make, whatever speed it states. */
  batches?: number;
  /** What each dishonest server does, by its number. */
  lies?: Record<number, string>;
  /** The end of round.toml, from the title on, in place of the usual questions. */
  wording?: string;
  /** The pages are built before there is a key, and so must fetch it. */
  keylessPages?: boolean;
  /** A meeting, whose chair calls the votes. There is then no `round`, and `urls` are the register's. */
  isSeries?: boolean;
  /** The nodes serve TLS, with a certificate that only `parmix` is told to trust. */
  tls?: boolean;
}

export async function until<T>(what: string, found: () => Promise<T | false | undefined>) {
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await pause(50)) {
    const value = await found();
    if (value) return value;
  }
  throw new Error(`gave up waiting until ${what}`);
}

export class Cluster {
  readonly dir = mkdtempSync(join(tmpdir(), "parmix-web-"));
  /** The round's address on each node. */
  urls: string[] = [];
  readonly #running = new Map<number, ChildProcess>();
  register!: Register;
  round!: Round;
  ballotUrl!: string;
  checkerUrl!: string;
  #credentials!: string[];

  /** Returns once every node has the key and, unless the plan says later, takes submissions. */
  async start(plan: Plan): Promise<void> {
    process.on("exit", () => this.#running.forEach((child) => child.kill("SIGKILL")));
    const names = [...plan.servers, ...plan.witnesses];
    const tls = plan.tls ? this.#certify() : [];
    const origins = [];
    for (const [node, name] of names.entries()) {
      const port = await reservePorts(3);
      const url = `${plan.tls ? "https" : "http"}://127.0.0.1:${port + 2}`;
      origins.push(url);
      const role = ["--name", name, ...(node < plan.servers.length ? [] : ["--witness"])];
      this.parmix(`init ${node} --host 127.0.0.1 --port ${port} --url ${url}`, ...role, ...tls);
    }
    writeFileSync(this.path("federation.toml"), federationFile(plan));
    const { federation } = JSON.parse(this.parmix("federation federation.toml --json"));
    this.moveClocks(0);
    for (const node of names.keys()) {
      this.parmix(`join ${node} --federation federation/federation.json --id ${federation}`);
      this.#serve(node, plan.lies?.[node]);
    }
    this.ballotUrl = await this.#host("pages/ballot.html");
    this.checkerUrl = await this.#host("pages/checker.html");
    if (typeof plan.members === "string") writeFileSync(this.path("members.csv"), plan.members);
    writeFileSync(this.path("round.toml"), planFile(plan, this.ballotUrl, this.checkerUrl));
    for (const url of origins) {
      await until("a node listens", () => fetch(`${url}/healthz`).catch(() => undefined));
    }
    if (plan.twoIssuers) {
      this.parmix("propose");
      mkdirSync(this.path("second"));
      this.#hand(["round.toml", "for-second-issuer.secret"], ".", "second");
      writeFileSync(this.path("second/members.csv"), listOf(plan.members));
      this.secondIssuer("issuer second");
      this.#hand(["roll.bin", "roll.json"], "second", ".");
    }
    this.parmix("propose");
    if (plan.keylessPages) this.parmix("invite --unapproved");
    this.register = readRegister(readFileSync(this.path("register.json")));
    if (plan.isSeries) await this.#approveSeries();
    else await this.#approveRound(plan);
    if (!plan.keylessPages) this.parmix("invite");
    if (plan.twoIssuers) {
      this.#hand(["manifest.json", "register.json"], ".", "second");
      this.secondIssuer("invite");
    }
    const letters = readFileSync(this.path("letters/credentials.csv"), "utf8");
    this.#credentials = letters.match(/(?<=#)[\w-]+/g)!;
  }

  async #approveRound(plan: Plan): Promise<void> {
    this.round = readRound(readFileSync(this.path("manifest.json")));

    const { servers, witnesses } = this.round.manifest;
    this.urls = [...servers, ...witnesses].map(({ url }) => url);
    for (const node of this.#running.keys()) this.parmix(`approve ${node}`);
    await this.#allReach(({ phase }) => phase === (plan.opensLater ? "ready" : "intake"));
  }

  async #approveSeries(): Promise<void> {
    this.urls = this.register.urls;
    for (const node of this.#running.keys()) this.parmix(`approve ${node}`);
    for (const url of this.urls) {
      await until("the series takes calls", async () => {
        const status: Partial<RegisterStatus> = await (await fetch(`${url}/v1/status`)).json();
        return status.series?.[0]?.next_call === 1 && status.prekeys?.length === this.urls.length;
      });
    }
  }

  #hand(files: string[], from: string, to: string): void {
    for (const file of files) copyFileSync(this.path(join(from, file)), this.path(join(to, file)));
  }

  /** Makes one certificate for all nodes, and returns the options that give it to one. */
  #certify(): string[] {
    const [key, certificate] = [this.path("tls.key"), this.path("tls.pem")];
    const request = "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=node";
    const names = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE";
    const files = ["-keyout", key, "-out", certificate];
    execFileSync("openssl", [...`${request} ${names}`.split(" "), ...files], { stdio: "pipe" });
    // Each test file has a process of its own. This version of Node.js takes no new root once it runs.
    Object.assign(process.env, { SSL_CERT_FILE: certificate, NODE_TLS_REJECT_UNAUTHORIZED: "0" });
    return ["--tls-certificate", certificate, "--tls-key", key];
  }

  /** Those of the nodes, and of the two pages' hosts. */
  get origins(): string[] {
    return [...this.urls, this.ballotUrl, this.checkerUrl].map((url) => new URL(url).origin);
  }

  path = (name: string) => join(this.dir, name);

  /** Runs a command in the cluster's folder, and fails if it does. */
  parmix = (command: string, ...more: string[]) => run(this.dir, [...command.split(" "), ...more]);

  secondIssuer = (command: string) => run(this.path("second"), command.split(" "));

  chair = (...words: string[]) => run(this.path("chair"), ["chair", ...words]);

  /** The id of the member who was sent this link. */
  idOf(link: string): string {
    const letters = readFileSync(this.path("letters/credentials.csv"), "utf8");
    const [heads, ...rows] = letters
      .replace(/["\r\ufeff]/g, "")
      .split("\n")
      .map((row) => row.split(","));
    return rows.find((row) => row.includes(link))![heads!.indexOf("id")]!;
  }

  /** A credential that no test has had yet. */
  credential(suits: (text: string) => boolean = () => true): string {
    const place = this.#credentials.findIndex(suits);
    if (place < 0) throw new Error("the roll is used up");
    return this.#credentials.splice(place, 1)[0]!;
  }

  link = (credential = this.credential()) => `${this.ballotUrl}#${credential}`;

  /** The node's status, once it is as `wanted`. */
  reach(node: number, wanted: (status: Status) => boolean): Promise<Status> {
    return until(`node ${node} has ${wanted}`, async () => {
      const response = await fetch(`${this.urls[node]}/v1/status`).catch(() => undefined);
      const status: Status | undefined = await response?.json();
      return status?.ready && wanted(status) && status;
    });
  }

  /** Returns once the node says that the board has stopped, for want of so many nodes. */
  async stalled(node: number, missing: number): Promise<void> {
    await until(`node ${node} is stalled`, async () => {
      const status: Status = await (await fetch(`${this.urls[node]}/v1/status`)).json();
      return status.stalled?.nodes.length === missing;
    });
  }

  /** Returns once every node has every block that any of them has now. */
  async settle(): Promise<void> {
    const statuses = await Promise.all(
      [...this.#running.keys()].map((node) => this.reach(node, () => true)),
    );
    await this.#allReach(({ height }) => statuses.every((earlier) => height >= earlier.height));
  }

  async open(): Promise<void> {
    this.moveClocks(LATE_OPENING_HOURS * HOUR_MS);
    await this.#allReach(({ phase }) => phase === "intake");
  }

  /** Moves every node's clock past the cutoff, so that no test races against it. */
  close(extendedByMs = 0): void {
    this.moveClocks(WINDOW_HOURS * HOUR_MS + extendedByMs);
  }

  signal(nodes: number[], signal: "SIGSTOP" | "SIGCONT"): void {
    for (const node of nodes) this.#running.get(node)!.kill(signal);
  }

  async kill(node: number): Promise<void> {
    const child = this.#running.get(node);
    this.#running.delete(node);
    if (child?.kill("SIGKILL")) await once(child, "exit");
  }

  async stop(): Promise<void> {
    await Promise.all([...this.#running.keys()].map((node) => this.kill(node)));
    if (process.env.KEEP_NODES) console.log(`the nodes' folders and logs are in ${this.dir}`);
    else rmSync(this.dir, { recursive: true });
  }

  async #allReach(wanted: (status: Status) => boolean): Promise<void> {
    for (const node of this.#running.keys()) await this.reach(node, wanted);
  }

  /** Any web server, with one file and the audit page. Returns its address. */
  async #host(file: string): Promise<string> {
    const port = await reservePorts(1);
    const host = createServer(({ url }, response) =>
      response.end(readFileSync(this.path(url === "/audit.html" ? "pages/audit.html" : file))),
    );
    await once(host.unref().listen(port, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${port}/`;
  }

  moveClocks(ms: number) {
    writeFileSync(this.path("offset"), String(ms));
  }

  #serve(node: number, lie?: string) {
    const [program, ...words] = lie ? ["parmix-liar", "--as", lie] : ["parmix", "serve"];
    words.push(`${node}`, "--clock-offset-file", "offset", "--stop-on-failure");
    const log = openSync(this.path(`${node}.log`), "w");
    const child = spawn(join(PROGRAMS, program), words, {
      cwd: this.dir,
      stdio: ["ignore", log, log],
    });
    this.#running.set(node, child);
  }
}

/** Any question gets a yes. */
function run(cwd: string, words: string[]): string {
  const options = { cwd, input: "yes\n", encoding: "utf8", stdio: "pipe" } as const;
  try {
    return execFileSync(join(PROGRAMS, "parmix"), words, options);
  } catch (error) {
    // A command that asks nothing may succeed before the yes is written.
    const { code, status, stdout } = error as { code?: string; status?: number; stdout: string };
    if (code === "EPIPE" && status === 0) return stdout;
    throw error;
  }
}

function federationFile({ servers, witnesses, tolerate }: Plan): string {
  const files = (names: string[], first: number) =>
    JSON.stringify(names.map((_, n) => `${first + n}/public.json`));
  return `name = "The Federation"
    tolerate = ${tolerate}
    servers = ${files(servers, 0)}
    witnesses = ${files(witnesses, servers.length)}`;
}

function planFile(plan: Plan, ballotUrl: string, checkerUrl: string): string {
  const { members, comments, opensLater } = plan;
  const question = (asked: Question) => `[[question]]
    title = ${JSON.stringify(asked.title)}
    options = ${JSON.stringify(asked.options)}
    ${isRanked(asked) ? "rank" : "choose"}_up_to = ${mostChoices(asked)}`;
  const size =
    typeof members === "number"
      ? `members = ${members}\nfewest_ballots = ${Math.floor(members / 10) + 1}`
      : `member_count = ${members.trim().split("\n").length - 1}`;
  const usual = ['title = "Annual ballot of the Federation"', ...FORM.questions.map(question)];
  if (plan.isSeries) {
    return `federation = "federation"
      title = "Annual congress"
      members = ${members}
      fewest_ballots = 2
      ballot_page = "${ballotUrl}"
      checker_page = "${checkerUrl}"
      open = "in 1s"
      close = "in ${WINDOW_HOURS}h"
      closing_period = "${plan.closingPeriod ?? "5s"}"
      min_cell = 1
      [series]
      least_window = "1s"
      notice = "2s"`;
  }
  return `federation = "federation"
    ${size}
    ${plan.twoIssuers ? 'issuer = "Secretariat"\nsecond_issuer = "Scrutineers"' : ""}
    ballot_page = "${ballotUrl}"
    checker_page = "${checkerUrl}"
    open = "in ${opensLater ? `${LATE_OPENING_HOURS}h` : "1s"}"
    cutoff = "in ${WINDOW_HOURS}h"
    auto_extend = "${plan.autoExtend ?? "off"}"
    ${plan.earlySeal ? `early_seal = "${plan.earlySeal}"\nbatches = 2` : ""}
    ${plan.closingPeriod ? `closing_period = "${plan.closingPeriod}"` : ""}
    ${plan.batches ? `batches = ${plan.batches}` : ""}
    min_cell = 1
    comment_bytes = ${FORM.comment_bytes}
    comments = "${comments}"
    ${plan.wording ?? usual.join("\n")}`;
}

/** The text of members.csv. Members who are only counted have ids from 1. */
function listOf(members: number | string): string {
  if (typeof members === "string") return members;
  return ["id", ...Array.from({ length: members }, (_, at) => at + 1)].join("\n");
}
