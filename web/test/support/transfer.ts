import type { TransferOrder } from "../../src/audit/messages.ts";
import { Transfers } from "../../src/audit/transfers.ts";
import { concat } from "../../src/crypto/bytes.ts";

let lastId = 0;

/** Asks after a transfer until it ends, as the verifier does. Gives its bytes, or else how it ended. */
export async function transfer(
  wanted: Partial<TransferOrder> & { limit: number },
  transfers = new Transfers(["url"]),
) {
  const order = { id: ++lastId, node: 0, path: "/v1/roll", range: null, ...wanted };
  for (;;) {
    const { state, chunks } = await transfers.report(order);
    if (state !== "coming") return state === "whole" ? concat(...chunks) : state;
  }
}
