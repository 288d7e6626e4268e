// Whether to stop waiting for a round that can neither finish nor abort.

import { attempt, fromHex, u16, u32, u64, utf8 } from "../crypto/bytes.ts";
import { tagged } from "../crypto/hash.ts";
import { verify } from "../crypto/signature.ts";
import type { Notice, Status } from "./api.ts";
import type { Round } from "./round.ts";

export function noticeDigest(round: Round, server: number, body: Notice["body"]): Uint8Array {
  const reason = utf8(body.reason);
  const parts = [u16(server), u32(reason.length), reason, u64(body.time_ms)];
  return tagged("parmix v3 give up", round.id, ...parts);
}

/** `statuses` has a place for each server, and then for any witnesses. An honest node lists no lapsed notice. */
export function isGivenUp(round: Round, statuses: (Status | undefined)[]): boolean {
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
  const still = own.filter(({ stalled, waiting }) => stalled || waiting);
  return (
    !statuses.some((status) => status && hasEnded(status)) &&
    // Notices outlive an outage that was mended, and an honest server may stand still only because it is cut off.
    own.length - still.length < round.threshold &&
    still.filter((status) => attempt(() => hasMajority(status))).length >= round.threshold
  );
}

const hasEnded = ({ phase, end_height }: Status) =>
  end_height || ["answers-published", "published", "aborted"].includes(phase);
