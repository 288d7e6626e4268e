// The count of each node's unfinished answers. It outlives the page, as Firefox's unpacking of them does.

import { attempt, toHex } from "../crypto/bytes.ts";
import type { Round } from "../protocol/round.ts";
import { MAX_UNFINISHED, type Unfinished } from "./request.ts";

/** For each node. Nothing is stored of one that has finished all its answers, or marks them as plain. */
export function rememberedUnfinished(
  { board, keys, threshold }: Pick<Round, "board" | "keys" | "threshold">,
  serverCount: number,
): Unfinished[] {
  const all = keys.map((_, node) => {
    const name = `parmix/${toHex(board)}/unfinished/${node}`;
    // A browser may refuse to store anything.
    let own = 0;
    return {
      get count() {
        return Math.max(own, attempt(() => Number(localStorage.getItem(name))) || 0);
      },
      set count(count) {
        own = count;
        attempt(() =>
          count > 0 ? localStorage.setItem(name, `${count}`) : localStorage.removeItem(name),
        );
      },
    };
  });
  // T + 1 include an honest server, whose proxy drops that mark. A reload must then still help the member.
  const servers = all.slice(0, serverCount);
  if (servers.filter(({ count }) => count >= MAX_UNFINISHED).length >= threshold) {
    for (const unfinished of all) unfinished.count = 0;
  }
  return all;
}
