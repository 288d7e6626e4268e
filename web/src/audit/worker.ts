// The script of every worker. It does for the verifier what WebAssembly cannot, and decides nothing.

import {
  type Briefing,
  type Parcel,
  type Question,
  type Report,
  type SavedFiles,
  type TransferReport,
  moving,
} from "./messages.ts";
import { type Host, type Part, Verifier, fromJson, release, toJson } from "./module.ts";

declare class FileReaderSync {
  readAsArrayBuffer(blob: Blob): ArrayBuffer;
}

/** The board is read in small steps, and each call to the browser costs as much as this many bytes. */
const WINDOW_BYTES = 4 << 20;

type Bulk = Uint8Array<ArrayBuffer>[];

const report = (report: Report) => postMessage(report);

function send(helper: number, parts: Bulk): void {
  const parcel: Parcel = { news: "parcel", helper, parts };
  postMessage(parcel, moving(parcel));
}

/** Messages of one kind, in order. */
class Inbox<T> {
  readonly #messages: T[] = [];
  readonly #readers: ((message: T) => void)[] = [];

  put(message: T): void {
    const reader = this.#readers.shift();
    if (reader) reader(message);
    else this.#messages.push(message);
  }

  async next(): Promise<T> {
    return this.#messages.shift() ?? new Promise((read) => this.#readers.push(read));
  }
}

function fileReader(files: SavedFiles): Host["readFile"] {
  let window = { file: -1, start: 0, bytes: new Uint8Array() };
  return (file, offset, into) => {
    for (let done = 0; done < into.length;) {
      const at = offset + done;
      if (file !== window.file || at < window.start || at >= window.start + window.bytes.length) {
        const piece = files[file]![1].slice(at, at + WINDOW_BYTES);
        const bytes = new Uint8Array(new FileReaderSync().readAsArrayBuffer(piece));
        if (bytes.length === 0) throw new Error("the file has shrunk");
        release([window.bytes]);
        window = { file, start: at, bytes };
      }
      const piece = window.bytes.subarray(at - window.start).subarray(0, into.length - done);
      into.set(piece, done);
      done += piece.length;
    }
  };
}

async function work({ module, order, manifest, helpers }: Briefing): Promise<void> {
  const files = order.order === "saved" ? order.files : [];
  // A helper hears everything as number 0.
  const inboxes = Array.from({ length: helpers || 1 }, () => new Inbox<Bulk>());
  const questions = new Inbox<Question>();
  /** Who waits for news of each transfer, by its id. */
  const receivers = new Map<number, (news: TransferReport) => void>();
  onmessage = ({ data }: MessageEvent<Parcel | TransferReport | Question>) => {
    if ("parts" in data) inboxes[data.helper]!.put(data.parts);
    else if ("id" in data) receivers.get(data.id)!(data);
    else questions.put(data);
  };
  let hasWorked = false;

  async function handle(request: string, details: any, bulk: Bulk): Promise<Part[]> {
    switch (request) {
      case "order": {
        const sizes = files.map(([name, { size }]) => [name, size]);
        return [toJson({ ...order, helpers, files: sizes }), manifest];
      }
      case "transfer": {
        report({ news: "transfer", order: details });
        const news = new Promise<TransferReport>((receive) => receivers.set(details.id, receive));
        const { id, chunks, ...transferred } = await news;
        receivers.delete(id);
        return [toJson(transferred), chunks];
      }
      case "close":
        report({ news: "close", id: details });
        return [];
      case "sleep":
        return new Promise((wake) => setTimeout(wake, details, []));
      case "call":
        send(details, bulk);
        return inboxes[details]!.next();
      case "job":
        if (hasWorked) send(0, bulk);
        hasWorked = true;
        return inboxes[0]!.next();
      case "tell":
        report(details);
        return [];
      case "estimates":
        report({ news: "estimates", estimates: details, sampleMs: await verifier.timeSample() });
        return [];
      case "verdict":
        report({ news: "verdict", verdict: details });
        return [];
      case "winners":
        report({ news: "winners", winners: bulk[0] && fromJson(bulk[0]) });
        return [];
      case "question": {
        if (details !== null) report({ news: "answer", answer: details });
        const question = await questions.next();
        return "receipt" in question ? [toJson("receipt"), question.receipt] : [toJson(question)];
      }
      default:
        throw new Error(`the verifier asked for ${request}`);
    }
  }

  const crashed = (error: string) => report({ news: "crash", error });
  const verifier = new Verifier({ handle, readFile: fileReader(files), crashed });
  await verifier.start(module);
}

onmessage = ({ data }) =>
  work(data).catch((error) => report({ news: "crash", error: String(error) }));
