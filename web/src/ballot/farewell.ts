// What a new round's screens say of the member's ballot in an earlier one.

import { fromHex, toHex } from "../crypto/bytes.ts";
import { askNews } from "../member/news.ts";
import { titleOf } from "../member/picker.ts";
import { t } from "../member/text.ts";
import type { RegisterServers } from "../net/register.ts";
import { Servers } from "../net/servers.ts";
import type { Credential } from "../protocol/credential.ts";
import type { Round } from "../protocol/round.ts";
import { slotsOf } from "../protocol/voters.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import { lastRoundSentIn, memberStorage, storedReceipt } from "./storage.ts";
import type { Visit } from "./vote.ts";
import { slotName } from "./voters.ts";

/** The words for a blank ballot, or if the new round `isOver` already, for the screen that says so. */
export type Farewell = (isOver?: boolean) => Child;

/** `last` has the visits of the latest round before the `next` in which the member could vote, by slot. */
export function farewell(
  last: Map<number, Visit> | undefined,
  next: Round,
  { round: line, member }: Credential,
  register: RegisterServers,
): Farewell {
  // A round that took ballots can be corrected only once it is aborted.
  const { follows } = next.manifest;
  if (follows && memberStorage(fromHex(follows), member).submission.read()) return calledOff;
  if (!last) {
    const usual = afterReload(lastRoundSentIn(line, member, next), next, member, register);
    return follows ? unlessRerun(usual, follows, register) : usual;
  }

  const { servers } = [...last.values()][0]!;
  const fates = fatesIn(servers.round, member, (slot) => last.get(slot)?.fate);
  if (follows === toHex(servers.round.id)) servers.end(true);
  if (hasSent(fates) && servers.isAborted === undefined) void learnEnd(servers);
  return about(servers, member, fates);
}

type Fates = [slot: number, fate: Visit["fate"]][];

const hasSent = (fates: Fates) => fates.some(([, fate]) => fate !== "uncast");

/** What became of each of the member's slots: as a visit has `seen` it, or else by what this browser keeps. */
function fatesIn(round: Round, member: number, seen?: (slot: number) => Visit["fate"] | undefined) {
  const kept = (slot: number) => {
    if (storedReceipt(round, member, slot)) return "cast";
    const { submission } = memberStorage(round.id, member, slot);
    return submission.read() ? "unconfirmed" : "uncast";
  };
  const slots = slotsOf(round.manifest, member);
  return (slots.length > 0 ? slots : [member]).map((slot): Fates[number] => [
    slot,
    seen?.(slot) ?? kept(slot),
  ]);
}

const calledOff: Farewell = (isOver) => !isOver && note("warn", t("before.aborted"));

function about(servers: Servers, member: number, fates: Fates): Farewell {
  return (isOver) => {
    const title = words(servers.round.manifest.title);
    if (servers.isAborted)
      return calledOff(isOver) || note("warn", titleOf(title, true), ". ", t("aborted.text"));
    const lead = !isOver && `${t("before.new")} `;
    const tone = fates.every(([, fate]) => fate === "cast") ? "calm" : "warn";
    if (fates.every(([slot]) => slot === member))
      return note(tone, lead, t(`before.${fates[0]![1]}`, { title }));
    const line = ([slot, fate]: Fates[number]) =>
      h("li", {}, t(`slot.${fate}`, { slot: slotName(member, slot) }));
    return note(tone, lead, t("before.slots", { title }), h("ul", {}, fates.map(line)));
  };
}

/** Until the page knows how the round in which it `sent` a ballot ended, it says only what is true either way. */
function afterReload(
  sent: Uint8Array | undefined,
  next: Round,
  member: number,
  register: RegisterServers,
): Farewell {
  let known: Farewell | undefined;
  const learn = async (id: Uint8Array) => {
    const round = await register.round(id, AbortSignal.timeout(register.timing.patienceMs));
    if (!round) return;
    const servers = new Servers(round, member);
    await learnEnd(servers);
    known = about(servers, member, fatesIn(round, member));
  };
  // A meeting's second call does not name the aborted round. Elsewhere, asking would cost every returning member connections.
  if (sent && next.manifest.series) void learn(sent);
  return (isOver) => !isOver && sent && (known?.() ?? note("calm", t("before.other")));
}

/** The member may have voted on another device in the round that this one `follows`, if that ever opened. */
function unlessRerun(usual: Farewell, follows: string, register: RegisterServers): Farewell {
  let known: Farewell | undefined;
  void register.agenda(true).then((agenda) => {
    if (agenda?.opened.some(({ id }) => id === follows)) known = calledOff;
  });
  // An empty list keeps the place on the screen for what is learnt later.
  return (isOver) => (known ?? usual)(isOver) || [];
}

/** A page that was hidden or at rest has missed the end of its round. The next ballot does not wait for this. */
async function learnEnd(servers: Servers, pauseMs = servers.timing.silenceMs): Promise<void> {
  const { news } = await askNews(servers);
  if (news !== "unclear") return;
  await new Promise((again) => setTimeout(again, pauseMs));
  await learnEnd(servers, 2 * pauseMs);
}
