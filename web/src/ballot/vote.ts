// A member's way through the page: choose, review, then cast or test.

import type { PublicKey } from "../crypto/encryption.ts";
import { newsCard } from "../member/news.ts";
import { actions, obtainKey, show, showWaiting } from "../member/screen.ts";
import { answers, codeCard } from "../member/summary.ts";
import { t } from "../member/text.ts";
import { type Manner, Servers } from "../net/servers.ts";
import { type Voting, allQuestions } from "../protocol/api.ts";
import { type Credential, isChanged } from "../protocol/credential.ts";
import { blankBallot, constituencyOf } from "../protocol/form.ts";
import type { Round } from "../protocol/round.ts";
import { SealedBallot } from "../protocol/sealed.ts";
import { type Child, button, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { prose, words } from "../ui/wording.ts";
import { Casting } from "./casting.ts";
import { showChanged } from "./changed.ts";
import { Deadline } from "./deadline.ts";
import { offerTest } from "./opening.ts";
import { newOrderSeed } from "./order.ts";
import { ballotForm } from "./questions.ts";
import { type Draft, forgetDraft, keepDraft, keptDraft } from "./storage.ts";

const MINUTE_MS = 60_000;

export const vote = (round: Round, credential: Credential) => new Visit(round, credential).begin();

class Visit {
  readonly #servers: Servers;
  readonly #casting: Casting;
  readonly #deadline: Deadline;
  readonly #constituency: number;
  #draft: Draft;
  /** What T+1 servers last agreed on, or one server and the page's clock. */
  #voting: Voting | "unknown" = "unknown";
  /** Whether T+1 servers have said that the member has no ballot. */
  #isSurelyUnused = false;
  #connectedAtMs = -Infinity;

  constructor(
    private readonly round: Round,
    private readonly credential: Credential,
  ) {
    this.#servers = new Servers(round, credential.member);
    this.#deadline = new Deadline(this.#servers, credential.member);
    this.#casting = new Casting(this.#servers, credential, this.#deadline);
    this.#constituency = constituencyOf(round.manifest, credential.member);
    this.#draft = keptDraft(credential) ?? this.#blankDraft(newOrderSeed());
  }

  #blankDraft(orderSeed: string): Draft {
    return { ...blankBallot(this.round.manifest.form, this.#constituency), orderSeed };
  }

  async begin(): Promise<void> {
    if (this.#casting.showStoredReceipt()) return;
    const fetching = this.#servers.key();
    // One liar's "no ballot" must not make the page say that a ballot in the box is unconfirmed.
    if (!(await this.#mayStillVote(this.#casting.hasSent ? "full" : "quick"))) return;
    const choose = async () => this.#choose(await obtainKey(this.#servers, fetching));
    if (!this.#casting.showUnconfirmed(choose)) await choose();
  }

  /** Asks the servers about this member. If they have voted, or cannot, it says so. */
  async #mayStillVote(manner: Manner, isCasting = false): Promise<boolean> {
    showWaiting(() => t("loading.member"));
    const { found, isCertain } = await this.#lookUp(manner);
    if (typeof found !== "string") {
      if (isCasting) this.#casting.refuseAsSecond();
      else this.#casting.showFound(found);
      return false;
    }
    if (isChanged(found)) {
      showChanged(this.round, found, false, () =>
        newsCard(this.#servers, false, this.credential.member),
      );
      return false;
    }
    [this.#voting, this.#isSurelyUnused] = [found, isCertain];
    if (found !== "closed") return true;
    show(() => ({
      standing: "unused",
      title: t("refused.closed.title"),
      body: [h("p", {}, t("closed.text")), newsCard(this.#servers, true, this.credential.member)],
    }));
    return false;
  }

  #lookUp = (manner: Manner) =>
    this.#servers.lookUp(this.credential.member, manner, this.credential);

  /** One server's "no ballot" may be a lie, so the member can ask for more. */
  #unusedNote(key: PublicKey): Child {
    const ask = async () => (await this.#mayStillVote("full")) && this.#choose(key);
    if (this.#isSurelyUnused) {
      return h("p", { class: "hint" }, t("unused.many", { threshold: this.round.threshold }));
    }
    const said = this.#voting !== "unknown" && `${t("unused.one")} `;
    return h(
      "p",
      { class: "hint aside" },
      said,
      button("plain", t("unused.ask"), () => void ask()),
    );
  }

  #choose(key: PublicKey): void {
    const { title, description, form } = this.round.manifest;
    const keep = () => keepDraft(this.credential, this.#draft);
    // The order must survive a reload even before there is an answer.
    if (allQuestions(form).some((question) => question.random_order)) keep();
    show(() => ({
      standing: "uncast",
      aside: this.#timeLeft(),
      title: words(title),
      body: [
        prose(description),
        this.#deadline.notice(),
        this.#deadline.warning(),
        this.#isEarly() && this.#earlyNote(),
        this.#voting === "unknown" && note("warn", t("choose.unchecked")),
        allQuestions(form).length === 0 && senderNote(this.round),
        ballotForm(form, this.#constituency, this.#draft, keep, () => this.#review(key)),
        this.#unusedNote(key),
        limits(this.#servers),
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
    const test = () => offerTest(sealed, { change, restart });
    this.#connect();
    show(() => ({
      standing: "uncast",
      aside: this.#timeLeft(),
      title: t("review.title"),
      back: change,
      body: [
        h("p", { class: "lead" }, t("review.lead")),
        this.#deadline.warning(),
        answers(form, this.#constituency, this.#draft),
        actions(
          button("primary", t("review.cast"), () => void this.#cast(sealed, change)),
          button("plain", t("review.change"), change),
        ),
        codeCard(
          sealed.code,
          t("review.codeHint"),
          actions(button("plain", t("review.test"), test)),
        ),
      ],
    }));
  }

  /** Finds a server that works, and opens the ballot's connection to it, while the member reads. */
  #connect(): void {
    if (performance.now() - this.#connectedAtMs < this.#servers.timing.keepMs) return;
    this.#connectedAtMs = performance.now();
    void this.#lookUp("keep");
  }

  /** Nothing is signed before the opening: a server could keep it, and cast it later. */
  async #cast(sealed: SealedBallot, change: () => void): Promise<void> {
    if (this.#mayBeEarly() && !(await this.#mayStillVote("full", true))) return;
    if (this.#isUnproved() && !this.#isEarly() && !this.#servers.clock.isAgreed) {
      showWaiting(() => t("loading.member"));
      if (await this.#servers.isBeforeOpening(this.credential.member, this.#hasTime)) {
        this.#voting = "not-open";
        this.#servers.clock.forget();
      }
    }
    if (this.#isEarly() && this.#voting === "unknown") {
      return show(() => ({
        standing: "uncast",
        title: t("early.unasked"),
        back: change,
        body: [
          note("warn", t("early.byDevice")),
          actions(
            button("primary", t("retry"), () => void this.#cast(sealed, change)),
            button("plain", t("early.back"), change),
          ),
        ],
      }));
    }
    if (this.#isEarly()) {
      return show(() => ({
        standing: "uncast",
        title: t("early.title"),
        back: change,
        body: [
          this.#earlyNote(),
          h("p", {}, t("early.text")),
          actions(button("primary", t("early.back"), change)),
        ],
      }));
    }
    // Another tab may have sent a ballot meanwhile, and only the first counts.
    if (this.#casting.refuseIfCast() || this.#casting.showUnconfirmed(change)) return;
    await this.#casting.send(sealed.cast());
  }

  /**
   * A liar can bear out a fast clock, so without a proof of the opening it takes T+1 servers. That wait could cost
   * the ballot if no server answers, or the cutoff is near.
   */
  #mayBeEarly(): boolean {
    const [nowMs, { open_ms }] = [this.#servers.clock.nowMs(), this.round.manifest.times];
    if (this.#voting === "not-open" && nowMs < open_ms + MINUTE_MS) return true;
    return this.#isEarly() || this.#isUnproved();
  }

  /** Whether servers have answered and left the opening in doubt, while there is time to ask more. */
  #isUnproved(): boolean {
    const isAgreed = this.#voting === "open" && this.#isSurelyUnused;
    return this.#servers.hasOpened === false && !isAgreed && this.#hasTime();
  }

  #hasTime = () => this.#servers.clock.nowMs() < this.#servers.cutoff.atMs - MINUTE_MS;

  #isEarly(): boolean {
    if (this.#voting === "open") return false;
    const { clock } = this.#servers;
    // A clock that no server has borne out cannot overrule the servers.
    if (this.#voting === "not-open" && !clock.isChecked) return true;
    return clock.nowMs() < this.round.manifest.times.open_ms;
  }

  #timeLeft = () => !this.#isEarly() && this.#deadline.timer();

  #earlyNote() {
    return note("warn", t("early.note", { open: moment(this.round.manifest.times.open_ms) }));
  }
}

/** Everyone is expected to vote. But sending a message is rare, and may itself get someone into trouble. */
function senderNote({ manifest }: Round): HTMLElement {
  const issuer = manifest.issuing.issuers.map(({ name }) => name).join(" / ");
  return note("warn", t("choose.senders", { issuer }));
}

function limits({ round: { manifest }, cutoff }: Servers): HTMLElement {
  const issuer = manifest.issuing.issuers.length === 1 ? "issuer" : "issuers";
  const points = ["secret", "public", "device", "proof", issuer] as const;
  const list = points.map((point) => h("li", {}, t(`limits.${point}`)));
  const times = {
    close: moment(cutoff.closeMs, "2-digit"),
    cutoff: moment(cutoff.atMs, "2-digit"),
  };
  return h(
    "details",
    {},
    h("summary", {}, t("limits.title")),
    h("ul", {}, list, h("li", {}, t("start.history"))),
    h("p", { class: "hint" }, t("limits.times", times)),
  );
}
