// A page for a round that no cluster is serving.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { WEB } from "../../scripts/pages.ts";
import { toBase64Url, toHex, utf8 } from "../../src/crypto/bytes.ts";
import { nodesOf } from "../../src/protocol/api.ts";
import { readRound } from "../../src/protocol/round.ts";

const built = (name: string) => readFileSync(join(WEB, "dist", name));

const attribute = (value: unknown) =>
  JSON.stringify(value).replaceAll("'", "\\u0027").replaceAll("&", "\\u0026");

/** What `parmix invite` would write, but the page may connect to the nodes only if `isOnline`. */
export function builtPage(
  page: string,
  manifest: Uint8Array,
  isOnline = false,
  register = "null",
): string {
  const round = readRound(manifest);
  const origins = nodesOf(round.manifest).map(({ url }) => new URL(url).origin);
  const values: Record<string, string> = {
    ROUND: toHex(round.id),
    SERVERS: origins.join(" "),
    NODES: isOnline ? origins.join(" ") : "'none'",
    MANIFEST: attribute(round.manifest),
    REGISTER: attribute(JSON.parse(register)),
    TRANSLATIONS: toBase64Url(utf8("{}")),
    VERIFIER: built("verifier.wasm").toString("base64"),
  };
  const placeholder = /%(ROUND|SERVERS|NODES|MANIFEST|REGISTER|KEY|AUDIT|TRANSLATIONS|VERIFIER)%/g;
  return String(built(`${page}.html`)).replace(placeholder, (_, name) => values[name] ?? "");
}
