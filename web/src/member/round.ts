// The one round that this page is for. `parmix invite` writes it into the page's head.

import { ensure, fromBase64Url, fromHex, utf8 } from "../crypto/bytes.ts";
import { type Round, readRound } from "../protocol/round.ts";
import { addTranslations, speakOf } from "../ui/language.ts";
import { offerHelp } from "./screen.ts";

/** Throws inside a frame, where another site could cover the page. A file cannot forbid that by policy. */
export function builtInRound(): Round {
  const meta = (name: string) =>
    document.querySelector<HTMLMetaElement>(`meta[name="parmix-${name}"]`)?.content ?? "";
  // The page holds the manifest without its white space. The hash shows that it is whole again.
  const manifest = `${JSON.stringify(JSON.parse(meta("manifest")), null, 2)}\n`;
  const round = readRound(utf8(manifest), fromHex(meta("round")));
  if (meta("key")) round.keyReceipt = fromBase64Url(meta("key"));
  addTranslations(JSON.parse(new TextDecoder().decode(fromBase64Url(meta("translations")))));
  speakOf(round.manifest);
  offerHelp(round.manifest.help ?? undefined);
  ensure(window.top === window, "the page is inside a frame");
  return round;
}
