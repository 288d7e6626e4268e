// What the page, its workers and the verifier say to each other. The other end is `crates/audit/src/browser.rs`.

import type { Blame, Count, Result, Task } from "../protocol/api.ts";
import type { Shortfall } from "../protocol/schema.ts";

export interface FromNodes {
  answers_only: boolean;
  least_height: number;
  inputs: number;
}

/** The files of a saved record, by their names within it. */
export type SavedFiles = [name: string, file: Blob][];

export type Order =
  | { order: "help" }
  | { order: "estimate"; inputs: number }
  | { order: "served"; from: FromNodes }
  | { order: "saved"; files: SavedFiles };

/** The page's first message to a worker. */
export interface Briefing {
  module: WebAssembly.Module;
  order: Order;
  manifest: Uint8Array;
  helpers: number;
}

/** A message to or from a helper, which the page passes on. */
export interface Parcel {
  news: "parcel";
  helper: number;
  parts: Uint8Array<ArrayBuffer>[];
}

/** Has a parcel's bytes moved, and not copied. */
export const moving = ({ parts }: Parcel) => ({ transfer: parts.map(({ buffer }) => buffer) });

export interface TransferOrder {
  id: number;
  node: number;
  path: string;
  range: [start: number, end: number] | null;
  limit: number;
}

/** How a transfer stands. It has chunks only once it is whole. */
export interface Transferred {
  state: "coming" | "whole" | "too-long" | "declined" | "broken";
  length: number;
  chunks: Uint8Array<ArrayBuffer>[];
}

/** The page's answer about the transfer with this id. */
export interface TransferReport extends Transferred {
  id: number;
}

export interface Estimate {
  bytes: number;
  samples: number;
  lead_bytes: number;
  helper_bytes: number;
}

export type Signer = { server: number } | { member: number };

export type Verdict =
  | { verdict: "right"; result: Result & { blamed: Blame[] }; shortfalls?: Shortfall[] }
  | { verdict: "wrong"; check: string; signers: Signer[]; task: Task | null; error: string }
  | { verdict: "unavailable" | "unchecked" | "other-version"; error: string };

export type Found = "counted" | "countedInPart" | "aborted" | "dropped" | "badReceipt";

export type Progress =
  | { news: "board" | "proofs"; done: number }
  | { news: "passed-over"; node: number }
  | { news: "waiting"; isWaiting: boolean };

/** A worker's messages to the page. The estimates are of everything, and of the answers alone. */
export type Report =
  | Progress
  | Parcel
  | { news: "transfer"; order: TransferOrder }
  | { news: "close"; id: number }
  | { news: "estimates"; estimates: [Estimate, Estimate] | null; sampleMs: number }
  | { news: "verdict"; verdict: Verdict }
  | { news: "winners"; winners: Count[] | undefined }
  | { news: "answer"; answer: unknown }
  | { news: "crash"; error: string };

/** The page's later messages, about a record that has passed. */
export type Question = { receipt: Uint8Array } | { member: number };
