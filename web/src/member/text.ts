import LANGUAGES from "../strings/languages.json";
import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";

/** For each string, its wording in each of `LANGUAGES`. */
type Wordings = Record<string, string[]>;

/** The build fills this in from `strings/member.*`. */
declare const MEMBER_WORDS: { usual: Wordings; forMessages: Wordings };

function byLanguage(wordings: Wordings): Strings {
  const inOne = (n: number) => Object.entries(wordings).map(([key, texts]) => [key, texts[n]]);
  return Object.fromEntries(LANGUAGES.map((tag, n) => [tag, Object.fromEntries(inOne(n))]));
}

export const t = translator<keyof typeof en>(
  byLanguage(MEMBER_WORDS.usual),
  byLanguage(MEMBER_WORDS.forMessages),
);
