// Starting and stopping the workers, and what the page can ask of them.

import { type Count, nodesOf } from "../protocol/api.ts";
import type { Round } from "../protocol/round.ts";
import {
  type Briefing,
  type Estimate,
  type Found,
  type Order,
  type Parcel,
  type Progress,
  type Question,
  type Report,
  type TransferOrder,
  type TransferReport,
  type Verdict,
  moving,
} from "./messages.ts";
import { unfinished } from "./survey.ts";
import { Transfers } from "./transfers.ts";

/** The build fills this in from `worker.ts`. */
declare const WORKER_SCRIPT: string;
declare const trustedTypes:
  | { createPolicy(name: string, rules: object): { createScriptURL(url: string): string } }
  | undefined;

const MOST_HELPERS = 8;
/** More helpers than this are started only while all the workers fit in `MEMORY_BYTES`. */
const USUAL_HELPERS = 4;
const MEMORY_BYTES = 1.5e9;
/** Starting a helper is not worth less work than this. */
const LEAST_SAMPLES_A_HELPER = 100;

/** Every worker checks how the key was made, however small the round. */
const DEALS_MS = 3000;

/** The page's policy lets only this one address become a script. */
const SCRIPT_URL = (() => {
  const url = URL.createObjectURL(new Blob([WORKER_SCRIPT], { type: "text/javascript" }));
  if (typeof trustedTypes === "undefined") return url;
  return trustedTypes.createPolicy("worker", { createScriptURL: () => url }).createScriptURL(url);
})();

/** `parmix invite` writes the verifier into the page's head. */
export async function builtInVerifier(): Promise<WebAssembly.Module> {
  const { content } = document.querySelector<HTMLMetaElement>('meta[name="parmix-verifier"]')!;
  const text = atob(content);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return WebAssembly.compile(bytes);
}

export interface Needs {
  bytes: number;
  memoryBytes: number;
  /** The arithmetic alone, on this device. */
  workMs: number;
  helpers: number;
}

export class Workers {
  readonly #all: Worker[] = [];
  readonly #answerers: ((answer: any) => void)[] = [];
  #transfers: Transfers | undefined;

  constructor(
    readonly module: WebAssembly.Module,
    readonly round: Round,
  ) {}

  /** What it takes to verify everything, and the answers alone. It gives nothing if the verifier refuses the manifest. */
  estimate(inputs: number): Promise<{ whole: Needs; answers: Needs } | undefined> {
    return new Promise((resolve, reject) => {
      const worker = this.#start({ order: "estimate", inputs }, 0, (report) => {
        worker.terminate();
        if (report.news !== "estimates") return reject(new Error(JSON.stringify(report)));
        if (!report.estimates) return resolve(undefined);
        const [whole, answers] = report.estimates.map((it) => needsOf(it, report.sampleMs));
        resolve({ whole: whole!, answers: answers! });
      });
    });
  }

  /** The winners of ranked questions come after the verdict, if at all. */
  audit(order: Order, helpers: number, progressed: (news: Progress) => void) {
    let [conclude, nameWinners] = [(_: Verdict) => {}, (_?: Count[]) => {}];
    const verdict = new Promise<Verdict>((resolve) => (conclude = resolve));
    const winners = new Promise<Count[] | undefined>((resolve) => (nameWinners = resolve));
    // The page downloads for its workers. Firefox unpacks a worker's download on the thread that
    // the whole browser needs, so one liar's compressed answer would freeze it.
    const urls = nodesOf(this.round.manifest).map(({ url }) => url);
    const transfers = (this.#transfers = new Transfers(urls, unfinished));
    const transfer = async (wanted: TransferOrder) => {
      const news: TransferReport = { id: wanted.id, ...(await transfers.report(wanted)) };
      lead.postMessage(news, [...new Set(news.chunks.map(({ buffer }) => buffer))]);
    };
    const hear = (report: Exclude<Report, Parcel>) => {
      if (report.news === "transfer") {
        void transfer(report.order);
      } else if (report.news === "close") {
        transfers.close(report.id);
      } else if (report.news === "verdict") {
        conclude(report.verdict);
      } else if (report.news === "winners") {
        nameWinners(report.winners);
      } else if (report.news === "crash") {
        conclude({ verdict: "unchecked", error: report.error });
        nameWinners();
      } else if (report.news === "answer") {
        this.#answerers.shift()?.(report.answer);
      } else if (report.news !== "estimates") {
        progressed(report);
      }
    };
    const lead = this.#start(order, helpers, (report) => {
      if (report.news !== "parcel") hear(report);
      else started[report.helper]!.postMessage({ ...report, helper: 0 }, moving(report));
    });
    const started = Array.from({ length: helpers }, (_, helper) =>
      this.#start({ order: "help" }, 0, (report) => {
        if (report.news !== "parcel") hear(report);
        else lead.postMessage({ ...report, helper }, moving(report));
      }),
    );
    // Only the leading worker is needed after that, for receipts.
    void winners.then(() => started.forEach((helper) => helper.terminate()));
    return { verdict, winners };
  }

  find = (receipt: Uint8Array) => this.#ask<Found>({ receipt });

  hasBallotOf = (member: number) => this.#ask<boolean>({ member });

  stop(): void {
    this.#transfers?.closeAll();
    for (const worker of this.#all.splice(0)) worker.terminate();
  }

  #ask<T>(question: Question): Promise<T> {
    this.#all[0]!.postMessage(question);
    return new Promise((answer) => this.#answerers.push(answer));
  }

  #start(order: Order, helpers: number, hear: (report: Report) => void): Worker {
    const worker = new Worker(SCRIPT_URL);
    worker.onmessage = ({ data }) => hear(data);
    worker.onerror = (event) => {
      event.preventDefault();
      hear({ news: "crash", error: event.message ?? "a worker could not start" });
    };
    const { module, round } = this;
    const briefing: Briefing = { module, order, manifest: round.bytes, helpers };
    worker.postMessage(briefing);
    this.#all.push(worker);
    return worker;
  }
}

function needsOf({ bytes, samples, lead_bytes, helper_bytes }: Estimate, sampleMs: number): Needs {
  const fitting = Math.floor((MEMORY_BYTES - lead_bytes) / helper_bytes);
  const helpers = Math.min(
    navigator.hardwareConcurrency || 2,
    MOST_HELPERS,
    Math.max(USUAL_HELPERS, fitting),
    2 + Math.floor(samples / LEAST_SAMPLES_A_HELPER),
  );
  const memoryBytes = lead_bytes + helpers * helper_bytes;
  return { bytes, memoryBytes, workMs: DEALS_MS + (samples * sampleMs) / helpers, helpers };
}
