// A real `parmix console`, real nodes for it to talk to, and people who use it.

import assert from "node:assert/strict";
import { type ChildProcess, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Locator, Page } from "playwright-core";
import type { Bodies as Federation, Role, Welcome } from "../../src/console/schema.ts";
import { PROGRAMS, until } from "../support/cluster.ts";
import { reservePorts } from "../support/ports.ts";

export const PASSWORD = "correct horse battery";
/** Text that would show, or run, if a page took it for markup. */
export const MARKUP = `<img src=x onerror="throw 1">`;

const PARMIX = join(PROGRAMS, "parmix");

/** Any question gets a yes. */
export const parmix = (cwd: string, ...words: string[]) =>
  spawnSync(PARMIX, words, { cwd, input: "yes\n", encoding: "utf8" });

export function succeed(cwd: string, ...words: string[]): string {
  const { status, stdout, stderr } = parmix(cwd, ...words);
  assert.equal(status, 0, stderr);
  return stdout;
}

const [folders, children]: [string[], ChildProcess[]] = [[], []];
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));

/** Has `cleanUp` end it. */
export const adopt = (child: ChildProcess) => void children.push(child);

export function scratch(): string {
  folders.push(mkdtempSync(join(tmpdir(), "parmix-console-")));
  return folders.at(-1)!;
}

async function kill(child: ChildProcess): Promise<void> {
  if (child.kill("SIGKILL")) await once(child, "exit");
}

export async function cleanUp(): Promise<void> {
  await Promise.all(children.map(kill));
  if (process.env.KEEP_NODES) console.log(`the folders are ${folders.join(" ")}`);
  else folders.forEach((folder) => rmSync(folder, { recursive: true, maxRetries: 20 }));
}

export class Console {
  url!: string;
  /** The link that makes an officer, if the last start printed one. */
  link!: string | null;
  port = 0;
  #child!: ChildProcess;

  constructor(readonly dir = scratch()) {}

  async start(...options: string[]): Promise<this> {
    this.port ||= await reservePorts(1);
    const words = ["console", "--listen", `127.0.0.1:${this.port}`, "--json", ...options];
    this.#child = spawn(PARMIX, words, { cwd: this.dir, stdio: ["ignore", "pipe", "inherit"] });
    children.push(this.#child);
    for await (const line of createInterface(this.#child.stdout!)) {
      return Object.assign(this, JSON.parse(line));
    }
    throw new Error("the console did not start");
  }

  kill = () => kill(this.#child);
}

/** Somebody who calls the API by hand. */
export class Caller {
  headers: Record<string, string>;

  constructor(readonly console: Console) {
    this.headers = { Origin: new URL(console.url).origin, "Content-Type": "application/json" };
  }

  /** A string is sent as it is, and any other body as JSON. */
  send(method: string, path: string, body?: unknown, headers = this.headers): Promise<Response> {
    const text = typeof body === "string" ? body : JSON.stringify(body);
    return fetch(new URL(path, `${this.console.url}api/`), { method, headers, body: text });
  }

  async ok<T>(method: string, path: string, body?: unknown): Promise<T> {
    const response = await this.send(method, path, body);
    assert.equal(response.status, 200, await response.clone().text());
    return response.json();
  }

  async enter(path: "join" | "session", body: object): Promise<this> {
    const response = await this.send("POST", path, { password: PASSWORD, ...body });
    assert.equal(response.status, 200);
    this.headers.Cookie = response.headers.get("Set-Cookie")!.split(";")[0]!;
    this.headers["Parmix-Key"] = ((await response.json()) as Welcome).key;
    return this;
  }

  join = (link: string, name: string) =>
    this.enter("join", { token: link.split("/").at(-1), name });

  async add(name: string, role: Role): Promise<Caller> {
    return new Caller(this.console).join(await this.ok("POST", "people", { name, role }), name);
  }
}

/** The bodies' operators, with their commands. */
export class Bodies {
  readonly dir = scratch();
  readonly origins: string[] = [];
  readonly #nodes = new Map<string, ChildProcess>();

  constructor(readonly names = ["North", "South", "Isles"]) {}

  /** Returns each body's public.json, as a file to upload. */
  async init() {
    for (const name of this.names) {
      const port = await reservePorts(3);
      this.origins.push(`http://127.0.0.1:${port + 2}`);
      const place = ["--host", "127.0.0.1", "--port", `${port}`, "--url", this.origins.at(-1)!];
      succeed(this.dir, "init", name, "--name", name, ...place);
    }
    return this.names.map((name) => ({
      name: `${name}.json`,
      mimeType: "application/json",
      buffer: readFileSync(join(this.dir, name, "public.json")),
    }));
  }

  async join(federationFile: string, id: string): Promise<void> {
    this.moveClocks(0);
    for (const name of this.names) {
      succeed(this.dir, "join", name, "--federation", federationFile, "--id", id);
      const log = openSync(join(this.dir, `${name}.log`), "w");
      const words = ["serve", name, "--clock-offset-file", "offset", "--stop-on-failure"];
      children.push(spawn(PARMIX, words, { cwd: this.dir, stdio: ["ignore", log, log] }));
      this.#nodes.set(name, children.at(-1)!);
    }
    for (const origin of this.origins) {
      await until("a node listens", () => fetch(`${origin}/healthz`).catch(() => undefined));
    }
  }

  /** Makes the federation in the officer's console, and starts its nodes. */
  async federate(officer: Caller): Promise<void> {
    const files = await this.init();
    const public_files = files.map(({ name, buffer }) => ({ name, text: buffer.toString() }));
    await officer.ok("POST", "federation", { name: "The Federation", tolerate: 1, public_files });
    const { id } = await officer.ok<Federation>("GET", "federation");
    await this.join(join(officer.console.dir, "federation/federation.json"), id);
  }

  async approve(...names: string[]): Promise<void> {
    for (const name of names) {
      await until(`${name} approves`, async () => parmix(this.dir, "approve", name).status === 0);
    }
  }

  kill = (name: string) => kill(this.#nodes.get(name)!);

  moveClocks = (ms: number) => writeFileSync(join(this.dir, "offset"), String(ms));
}

export const title = (page: Page, name: string) =>
  page.getByRole("heading", { name, exact: true, level: 1 }).waitFor();

export const click = (page: Page, name: string) =>
  page.getByRole("button", { name, exact: true }).click();

export const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();

export async function fillIn(page: Pick<Page, "getByLabel">, fields: Record<string, string>) {
  for (const [label, text] of Object.entries(fields)) {
    await page.getByLabel(label, { exact: true }).fill(text);
  }
}

export async function signIn(page: Page, name: string): Promise<void> {
  await title(page, "Sign in");
  await fillIn(page, { "Your name": name, Password: PASSWORD });
  await click(page, "Sign in");
}

/** Any web server, which serves the file that it is given. */
export async function webHost(): Promise<{ url: string; file: string }> {
  const port = await reservePorts(1);
  const host = { url: `http://127.0.0.1:${port}/`, file: "" };
  const server = createServer((_, response) => response.end(readFileSync(host.file)));
  await once(server.unref().listen(port, "127.0.0.1"), "listening");
  return host;
}

/** Follows a link that saves a file, and returns that file's path. */
export async function download(page: Page, name: string): Promise<string> {
  const saved = page.waitForEvent("download");
  await page.getByRole("link", { name, exact: true }).click();
  return (await saved).path();
}

/** Presses Tab until the target has the focus, and then types. */
export async function byKeyboard(target: Locator, keys: string): Promise<void> {
  const { keyboard } = target.page();
  await target.waitFor();
  for (let tabs = 0; (await target.and(target.page().locator(":focus")).count()) === 0; tabs++) {
    assert.ok(tabs < 100, "the keyboard does not reach it");
    await keyboard.press("Tab");
  }
  await keyboard.type(keys);
}
