import LANGUAGES from "../strings/languages.json";
import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";

/**
 * The build fills this in from `strings/member.*`. For each of `LANGUAGES` it has the usual wordings of
 * the `keys`, and then those that speak of messages, which are empty where the usual one will do. Each list
 * is joined with "|".
 */
declare const MEMBER_WORDS: { keys: string; texts: string[][] };

function byLanguage(wording: number): Strings {
  const { keys, texts } = MEMBER_WORDS;
  const names = keys.split("|");
  const inOne = (n: number) => texts[n]![wording]!.split("|").map((text, at) => [names[at], text]);
  return Object.fromEntries(LANGUAGES.map((tag, n) => [tag, Object.fromEntries(inOne(n))]));
}

export const t = translator<keyof typeof en>(byLanguage(0), byLanguage(1));
