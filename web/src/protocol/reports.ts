// What can be concluded from the servers' statuses, when T of them may lie.

import { attempt } from "../crypto/bytes.ts";
import type { Status } from "./api.ts";
import type { Round } from "./round.ts";

/** For each server, its status if it gave one. */
export type Statuses = (Status | undefined)[];

const NEWS = ["refuted", "verified", "published", "aborted", "running", "unclear"] as const;

export type News = (typeof NEWS)[number];

/** All that one server says of the round's result. */
export function newsFrom({ caught_up, phase, mirror }: Status): News[] {
  if (!caught_up) return [];
  if (phase === "aborted") return ["aborted"];
  if (phase !== "published" && phase !== "answers-published") return ["running"];
  const checked = mirror.state === "verified" || mirror.state === "refuted" ? [mirror.state] : [];
  return ["published", ...checked];
}

/** The most important thing that T+1 servers say of it. */
export function newsIn(round: Round, statuses: Statuses): News {
  const isSaid = (news: News) =>
    agreed(round, statuses, (status) => newsFrom(status).includes(news));
  return NEWS.find(isSaid) ?? "unclear";
}

/** Why a member is kept waiting, and for which nodes. */
export interface Trouble {
  kind: "givenUp" | "stalled" | "offline" | "unreachable" | "slow";
  nodes: number[];
}

export function troubleIn(round: Round, statuses: Statuses): Trouble {
  if (agreed(round, statuses, ({ stalled }) => stalled)) {
    const isNamed = (node: number) =>
      agreed(round, statuses, ({ stalled }) => stalled?.nodes.includes(node));
    return { kind: "stalled", nodes: [...round.keys.keys()].filter(isNamed) };
  }
  const silent = [...statuses.keys()].filter((server) => !statuses[server]);
  if (silent.length === statuses.length) return { kind: "offline", nodes: [] };
  const toSpare = round.keys.length - round.quorum;
  if (silent.length > toSpare) return { kind: "unreachable", nodes: silent };
  return { kind: "slow", nodes: [] };
}

/** Whether T+1 servers make the claim, so that an honest one does. */
function agreed(round: Round, statuses: Statuses, claim: (status: Status) => unknown): boolean {
  const makers = statuses.filter((status) => status && attempt(() => claim(status)));
  return makers.length >= round.threshold;
}
