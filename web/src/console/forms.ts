// Fields, forms, and buttons that say why they failed.

import { type Child, type Tone, actions, fill, h, note } from "../ui/dom.ts";
import { number } from "../ui/language.ts";
import { whereToSet } from "./fields.ts";

type Attributes = Parameters<typeof h>[1];

let lastId = 0;
const newId = () => `field-${++lastId}`;

export const card = (title: string, ...children: Child[]) =>
  h("section", { class: "card" }, h("h2", {}, title), children);

export { actions } from "../ui/dom.ts";
export const hint = (...children: Child[]) => h("p", { class: "hint" }, children);
export const row = (...children: Child[]) => h("div", { class: "row" }, children);
export const badge = (tone: Tone, text: string) => h("span", { class: `badge ${tone}` }, text);
export const count = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export const linkButton = (look: "primary" | "plain", label: string, to: string, more = {}) =>
  h("a", { class: `button ${look}`, href: to, ...more }, label);

export function field(label: string, control: HTMLElement, about?: string): HTMLElement {
  const id = (control.id = newId());
  if (about) control.setAttribute("aria-describedby", `${id}-about`);
  return h(
    "div",
    { class: "field" },
    h("label", { for: id }, label),
    control,
    about && h("p", { class: "hint", id: `${id}-about` }, about),
  );
}

export const input = (value: string | number = "", more: Attributes = {}) =>
  h("input", { type: "text", value, ...more });

export const textarea = (value: string, rows: number, more: Attributes = {}) =>
  h("textarea", { rows, ...more }, value);

/** Each choice is a value and its label. */
export function select(choices: [string, string][], chosen?: string): HTMLSelectElement {
  const option = ([value, label]: [string, string]) =>
    h("option", { value, selected: value === chosen }, label);
  return h("select", {}, choices.map(option));
}

export const checkbox = (checked = false) => h("input", { type: "checkbox", checked });
export const ticked = (box: HTMLElement, label: Child) => h("label", { class: "tick" }, box, label);

/** A wide table scrolls by itself, also by keyboard. */
export function table(name: string, headings: string[], rows: Child[][]): HTMLElement {
  const line = (tag: "th" | "td", cells: Child[]) =>
    h(
      "tr",
      {},
      cells.map((it) => h(tag, {}, it)),
    );
  const body = rows.map((cells) => line("td", cells));
  return h(
    "div",
    { class: "table", role: "group", "aria-label": name, tabindex: 0 },
    h("table", {}, h("thead", {}, line("th", headings)), h("tbody", {}, body)),
  );
}

/** An error's first line, and any further ones as a list. */
export function trouble(error: unknown): HTMLElement {
  const text = error instanceof Error ? error.message : String(error);
  const [first = "", ...more] = text.trim().split(/\s*\n\s*/);
  const list =
    more.length > 0 &&
    h(
      "ul",
      {},
      more.map((line) => h("li", {}, line)),
    );
  return note(
    "bad",
    first.replace(/^[a-z]+ /, (word) => word[0]!.toUpperCase() + word.slice(1)),
    list,
    whereToSet(text),
  );
}

type Work = () => Promise<Child | void>;

/** Runs `work` once at a time, and shows in `said` what it returns or why it failed. */
function guarded(button: HTMLElement, said: HTMLElement, work: Work) {
  // A disabled button would lose the keyboard's focus.
  const run = async () => {
    button.setAttribute("aria-disabled", "true");
    fill(said);
    fill(said, (await work().catch(trouble)) ?? undefined);
    button.removeAttribute("aria-disabled");
  };
  return (event: Event) => {
    event.preventDefault();
    if (!button.hasAttribute("aria-disabled")) void run();
  };
}

export function form(fields: Child, label: string, work: Work, ...beside: Child[]): HTMLElement {
  const [button, said] = [h("button", { class: "primary" }, label), h("div", { role: "alert" })];
  return h("form", { submit: guarded(button, said, work) }, fields, said, actions(button, beside));
}

export function action(look: "primary" | "plain" | "small", label: string, work: Work): Child {
  const button = h("button", { type: "button", class: look }, label);
  const said = h("div", { role: "alert", class: "said" });
  button.addEventListener("click", guarded(button, said, work));
  return [button, said];
}

/** Hands over a file as soon as it is chosen. */
export function filePicker(
  label: string,
  accept: string,
  about: string,
  take: (file: File) => Promise<Child | void>,
): Child {
  const [picker, said] = [h("input", { type: "file", accept }), h("div", { role: "alert" })];
  const work = async () => {
    const file = picker.files?.[0];
    if (!file) return;
    fill(said, h("p", { class: "working" }, `Uploading ${file.name}`));
    // Emptied, it notices when the same file is chosen again after it has been mended.
    return take(file).finally(() => (picker.value = ""));
  };
  picker.addEventListener("change", guarded(picker, said, work));
  return [field(label, picker, about), said];
}

/** Large numbers, each under its label. */
export function figures(values: Record<string, Child>): HTMLElement {
  const figure = ([label, value]: [string, Child]) =>
    value && h("div", {}, h("dt", {}, label), h("dd", {}, value));
  return h("dl", { class: "figures" }, Object.entries(values).map(figure));
}
