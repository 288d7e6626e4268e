// The console behind nginx with HTTPS, set up as its guide says, and used in Firefox.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { type ElementHandle, launch } from "puppeteer-core";
import { installed } from "../support/browser.ts";
import { PATIENCE_MS, until } from "../support/cluster.ts";
import { reservePorts } from "../support/ports.ts";
import { Console, PASSWORD, adopt, cleanUp, scratch, succeed } from "./support.ts";

after(cleanUp);

async function startNginx(port: number, upstream: number): Promise<void> {
  const cwd = scratch();
  const request =
    "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out chain.pem";
  execFileSync("openssl", request.split(" "), { cwd, stdio: "ignore" });
  const guide = readFileSync(new URL("../../../docs/console.md", import.meta.url), "utf8");
  const advised = /in nginx, `(.+?)` and `(.+?)`/.exec(guide)!.slice(1).join(" ");
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (it) => `${it}_temp_path ${cwd}/${it};`,
  );
  const settings = `daemon off; master_process off; pid ${cwd}/pid; events {}
    http { access_log off; ${folders.join(" ")}
      server { listen 127.0.0.1:${port} ssl; ssl_certificate chain.pem; ssl_certificate_key key.pem;
        location / { proxy_pass http://127.0.0.1:${upstream}; ${advised} } } }`;
  writeFileSync(join(cwd, "nginx.conf"), settings);
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  adopt(
    spawn("nginx", ["-e", "stderr", "-c", join(cwd, "nginx.conf")], {
      env,
      stdio: ["ignore", "ignore", "inherit"],
    }),
  );
  await until("nginx listens", () => fetch(`http://127.0.0.1:${port}/`).catch(() => undefined));
}

test("an officer joins, uploads and checks a long list in Firefox, through nginx", async (t) => {
  const port = await reservePorts(1);
  const office = await new Console().start("--url", `https://localhost:${port}`, "--behind-proxy");
  succeed(office.dir, "new", "annual");
  await startNginx(port, office.port);
  const browser = await launch({
    browser: "firefox",
    executablePath: installed("FIREFOX", ["firefox-esr", "firefox"]),
    extraPrefsFirefox: { "intl.accept_languages": "en-GB" },
    acceptInsecureCerts: true,
    timeout: PATIENCE_MS,
  });
  t.after(() => browser.close());
  const [page, errors] = [await browser.newPage(), [] as unknown[]];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => errors.push(error));
  const find = async (tag: string, text: string) =>
    (await page.waitForSelector(`xpath///${tag}[. = "${text}"]`))!;

  await page.goto(office.link!);
  await find("button", "Join");
  for (const [at, box] of (await page.$$("input")).entries())
    await box.type(at ? PASSWORD : "Olive");
  await page.keyboard.press("Enter");
  await find("h1", "Votes");
  assert.deepEqual(
    (await browser.cookies()).map((it) => it.secure),
    [true],
  );

  // It is larger than nginx allows by default.
  const rows = Array.from(
    { length: 900 },
    (_, at) => `${1000 + at},Member ${at},${"note ".repeat(300)}\n`,
  );
  const list = join(scratch(), "members.csv");
  writeFileSync(list, `id,name,notes\n${rows.join("")}`);
  await page.evaluate(`location.hash = "#/vote/annual/members"`);
  await find("h1", "Members");
  await ((await page.$("input[type=file]")) as ElementHandle<HTMLInputElement>).uploadFile(list);
  await (await page.waitForSelector("input[type=number]"))!.type("900");
  await (await find("button", "Check the list")).press("Enter");
  await find("h2", "900 members");
  assert.deepEqual(errors, []);
});
