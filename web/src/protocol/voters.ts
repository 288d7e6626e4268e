// Who may vote in a round, and for whom (sections 6.3 and 6.5 of the specification).

import type { Manifest } from "./api.ts";

/** The holder of a proxy adds this to the member's number. */
export const BY_PROXY = 2 ** 31;

/** How many of so many slots, from `first` on, are in the round's electorate. */
export function electorsAmong(
  { electors }: Pick<Manifest, "electors">,
  first: number,
  slots = 1,
): number {
  if (!electors) return slots;
  let [count, end] = [0, 0];
  electors.slots.split(" ").forEach((length, run) => {
    const from = Math.max(first, end);
    end += +length;
    if (run % 2) count += Math.max(0, Math.min(end, first + slots) - from);
  });
  return count;
}

export const holderOf = ({ proxies }: Manifest, member: number) =>
  proxies?.held.find(([giver]) => giver === member)?.[1];

/** The slots for which a member can cast a ballot, their own first. */
export const slotsOf = (manifest: Manifest, member: number): number[] => [
  ...(electorsAmong(manifest, member) ? [member] : []),
  ...(manifest.proxies?.held ?? []).flatMap(([giver, holder]) => (holder === member ? giver! : [])),
];
