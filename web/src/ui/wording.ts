// The organiser's own words: titles, and descriptions with paragraphs and links.

import { type Choice, type Text, partsOf } from "../protocol/api.ts";
import { type Child, h } from "./dom.ts";
import { roundLanguage } from "./language.ts";
import { splitLinks } from "./links.ts";

/** The text in the reader's language. Another round of the register may lack that one. */
export const words = (text: Text): string =>
  typeof text === "string" ? text : (text[roundLanguage() ?? ""] ?? Object.values(text)[0] ?? "");

/** The attributes of an element that holds the organiser's words. */
export const spoken = () => ({ dir: "auto", lang: roundLanguage() });

export const optionTitle = (option: Choice) => h("bdi", spoken(), words(partsOf(option).title));

/** Links open in another tab, so that a member keeps their answers, and tell nobody where from. */
export function prose(text: Text | null | undefined, id?: string): Child {
  if (text == null) return;
  const apart = { target: "_blank", rel: "noopener noreferrer", dir: "ltr" };
  const paragraph = (lines: string) =>
    h(
      "p",
      spoken(),
      splitLinks(lines).map(({ text, href }) => (href ? h("a", { href, ...apart }, text) : text)),
    );
  const paragraphs = words(text)
    .trim()
    .split(/\n\s*\n/);
  return h("div", { class: "prose", id }, paragraphs.map(paragraph));
}
