// Each guard of the console, tried from outside.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, statSync, writeFileSync } from "node:fs";
import http, { type IncomingMessage, createServer } from "node:http";
import https, { type RequestOptions } from "node:https";
import { join } from "node:path";
import { after, before, test } from "node:test";
import openapi from "../../../crates/console/openapi.json";
import type { Colleague, MailSetup, VoteFolder } from "../../src/console/schema.ts";
import { launch } from "../support/browser.ts";
import { reservePorts } from "../support/ports.ts";
import {
  Bodies,
  Caller,
  Console,
  PASSWORD,
  cleanUp,
  parmix,
  scratch,
  signIn,
  title,
} from "./support.ts";

let office: Console;
let [officer, clerk, chair, stranger] = [] as unknown as [Caller, Caller, Caller, Caller];
let vote: string;

before(async () => {
  office = await new Console().start();
  officer = await new Caller(office).join(office.link!, "Ada");
  [clerk, chair] = [await officer.add("Bo", "clerk"), await officer.add("Cy", "chair")];
  stranger = new Caller(office);
  vote = await officer.ok("POST", "votes", { title: "Annual", is_meeting: false });
});
after(cleanUp);

const status = async (response: Promise<Response>) => (await response).status;

/** Sends the headers as they are, and no body. */
async function raw(port: number, options: RequestOptions): Promise<IncomingMessage> {
  const request = (options.ca ? https : http).request({ host: "127.0.0.1", port, ...options });
  request.flushHeaders();
  const [response] = await once(request, "response");
  request.on("error", () => {}).destroy();
  return response;
}

test("every route refuses a stranger, and every role that its tag does not name", async () => {
  const open = [];
  for (const [template, methods] of Object.entries(openapi.paths)) {
    const path = template.replace("{vote}", vote).replace(/\{\w+\}/g, "check");
    for (const [name, { tags }] of Object.entries<{ tags: string[] }>(methods)) {
      const method = name.toUpperCase();
      const ask = (caller: Caller) => status(caller.send(method, path));
      if (tags.includes("public")) {
        open.push(`${method} ${path}`);
        continue;
      }
      assert.equal(await ask(stranger), 401, `${method} ${path}`);
      for (const [role, caller] of Object.entries({ clerk, chair })) {
        const isAllowed = tags.includes(role) || tags.includes("anybody");
        assert.equal((await ask(caller)) === 403, !isAllowed, `${role}: ${method} ${path}`);
      }
    }
  }
  const expected = [
    "DELETE /api/session",
    "POST /api/invitation",
    "POST /api/join",
    "POST /api/session",
  ];
  assert.deepEqual(open.sort(), expected);
});

test("the first link works once, and a later start prints none unless it is asked to", async () => {
  const own = await new Console().start();
  const joining = { token: own.link!.split("/").at(-1), name: "Eve" };
  const join_ = (password: string) =>
    status(new Caller(own).send("POST", "join", { ...joining, password }));
  assert.deepEqual(
    [await join_("short"), await join_(PASSWORD), await join_(PASSWORD)],
    [422, 200, 410],
  );

  const file = join(own.dir, "console/people.json");
  assert.match(readFileSync(file, "utf8"), /"\$argon2id\$/);
  assert.ok(!readFileSync(file, "utf8").includes(PASSWORD));
  assert.equal(statSync(file).mode & 0o077, 0);

  await own.kill();
  assert.equal((await own.start()).link, null);
  await new Caller(own).enter("session", { name: "eve" });
  await own.kill();
  await own.start("--new-officer");
  await new Caller(own).join(own.link!, "Femi");
});

test("guessing is stopped, in the same way for a name that nobody has", async () => {
  await officer.add("Dara", "clerk");
  for (const name of ["Dara", "Nobody"]) {
    const guess = (password: string) =>
      status(stranger.send("POST", "session", { name, password }));
    const answers = await Promise.all(Array.from({ length: 20 }, (_, n) => guess(`guess ${n}`)));
    assert.equal(answers.filter((it) => it === 422).length, 10);
    assert.equal(await guess(PASSWORD), 429);
  }
});

test("a session needs both its cookie and its key, and ends with a sign-out or a removal", async () => {
  const answer = await stranger.send("POST", "session", { name: "Ada", password: PASSWORD });
  assert.match(answer.headers.get("Set-Cookie")!, /HttpOnly; SameSite=Strict/);
  for (const half of ["Cookie", "Parmix-Key"]) {
    const mixed = { ...officer.headers, [half]: clerk.headers[half]! };
    assert.equal(await status(officer.send("GET", "session", undefined, mixed)), 401);
  }

  const leaving = await officer.add("Gita", "officer");
  const elsewhere = await new Caller(office).enter("session", { name: "Gita" });
  await leaving.ok("DELETE", "session");
  assert.equal(await status(leaving.send("GET", "session")), 401);
  await elsewhere.ok("GET", "session");
  await officer.ok("DELETE", "people/Gita");
  await officer.add("Gita", "officer");
  assert.equal(await status(elsewhere.send("GET", "session")), 401);
});

test("a request for another host, or from another origin, is refused even with a session", async () => {
  const rebound = { ...officer.headers, Host: `rebound.example:${office.port}` };
  for (const path of ["/", "/api/people"]) {
    assert.equal((await raw(office.port, { path, headers: rebound })).statusCode, 421);
  }
  const { Origin: _, ...unnamed } = officer.headers;
  const others = ["https://other.example", "http://127.0.0.1:1", "null"];
  for (const headers of [unnamed, ...others.map((Origin) => ({ ...unnamed, Origin }))]) {
    const added = officer.send("POST", "people", { name: "Mallory", role: "officer" }, headers);
    assert.equal(await status(added), 403);
  }
});

test("a page on another port can neither act for an officer nor frame the console", async (t) => {
  const [browser, port] = [await launch(), await reservePorts(1)];
  let cookie = "";
  const site = createServer((request, response) => {
    cookie ||= request.headers.cookie ?? "";
    response.setHeader("Content-Type", "text/html").end(`<iframe src="${office.url}"></iframe>`);
  });
  await once(site.unref().listen(port, "127.0.0.1"), "listening");
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(office.url);
  await signIn(page, "Ada");
  await title(page, "Votes");

  await page.goto(`http://127.0.0.1:${port}/`);
  assert.notEqual(page.frames()[1]!.url(), office.url);
  const body = JSON.stringify({ name: "Mallory", role: "officer" });
  const request = { method: "POST", credentials: "include", body };
  for (const more of [{ mode: "no-cors" }, { headers: { "Content-Type": "application/json" } }]) {
    const options = JSON.stringify({ ...request, ...more });
    await page.evaluate(`fetch("${office.url}api/people", ${options}).catch(() => {})`);
  }
  const people = await officer.ok<Colleague[]>("GET", "people");
  assert.ok(people.every(({ name }) => name !== "Mallory"));
  // Browsers give a host's cookies to all its ports.
  assert.match(cookie, /parmix/);
  assert.equal(await status(stranger.send("GET", "people", undefined, { Cookie: cookie })), 401);
});

test("an upload past the limit is refused before any of it is sent", async () => {
  const headers = { ...officer.headers, "Content-Length": String(2 ** 40) };
  const path = `/api/votes/${vote}/files/members.csv`;
  assert.equal((await raw(office.port, { method: "PUT", path, headers })).statusCode, 413);
  assert.ok(!existsSync(join(office.dir, vote, "members.csv")));
});

test("no secret can be downloaded or replaced, and no path leaves the vote's folder", async () => {
  writeFileSync(join(office.dir, vote, "issuer.secret"), "secret");
  const names = ["issuer.secret", "../console/people.json", "letters/../issuer.secret"];
  for (const name of [...names, join(office.dir, vote, "issuer.secret")]) {
    const path = `votes/${vote}/files/${encodeURIComponent(name)}`;
    assert.equal(await status(officer.send("GET", path)), 404, name);
    assert.equal(await status(officer.send("PUT", path, "x")), 422, name);
  }
  assert.equal(readFileSync(join(office.dir, vote, "issuer.secret"), "utf8"), "secret");
  assert.equal(
    await status(officer.send("GET", `votes/${encodeURIComponent(`${vote}/../${vote}`)}`)),
    404,
  );
  const name = await officer.ok<string>("POST", "votes", {
    title: "../console",
    is_meeting: false,
  });
  assert.equal(name, "console-2");
});

test("an edit from a stale tab does not undo another's", async () => {
  const { version } = (await officer.ok<VoteFolder>("GET", `votes/${vote}`)).settings;
  const edit = (help: string) =>
    status(officer.send("PUT", `votes/${vote}/settings`, { version, edit: { set: { help } } }));
  assert.deepEqual([await edit("First"), await edit("Second")], [200, 409]);
  assert.match(readFileSync(join(office.dir, vote, "round.toml"), "utf8"), /help = "First"/);
});

test("it does not start in a node's folder, twice in one folder, or unencrypted off loopback", async () => {
  const refusal = (dir: string, listen: string, ...words: string[]) => {
    const { status, stderr } = parmix(dir, "console", "--listen", listen, ...words);
    assert.notEqual(status, 0);
    return stderr;
  };
  const [bodies, anyPort] = [new Bodies(), "127.0.0.1:0"];
  await bodies.init();
  assert.match(refusal(bodies.dir, anyPort, "North"), /is a node's folder/);
  assert.match(refusal(bodies.dir, anyPort, "North/new/office"), /is a node's folder/);
  assert.match(refusal(office.dir, anyPort), /another console works in this folder/);
  assert.match(refusal(office.dir, anyPort, vote), /in the folder above/);
  assert.match(refusal(scratch(), "0.0.0.0:0"), /unencrypted/);
  assert.match(
    refusal(scratch(), anyPort, "--behind-proxy", "--url", "http://console.example"),
    /https:/,
  );
});

test("it serves TLS itself, for its stated address only", async () => {
  const own = new Console();
  own.port = await reservePorts(1);
  const request = "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=console";
  const more = "-addext subjectAltName=DNS:localhost -keyout tls.key -out tls.pem";
  execFileSync("openssl", `${request} ${more}`.split(" "), { cwd: own.dir, stdio: "pipe" });
  const Host = `localhost:${own.port}`;
  await own.start(
    "--url",
    `https://${Host}`,
    "--tls-certificate",
    "tls.pem",
    "--tls-key",
    "tls.key",
  );
  const tls = { ca: readFileSync(join(own.dir, "tls.pem")), servername: "localhost" };
  const headers = { Host, Origin: `https://${Host}` };
  const answer = await raw(own.port, { ...tls, method: "DELETE", path: "/api/session", headers });
  assert.match(
    answer.headers["set-cookie"]![0]!,
    new RegExp(`^__Host-parmix-${own.port}=.*Secure`),
  );
  assert.equal((await raw(own.port, tls)).statusCode, 421);
});

test("the mail password is in no file and no answer, and does not follow to another server", async () => {
  const path = `votes/${vote}/mail`;
  const save = async (server: string, password?: string) => {
    const settings = { server, user: "ada", from: "vote@office.test", certificates: "/other.pem" };
    await officer.ok("PUT", path, { settings, template: "Subject: Vote\n\n{{ link }}", password });
    return officer.ok<MailSetup>("GET", path);
  };
  const shown = JSON.stringify(await save("mail.test", PASSWORD));
  const written = readFileSync(join(office.dir, vote, "mail.toml"), "utf8");
  assert.doesNotMatch(shown + written, /horse|other\.pem/);
  assert.equal((await save("mail.test")).has_password, true);
  assert.equal((await save("other.test")).has_password, false);
});
