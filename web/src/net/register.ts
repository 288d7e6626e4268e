// What a page asks of a register's servers: which rounds it has, and their manifests.

import { fromHex, toHex, utf8 } from "../crypto/bytes.ts";
import { type Agenda, agendaOf, isAborted, isRerun } from "../protocol/agenda.ts";
import type { ListedRound, RegisterStatus } from "../protocol/api.ts";
import { isCertifiedIn } from "../protocol/receipt.ts";
import { MOST_MANIFEST_BYTES, type Register, chainOf, roundOf } from "../protocol/register.ts";
import type { Enclosed, Round } from "../protocol/round.ts";
import { type Errand, type Reply, deliver } from "./delivery.ts";
import { Download, type LongFile, PIECE_BYTES } from "./download.ts";
import { PACKED, unpack } from "./packed.ts";
import { OK, ReceiptLimit, type Unfinished, request } from "./request.ts";
import { Schedule, orderOf } from "./schedule.ts";
import { type Panel, survey } from "./survey.ts";
import { DEFAULT_CLOSING_MS, TIMING } from "./timing.ts";
import { rememberedUnfinished } from "./unfinished.ts";

/** How long a reader waits for a manifest that has begun to arrive. */
const LONG_MANIFEST_MS = 600_000;

export class RegisterServers implements Panel {
  readonly urls: string[];
  readonly unfinished: Unfinished[];
  readonly order: number[];
  readonly threshold: number;
  readonly receiptLimit: ReceiptLimit;
  /** The round that the page was built with, if that was with its key. */
  readonly builtIn: Uint8Array | undefined;
  readonly #rounds = new Map<string, Round>();
  readonly #enclosed = new Map<string, Enclosed>();

  /** It needs no request for the round that is `ready`. */
  constructor(
    readonly register: Register,
    readonly member: number,
    ready?: Round,
    readonly timing = TIMING,
  ) {
    [this.urls, this.threshold] = [register.urls, register.threshold];
    this.unfinished = rememberedUnfinished({ ...register, board: register.id }, this.urls.length);
    this.order = orderOf(member, this.urls.length);
    this.receiptLimit = new ReceiptLimit(this.threshold);
    this.builtIn = ready?.keyReceipt && ready.id;
    if (ready) this.#rounds.set(toHex(ready.id), ready);
  }

  /** The round with this id. It asks until a server gives its manifest, or it is `stopped`. */
  async round(id: Uint8Array, stopped?: AbortSignal, first?: number): Promise<Round | undefined> {
    const round = await this.#round(id, this.orderFrom(first), stopped, stopped);
    if (round) round.enclosed = this.#enclosed.get(toHex(id));
    return round;
  }

  orderFrom = (first?: number) => orderOf(this.member, this.urls.length, first);

  /** Keeps what came with the opening of this round. It throws on a false manifest. */
  keep(id: Uint8Array, manifest: string | null | undefined, enclosed: Enclosed): void {
    const name = toHex(id);
    if (manifest && !this.#rounds.has(name))
      this.#rounds.set(name, roundOf(this.register, utf8(manifest), id));
    this.#enclosed.set(name, { ...enclosed, ...this.#enclosed.get(name) });
  }

  /** The first answer of any kind. It calls one server at a time, since in an overload a page must win one handshake and no more. */
  firstAnswer(send: Errand<Reply>["send"], stopped: AbortSignal): Promise<Reply | undefined> {
    return this.#deliver({ send, judge: (reply) => reply }, this.order, stopped, true);
  }

  /** It looks for a server that has the manifest until `notBegun`, and waits for the rest of a long one until `stopped`. */
  async #round(id: Uint8Array, order: number[], notBegun?: AbortSignal, stopped?: AbortSignal) {
    const [name, { urls, unfinished, timing }] = [toHex(id), this];
    const known = this.#rounds.get(name);
    if (known) return known;
    const path = `/v1/files/${name}${PACKED}`;
    const file: LongFile<Round> = {
      order,
      mostBytes: MOST_MANIFEST_BYTES,
      send: (server, asked, cancelled) =>
        request(urls[server] + path, asked, timing.timeoutMs, cancelled, unfinished[server]),
      read: async (bytes) => roundOf(this.register, await unpack(bytes, MOST_MANIFEST_BYTES), id),
    };
    let whole: Round | undefined;
    const send: Errand<unknown>["send"] = async (server, cancelled) => {
      const firstPiece = { mostBytes: MOST_MANIFEST_BYTES, range: { from: 0, end: PIECE_BYTES } };
      const answer = await file.send(server, firstPiece, cancelled);
      const read = await file.read(answer.bytes).catch(() => undefined);
      whole ??= read;
      return answer;
    };
    const judge: Errand<() => Promise<Round | undefined>>["judge"] = ({ server, answer }) => {
      if (whole) return async () => whole;
      if (answer.status !== OK || answer.bytes.length !== PIECE_BYTES) return undefined;
      return () => new Download(file, timing).finish(server, answer.bytes, stopped);
    };
    const finish = await this.#deliver({ send, judge }, order, notBegun);
    const round = await finish?.();
    if (round) this.#rounds.set(name, round);
    return round;
  }

  /** Whether any server but this one gives any answer in time. */
  async reachesOther(server: number, withinMs: number): Promise<boolean> {
    const [others, over] = [this.order.filter((other) => other !== server), new AbortController()];
    setTimeout(() => over.abort(), withinMs);
    const { urls, unfinished, timing } = this;
    const limit = { mostBytes: MOST_MANIFEST_BYTES };
    const send: Errand<true>["send"] = (other, cancelled) =>
      request(`${urls[other]}/v1/opening`, limit, timing.timeoutMs, cancelled, unfinished[other]);
    return !!(await this.#deliver({ send, judge: () => true }, [...others, server], over.signal));
  }

  #deliver<T>(
    errand: Pick<Errand<T>, "send" | "judge">,
    order: number[],
    stopped?: AbortSignal,
    isSparing = false,
  ) {
    const { threshold, timing } = this;
    const plan = { order, threshold, closingMs: DEFAULT_CLOSING_MS, hedgeMs: timing.silenceMs };
    const schedule = new Schedule({ ...plan, isSparing }, timing);
    return deliver(schedule, { ...errand, closeInMs: () => Infinity }, stopped);
  }

  /** The same for a reader who waits. The servers may have removed a round that is over. */
  listed({ id }: ListedRound): Promise<Round | undefined> {
    const limits = [this.timing.patienceMs, LONG_MANIFEST_MS].map((ms) => AbortSignal.timeout(ms));
    return this.#round(fromHex(id), this.order, ...limits);
  }

  /** The agenda, if T+1 servers give the same. One that `mayBeOld` does not show which round is the latest. */
  async agenda(mayBeOld = false): Promise<Agenda | undefined> {
    // It covers all that a page reads, since the answer that is kept may be a liar's.
    const gist = (status: RegisterStatus) => {
      const agenda = agendaOf(status);
      // A board that has handed its roll over may have stopped, and opens no further round.
      if (!mayBeOld && !(agenda.isOrdered && (status.caught_up || agenda.hasMoved))) return "";
      return JSON.stringify({
        ...agenda,
        opened: agenda.opened.map((it) => [it.id, it.title, it.standing === "open", isAborted(it)]),
        coming: agenda.coming.map((it) => [it.id, isRerun(agenda, it)]),
        calledOff: agenda.calledOff.map((it) => [it.id, it.title]),
      });
    };
    const { agreed } = await survey(this, "/v1/status", gist, this.timing.lookUpMs);
    return agreed && agendaOf(agreed);
  }

  /** The round on whose chain the board has certified this receipt. A receipt does not name it. */
  roundOfReceipt({ opened }: Agenda, receipt: Uint8Array): ListedRound | undefined {
    return opened.find(({ id }) => isCertifiedIn(chainOf(this.register, fromHex(id)), receipt));
  }
}
