// Where the round stands: its phase, the turnout, and anything that holds it up.

import {
  type Manifest,
  type Phase,
  type Status,
  type TurnedAway,
  hasEnded,
  isWithdrawn,
  partsOf,
  standsStill,
} from "../protocol/api.ts";
import { isWaiting } from "../protocol/extension.ts";
import { localQuestions } from "../protocol/form.ts";
import { closeOf } from "../protocol/round.ts";
import { bar } from "../ui/counts.ts";
import { type Child, foreign, h, note } from "../ui/dom.ts";
import { moment, number, percent, period, share } from "../ui/language.ts";
import { words } from "../ui/wording.ts";
import { figure, nameOf } from "./parts.ts";
import { t } from "./text.ts";

const STAGES = ["keys", "voting", "mixing", "opening", "result"] as const;

const STAGE_OF: Record<Exclude<Phase, "aborted">, (typeof STAGES)[number]> = {
  "key-generation": "keys",
  ready: "voting",
  intake: "voting",
  sealed: "mixing",
  mixing: "mixing",
  embargoed: "mixing",
  decrypting: "opening",
  "answers-published": "result",
  published: "result",
};

const BEFORE_DECRYPTION: Phase[] = ["ready", "intake", "sealed", "mixing", "embargoed"];

/** Whether a status still tells if voting is open. It stops doing so at the next planned change, or if the node is lost. */
export type Currency = "current" | "closing" | "waiting" | "unknown";

/** A chair's close, too, may fall on any millisecond. */
const hasWaited = (manifest: Manifest, { extension, cutoff_ms }: Status): boolean =>
  extension?.cutoff_ms === cutoff_ms && isWaiting(manifest, cutoff_ms);

export function currencyOf(
  manifest: Manifest,
  status: Status,
  isHeard: boolean,
  nowMs: number,
): Currency {
  const { phase } = status;
  if (phase !== "ready" && phase !== "intake") return "current";
  if (!isHeard || !status.caught_up) return "unknown";
  if (hasWaited(manifest, status)) return "waiting";
  if (nowMs >= closeOf(manifest, status.cutoff_ms)) return "closing";
  return phase === "ready" && nowMs >= manifest.times.open_ms ? "unknown" : "current";
}

/** The small print. */
export function closeAndCutoff(manifest: Manifest, cutoffMs: number): Child {
  const closeMs = closeOf(manifest, cutoffMs);
  const times = { close: moment(closeMs, "2-digit"), cutoff: moment(cutoffMs, "2-digit") };
  return closeMs < cutoffMs && !isWaiting(manifest, cutoffMs) && t("times", times);
}

export function stages(manifest: Manifest, status: Status, currency: Currency): Child {
  const { times, servers } = manifest;
  const { phase } = status;
  if (isWithdrawn(status)) return h("p", { class: "lead" }, t("phase.withdrawn"));
  if (isGivenUp(servers.length, status)) {
    const what = phase === "answers-published" ? "answersStand" : "givenUp";
    return h("p", { class: "lead" }, t(`phase.${what}`));
  }
  const values = {
    open: moment(times.open_ms),
    cutoff: moment(closeOf(manifest, status.cutoff_ms)),
  };
  const earliestMs = status.cutoff_ms === times.cutoff_ms && manifest.chair?.from_ms;
  const isDueLater = times.reveal_ms !== undefined && BEFORE_DECRYPTION.includes(phase);
  const sentence = h(
    "p",
    { class: "lead" },
    earliestMs && headline(status, currency) === "intake"
      ? t("phase.chair", { cutoff: moment(earliestMs) })
      : t(`phase.${headline(status, currency)}`, values),
    isDueLater && [" ", h("strong", {}, t("phase.due", { reveal: moment(times.reveal_ms!) }))],
  );
  if (phase === "aborted" || STAGE_OF[phase] === "result") return sentence;
  const now = STAGES.indexOf(STAGE_OF[phase]);
  const stage = (name: (typeof STAGES)[number], index: number) =>
    h(
      "li",
      {
        class: index < now && "past",
        "aria-current": index === now && phase !== "ready" && "step",
      },
      t(`stage.${name}`),
    );
  return [sentence, h("ol", { class: "stages" }, STAGES.map(stage))];
}

/** Like all on this page it is the node's word. The node has checked the notices, and lists none that has lapsed. */
function isGivenUp(servers: number, status: Status) {
  return standsStill(status) && !hasEnded(status) && 2 * status.gave_up.length > servers;
}

/** The phase, unless its usual sentence would promise too much. */
function headline({ phase, mirror, stalled }: Status, currency: Currency) {
  if (currency !== "current") return currency;
  if (stalled) return phase === "intake" ? "stalledVoting" : "stalled";
  if (phase === "answers-published" && mirror.state === "answers-verified")
    return "answersVerified";
  return phase === "published" && mirror.state !== "verified" ? "provisional" : phase;
}

export function turnout({ servers, tolerate }: Manifest, { inputs, electorate }: Status): Child {
  const small = (text: string) => h("span", { class: "hint" }, text);
  const fraction = share(inputs, electorate);
  return h(
    "dl",
    { class: "figures card" },
    figure(t("turnout.ballots"), number(inputs), small(t("turnout.of", { members: electorate }))),
    figure(t("turnout.title"), percent(fraction), bar(fraction)),
    figure(
      t("turnout.servers"),
      number(servers.length),
      small(t("turnout.tolerate", { tolerate })),
    ),
  );
}

/** What a reader must know before they read a result. */
export function alarms(status: Status): Child {
  return [
    status.forked_at !== null && note("bad", t("trouble.forked")),
    !status.caught_up && note("warn", t("trouble.behind")),
    status.mirror.state === "refuted" &&
      note("bad", t("trouble.refuted"), " ", foreign(status.mirror.error ?? "")),
  ];
}

export function troubles(manifest: Manifest, status: Status): Child {
  // Its chain has stopped for good, so nothing holds it up.
  if (isWithdrawn(status)) return;
  const names = (nodes: number[]) => nodes.map((node) => nameOf(manifest, node)).join(", ");
  const going = status.phase !== "published" && status.phase !== "aborted";
  const gaveUp = ({ server, body }: Status["gave_up"][number]) =>
    note(
      "warn",
      t("trouble.gaveUp", { name: nameOf(manifest, server) }),
      " ",
      foreign(body.reason),
    );
  const liars = status.blamed.map(({ server }) => server);
  const awaited = (status.stalled ?? status.waiting)?.nodes ?? [];
  const planned = manifest.times.cutoff_ms;
  const asked = status.abort_requests;
  const withdrawals = status.withdrawn?.map(({ constituency, question, option }) => {
    const { form } = manifest;
    const asked = (constituency == null ? form.questions : localQuestions(form, constituency))[
      question
    ]!;
    const [name, title] = [words(partsOf(asked.options[option]!).title), words(asked.title)];
    return note("calm", t("trouble.withdrawn", { name, title }));
  });
  return [
    going && withdrawals,
    hasWaited(manifest, status)
      ? note("calm", t("trouble.waited", { cutoff: moment(status.cutoff_ms, "2-digit") }))
      : status.cutoff_ms > planned &&
        note("calm", t("trouble.extended", { cutoff: moment(closeOf(manifest)) })),
    status.clock_error_ms !== null && note("warn", t("trouble.clock")),
    status.lost_secret && note("warn", t("trouble.lostSecret")),
    status.lost_blobs &&
      note("warn", t("trouble.lostBlobs"), " ", h("code", {}, status.lost_blobs.blob.slice(0, 12))),
    status.tallies_differ.length > 0 && note("bad", t("trouble.talliesDiffer")),
    status.missing.length > 0 && note("warn", t("trouble.missing")),
    status.remixing && note("warn", t("trouble.remixing")),
    !status.remixing && status.remixes.length > 0 && note("calm", t("trouble.remixed")),
    status.stalled && note("bad", t("trouble.stalled")),
    status.turned_away.length > 0 && turnedAway(status.turned_away),
    awaited.length > 0 && note("warn", t("trouble.waiting", { names: names(awaited) })),
    going && asked.length > 0 && note("warn", t("trouble.abort", { names: names(asked) })),
    going && status.gave_up.map(gaveUp),
    liars.length > 0 && note("warn", t("trouble.blamed", { names: names(liars) })),
  ];
}

function turnedAway(spells: TurnedAway[]): HTMLElement {
  const item = ({ from_ms, until_ms, ballots, connections }: TurnedAway) =>
    h("li", {}, t("away.spell", { when: period(from_ms, until_ms), ballots, connections }));
  // Anyone can make a node drop a few connections, so that alone is no warning.
  const overloads = spells.filter((spell) => spell.overloaded);
  const isOverload = overloads.length > 0;
  const told = isOverload ? overloads : spells;
  const [first, last] = [told[0]!, told.at(-1)!];
  return note(
    isOverload ? "warn" : "calm",
    t(isOverload ? "away.lead" : "away.mild", { when: period(first.from_ms, last.until_ms) }),
    h("details", {}, h("summary", {}, t("away.details")), h("ul", {}, spells.map(item))),
  );
}
