// Testing this device: it opens a ballot in place of casting it (Benaloh's challenge).
//
// The QR code holds data and no address, so a dishonest page cannot choose who checks it.

import { generate } from "lean-qr/nano";
import { attempt } from "../crypto/bytes.ts";
import { type Screen, actions } from "../member/screen.ts";
import { codeCard } from "../member/summary.ts";
import { t } from "../member/text.ts";
import type { SealedBallot } from "../protocol/sealed.ts";
import { button, h, note, svg } from "../ui/dom.ts";
import { forgetDraft } from "./storage.ts";

/** The blank margin that a scanner needs. */
const QUIET_SQUARES = 4;

export interface Exits {
  /** Shows a screen under the banner of an uncast ballot. */
  show: (draw: () => Screen) => void;
  /** Back to the questions, with the answers as they were. */
  change: () => void;
  /** Back to a blank ballot, so that made-up answers are not cast by mistake. */
  restart: () => void;
}

/** Warns first, since whoever reads the opening learns the answers. */
export function offerTest(sealed: SealedBallot, exits: Exits): void {
  const { show, change } = exits;
  show(() => ({
    title: t("test.title"),
    back: change,
    body: [
      note("warn", t("test.warning")),
      actions(
        button("primary", t("test.go"), () => showOpening(sealed, exits)),
        button("plain", t("test.change"), change),
      ),
    ],
  }));
}

function showOpening(sealed: SealedBallot, { show, restart }: Exits): void {
  const opening = sealed.open();
  // Made-up answers must not come back after a reload, and be cast by mistake.
  forgetDraft();
  show(() => ({
    title: t("open.title"),
    back: restart,
    body: [
      h("p", { class: "lead" }, t("open.lead")),
      handover(opening),
      codeCard(sealed.code, t("open.codeHint")),
      note("warn", t("open.notCast")),
      actions(button("primary", t("open.back"), restart)),
    ],
  }));
}

function handover(opening: string): HTMLElement {
  const focus = () => text.select();
  const text = h("input", { id: "opening", type: "text", readonly: true, value: opening, focus });
  return h(
    "div",
    { class: "card handover" },
    attempt(() => qrCode(opening)),
    h("label", { for: "opening" }, t("open.text")),
    text,
  );
}

/** Throws if the text is too long for a QR code, as it is for the very widest forms. */
function qrCode(text: string): SVGElement {
  const code = generate(text);
  const side = code.size + 2 * QUIET_SQUARES;
  const squares = Array.from({ length: code.size ** 2 }, (_, n) => {
    const [x, y] = [n % code.size, Math.floor(n / code.size)];
    return code.get(x, y) ? `M${x + QUIET_SQUARES} ${y + QUIET_SQUARES}h1v1h-1z` : "";
  });
  const label = { role: "img", "aria-label": t("open.qr") };
  const path = svg("path", { d: squares.join("") });
  return svg("svg", { class: "qr", viewBox: `0 0 ${side} ${side}`, ...label }, path);
}
