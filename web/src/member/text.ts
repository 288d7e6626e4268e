import type en from "../strings/member.en.json";
import { type Strings, translator } from "../ui/language.ts";

/** The build fills this in from `strings/member.*`. */
declare const MEMBER_WORDS: { usual: Strings; forMessages: Strings };

export const t = translator<keyof typeof en>(MEMBER_WORDS.usual, MEMBER_WORDS.forMessages);
