import LANGUAGES from "../strings/languages.json";
import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";
import { wordingOf } from "./twins.ts";

/** The build fills this in from `strings/member.*`: the `keys`, and their wordings in each of `LANGUAGES`, joined with "|". */
declare const MEMBER_WORDS: { keys: string; texts: string[] };

const { keys, texts } = MEMBER_WORDS;
const names = keys.split("|");

function byLanguage(isForMessages: boolean): Strings {
  const inOne = (n: number) =>
    texts[n]!.split("|").map((text, at) => [names[at], wordingOf(text, isForMessages)]);
  return Object.fromEntries(LANGUAGES.map((tag, n) => [tag, Object.fromEntries(inOne(n))]));
}

const translate = translator(byLanguage(false), byLanguage(true));

/** In a built page, most keys have become their places in `names`. */
export const t = (key: keyof typeof en, values?: Record<string, string | number>) =>
  translate(names[Number(key)] ?? key, values);
