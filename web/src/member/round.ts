// What this page is for. `parmix invite` writes it into the page's head.

import { ensure, equalBytes, fromBase64Url, fromHex, utf8 } from "../crypto/bytes.ts";
import type { Manifest } from "../protocol/api.ts";
import { type Register, readRegister } from "../protocol/register.ts";
import { type Round, readRound } from "../protocol/round.ts";
import { addTranslations, speakOf } from "../ui/language.ts";
import { offerHelp } from "./screen.ts";

export interface BuiltIn {
  /** Absent only for a round of version 3, which the checker and the audit page still read. */
  register: Register | undefined;
  /** The round that was next when the page was built. That saves requests, and does not show that it has opened. */
  round: Round | undefined;
  /** That round's manifest, or a series' template. The page takes its words from it until it has a round. */
  manifest: Manifest;
}

/** Throws inside a frame, where another site could cover the page. A file cannot forbid that by policy. */
export function builtIn(): BuiltIn {
  const meta = (name: string) =>
    document.querySelector<HTMLMetaElement>(`meta[name="parmix-${name}"]`)?.content ?? "";
  // The page holds each file without its white space. The hashes show that they are whole again.
  const file = (name: string) => utf8(`${JSON.stringify(JSON.parse(meta(name)), null, 2)}\n`);
  const manifest: Manifest = JSON.parse(meta("manifest"));
  const round = meta("round") ? readRound(file("manifest"), fromHex(meta("round"))) : undefined;
  const register = manifest.register ? readRegister(file("register")) : undefined;
  ensure(!register || equalBytes(register.id, fromHex(manifest.register!)), "another register");
  if (round && meta("key")) round.keyReceipt = fromBase64Url(meta("key"));
  addTranslations(JSON.parse(new TextDecoder().decode(fromBase64Url(meta("translations")))));
  // A series' template has no questions, and its rounds all do.
  speakFor(manifest, round ? undefined : false);
  ensure(window.top === window, "the page is inside a frame");
  return { register, round, manifest };
}

/** From now on, the page has this manifest's languages and contact. */
export function speakFor(manifest: Manifest, isForMessages?: boolean): void {
  speakOf(manifest, isForMessages);
  offerHelp(manifest.help ?? undefined);
}
