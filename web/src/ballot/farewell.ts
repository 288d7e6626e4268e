// What a new round's screens say of the member's ballot in an earlier one.

import { fromHex, toHex } from "../crypto/bytes.ts";
import { askNews } from "../member/news.ts";
import { titleOf } from "../member/picker.ts";
import { t } from "../member/text.ts";
import type { Servers } from "../net/servers.ts";
import type { Credential } from "../protocol/credential.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { hasSentInOtherRound, memberStorage } from "./storage.ts";
import type { Visit } from "./vote.ts";

/** The words for a blank ballot, or if the new round `isOver` already, for the screen that says so. */
export type Farewell = (isOver?: boolean) => Child;

/** `last` is the latest visit before the `next` round in which the member could vote. */
export function farewell(
  last: Visit | undefined,
  next: Round,
  { round: line, member }: Credential,
): Farewell {
  const calledOff: Farewell = (isOver) => !isOver && note("warn", t("before.aborted"));
  // A round that took ballots can be corrected only once it is aborted.
  const { follows } = next.manifest;
  if (follows && memberStorage({ round: fromHex(follows), member }).submission.read())
    return calledOff;
  // A meeting's second call, or a rerun that was itself corrected, does not name the aborted round.
  if (!last)
    return (isOver) =>
      !isOver && hasSentInOtherRound(line, member, next) && note("calm", t("before.other"));

  const { fate, servers } = last;
  if (follows === toHex(servers.round.id)) servers.end(true);
  if (fate !== "uncast" && servers.isAborted === undefined) void learnEnd(servers);
  return (isOver) => {
    const title = words(servers.round.manifest.title);
    if (fate !== "uncast" && servers.isAborted)
      return calledOff(isOver) || note("warn", titleOf(title, true), ". ", t("aborted.text"));
    const lead = !isOver && `${t("before.new")} `;
    return note(fate === "cast" ? "calm" : "warn", lead, t(`before.${fate}`, { title }));
  };
}

/** A page that was hidden or at rest has missed the end of its round. The next ballot does not wait for this. */
async function learnEnd(servers: Servers, pauseMs = servers.timing.silenceMs): Promise<void> {
  const { news } = await askNews(servers);
  if (news === "unclear") setTimeout(() => void learnEnd(servers, 2 * pauseMs), pauseMs);
}
