// Sending a member's ballot, and taking it up again on a later visit.
//
// A ballot is sent only after a press of a button on this visit.

import { attempt, equalBytes } from "../crypto/bytes.ts";
import { newsCard } from "../member/news.ts";
import { actions, show, working } from "../member/screen.ts";
import { codeCard } from "../member/summary.ts";
import { t } from "../member/text.ts";
import { TroubleNotice } from "../member/trouble.ts";
import type { Servers } from "../net/servers.ts";
import { type Credential, changeTo, halvesOf, isChanged } from "../protocol/credential.ts";
import type { Receipt } from "../protocol/receipt.ts";
import type { Reason } from "../protocol/refusal.ts";
import { ballotCode, readSubmission, versionsOf } from "../protocol/submission.ts";
import { holderOf } from "../protocol/voters.ts";
import { button, h, note } from "../ui/dom.ts";
import { showChanged } from "./changed.ts";
import type { Knowledge } from "./knowledge.ts";
import type { Notices } from "./notices.ts";
import { showOutcome } from "./outcome.ts";
import { type Source, showReceipt } from "./receipt.ts";
import { forgetDraft, forgetRounds, memberStorage, noteRound, storedReceipt } from "./storage.ts";
import { startAfresh } from "./whose.ts";

export class Casting {
  readonly #stored;
  /** The member whose code was entered. By proxy, the credential names another's slot. */
  readonly #caster: number;
  private readonly servers: Servers;
  /** Set once a ballot is on its way, or none can be. No look-up then changes the screen. */
  isOutOfHand = false;
  /** Ends once the ballot that is on its way has an outcome on the screen. */
  #sending: Promise<void> | undefined;
  readonly #givingUp = new AbortController();
  #hasReceipt = false;
  /** Set once the slot is known to have another ballot than the one that this page offered. */
  isSettled = false;

  constructor(
    private readonly knowledge: Knowledge,
    private readonly credential: Credential,
    /** What the member's code names. */
    private readonly line: Uint8Array,
    private readonly notices: Notices,
    /** Called when the visit has no more to do. */
    private readonly ended: () => void,
  ) {
    this.servers = knowledge.servers;
    this.#caster = credential.isProxy ? this.#holder! : credential.member;
    this.#stored = memberStorage(credential.round, this.#caster, credential.member);
  }

  /** Call this with the visit's last screen. */
  end(): void {
    this.isOutOfHand = true;
    this.knowledge.stop();
    this.ended();
  }

  /** A later round has opened, so a ballot that is on its way is in already, or never will be. Only a round that is removed cannot tell which. */
  async awaitOutcome(): Promise<void> {
    setTimeout(() => this.#givingUp.abort(), this.servers.timing.timeoutMs);
    await this.#sending;
  }

  /** Shows the receipt that this browser keeps, and returns whether there is one. */
  showStoredReceipt(): boolean {
    const receipt = this.#storedReceipt();
    if (receipt) this.#showReceipt(receipt, "earlier");
    return receipt !== undefined;
  }

  /** Refuses the ballot on the screen if another tab has cast one, and returns whether it did. */
  refuseIfCast(): boolean {
    const receipt = this.#storedReceipt();
    if (receipt) this.refuseAsSecond(receipt);
    return receipt !== undefined;
  }

  /** A member who has just pressed Cast would take a green bar for that of the answers on the screen. */
  refuseAsSecond(first: Receipt): void {
    this.end();
    forgetDraft();
    this.#showRefusal("already-submitted", first);
  }

  /** Whether a ballot has been sent from this browser. */
  get hasSent(): boolean {
    return this.#stored.submission.read() !== undefined;
  }

  /** Whether one has been sent on this visit. */
  get hasSentNow(): boolean {
    return this.#sending !== undefined;
  }

  #storedReceipt = () => storedReceipt(this.servers.round, this.#caster, this.credential.member);

  /** What this browser knows to have become of the member's ballot. */
  get fate(): "cast" | "unconfirmed" | "uncast" {
    if (this.#hasReceipt || this.#storedReceipt()) return "cast";
    return this.hasSent ? "unconfirmed" : "uncast";
  }

  /** Shows a receipt that a server held for this member. */
  showFound(receipt: Receipt): void {
    this.end();
    const sent = this.#stored.submission.read();
    const { round } = this.servers;
    const changed = !receipt.isProxy && changeTo(this.credential, versionsOf(round, receipt.entry));
    if (sent && this.#isFor(sent, receipt)) this.#confirm(receipt, "earlier");
    else if (changed) showChanged(round, this.credential, changed, true);
    else this.#showReceipt(receipt, "elsewhere");
  }

  /** Asks what to do with a ballot that got no receipt, and returns whether there is one. */
  showUnconfirmed(startAgain: () => void): boolean {
    const { round } = this.servers;
    const sent = this.#stored.submission.read();
    const unsigned = sent && attempt(() => readSubmission(round, sent));
    if (!unsigned) return false;
    // A ballot from an earlier letter can no longer get in.
    const named = versionsOf(round, sent);
    if (halvesOf(this.credential).some((it) => it.version > named[it.issuer]!.version))
      return false;
    const discard = () => {
      this.#stored.submission.clear();
      startAgain();
    };
    show(() => ({
      standing: "unconfirmed",
      title: t("pending.title"),
      body: [
        h("p", { class: "lead" }, t("pending.lead")),
        codeCard(ballotCode(round, unsigned), t("pending.codeHint")),
        actions(
          button("primary", t("pending.send"), () => void this.send(sent)),
          button("plain", t("pending.discard"), discard),
        ),
        note("calm", t("pending.firstStands")),
      ],
    }));
    return true;
  }

  /** Keeps trying until the servers give a receipt or a final refusal. */
  send = (submission: Uint8Array) => (this.#sending = this.#send(submission));

  async #send(submission: Uint8Array): Promise<void> {
    this.isOutOfHand = true;
    forgetDraft();
    noteRound(this.line, this.credential.round, this.#caster);
    const stored = this.#stored.submission.write(submission);
    const trouble = new TroubleNotice(this.servers);
    show(() => ({
      standing: "unconfirmed",
      isSending: true,
      aside: this.notices.timer(),
      title: t("send.title"),
      body: [
        working(t("send.text")),
        trouble.draw(),
        h("p", { class: "hint" }, t(stored ? "send.safe" : "send.keepOpen")),
      ],
    }));
    const outcome = await this.servers.submit(submission, trouble.failed, this.#givingUp.signal);
    trouble.stop();
    this.end();

    if (!outcome) return;
    if (outcome.kind === "receipt") return this.#confirm(outcome.receipt, "now");
    await this.#explain(submission, outcome.reason);
    this.#stored.submission.clear();
  }

  /** The servers' word on the member's slot can say more than their refusal does. */
  async #explain(submission: Uint8Array, reason: Reason): Promise<void> {
    const { round } = this.servers;
    const { credential } = this;
    const options = { credential, withinMs: this.servers.timing.lookUpMs };
    const known =
      credential.second || (reason === "already-submitted" && this.#holder !== undefined)
        ? await this.servers.lookUp(credential.member, "full", options)
        : undefined;
    if (known?.is === "voted" && this.#isFor(submission, known.receipt))
      this.#confirm(known.receipt, "now");
    else if (!isChanged(reason))
      this.#showRefusal(reason, known?.is === "voted" ? known.receipt : undefined);
    else showChanged(round, credential, known?.is === "void" ? known.changed : reason);
  }

  /** One of two issuers can sign a member's ballot afresh. That changes its bytes, but not the ballot. */
  #isFor(submission: Uint8Array, receipt: Receipt): boolean {
    const unsigned = attempt(() => readSubmission(this.servers.round, submission));
    return unsigned !== undefined && equalBytes(unsigned.body, receipt.body);
  }

  #confirm(receipt: Receipt, from: Source): void {
    this.#stored.receipt.write(receipt.bytes);
    this.#showReceipt(receipt, from);
  }

  #showReceipt(receipt: Receipt, from: Source): void {
    this.end();
    forgetDraft();
    this.#hasReceipt = true;
    showReceipt(this.servers, receipt, from, () => {
      forgetRounds(this.line, this.#caster);
      startAfresh();
    });
  }

  /** Who holds this slot's proxy. Either of the two can cast its ballot. */
  get #holder(): number | undefined {
    return holderOf(this.servers.round.manifest, this.credential.member);
  }

  /** `first` is the receipt of a ballot that came before this one. */
  #showRefusal(reason: Reason, first?: Receipt): void {
    const why = reason === "already-submitted" || reason === "closed" ? reason : "invalid";
    const { member, isProxy } = this.credential;
    const holder = this.#holder;
    const isOwnLink = holder === undefined || first?.isProxy === !!isProxy;
    const isOthers = why === "already-submitted" && !isOwnLink;
    const from = () => String(first!.isProxy ? holder : member);
    this.isSettled = why === "already-submitted";
    showOutcome(this.servers, () => ({
      standing: "refused",
      title: t(isOthers ? "proxy.taken" : `refused.${why}.title`),
      body: [
        isOthers
          ? first && h("p", {}, t("proxy.used", { member: from() }))
          : h("p", {}, t(`refused.${why}.text`, { reason })),
        why !== "invalid" && newsCard(this.servers, false, member),
      ],
    }));
  }
}
