// The library's own words, which are laid out for a terminal: sections, each with indented lines under a heading.

import { type Child, h, note } from "../ui/dom.ts";

/** These are for the bodies and the scrutineer. */
const FOLDED = ["The nodes", "What it tolerates", "The register"];

export function transcript(remarks: string[]): Child {
  const text = remarks.join("\n").trim();
  const sections = text.split(/\n\n+(?=\S)/).map((it) => it.split("\n"));
  const isFolded = ([heading = ""]: string[]) => FOLDED.includes(heading);
  const fold = ([heading, ...rest]: string[]) =>
    h("details", {}, h("summary", {}, heading), rest.map(line));
  const [shown, folded] = [sections.filter((it) => !isFolded(it)), sections.filter(isFolded)];
  return text && h("div", { class: "transcript" }, shown.map(section), folded.map(fold));
}

function section(lines: string[]): Child {
  const [heading = "", ...rest] = lines;
  if (!rest.some((it) => it.startsWith(" "))) return h("div", {}, lines.map(line));
  const body = heading === "Warnings" ? rest.map((it) => note("warn", it)) : rest.map(line);
  return h("div", {}, h("h3", {}, heading), body);
}

function line(text: string): Child {
  const words = text.trim();
  if (words.startsWith("WARNING")) return note("warn", words);
  // Spaces within a line set columns.
  if (words.includes("  ")) return h("p", { class: "columns" }, text);
  return h("p", { "--indent": Math.max(0, text.search(/\S/)) }, words);
}
