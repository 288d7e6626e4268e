// What the page, its workers and the verifier say to each other. The other end is `crates/audit/src/browser.rs`.

import type { Blame, Count, Result, Task } from "../protocol/api.ts";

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

export interface Download {
  path: string;
  limit: number;
  nodes: number[];
  holders: number[];
  is_needed: boolean;
}

/** The page's answer to the download with this number. `got` is absent if no node gave the file. */
export interface Downloaded {
  download: number;
  got: Got | undefined;
}

export interface Got {
  node: number;
  chunks: Uint8Array<ArrayBuffer>[];
}

export interface Estimate {
  bytes: number;
  samples: number;
  lead_bytes: number;
  helper_bytes: number;
}

export type Signer = { server: number } | { member: number };

export type Verdict =
  | { verdict: "right"; result: Result & { blamed: Blame[] } }
  | { verdict: "wrong"; check: string; signers: Signer[]; task: Task | null; error: string }
  | { verdict: "unavailable" | "unchecked" | "other-version"; error: string };

export type Found = "counted" | "countedInPart" | "aborted" | "dropped" | "badReceipt";

export type Progress =
  | { news: "board" | "proofs"; done: number }
  | { news: "passed-over"; node: number }
  | { news: "padded"; node: number }
  | { news: "waiting"; isWaiting: boolean };

/** A worker's messages to the page. The estimates are of everything, and of the answers alone. */
export type Report =
  | Progress
  | Parcel
  | { news: "download"; download: number; wanted: Download }
  | { news: "estimates"; estimates: [Estimate, Estimate]; sampleMs: number }
  | { news: "verdict"; verdict: Verdict }
  | { news: "winners"; winners: Count[] | undefined }
  | { news: "answer"; answer: unknown }
  | { news: "crash"; error: string };

/** The page's later messages, about a record that has passed. */
export type Question = { receipt: Uint8Array } | { member: number };
