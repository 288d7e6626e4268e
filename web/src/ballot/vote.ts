// A member's way through the page: choose, review, then cast or test.

import type { PublicKey } from "../crypto/encryption.ts";
import type { Shown } from "../member/following.ts";
import { newsCard } from "../member/news.ts";
import {
  type Screen,
  actions,
  amend,
  obtainKey,
  restate,
  show,
  showWaiting,
} from "../member/screen.ts";
import { answers, codeCard } from "../member/summary.ts";
import { t } from "../member/text.ts";
import { Presence } from "../net/presence.ts";
import { Servers } from "../net/servers.ts";
import { TIMING } from "../net/timing.ts";
import { allQuestions } from "../protocol/api.ts";
import type { Credential } from "../protocol/credential.ts";
import { blankBallot, constituencyOf } from "../protocol/form.ts";
import type { Round } from "../protocol/round.ts";
import { SealedBallot } from "../protocol/sealed.ts";
import { electorsAmong, holderOf, slotsOf } from "../protocol/voters.ts";
import { button, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { prose, spoken, words } from "../ui/wording.ts";
import { Casting } from "./casting.ts";
import { showChanged } from "./changed.ts";
import { homeOf, openNote } from "./crowd.ts";
import type { Farewell } from "./farewell.ts";
import { Knowledge } from "./knowledge.ts";
import { Notices } from "./notices.ts";
import { offerTest } from "./opening.ts";
import { newOrderSeed } from "./order.ts";
import { showOutcome } from "./outcome.ts";
import { ballotForm } from "./questions.ts";
import { type Draft, forgetDraft, keepDraft, keptDraft } from "./storage.ts";
import { electorsNote, givenNote } from "./voters.ts";

/** A page that has come after the close asks again after once to twice this long. */
const ASK_AGAIN_MS = 10_000;

/** One round's part of a member's visit. It signs only once that round's opening is certified, and for no other. */
export class Visit implements Shown {
  readonly servers: Servers;
  private readonly credential: Credential;
  readonly #knowledge: Knowledge;
  readonly #notices: Notices;
  readonly #casting: Casting;
  readonly #presence: Presence;
  readonly #constituency: number;
  readonly #holdsProxies: boolean;
  #draft: Draft;
  /** Whether this tab had the ballot open before a reload. */
  readonly #wasOpen: boolean;
  #connectedAtMs = -Infinity;
  #hasOffered = false;
  #hasReviewed = false;
  /** A part of the banner that is on the screen only with an uncast ballot. */
  #uncast: HTMLElement | undefined;
  /** Called when the page learns something, by a screen that waits for that. */
  #learnt = () => {};

  /** `before` says what became of the ballot in an earlier round. */
  constructor(
    private readonly round: Round,
    entered: Credential,
    firstServer: number,
    private readonly before: Farewell,
  ) {
    const credential = (this.credential = { ...entered, round: round.id });
    this.servers = new Servers(round, credential.member, TIMING, firstServer);
    this.servers.isFollowed = true;
    this.#knowledge = new Knowledge(this.servers, credential, () => this.#follow());
    this.#notices = new Notices(this.#knowledge);
    this.#casting = new Casting(this.#knowledge, credential, entered.round, this.#notices, () =>
      this.#endPresence(),
    );
    const { member, isProxy } = credential;
    const own = isProxy ? holderOf(round.manifest, member)! : member;
    this.#holdsProxies = slotsOf(round.manifest, own).some((slot) => slot !== own);
    const isUncast = () => !this.#casting.isOutOfHand;
    this.#presence = new Presence(this.servers, { ...credential, member: own }, isUncast);
    this.#constituency = constituencyOf(round.manifest, credential.member);
    const kept = keptDraft(credential);
    this.#wasOpen = !!kept;
    this.#draft = kept ?? this.#blankDraft(newOrderSeed());
  }

  #blankDraft(orderSeed: string): Draft {
    return { ...blankBallot(this.round.manifest.form, this.#constituency), orderSeed };
  }

  async begin(): Promise<void> {
    const { manifest } = this.round;
    if (!electorsAmong(manifest, this.credential.member)) {
      this.#casting.end();
      return showOutcome(this.servers, () => ({
        title: t("electors.title"),
        body: [
          h("h2", spoken(), words(manifest.title)),
          electorsNote(manifest),
          h("p", {}, t("electors.advice")),
          newsCard(this.servers, false),
        ],
      }));
    }
    if (this.#casting.showStoredReceipt()) return;
    const fetching = this.servers.key();
    // One liar's "no ballot" must not make the page say that a ballot in the box is unconfirmed.
    await this.#consult(this.#knowledge.ask(this.#casting.hasSent ? "full" : "quick"));
    // Nor may it hide a withdrawal or an abort of which another server has spoken.
    const isInDoubt = this.servers.withdrawals.areInDoubt || this.servers.isEndRumoured;
    if (isInDoubt && !this.#casting.isOutOfHand) await this.#consult(this.#knowledge.ask("full"));
    if (!this.#casting.hasSent) await this.#admitIgnorance();
    if (!this.#casting.hasSent && !this.#wasOpen) await this.#heedClose();
    if (this.#casting.isOutOfHand) return;
    const choose = async () => this.#choose(await obtainKey(this.servers, fetching, this.#show));
    if (!this.#casting.showUnconfirmed(() => void choose())) await choose();
  }

  learn(): void {
    this.#follow();
    if (this.servers.isDecided && !this.#casting.isOutOfHand) void this.#knowledge.ask("full");
  }

  /** Drops answers that are not cast. A ballot that is on its way gets its outcome first. */
  async leave(): Promise<void> {
    await this.#casting.awaitOutcome();
    this.#casting.end();
    forgetDraft();
    showWaiting(() => t("loading.vote"));
  }

  /** What this browser knows to have become of the member's ballot. */
  get fate() {
    return this.#casting.fate;
  }

  /** Whether the slot is known to have a ballot, whoever cast it. */
  get isDone(): boolean {
    return this.fate === "cast" || this.#casting.isSettled;
  }

  /** Whether the round came and went with no ballot on this page. */
  get wasMissed(): boolean {
    return !this.#hasOffered && this.fate === "uncast";
  }

  /** Waits a little for the servers' word on this member. The look-up goes on after that. */
  async #consult(asking: Promise<void>): Promise<void> {
    showWaiting(() => t("loading.member"));
    const waited = new Promise((over) => setTimeout(over, this.servers.timing.lookUpMs));
    await Promise.race([asking, waited]);
  }

  /** After the close, a blank ballot would itself say that voting is open. So it waits for an answer, or a press. */
  async #admitIgnorance(): Promise<void> {
    const isIgnorant = () => this.#knowledge.outlook === "unknownLate";
    if (this.#casting.isOutOfHand || !isIgnorant()) return;
    await new Promise<void>((goOn) => {
      this.#learnt = () => isIgnorant() || goOn();
      show(() => ({
        title: t("over.title"),
        body: [
          h(
            "p",
            { class: "lead" },
            t("over.lead", { cutoff: moment(this.servers.cutoff.closeMs) }),
          ),
          h("p", {}, t("over.text")),
          actions(button("plain", t("over.try"), goOn)),
        ],
      }));
    });
  }

  /** The closing period is for members who came in time. Anyone else gets a ballot only if the servers wait, or extend the vote. */
  async #heedClose(): Promise<void> {
    const { clock, cutoff } = this.servers;
    const cameAtMs = () => clock.nowMs() - performance.now();
    const isPast = () => clock.isAgreed && cameAtMs() >= cutoff.closeMs && !cutoff.isWaiting;
    if (this.#casting.isOutOfHand || !isPast()) return;
    // The box is still open, so an extension or a ballot from another device may yet come.
    const askAgain = () => {
      if (this.#casting.isOutOfHand || document.hidden || this.servers.isLooking) return;
      void this.#knowledge.ask("full");
    };
    const asking = setInterval(askAgain, ASK_AGAIN_MS * (1 + Math.random()));
    await new Promise<void>((goOn) => {
      this.#learnt = () => isPast() || goOn();
      showOutcome(this.servers, () => ({
        title: t("refused.closed.title"),
        body: [
          h("p", { class: "lead" }, t("choose.passed", { cutoff: moment(cutoff.closeMs) })),
          this.before(true),
          newsCard(this.servers, false, this.credential.member),
        ],
      }));
    });
    clearInterval(asking);
  }

  /** A member's own ballot tells the servers that they are done. Anything else must be said, or they would be missed. */
  #endPresence(): void {
    if (!this.servers.isClosed && (this.#holdsProxies || !this.#casting.hasSentNow))
      this.#presence.end();
  }

  /** Brings the screen into line with what is known, whenever that may have changed. */
  #follow(): void {
    amend(() => {
      this.#notices.update();
      if (this.#uncast?.isConnected) restate(this.#notices.standing);
    });
    this.#learnt();
    if (this.#casting.isOutOfHand) return;
    const [{ known }, { member }] = [this.#knowledge, this.credential];
    if (known.is === "voted") {
      // Whoever has reviewed answers would take a receipt to be for those.
      if (this.#hasReviewed) this.#casting.refuseAsSecond(known.receipt);
      else this.#casting.showFound(known.receipt);
    } else if (known.is === "void") {
      this.#casting.end();
      showChanged(this.round, this.credential, known.changed, false, () =>
        newsCard(this.servers, false, member),
      );
    } else if (known.is === "closed") {
      this.#casting.end();
      showOutcome(this.servers, () => ({
        standing: "unused",
        title: t("refused.closed.title"),
        body: [
          h("p", {}, t("closed.text")),
          this.wasMissed && this.before(true),
          newsCard(this.servers, true, member),
        ],
      }));
    } else if (this.servers.withdrawals.areInDoubt && !this.servers.isLooking) {
      // One liar may have ended the look-up. The ballot does not wait for this one, which a liar could hold up.
      void this.#knowledge.ask("full");
    }
  }

  /** Shows a screen of the uncast ballot, whose banner follows what is known. */
  #show = (draw: () => Screen): void => {
    if (this.#casting.isOutOfHand) return;
    show(() => ({
      ...draw(),
      standing: this.#notices.standing,
      aside: (this.#uncast = this.#notices.timer()),
    }));
  };

  #choose(key: PublicKey): void {
    const { manifest } = this.round;
    const { title, description, form } = manifest;
    this.#hasOffered = true;
    this.#presence.reach("ballot");
    const keep = () => keepDraft(this.credential, this.#draft);
    const askMore = () =>
      void this.#consult(this.#knowledge.ask("full")).then(() => this.#choose(key));
    // The order must survive a reload even before there is an answer.
    if (allQuestions(form).some((question) => question.random_order)) keep();
    this.#show(() => ({
      title: words(title),
      body: [
        this.#notices.earlier(this.before),
        prose(description),
        electorsNote(manifest),
        givenNote(manifest, this.credential),
        this.#notices.close(),
        this.#notices.warning(),
        allQuestions(form).length === 0 && senderNote(this.round),
        ballotForm(
          manifest,
          this.#constituency,
          this.#draft,
          keep,
          () => this.#review(key),
          this.#notices.withdrawals,
        ),
        this.#notices.unused((label) => button("plain", label, askMore)),
        this.#notices.smallPrint(),
        limits(this.round),
      ],
    }));
  }

  /** The ballot is encrypted, and its code shown, before the page can know if it will be tested. */
  #review(key: PublicKey): void {
    const { form } = this.round.manifest;
    const sealed = new SealedBallot(this.round, key, this.credential, this.#draft);
    const change = () => this.#choose(key);
    const restart = () => {
      this.#draft = this.#blankDraft(this.#draft.orderSeed);
      forgetDraft();
      change();
    };
    const test = () => offerTest(sealed, { show: this.#show, change, restart });
    this.#hasReviewed = true;
    void this.#connect();
    this.#show(() => ({
      title: t("review.title"),
      back: change,
      body: [
        h("p", { class: "lead" }, t("review.lead")),
        openNote(homeOf(this.round.manifest, this.#constituency)),
        answers(form, this.#constituency, this.#draft),
        actions(
          button("primary", t("review.cast"), () => void this.#cast(sealed, change)),
          button("plain", t("review.change"), change),
        ),
        // Above the buttons, a warning that comes or goes would hold them up.
        this.#notices.warning(),
        this.#notices.withdrawalsIn(this.#draft, this.#constituency),
        codeCard(
          sealed.code,
          t("review.codeHint"),
          actions(button("plain", t("review.test"), test)),
        ),
      ],
    }));
  }

  /** Finds a server that works, and opens the ballot's connection to it, while the member reads. */
  async #connect(): Promise<void> {
    if (performance.now() - this.#connectedAtMs < this.servers.timing.keepMs) return;
    this.#connectedAtMs = performance.now();
    await this.#presence.review((presence) => this.#knowledge.ask("keep", presence));
  }

  async #cast(sealed: SealedBallot, change: () => void): Promise<void> {
    // Another tab may have sent a ballot meanwhile, and only the first counts.
    if (this.#casting.refuseIfCast() || this.#casting.showUnconfirmed(change)) return;
    await this.#casting.send(sealed.cast());
  }
}

/** Everyone is expected to vote. But sending a message is rare, and may itself get someone into trouble. */
function senderNote({ manifest }: Round): HTMLElement {
  const issuer = manifest.issuing.issuers.map(({ name }) => name).join(" / ");
  return note("warn", t("choose.senders", { issuer }));
}

function limits({ manifest }: Round): HTMLElement {
  const issuer = manifest.issuing.issuers.length === 1 ? "issuer" : "issuers";
  const points = ["secret", "public", "device", "proof", issuer] as const;
  const list = points.map((point) => h("li", {}, t(`limits.${point}`)));
  return h(
    "details",
    {},
    h("summary", {}, t("limits.title")),
    h("ul", {}, list, h("li", {}, t("start.history"))),
  );
}
