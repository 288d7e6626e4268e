// What the audit found, in a member's words.

import { toHex } from "../crypto/bytes.ts";
import { resultCards } from "../member/news.ts";
import { type Screen, actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { type Count, type Published, allQuestions, isTransferable } from "../protocol/api.ts";
import type { Round } from "../protocol/round.ts";
import { voters } from "../ui/counts.ts";
import { type Child, button, fill, foreign, h, note } from "../ui/dom.ts";
import { shortBlocs } from "../ui/weights.ts";
import { words } from "../ui/wording.ts";
import type { Signer, Verdict } from "./messages.ts";
import { receiptCard } from "./receipt.ts";
import type { Workers } from "./workers.ts";

export interface Ending {
  workers: Workers;
  verdict: Verdict;
  winners: Promise<Count[] | undefined>;
  isSaved: boolean;
  restart: () => void;
}

type Right = Extract<Verdict, { verdict: "right" }>;
type Wrong = Extract<Verdict, { verdict: "wrong" }>;

export function showVerdict(ending: Ending): void {
  const { workers, verdict, restart } = ending;
  let winners: Count[] | undefined;
  void ending.winners.then((counted) => (winners = counted));
  show(() => {
    const { title, body } = screenOf(ending);
    const report = { round: toHex(workers.round.id), ...verdict };
    const save = () => {
      const href = URL.createObjectURL(new Blob([JSON.stringify({ ...report, winners }, null, 2)]));
      h("a", { href, download: `parmix-${report.round.slice(0, 8)}-audit.json` }).click();
    };
    const isWrong = verdict.verdict === "wrong";
    return {
      title,
      body: [
        body,
        actions(
          button(isWrong ? "primary" : "plain", t("audit.save"), save),
          button("plain", t("audit.restart"), restart),
        ),
        h(
          "details",
          { id: "details" },
          h("summary", {}, t("audit.details")),
          "error" in verdict && h("p", { lang: "en", dir: "ltr" }, h("code", {}, verdict.error)),
          h("p", {}, t("audit.round"), " ", h("code", {}, report.round)),
          h("p", {}, t("audit.command")),
          h("p", { dir: "ltr" }, h("code", {}, commandFor(report.round))),
        ),
      ],
    };
  });
}

const commandFor = (round: string) => `parmix verify --follow record --url NODE --round ${round}`;

function screenOf(ending: Ending): Screen {
  const { verdict } = ending;
  if (verdict.verdict === "right") return right(ending, verdict);
  if (verdict.verdict === "wrong") return wrong(ending, verdict);
  if (verdict.verdict === "other-version") {
    const body = [note("bad", t("audit.otherVersion")), h("p", {}, t("audit.copyAdvice"))];
    return { title: t("audit.unproved"), body };
  }
  return { title: t("audit.unproved"), body: note("warn", t(`audit.${verdict.verdict}`)) };
}

const list = (tag: "ul" | "ol", ...items: Child[]) =>
  h(
    tag,
    { class: "points" },
    items.map((item) => item && h("li", {}, item)),
  );

function nameOf({ manifest }: Round, signer: Signer): string {
  return "server" in signer ? manifest.servers[signer.server]!.name : t("whose.number", signer);
}

const namesOf = (round: Round, signers: Signer[]) =>
  signers.map((it) => nameOf(round, it)).join(", ");

function right({ workers, winners }: Ending, { result, shortfalls }: Right): Screen {
  const { round } = workers;
  const facts = { title: words(round.manifest.title), inputs: result.inputs };
  const caught =
    result.blamed.length > 0 &&
    note("calm", t("audit.caught", { names: namesOf(round, result.blamed) }));
  if (result.outcome === "aborted") {
    const isShort = result.reason === "too-few-inputs";
    const reasons = isShort
      ? shortBlocs(t, round.manifest.form, shortfalls)
      : result.requests.map(({ server, reason }) => [
          h("strong", {}, foreign(nameOf(round, { server }))),
          " – ",
          foreign(reason),
        ]);
    const body = [
      note("warn", t(`audit.${result.reason}`, facts)),
      reasons.length > 0 && list("ul", ...reasons),
      caught,
      receiptCard(workers),
    ];
    return { title: t("audit.aborted"), body };
  }
  return {
    title: t("audit.right"),
    body: [
      note("good", t("audit.rightText", facts)),
      round.manifest.form.comments === "apart" &&
        !result.tracks.includes("comments") &&
        note("calm", t("audit.answersOnly")),
      abortedLocally(round, result),
      caught,
      h(
        "section",
        { class: "card" },
        h("h2", {}, t("audit.proved")),
        list("ul", t("audit.provedSigned"), t("audit.provedShuffled"), t("audit.provedOpened")),
        h("p", { class: "hint" }, t("audit.notProved")),
        round.manifest.proxies && h("p", { class: "hint" }, t("audit.resultProxies")),
        voters(t, round.manifest, result.by_proxy ?? 0),
      ),
      outcome(round, result, winners),
      receiptCard(workers),
    ],
  };
}

/** "The count is right" must not be read as "every question was counted". */
function abortedLocally({ manifest }: Round, { by_track = [] }: Published): Child {
  const aborted = by_track.filter(({ outcome }) => outcome === "aborted");
  const numbers = aborted.flatMap(({ constituencies }) => constituencies);
  const names = numbers.map((n) => words(manifest.form.constituencies![n]!.name)).join(", ");
  return aborted.length > 0 && note("warn", t("audit.resultAborted", { names }));
}

function outcome({ manifest }: Round, result: Published, winners: Ending["winners"]): Child {
  const questions = allQuestions(manifest.form);
  if (questions.length === 0) return;
  const cards = h("div", {}, resultCards(manifest, result, []));
  if (questions.some(isTransferable)) {
    void winners.then((elected) =>
      fill(
        cards,
        !elected && note("warn", t("audit.seatsFailed")),
        resultCards(manifest, result, elected ?? []),
      ),
    );
  }
  return h("section", { class: "news" }, h("h2", {}, t("audit.result")), cards);
}

function wrong({ workers: { round }, isSaved }: Ending, { check, signers, task }: Wrong): Screen {
  // Whoever held a copy could have caused any other flaw in it. Nodes that serve such a copy are passed over.
  const isSigned = check === "proof" || check === "blame" || check === "entry";
  if (isSaved && !isSigned) {
    const text = t(check === "result" ? "audit.copyResult" : "audit.copyText");
    return { title: t("audit.copy"), body: [note("bad", text), h("p", {}, t("audit.copyAdvice"))] };
  }
  const [author, ...others] = signers;
  const facts = { author: author ? nameOf(round, author) : "", names: namesOf(round, signers) };
  const what = {
    proof: [
      t(task?.kind === "shuffle" ? "audit.falseShuffle" : "audit.falseOpening", facts),
      t("audit.vouchers", { names: namesOf(round, others) }),
    ],
    blame: [t("audit.falseBlame", facts)],
    entry: [t("audit.falseEntry"), ...(author ? [t("audit.signer", facts)] : [])],
    result: [t("audit.falseResult")],
  }[check];
  return {
    title: t("audit.wrong"),
    body: [
      note("bad", (what ?? [t("audit.falseEntry")]).join(" ")),
      h(
        "section",
        { class: "card" },
        h("h2", {}, t("audit.next")),
        list("ol", t("audit.nextDoubt"), t("audit.nextTell"), t("audit.nextKeep")),
      ),
    ],
  };
}
