// Whether to stop waiting for a round that can neither finish nor abort.

import { attempt, fromHex, u16, u32, u64, utf8 } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { verify } from "../crypto/signature.ts";
import { type Notice, type Status, hasEnded, standsStill } from "./api.ts";
import type { Round } from "./round.ts";

export function noticeDigest(round: Round, server: number, body: Notice["body"]): Uint8Array {
  const reason = utf8(body.reason);
  const parts = [u16(server), u32(reason.length), reason, u64(body.time_ms)];
  return tagged("parmix v3 give up", round.id, ...parts);
}

/** What the nodes' words come to, if they show a round that stands still. */
export interface Standstill {
  /** If it is the comments, the answers are published, and stand. */
  givenUp: "round" | "comments";
  /** The nodes that claim to have it all the same. At most T of them are servers. */
  claimants: number[];
  /** An honest server has come this far without it. Only full statuses tell this. */
  height: number | undefined;
}

/** `statuses` has a place for each server, and then for any witnesses. An honest node lists no lapsed notice. */
export function standstillIn(
  round: Round,
  statuses: (Status | undefined)[],
): Standstill | undefined {
  const { servers } = round.manifest;
  const hasMajority = ({ gave_up }: Status) => {
    const signers = servers.filter(({ key }, server) => {
      const notice = gave_up.find((it) => it.server === server);
      if (!notice) return false;
      const digest = noticeDigest(round, server, notice.body);
      return verify(fromHex(key), digest, fromHex(notice.signature));
    });
    return 2 * signers.length > servers.length;
  };
  const own = statuses.slice(0, servers.length).filter((status) => !!status);
  const hasAnswers = ({ phase }: Status) => phase === "answers-published";
  const answersStand = own.filter(hasAnswers).length >= round.threshold;
  const isClaim = (status?: Status) =>
    status && (hasEnded(status) || (hasAnswers(status) && !answersStand));
  const others = own.filter((status) => !isClaim(status));
  // Notices outlive an outage that was mended, and an honest server may stand still only because it is cut off.
  const goingOn = others.filter((status) => !standsStill(status) && status.caught_up !== false);
  if (Math.max(goingOn.length, own.length - others.length) >= round.threshold) return;
  const still = others.filter((it) => standsStill(it) && attempt(() => hasMajority(it)));
  if (still.length < round.threshold) return;
  const heights = still.map(({ height }) => height).filter(Number.isSafeInteger);
  return {
    givenUp: answersStand ? "comments" : "round",
    claimants: [...statuses.keys()].filter((node) => isClaim(statuses[node])),
    height: heights.sort((a, b) => b - a)[round.threshold - 1],
  };
}
