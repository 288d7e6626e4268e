// The order in which a member sees a question's options. It never reaches the ballot.
//
// It is drawn on the device. If it followed from the code or the voter number, whoever knew those
// could recognise the published ranking of a member who ticked from top to bottom.

import { toHex, utf8 } from "../crypto/bytes.ts";
import { hash } from "../crypto/hash.ts";
import type { Question } from "../protocol/api.ts";

export const newOrderSeed = () => toHex(crypto.getRandomValues(new Uint8Array(16)));

/** `rows` has one for each option. The same seed gives the same order. */
export function inShownOrder<Row>(question: Question, rows: Row[], seed: string): Row[] {
  if (!question.random_order) return rows;
  const lots = rows.map((row, option) => ({ row, lot: toHex(hash(utf8(`${seed}/${option}`))) }));
  return lots.sort((a, b) => (a.lot < b.lot ? -1 : 1)).map(({ row }) => row);
}
