// The top of every page.

import { h, svg } from "./dom.ts";
import { languagePicker } from "./language.ts";

const STRANDS = "M2 5c10 0 10 14 20 14M2 12c10 0 10-7 20-7M2 19c10 0 10-7 20-7";

export function brand(name: string): HTMLElement {
  const mark = svg(
    "svg",
    { viewBox: "0 0 24 24", "aria-hidden": "true" },
    svg("path", { d: STRANDS }),
  );
  return h("span", { class: "brand" }, mark, name);
}

export function masthead(name: string, languageLabel: string, redraw: () => void): HTMLElement {
  return h("div", { class: "masthead column" }, brand(name), languagePicker(languageLabel, redraw));
}
