// Pieces that several sections share.

import { type Manifest, nodesOf } from "../protocol/api.ts";
import { type Child, fill, h } from "../ui/dom.ts";

/** A place that is replaced only when it would look different, so that a reader keeps their place. */
export class Live<Data> {
  #data: string | undefined;
  #markup: string | undefined;

  constructor(
    private readonly draw: (data: Data) => Child,
    readonly element: HTMLElement = h("div"),
  ) {}

  update(data: Data): void {
    const text = JSON.stringify(data);
    if (text === this.#data) return;
    const drawn = h("div", {}, this.draw(data));
    const markup = drawn.innerHTML;
    if (markup !== this.#markup) fill(this.element, [...drawn.childNodes]);
    [this.#data, this.#markup] = [text, markup];
  }
}

export const section = (id: string, title: string, ...children: Child[]) =>
  h("section", { id, class: "part" }, h("h2", {}, title), children);

/** A section that few readers need, folded away. */
export const fold = (id: string, title: string, ...children: Child[]) =>
  h("details", { id, class: "fold" }, h("summary", {}, h("h2", {}, title)), children);

/** A table may be wider than a phone, and must then scroll from the keyboard too. */
export const scroller = (label: string, ...children: Child[]) =>
  h("div", { class: "scroller", tabindex: 0, role: "group", "aria-label": label }, children);

export const figure = (label: string, value: string, ...more: Child[]) =>
  h("div", {}, h("dt", {}, label), h("dd", {}, h("strong", {}, value), more));

export const nameOf = (manifest: Manifest, node: number) =>
  nodesOf(manifest)[node]?.name ?? String(node);
