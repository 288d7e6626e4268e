// The script of every worker. It does for the verifier what WebAssembly cannot, and decides nothing.

import type { Briefing, Question, Report, SavedFiles } from "./messages.ts";
import { type Host, type Part, Verifier, fromJson, toJson } from "./module.ts";
import { Sources } from "./sources.ts";

declare class FileReaderSync {
  readAsArrayBuffer(blob: Blob): ArrayBuffer;
}

/** The board is read in small steps, and each call to the browser costs as much as this many bytes. */
const WINDOW_BYTES = 4 << 20;

type Bulk = Uint8Array<ArrayBuffer>[];

const report = (report: Report) => postMessage(report);

/** The messages of a port, in order. */
class Inbox<T> {
  readonly #messages: T[] = [];
  readonly #readers: ((message: T) => void)[] = [];

  constructor(port: { onmessage: ((event: MessageEvent) => unknown) | null }) {
    port.onmessage = ({ data }) => {
      const reader = this.#readers.shift();
      if (reader) reader(data);
      else this.#messages.push(data);
    };
  }

  async next(): Promise<T> {
    return this.#messages.shift() ?? new Promise((read) => this.#readers.push(read));
  }
}

const post = (port: MessagePort, parts: Bulk) =>
  port.postMessage(
    parts,
    parts.map(({ buffer }) => buffer),
  );

function fileReader(files: SavedFiles): Host["readFile"] {
  let window = { file: -1, start: 0, bytes: new Uint8Array() };
  return (file, offset, into) => {
    for (let done = 0; done < into.length;) {
      const at = offset + done;
      if (file !== window.file || at < window.start || at >= window.start + window.bytes.length) {
        const piece = files[file]![1].slice(at, at + WINDOW_BYTES);
        const bytes = new Uint8Array(new FileReaderSync().readAsArrayBuffer(piece));
        if (bytes.length === 0) throw new Error("the file has shrunk");
        window = { file, start: at, bytes };
      }
      const piece = window.bytes.subarray(at - window.start).subarray(0, into.length - done);
      into.set(piece, done);
      done += piece.length;
    }
  };
}

const fromPage = new Inbox<Briefing | Question>(self);

async function work(): Promise<void> {
  const { module, order, manifest, urls, ports } = (await fromPage.next()) as Briefing;
  const files = order.order === "saved" ? order.files : [];
  const inboxes = ports.map((port) => new Inbox<Bulk>(port));
  const sources = new Sources(urls, report);
  let hasWorked = false;

  async function handle(request: string, details: any, bulk: Bulk): Promise<Part[]> {
    switch (request) {
      case "order": {
        const sizes = files.map(([name, { size }]) => [name, size]);
        return [toJson({ ...order, helpers: ports.length, files: sizes }), manifest];
      }
      case "download": {
        const got = await sources.download(details);
        return got ? [toJson(got.node), got.chunks.splice(0)] : [];
      }
      case "call":
        post(ports[details]!, bulk);
        return inboxes[details]!.next();
      case "job":
        if (hasWorked) post(ports[0]!, bulk);
        hasWorked = true;
        return inboxes[0]!.next();
      case "tell":
        if (details.news === "passed-over") sources.passOver(details.node);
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
        const question = (await fromPage.next()) as Question;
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

work().catch((error) => report({ news: "crash", error: String(error) }));
