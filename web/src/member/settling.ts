// No tap that was meant for one screen acts on the next.
//
// A new screen takes no tap or click for a moment, and for as long as the finger keeps coming back to
// where it left the last one. Keys need no such rule, since each screen moves the focus to its heading.
// A member whose tap is dropped is told so, or they could leave in the belief that they have cast.

import { fill, h, note } from "../ui/dom.ts";
import { t } from "./text.ts";

/** Longer than a slow double tap, and shorter than it takes to read a screen. */
const SETTLING_MS = 1_000;
/** A fingertip's width, in CSS pixels. */
const NEAR = 48;

const CONTROLS = "main :is(button, label, input, textarea, summary, a)";

/** Says that a tap was dropped. It lies over the screen, and so moves nothing. */
export const droppedTap = h("div", { "aria-live": "polite", class: "dropped column" });

let lastPress: PointerEvent | undefined;
/** The last press before the present screen. */
let leftBy: PointerEvent | undefined;
let settling: Animation[] = [];
let restart = () => {};
/** Whether the latest press began before the screen had settled. */
let isStale = false;

const isSettling = () => settling[0]?.playState === "running";

/** Call this when `main` shows a new screen. Its buttons are pale until they work. */
export function settle(main: HTMLElement): void {
  leftBy = lastPress;
  // An animation begins with the first frame that shows it, however long the page is busy before then.
  const during = (element: Element, style: Keyframe) =>
    element.animate([style, style], { duration: SETTLING_MS, id: "settling" });
  restart = () => {
    for (const animation of settling) animation.cancel();
    const pale = (button: Element) => during(button, { filter: "opacity(0.55)" });
    settling = [
      during(main, { pointerEvents: "none" }),
      ...[...main.querySelectorAll("button")].map(pale),
    ];
  };
  restart();
}

function notePress(press: PointerEvent): void {
  lastPress = press;
  isStale = isSettling();
  if (!isStale) fill(droppedTap);
  const isRepeat = leftBy && Math.hypot(press.x - leftBy.x, press.y - leftBy.y) < NEAR;
  if (isStale && isRepeat) restart();
}

/** A press that scrolls has no release, and one beside the controls would have done nothing anyway. */
function noteRelease({ x, y }: PointerEvent): void {
  const isUnder = (control: Element) => {
    const { left, right, top, bottom } = control.getBoundingClientRect();
    return left <= x && x <= right && top <= y && y <= bottom;
  };
  if ((isStale || isSettling()) && [...document.querySelectorAll(CONTROLS)].some(isUnder))
    fill(droppedTap, note("bad", t("tapDropped")));
}

/** It also drops a press that began too early, and ends after the moment is over. */
function dropStaleClick(click: MouseEvent): void {
  // A click with no count comes from a key, or from a screen reader.
  if (!(isStale || isSettling()) || click.detail === 0) return;
  isStale = false;
  click.preventDefault();
  click.stopPropagation();
}

addEventListener("pointerdown", notePress, true);
addEventListener("pointerup", noteRelease, true);
addEventListener("click", dropStaleClick, true);
