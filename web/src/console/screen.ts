// What every screen uses: moving to another, and keeping itself fresh.

import { type Child, fill, h } from "../ui/dom.ts";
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

/** What `path` answers, kept fresh. It is drawn again only when that changes, so the keyboard's focus stays. */
export function live<T>(path: string, pauseMs: number, draw: (answer: T) => Child): HTMLElement {
  const place = h("div", {}, h("p", { class: "working" }, "Asking the servers"));
  let shown: string | undefined;
  whileShown(place, pauseMs, async () => {
    const answer = await get<T>(path);
    if (shown !== JSON.stringify(answer)) fill(place, draw(answer));
    shown = JSON.stringify(answer);
  });
  return place;
}
