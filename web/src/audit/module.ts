// Running the verifier's WebAssembly, and passing messages to and from it. Only workers use this.

/** A byte string, whole or in the chunks in which it arrived. */
export type Part = Uint8Array | Uint8Array[];

export interface Host {
  /** The answer to one of the module's requests. Its bytes are then released. */
  handle(request: string, details: any, bulk: Uint8Array<ArrayBuffer>[]): Promise<Part[]>;
  readFile(file: number, offset: number, into: Uint8Array): void;
  crashed(error: string): void;
}

interface Exports {
  memory: WebAssembly.Memory;
  __wasm_call_ctors(): void;
  start(): void;
  new_part(length: number): number;
  answer(number: number): void;
  sample(): void;
}

export const toJson = (value: unknown) => new TextEncoder().encode(JSON.stringify(value));
export const fromJson = (bytes: Uint8Array) => JSON.parse(new TextDecoder().decode(bytes));

const NOWHERE = new MessageChannel().port1;
NOWHERE.close();

/** Frees the bytes now, by sending them nowhere. The collector would let hundreds of megabytes pile up. */
export function release(all: Uint8Array[]): void {
  const buffers = new Set(all.map(({ buffer }) => buffer));
  NOWHERE.postMessage(null, [...buffers]);
}

export class Verifier {
  #exports!: Exports;
  #request: Uint8Array<ArrayBuffer>[] = [];
  /** What a panic has printed. */
  #lastWords = "";
  #hasCrashed = false;

  constructor(readonly host: Host) {}

  async start(module: WebAssembly.Module): Promise<void> {
    const imports: Record<string, Record<string, Function>> = {};
    const known: Record<string, Function> = { ...this.#hostImports(), ...this.#systemImports() };
    for (const { module: from, name } of WebAssembly.Module.imports(module)) {
      const absent = () => {
        throw new Error(`a browser has no ${name}`);
      };
      (imports[from] ??= {})[name] = known[name] ?? absent;
    }
    const { exports } = await WebAssembly.instantiate(module, imports);
    this.#exports = exports as unknown as Exports;
    this.#enter(() => {
      this.#exports.__wasm_call_ctors();
      this.#exports.start();
    });
  }

  /** The time of a fixed piece of arithmetic. The browser optimises the code only once it has run a while. */
  async timeSample(): Promise<number> {
    const [rounds, each] = [12, 4];
    let leastMs = Infinity;
    for (let round = 0; round < rounds; round++) {
      await new Promise((resume) => setTimeout(resume, 10));
      const startMs = performance.now();
      for (let n = 0; n < each; n++) this.#exports.sample();
      leastMs = Math.min(leastMs, (performance.now() - startMs) / each);
    }
    return leastMs;
  }

  /** After a trap the module's memory may be in any state, so it is never entered again. */
  #enter(call: () => void): void {
    if (this.#hasCrashed) return;
    try {
      call();
    } catch (error) {
      this.#hasCrashed = true;
      this.host.crashed(this.#lastWords.trim() || String(error));
    }
  }

  /** Addresses arrive as signed numbers, and the buffer is replaced whenever the memory grows. */
  #bytes(start: number, length: number): Uint8Array<ArrayBuffer> {
    return new Uint8Array(this.#exports.memory.buffer, start >>> 0, length >>> 0);
  }

  #view(start: number): DataView {
    return new DataView(this.#exports.memory.buffer, start >>> 0);
  }

  #answer(number: number, parts: Part[]): void {
    for (const part of parts) {
      const chunks = [part].flat();
      const length = chunks.reduce((sum, chunk) => sum + chunk.length, 0);
      let at = this.#exports.new_part(length) >>> 0;
      for (const chunk of chunks) {
        this.#bytes(at, chunk.length).set(chunk);
        at += chunk.length;
      }
    }
    release(parts.flat());
    this.#exports.answer(number);
  }

  #hostImports() {
    return {
      add_part: (start: number, length: number) => {
        this.#request.push(this.#bytes(start, length).slice());
      },
      send: (number: number) => {
        const [head, ...bulk] = this.#request.splice(0);
        const { request, with: details } = fromJson(head!);
        // The answer comes in a later task or microtask, and so never while the module is running.
        this.host.handle(request, details, bulk).then(
          (parts) => this.#enter(() => this.#answer(number, parts)),
          (error) => this.host.crashed(String(error)),
        );
      },
      read_file: (file: number, offset: number, start: number, length: number) => {
        try {
          this.host.readFile(file, offset, this.#bytes(start, length));
          return 1;
        } catch {
          return 0;
        }
      },
    };
  }

  /** The few calls of WASI that Rust's library makes. Each returns 0 for success. */
  #systemImports() {
    return {
      clock_time_get: (_clock: number, _precision: bigint, time: number) => {
        this.#view(time).setBigUint64(0, BigInt(Math.round(performance.now() * 1e6)), true);
        return 0;
      },
      random_get: (start: number, length: number) => {
        crypto.getRandomValues(this.#bytes(start, length));
        return 0;
      },
      environ_sizes_get: (count: number, size: number) => {
        for (const place of [count, size]) this.#view(place).setUint32(0, 0, true);
        return 0;
      },
      // It may take less than it is given, so it takes only the first piece.
      fd_write: (_file: number, pieces: number, _count: number, written: number) => {
        const [start, length] = [0, 4].map((at) => this.#view(pieces).getUint32(at, true));
        this.#lastWords += new TextDecoder().decode(this.#bytes(start!, length!));
        this.#view(written).setUint32(0, length!, true);
        return 0;
      },
      sched_yield: () => 0,
    };
  }
}
