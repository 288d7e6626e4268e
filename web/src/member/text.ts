import LANGUAGES from "../strings/languages.json";
import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";

/**
 * The build fills this in from `strings/member.*`. For each of `LANGUAGES` it has the usual wordings of
 * the `keys`, and then those that speak of messages, which are empty where the usual one will do. Each list
 * is joined with "|".
 */
declare const MEMBER_WORDS: { keys: string; texts: string[][] };

const { keys, texts } = MEMBER_WORDS;
const names = keys.split("|");

function byLanguage(wording: number): Strings {
  const inOne = (n: number) => texts[n]![wording]!.split("|").map((text, at) => [names[at], text]);
  return Object.fromEntries(LANGUAGES.map((tag, n) => [tag, Object.fromEntries(inOne(n))]));
}

const translate = translator(byLanguage(0), byLanguage(1));

/** In a built page, most keys have become their places in `names`. */
export const t = (key: keyof typeof en, values?: Record<string, string | number>) =>
  translate(names[Number(key)] ?? key, values);
