// A mail server that keeps what it is given, and can hold a sender up. crates/mail is tested against a real one.

import { once } from "node:events";
import { type Socket, createServer } from "node:net";
import { createInterface } from "node:readline";
import { reservePorts } from "../support/ports.ts";

export const CODE = /\b(?:[0-9A-Z]{4}-){7}[0-9A-Z]{4}\b/;

export class PostOffice {
  readonly mails: { to: string; text: string }[] = [];
  port!: number;
  /** A sender who names this address gets no answer. */
  stallsAt: string | undefined;
  hasStalled = false;
  /** As a filter for spam may, it quotes each mail's code and hangs up. */
  blocksCodes = false;

  async start(): Promise<this> {
    this.port = await reservePorts(1);
    const server = createServer((socket) => this.#talk(socket.unref()));
    await once(server.unref().listen(this.port, "127.0.0.1"), "listening");
    return this;
  }

  /** The code in each mail to this address. */
  codes = (address: string) =>
    this.mails.filter(({ to }) => to === address).map(({ text }) => CODE.exec(text)?.[0]);

  #talk(socket: Socket): void {
    let [to, text] = ["", undefined as string | undefined];
    const say = (line: string) => void socket.write(`${line}\r\n`);
    const hear = (line: string) => {
      if (text !== undefined && line !== ".") {
        // In quoted-printable text, a last = joins two lines.
        text += line.endsWith("=") ? line.slice(0, -1) : `${line}\n`;
        return;
      }
      if (text !== undefined && this.blocksCodes) {
        socket.end(`554 Blocked: ${CODE.exec(text)?.[0]}\r\n`);
        return;
      }
      if (text !== undefined) this.mails.push({ to, text });
      text = line === "DATA" ? "" : undefined;
      to = /^RCPT TO:<(.*)>/.exec(line)?.[1] ?? to;
      if (to === this.stallsAt) this.hasStalled = true;
      else say({ DATA: "354 Go on", QUIT: "221 Bye" }[line] ?? "250 OK");
    };
    socket.on("error", () => {});
    createInterface({ input: socket, crlfDelay: Infinity })
      .on("line", hear)
      .on("error", () => {});
    say("220 post.test");
  }
}
