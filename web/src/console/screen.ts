// What every screen uses: moving to another, and keeping itself fresh.

import { type Child, h } from "../ui/dom.ts";
import { get } from "./api.ts";

export interface Screen {
  title: string;
  lead?: Child;
  /** Stands beside the body. */
  menu?: Child;
  body: Child;
  /** For a projector: nothing but the body. */
  isBare?: boolean;
}

export const href = (...parts: string[]) => `#/${parts.map(encodeURIComponent).join("/")}`;

export const go = (...parts: string[]) => void (location.hash = href(...parts));

/** Draws the current screen again, from fresh answers. */
export const redraw = () => void dispatchEvent(new Event("redraw"));

/** Repeats `step` for as long as `element` is on the screen. One that fails is tried again. */
export function whileShown(element: Element, pauseMs: number, step: () => Promise<void> | void) {
  let hasFailed = false;
  const again = async () => {
    if (!element.isConnected) return;
    try {
      await step();
      // Only the step that failed can say that the trouble is over.
      if (hasFailed) dispatchEvent(new Event("answered"));
      hasFailed = false;
    } catch (error) {
      if (!element.isConnected) return;
      hasFailed = true;
      dispatchEvent(new CustomEvent("unanswered", { detail: error }));
    }
    setTimeout(() => void again(), pauseMs);
  };
  // A screen may wait for further answers before it is shown.
  const begin = () => void again();
  setTimeout(() =>
    element.isConnected ? begin() : addEventListener("drawn", begin, { once: true }),
  );
}

/** As `fill`, but a part that looks the same stays, with the keyboard's focus and its old listeners. */
export function update(place: Element, content: Child): void {
  const fresh = [...h("div", {}, content).childNodes];
  const old = [...place.childNodes];
  for (const [at, node] of fresh.entries()) {
    if (!old[at]) place.append(node);
    else if (!old[at].isEqualNode(node)) old[at].replaceWith(node);
  }
  for (const node of old.slice(fresh.length)) node.remove();
}

/** The latest answer that `live` has drawn. */
let drawn: { path: string; place: Element; answer: unknown } | undefined;

/** What `path` answers, kept fresh. */
export function live<T>(path: string, pauseMs: number, draw: (answer: T) => Child): HTMLElement {
  const place = h("div", {}, h("p", { class: "working" }, "Asking the servers"));
  const show = (answer: T) => {
    drawn = { path, place, answer };
    update(place, draw(answer));
  };
  // A screen that is drawn again starts from what it showed. Otherwise the buttons below would jump under the pointer.
  if (drawn?.path === path && drawn.place.isConnected) show(drawn.answer as T);
  whileShown(place, pauseMs, async () => {
    const answer = await get<T>(path);
    if (place.isConnected) show(answer);
  });
  return place;
}
