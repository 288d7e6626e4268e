// Asking the nodes which records they have. This is only their word, and a false one can cost only time.

import { type Unfinished, json, request } from "../net/request.ts";
import { givenUp } from "../net/standstill.ts";
import { TIMING } from "../net/timing.ts";
import { type Status, nodesOf } from "../protocol/api.ts";
import type { Round } from "../protocol/round.ts";

const TIMEOUT_MS = 10_000;
/** Once all but T nodes have answered and leave nothing in doubt, the rest get this much longer. */
const GRACE_MS = 500;
const MOST_BYTES = 4 << 20;

/** For each node. An audit that waits surveys again and again. */
export const unfinished: Unfinished[] = [];

interface Records {
  end_height: number | null;
  answers_height: number | null;
}

/** For each record that exists, the height of its last block, or 0 if that is not known. */
export interface Offered {
  inputs: number;
  whole: number | undefined;
  answers: number | undefined;
  /** Whether T+1 servers answered. Fewer may all be lying that there is no record. */
  isSure: boolean;
  isGivenUp: boolean;
  areCommentsGivenUp: boolean;
}

/** `undefined` if no node answers. */
export async function survey(round: Round): Promise<Offered | undefined> {
  const [records, statuses] = await Promise.all([
    askAll<Records>(round, "/v1/records", (records) => isSettled(round, records)),
    askAll<Status>(round, "/v1/overview", () => true),
  ]);
  if (records.size === 0) return;
  const heightOf = (field: keyof Records) => {
    const claimOf = (node: number) => records.get(node)?.[field];
    // An honest server has at least the servers' (T+1)th highest. Witnesses may lie beside T servers.
    const ofServers = highestFirst([...round.manifest.servers.keys()].map(claimOf));
    // If few answer, the one that has a record may be the only honest one among them.
    const isClaimed = highestFirst([...records.keys()].map(claimOf)).length > 0;
    const isWorthTrying = isClaimed && records.size < enoughOf(round);
    return ofServers[round.threshold - 1] ?? (isWorthTrying ? 0 : undefined);
  };
  const counts = highestFirst([...statuses.values()].map(({ inputs }) => inputs));
  const inputs = counts[Math.floor(counts.length / 2)] ?? Infinity;
  const lost = await givenUpIn(round, statuses);
  const { members, issuing } = round.manifest;
  return {
    inputs: Math.min(inputs, members + issuing.late_members),
    whole: heightOf("end_height"),
    answers: heightOf("answers_height"),
    isSure: serversAmong(round, records).length >= round.threshold,
    isGivenUp: lost === "round",
    areCommentsGivenUp: lost === "comments",
  };
}

function givenUpIn(round: Round, overviews: Map<number, Status>) {
  const inOrder = (answers: Map<number, Status>) => round.keys.map((_, node) => answers.get(node));
  const statuses = async (path: string) => inOrder(await askAll<Status>(round, path, () => false));
  return givenUp({ round, timing: TIMING, unfinished, statuses }, inOrder(overviews));
}

const serversAmong = ({ manifest }: Round, records: Map<number, Records>) =>
  [...manifest.servers.keys()].flatMap((server) => records.get(server) ?? []);

/** Whether T+1 servers bear out the highest claim of each record. If not, slower ones may yet do so. */
function isSettled(round: Round, records: Map<number, Records>): boolean {
  return (["end_height", "answers_height"] as const).every((field) => {
    const claims = highestFirst(serversAmong(round, records).map((record) => record[field]));
    return claims[0] === claims[round.threshold - 1];
  });
}

const enoughOf = (round: Round) => round.keys.length - round.manifest.tolerate;

function highestFirst(claims: unknown[]): number[] {
  const numbers = claims.filter((claim): claim is number => Number.isSafeInteger(claim));
  return numbers.filter((claim) => claim >= 0).sort((a, b) => b - a);
}

/** The answers, by the numbers of their nodes. */
async function askAll<T>(
  round: Round,
  path: string,
  suffice: (answers: Map<number, T>) => boolean,
): Promise<Map<number, T>> {
  const [answers, enough] = [new Map<number, T>(), new AbortController()];
  const isEnough = () => answers.size >= enoughOf(round) && suffice(answers);
  const ask = async ({ url }: { url: string }, node: number) => {
    const [limit, own] = [{ mostBytes: MOST_BYTES }, (unfinished[node] ??= { count: 0 })];
    const answer = await request(url + path, limit, TIMEOUT_MS, enough.signal, own);
    if (answer.status !== 200) return;
    answers.set(node, { ...json<T>(answer) });
    if (isEnough()) setTimeout(() => isEnough() && enough.abort(), GRACE_MS);
  };
  await Promise.allSettled(nodesOf(round.manifest).map(ask));
  return answers;
}
