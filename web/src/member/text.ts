import LANGUAGES from "../strings/languages.json";
import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";

/** For each of `LANGUAGES`, the wording of each of the `keys`. */
type Wordings = { keys: string[]; texts: string[][] };

/** The build fills this in from `strings/member.*`. */
declare const MEMBER_WORDS: { usual: Wordings; forMessages: Wordings };

function byLanguage({ keys, texts }: Wordings): Strings {
  const inOne = (n: number) => keys.map((key, at) => [key, texts[n]![at]]);
  return Object.fromEntries(LANGUAGES.map((tag, n) => [tag, Object.fromEntries(inOne(n))]));
}

export const t = translator<keyof typeof en>(
  byLanguage(MEMBER_WORDS.usual),
  byLanguage(MEMBER_WORDS.forMessages),
);
