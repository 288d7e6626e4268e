// What the checker has found, and the way back to its first screen.

import { type Screen, actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { type Tone, button, note } from "../ui/dom.ts";

/** It is drawn again when the language changes. */
export type Verdict = () => Screen;

const TONES = {
  notATest: "warn",
  credential: "warn",
  otherRound: "bad",
  otherVote: "warn",
  spoiled: "bad",
  badReceipt: "bad",
  notOnRoll: "warn",
  noBallot: "warn",
  noBallotYet: "warn",
  noAnswer: "warn",
} satisfies Record<string, Tone>;

export function problem(kind: keyof typeof TONES): Verdict {
  return () => ({
    title: t(`problem.${kind}.title`),
    body: note(TONES[kind], t(`problem.${kind}.text`)),
  });
}

export function showVerdict(verdict: Verdict, back: () => void): void {
  show(() => {
    const { title, body } = verdict();
    return { title, back, body: [body, actions(button("plain", t("back"), back))] };
  });
}
