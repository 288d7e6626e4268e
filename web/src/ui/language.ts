// The reader's language.

import { attempt } from "../crypto/bytes.ts";
import { type Manifest, allQuestions } from "../protocol/api.ts";
import BUILT_IN from "../strings/languages.json";
import { h } from "./dom.ts";

const STORED = "parmix/language";
const RIGHT_TO_LEFT = /^(ar|ckb|dv|fa|he|ps|sd|ug|ur|yi)\b/;

/** For each language, its wording of each string. */
export type Strings = Record<string, Record<string, string>>;

let chosen = attempt(() => localStorage.getItem(STORED)) ?? "";
/** The languages of the pages' own words, and of the round's questions. */
let [ours, theirs]: [string[], string[]] = [BUILT_IN, []];
let supplied: Strings = {};
let isForMessages = false;
let language = settle();

/** Adds the organiser's translations of the pages' own words. */
export function addTranslations(translations: Strings): void {
  supplied = translations;
  ours = [...new Set([...BUILT_IN, ...Object.keys(supplied)])];
}

/** From now on, offers the round's languages too, and speaks of messages if it has no questions. */
export function speakOf(
  { languages = [], form }: Manifest,
  hasNoQuestions = allQuestions(form).length === 0,
): void {
  [theirs, isForMessages] = [languages, hasNoQuestions];
  language = settle();
}

/** The language in which to show the organiser's words, if the manifest names any. */
export const roundLanguage = (): string | undefined => preferred(theirs);

function settle(): string {
  const tag = preferred(ours) ?? "en";
  document.documentElement.lang = tag;
  document.documentElement.dir = RIGHT_TO_LEFT.test(tag) ? "rtl" : "ltr";
  return tag;
}

/** The reader's favourite among `tags`, or else the round's. A region matters only if it can. */
function preferred<Tag extends string>(tags: readonly Tag[]): Tag | undefined {
  const matches = (wish: string) => [
    ...tags.filter((tag) => tag.toLowerCase() === wish.toLowerCase()),
    ...tags.filter((tag) => baseOf(tag) === baseOf(wish)),
  ];
  return [chosen, ...navigator.languages, ...theirs].flatMap(matches)[0];
}

function baseOf(tag: string) {
  return tag.split("-")[0];
}

/**
 * Looks up a string, and fills in each `{name}`. In a round with no questions, those of
 * `forMessages` take the place of any that speak of ballots.
 */
export function translator<Key extends string>(usual: Strings, forMessages: Strings) {
  return (key: Key, values: Record<string, string | number> = {}): string => {
    const hasTwin = isForMessages && forMessages.en?.[key];
    const [own, name] = hasTwin ? [forMessages, `messages:${key}`] : [usual, key];
    // What an organiser's translation lacks is at least true in English.
    const text = supplied[language]?.[name] ?? (own[language] ?? own.en!)[key]!;
    return text.replace(/\{(\w+)\}/g, (_, name: string) => {
      const value = values[name] ?? "";
      return typeof value === "number" ? number(value) : value;
    });
  };
}

export function languagePicker(label: string, changed: () => void): HTMLElement {
  const tags = [...theirs, ...ours.filter((tag) => !theirs.map(baseOf).includes(baseOf(tag)))];
  const shown = preferred(tags) ?? language;
  const option = (tag: string) =>
    h("option", { value: tag, lang: tag, selected: tag === shown }, ownName(tag));
  const change = () => {
    chosen = picker.value;
    language = settle();
    attempt(() => localStorage.setItem(STORED, chosen));
    changed();
    document.getElementById("language")?.focus();
  };
  const picker = h("select", { id: "language", "aria-label": label, change }, tags.map(option));
  return picker;
}

/** What a language's speakers call it. */
function ownName(tag: string): string {
  const name = attempt(() => new Intl.DisplayNames(tag, { type: "language" }).of(tag)) ?? tag;
  return name.charAt(0).toUpperCase() + name.slice(1);
}

/** The reader's own regional form of the language, where the browser names one. */
function locale(): string {
  const regional = navigator.languages.filter((tag) => tag.startsWith(language));
  // A manifest may name a tag that `Intl` refuses, such as "zh-yue".
  const isUsable = (tag = "") => attempt(() => Intl.getCanonicalLocales(tag));
  return [...regional, language, baseOf(language)].find(isUsable) ?? "en";
}

export function number(value: number, decimals = 0): string {
  const digits = { minimumFractionDigits: decimals, maximumFractionDigits: decimals };
  return value.toLocaleString(locale(), digits);
}

/** "Ann, Bo and Cy". */
export const listed = (names: string[]) => new Intl.ListFormat(locale()).format(names);

export const share = (part: number, whole: number) => (whole > 0 ? part / whole : 0);

export function percent(fraction: number, decimals = 1): string {
  return fraction.toLocaleString(locale(), { style: "percent", minimumFractionDigits: decimals });
}

export function moment(ms: number, second?: "2-digit"): string {
  const day = { year: "numeric", month: "long", day: "numeric" } as const;
  const time = { hour: "numeric", minute: "2-digit", timeZoneName: "short" } as const;
  return new Date(ms).toLocaleString(locale(), { ...day, ...time, second });
}

/** To the second, since what matters is how near the cutoff it was. */
export function period(fromMs: number, untilMs: number): string {
  const format = new Intl.DateTimeFormat(locale(), { dateStyle: "long", timeStyle: "long" });
  return format.formatRange(fromMs, Math.max(fromMs, untilMs));
}

/** To two figures. */
export function quantity(count: number, unit: string, unitDisplay: "short" | "long"): string {
  const digits = { maximumSignificantDigits: 2 };
  return count.toLocaleString(locale(), { style: "unit", unit, unitDisplay, ...digits });
}

/** Whole days, hours or minutes, rounded down. */
export function duration(ms: number): string {
  const [minutes, hours, days] = [ms / 60_000, ms / 3_600_000, ms / 86_400_000];
  const [unit, count] =
    days >= 2 ? ["day", days] : hours >= 2 ? ["hour", hours] : ["minute", minutes];
  return Math.floor(count).toLocaleString(locale(), { style: "unit", unit, unitDisplay: "long" });
}
