// Building elements. Strings only ever become text nodes, so nothing can be injected as markup.

export type Child = Node | string | false | null | undefined | Child[];

type Attributes = Record<string, string | number | boolean | undefined | ((event: Event) => void)>;

export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Attributes = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  return build(document.createElement(tag), attributes, children);
}

export function svg(tag: string, attributes: Attributes, ...children: Child[]): SVGElement {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function fill(element: Element, ...children: Child[]): void {
  element.replaceChildren(...flatten(children));
}

/** Text that someone else wrote, whose direction must not spill into ours. */
export const foreign = (text: string) => h("bdi", {}, text);

export function button(look: "primary" | "plain", label: string, act: () => void) {
  return h("button", { type: "button", class: look, click: () => act() }, label);
}

export const actions = (...buttons: Child[]) => h("div", { class: "actions" }, buttons);

export type Tone = "calm" | "good" | "warn" | "bad";

export const note = (tone: Tone, ...children: Child[]) =>
  h("div", { class: `note ${tone}` }, children);

/** A link to a page of the node at `url`. A manifest could hold any scheme. */
export function nodeLink(url: string, path: string, label: Child): Child {
  return /^https?:\/\//.test(url) ? h("a", { href: url + path }, label) : label;
}

/** A function listens for that event, and a name that begins with `--` sets a CSS variable. */
function build<E extends HTMLElement | SVGElement>(
  element: E,
  attributes: Attributes,
  children: Child[],
): E {
  for (const [name, value] of Object.entries(attributes)) {
    if (value === false || value === undefined) continue;
    if (typeof value === "function") element.addEventListener(name, value);
    else if (name.startsWith("--")) element.style.setProperty(name, String(value));
    else element.setAttribute(name, value === true ? "" : String(value));
  }
  fill(element, children);
  return element;
}

function flatten(child: Child): (Node | string)[] {
  if (Array.isArray(child)) return child.flatMap(flatten);
  return child ? [child] : [];
}
