// Finding out whether a round is given up, by section 3.6 of the specification.

import { type Status, nodesOf } from "../protocol/api.ts";
import { type Standstill, standstillIn } from "../protocol/notices.ts";
import { provesBlockAfter } from "../protocol/receipt.ts";
import type { Statuses } from "../protocol/reports.ts";
import type { Round } from "../protocol/round.ts";
import { type Unfinished, request } from "./request.ts";
import type { Timing } from "./timing.ts";

/** A full page of blocks, and one more block with a long finality. */
const MOST_PAGE_BYTES = 8 << 20;

export interface Nodes {
  round: Round;
  timing: Timing;
  unfinished: Unfinished[];
  /** What each node answers at this path. */
  statuses(path: string, withinMs: number): Promise<Statuses>;
}

/** What is given up by these `overviews`, and again a moment later. One lost answer must decide nothing. */
export async function givenUp(nodes: Nodes, overviews: Statuses) {
  if (!(await judge(nodes, overviews))) return;
  await new Promise((wake) => setTimeout(wake, nodes.timing.lookAgainMs));
  return judge(nodes, await nodes.statuses("/v1/overview", nodes.timing.lookUpMs));
}

async function judge(
  nodes: Nodes,
  overviews: Statuses,
): Promise<Standstill["givenUp"] | undefined> {
  const { round, timing, unfinished } = nodes;
  const first = standstillIn(round, overviews);
  if (!first?.claimants.length) return first?.givenUp;

  // A bare claim must not count, or one liar could keep everybody waiting. A true one comes with a later block.
  const statuses = await nodes.statuses("/v1/status", timing.timeoutMs);
  // A claim still counts if its maker's second answer was lost.
  const latest = overviews.map((overview, node) => statuses[node] ?? overview);
  const { givenUp, claimants = [], height } = standstillIn(round, latest) ?? {};
  if (height === undefined) return;
  const hasBlock = async (node: number) => {
    const claim: Status = latest[node]!;
    // Its last block makes the shortest page.
    const from = Math.max(height + 1, claim.end_height || claim.height || 0);
    const url = `${nodesOf(round.manifest)[node]!.url}/v1/blocks?from=${from}`;
    const limit = { mostBytes: MOST_PAGE_BYTES };
    const { bytes } = await request(url, limit, timing.timeoutMs, undefined, unfinished[node]);
    return provesBlockAfter(round, bytes, height);
  };
  const proofs = await Promise.all(claimants.map((node) => hasBlock(node).catch(() => false)));
  return proofs.includes(true) ? undefined : givenUp;
}
