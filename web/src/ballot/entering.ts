// Getting a member's credential: from a link or a typed code, and from both issuers if there are two.

import { attempt, equalBytes } from "../crypto/bytes.ts";
import { entryForm } from "../member/entry.ts";
import { show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import type { Manifest } from "../protocol/api.ts";
import {
  CODE_LEN,
  type Credential,
  type Half,
  codeLetters,
  findLink,
  linkOfCode,
  readCredential,
} from "../protocol/credential.ts";
import { h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { meetOtherTab } from "./halves.ts";
import { isLinkTaken, keepLinks, keptLinks, offerLink, takeLink, waitingLink } from "./storage.ts";
import { confirmOwner, showOwner, startAfresh } from "./whose.ts";

/** Anything longer is taken for what follows the # of a link, which has 72 characters. */
const LONGEST_CODE = 48;
const PRINTED_CODE = /(\w{4}\p{Pd}){7}\w{4}/u;

/** What a page knows before it has a round: the register that codes name, and who issues them. */
interface Term {
  line: Uint8Array;
  manifest: Manifest;
}

/** A half, with its text. One that `isTyped` or pasted lives in memory only, so the device's next user finds nothing. */
type Entered = Half & { link: string; isTyped?: boolean };

/** Says what is wrong, in the present language. */
type Problem = () => string;

export async function obtainCredential(term: Term): Promise<Credential> {
  addEventListener("storage", () => isLinkTaken() && startAfresh());
  const opened = takeLink();
  const [given, again] = (opened ? [opened] : keptLinks()).map((link) => readLink(term, link));
  if (!opened && typeof given === "object") await confirmOwner(given.member);
  const one = typeof given === "object" ? given : await ask(term, undefined, given);
  keep(one);
  showOwner(one.member);
  if (term.manifest.issuing.issuers.length === 1) return one;

  // The other half may have been opened in another tab, as happens with each QR code and each email.
  const waiting = waitingLink(one);
  const known = [again, readLink(term, waiting.read())];
  let other = known.find((it): it is Entered => typeof it === "object" && !mismatch(term, one, it));
  if (!other) {
    if (opened || waiting.read() === one.link) offerLink(one);
    other = await ask(term, one);
  }
  waiting.clear();
  keep(one, other);
  return one.issuer === 0 ? { ...one, second: other } : { ...other, second: one };
}

/** A link is in the browser's history anyway, so the tab keeps it for a reload. */
function keep(...halves: Entered[]): void {
  keepLinks(halves.some((it) => it.isTyped) ? [] : halves.map((it) => it.link));
}

function readLink(term: Term, link: string): Entered | Problem {
  const half = attempt(() => readCredential(link));
  if (!half) return () => t("start.damaged");
  if (!equalBytes(half.round, term.line)) return () => t("start.otherRound");
  const isKnown = half.issuer < term.manifest.issuing.issuers.length;
  return isKnown ? { ...half, link } : () => t("start.damaged");
}

function readTyped(term: Term, text: string, asTyped: string): Entered | Problem {
  // A code is often pasted with the words that the mail has around it.
  const printed = attempt(() => linkOfCode(term.line, PRINTED_CODE.exec(asTyped)![0]));
  if (printed) return readLink(term, printed);
  const typed = codeLetters(text).length;
  if (text.includes("#") || typed > LONGEST_CODE) return readLink(term, findLink(text) ?? "");
  if (typed !== CODE_LEN) return () => t("start.length", { typed, wanted: CODE_LEN });
  const link = attempt(() => linkOfCode(term.line, text));
  return link ? readLink(term, link) : () => t("start.mistyped");
}

/** Why `other` does not complete `one`, if it does not. */
function mismatch(term: Term, one: Half, other: Half): Problem | undefined {
  if (other.issuer === one.issuer) return () => t("second.same", names(term, one));
  return other.member === one.member ? undefined : () => t("second.otherMember");
}

function names({ manifest }: Term, { issuer }: Half) {
  const { issuers } = manifest.issuing;
  return { have: issuers[issuer]!.name, need: issuers[1 - issuer]!.name };
}

/** A phone's field is too narrow to show a whole code. */
function spelledOut(typed: string) {
  const letters = codeLetters(typed);
  const isCode = letters && letters.length <= LONGEST_CODE;
  return isCode && h("p", { class: "code" }, letters.replace(/.{4}(?!$)/g, "$& "));
}

/** Asks until the member enters a good half, or with `one`, the half that completes it. */
function ask(term: Term, one?: Entered, first?: Problem): Promise<Entered> {
  return new Promise((resolve) => {
    const take = (half: Entered) => {
      stopMeeting?.();
      resolve({ ...half, isTyped: true });
    };
    const stopMeeting =
      one &&
      meetOtherTab(one, (link) => {
        const read = readLink(term, link);
        if (typeof read === "object" && !mismatch(term, one, read)) take(read);
      });
    const entered = (text: string, asTyped: string) => {
      const read = readTyped(term, text, asTyped);
      if (typeof read === "function") return draw(read, asTyped);
      const problem = one && mismatch(term, one, read);
      if (problem) draw(problem, asTyped);
      else take(read);
    };
    const draw = (problem?: Problem, value = "") =>
      show(() => {
        const title = words(term.manifest.title);
        const lead = one ? t("second.lead", names(term, one)) : t("start.lead", { title });
        const label = one ? t("second.link", names(term, one)) : t("start.link");
        const entry = {
          id: "link",
          label,
          hint: t("start.linkHint"),
          action: t("continue"),
          value,
        };
        return {
          title: t(one ? "second.title" : "start.title"),
          body: [
            problem && h("div", { role: "alert" }, note("bad", problem()), spelledOut(value)),
            h("p", { class: "lead" }, lead),
            h("div", { class: "card" }, entryForm(entry, entered)),
            h("p", { class: "hint" }, t("start.history")),
          ],
        };
      });
    draw(first);
  });
}
