// No tap that was meant for one screen acts on the next.
//
// A new screen takes no tap or click for a moment, and for as long as the finger keeps coming back to
// where it left the last one. Keys need no such rule, since each screen moves the focus to its heading.

/** Longer than a slow double tap, and shorter than it takes to read a screen. */
const SETTLING_MS = 1_000;
/** A fingertip's width, in CSS pixels. */
const NEAR = 48;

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
  const isRepeat = leftBy && Math.hypot(press.x - leftBy.x, press.y - leftBy.y) < NEAR;
  if (isStale && isRepeat) restart();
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
addEventListener("click", dropStaleClick, true);
