// What the browser keeps between visits. A link and its answers stay in one tab, and end with it. A typed code is never kept.

import {
  attempt,
  chunks,
  concat,
  equalBytes,
  fromBase64Url,
  toBase64Url,
  toHex,
} from "../crypto/bytes.ts";
import { hash } from "../crypto/hash.ts";
import { type Half, findLink, readCredential } from "../protocol/credential.ts";
import type { Ballot } from "../protocol/form.ts";
import { type Receipt, checkReceipt } from "../protocol/receipt.ts";
import type { Round } from "../protocol/round.ts";
import { eraseTab, keepInTab, keptInTab } from "./tab.ts";

/** One stored value. A browser may refuse to store anything, and the page must work all the same. */
class Stored {
  constructor(private readonly name: string) {}

  read(): Uint8Array | undefined {
    const text = attempt(() => localStorage.getItem(this.name));
    return text ? attempt(() => fromBase64Url(text)) : undefined;
  }

  /** Returns whether it was stored. */
  write(bytes: Uint8Array): boolean {
    return attempt(() => (localStorage.setItem(this.name, toBase64Url(bytes)), true)) ?? false;
  }

  clear(): void {
    attempt(() => localStorage.removeItem(this.name));
  }
}

/** How the names of all that is kept of a member's ballots in one round begin, those by proxy included. */
const prefixOf = (round: Uint8Array, member: number) => `parmix/${toHex(round)}/${member}/`;

/** What is kept of the ballot that `member` casts in `slot`. A holder and a giver who share a browser share none of it. */
export function memberStorage(round: Uint8Array, member: number, slot = member) {
  const prefix = prefixOf(round, member) + (slot === member ? "" : `for/${slot}/`);
  return { submission: new Stored(`${prefix}submission`), receipt: new Stored(`${prefix}receipt`) };
}

export function storedReceipt(round: Round, member: number, slot = member): Receipt | undefined {
  const bytes = memberStorage(round.id, member, slot).receipt.read();
  const receipt = bytes && attempt(() => checkReceipt(round, bytes));
  return receipt?.member === slot ? receipt : undefined;
}

/** The rounds of one line of registers in which this browser has sent a member's ballot. */
function roundsSentIn(line: Uint8Array, member: number) {
  const list = new Stored(`parmix/${toHex(line)}/${member}/rounds`);
  return { list, rounds: attempt(() => chunks(list.read()!, line.length)) ?? [] };
}

/** The last of those, `besides` this one. */
export const lastRoundSentIn = (line: Uint8Array, member: number, besides: Round) =>
  roundsSentIn(line, member)
    .rounds.filter((other) => !equalBytes(other, besides.id))
    .pop();

export function noteRound(line: Uint8Array, round: Uint8Array, member: number): void {
  const { list, rounds } = roundsSentIn(line, member);
  list.write(concat(...rounds.filter((other) => !equalBytes(other, round)), round));
}

/** Erases the member's ballots and receipts of every round, those by proxy too. */
export function forgetRounds(line: Uint8Array, member: number): void {
  const { list, rounds } = roundsSentIn(line, member);
  for (const name of attempt(() => Object.keys(localStorage)) ?? []) {
    if (rounds.some((round) => name.startsWith(prefixOf(round, member)))) new Stored(name).clear();
  }
  list.clear();
}

/** With two issuers, the half of a link waits here for the other. Alone, it is of no use to anyone. */
export function waitingLink({ round, member }: Half) {
  const stored = new Stored(`parmix/${toHex(round)}/${member}/half`);
  return {
    read: () => toBase64Url(stored.read() ?? new Uint8Array()),
    write: (link: string) => stored.write(fromBase64Url(link)),
    clear: () => stored.clear(),
  };
}

interface Kept {
  links: string[];
  /** Names the code whose answers the draft holds. */
  owner?: string;
  draft?: Draft;
}

const kept = () => keptInTab<Kept>() ?? { links: [] };

export const keptLinks = () => kept().links;

/**
 * Erases what the tab's last visit left, as far as this visit may be someone else's. Only a reload
 * keeps answers, since they were on the screen a moment before.
 */
export function forgetLastVisit(): void {
  const [arrival] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  // A phone that is short of memory discards a hidden tab, and loads it again when it is shown.
  const wasDiscarded = "wasDiscarded" in document && document.wasDiscarded;
  if (isLinkTaken()) forgetMember();
  if (arrival?.type === "reload" || wasDiscarded) return;
  if (arrival?.type === "navigate") forgetMember();
  else forgetDraft();
}

/**
 * What followed the # in the link. It moves from the address bar into the tab's own storage, so that
 * sharing or bookmarking the page does not give the vote away.
 */
export function takeLink(): string {
  const given = findLink(location.hash) ?? location.hash.slice(1);
  if (!given) return "";
  if (keepLinks([given])) {
    attempt(() => history.replaceState(null, "", location.pathname + location.search));
  }
  return given;
}

/** Returns whether they were kept. */
export function keepLinks(links: string[]): boolean {
  attempt(() => sessionStorage.removeItem(OFFERED));
  return keepInTab({ ...kept(), links });
}

/** Notes that this tab's only link was stored for another. A window's name takes no change as the page is left. */
const OFFERED = "parmix/offered";
const isOffered = () => Boolean(attempt(() => sessionStorage.getItem(OFFERED)));

/** Stores this tab's link for the tab that gets the other half, unless it has done so or has started afresh. */
export function offerLink(half: Half): void {
  const [link] = keptLinks();
  if (link && !isOffered() && waitingLink(half).write(link))
    attempt(() => sessionStorage.setItem(OFFERED, "yes"));
}

/** Whether another tab has taken this one's link, which must then be kept here no longer. */
export function isLinkTaken(): boolean {
  return isOffered() && keptLinks().some((link) => !waitingLink(readCredential(link)).read());
}

export function keepOnlyLinkOf(issuer: number | undefined): void {
  keepLinks(keptLinks().filter((link) => readCredential(link).issuer === issuer));
}

export function forgetWaitingLinks(): void {
  for (const link of keptLinks()) attempt(() => waitingLink(readCredential(link)).clear());
}

export const forgetMember = eraseTab;

const ownerOf = ({ round, signingSeed, member }: Half) =>
  toHex(hash(concat(round, signingSeed))) + member;

/** A ballot that is being filled in, and the seed of the order in which its options are shown. */
export type Draft = Ballot & { orderSeed: string };

export function keepDraft(credential: Half, draft: Draft): void {
  keepInTab({ links: keptLinks(), owner: ownerOf(credential), draft });
}

/** The answers that this tab has kept for this very code. Anyone else's are erased. */
export function keptDraft(credential: Half): Draft | undefined {
  const { owner, draft } = kept();
  if (owner === ownerOf(credential)) return draft;
  forgetDraft();
}

export function forgetDraft(): void {
  const { links, draft } = kept();
  if (!draft) return;
  eraseTab();
  keepLinks(links);
}
