// A tap in front of a node's TLS port. It notes what each connection offers and asks, and can fall silent.

import { once } from "node:events";
import { type AddressInfo, type Socket, createConnection, createServer } from "node:net";
import { type TLSSocket, type TlsOptions, connect, createServer as secure } from "node:tls";

/** How a server fails: it never shakes hands, it sheds each connection or all but the first, it answers 503, or it
 * swallows the ballot, all that follows the opening, or all from the first renewal of a presence on. One that never shakes hands can be woken. */
export type Silence =
  | "always"
  | "resets"
  | "resets but one"
  | "at the ballot"
  | "at the review"
  | "at the presence"
  | "busy";

export interface Connection {
  atMs: number;
  hello?: Hello;
  isResumed?: boolean;
  /** An answer may begin well before it ends. */
  requests: { atMs: number; line: string; answeredAtMs?: number; endedAtMs?: number }[];
}

/** The parts of a ClientHello that decide what a server must do. */
export interface Hello {
  firstCipher: number;
  keyShares: number[];
  protocols: string[];
}

export interface Tap {
  port: number;
  connections: Connection[];
  /** Goes on with the handshake that has been left waiting longest. */
  wake(): void;
  /** Drops its connections, and from then on shakes no hand unless it is woken. */
  fallSilent(): void;
  close(): void;
}

/** Each request but a ballot is held up for this long. A page then takes its hedges for those of a distant server. */
export const DELAY_MS = 300;

const BUSY = "HTTP/1.1 503 Busy\r\naccess-control-allow-origin: *\r\ncontent-length: 0\r\n\r\n";

let taps = 0;

export async function tap(nodePort: number, tls: TlsOptions, silence?: Silence): Promise<Tap> {
  const [connections, sockets] = [new Map<number, Connection>(), new Set<Socket>()];
  const hold = <T extends Socket>(socket: T) => (sockets.add(socket.on("error", () => {})), socket);
  // A node treats an address by its past, so each tap has a new one.
  const localAddress = `127.17.0.${++taps}`;
  const handshakes = secure({ ...tls, ALPNProtocols: ["http/1.1"] }, (client) => {
    // A client that has hung up by now has no port.
    const connection = connections.get(client.remotePort!);
    if (!connection) return void client.destroy();
    const socket = createConnection({ port: nodePort, host: "127.0.0.1", localAddress });
    const node = connect({ socket, rejectUnauthorized: false });
    connection.isResumed = client.isSessionReused();
    carry(hold(client), hold(node), connection, silence);
  });
  const waiting: Socket[] = [];
  const wake = () =>
    waiting.splice(0, 1).forEach((socket) => handshakes.emit("connection", socket));
  const door = createServer((socket) => {
    const connection: Connection = { atMs: performance.now(), requests: [] };
    connections.set(socket.remotePort!, connection);
    hold(socket).once("data", (bytes) => {
      connection.hello = readHello(bytes);
      const isShed = silence === "resets" || (silence === "resets but one" && connections.size > 1);
      if (isShed) socket.resetAndDestroy();
      else waiting.push((socket.pause().unshift(bytes), socket));
      if (silence !== "always") wake();
    });
  });
  await once(door.listen(0, "127.0.0.1"), "listening");
  return {
    port: (door.address() as AddressInfo).port,
    get connections() {
      return [...connections.values()];
    },
    wake,
    fallSilent() {
      silence = "always";
      sockets.forEach((socket) => socket.destroy());
    },
    close: () => [door.close(), sockets.forEach((socket) => socket.destroy())],
  };
}

function carry(client: TLSSocket, node: TLSSocket, { requests }: Connection, silence?: Silence) {
  client.on("data", (bytes: Buffer) => {
    const head = /^([A-Z]+) \S*(\/v1\/\S+) HTTP/.exec(bytes.toString("latin1"));
    if (head) requests.push({ atMs: performance.now(), line: `${head[1]} ${head[2]}` });
    if (silence === "busy") return void client.write(BUSY);
    if (silence === "at the presence" && !requests.at(-1)?.line.startsWith("GET")) return;
    if (silence === "at the review" && !requests.at(-1)?.line.includes("/v1/opening")) return;
    if (!requests.at(-1)?.line.endsWith("/submissions"))
      setTimeout(() => node.write(bytes), DELAY_MS);
    else if (silence !== "at the ballot") node.write(bytes);
  });
  node.on("data", () => {
    const request = requests.at(-1)!;
    request.endedAtMs = performance.now();
    request.answeredAtMs ??= request.endedAtMs;
  });
  node.pipe(client);
  client.on("close", () => node.destroy());
}

const [ALPN, KEY_SHARE] = [16, 51];
/** Chromium offers made-up values too, which a server skips (RFC 8701). */
const isReal = (code: number) => (code & 0x0f0f) !== 0x0a0a;

function readHello(record: Buffer): Hello {
  // The record's head, the message's head, the version and the random bytes come first.
  const hello = new Reader(record.subarray(5 + 4 + 2 + 32));
  const [_session, ciphers, _compression] = [hello.vector(1), hello.vector(2), hello.vector(1)];
  const extensions = new Map(hello.vector(2).items((it) => [it.number(2), it.vector(2)] as const));
  const list = (code: number) => extensions.get(code)!.vector(2);
  const shares = list(KEY_SHARE).items((it) => ({ group: it.number(2), key: it.vector(2) }));
  return {
    firstCipher: ciphers.items((it) => it.number(2)).find(isReal)!,
    keyShares: shares.map(({ group }) => group).filter(isReal),
    protocols: list(ALPN).items((it) => it.vector(1).rest.toString()),
  };
}

/** Reads the numbers and vectors of TLS. */
class Reader {
  constructor(public rest: Buffer) {}

  number = (bytes: number) => this.#take(bytes).readUIntBE(0, bytes);

  vector = (lengthBytes: number) => new Reader(this.#take(this.number(lengthBytes)));

  items<T>(read: (reader: Reader) => T): T[] {
    const items = [];
    while (this.rest.length > 0) items.push(read(this));
    return items;
  }

  #take(bytes: number): Buffer {
    const taken = this.rest.subarray(0, bytes);
    this.rest = this.rest.subarray(bytes);
    return taken;
  }
}
