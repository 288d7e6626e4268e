// Asking the servers what became of the round, and showing the result that T+1 of them agree on.
//
// Neither page links to a server: a dishonest one could answer with a false ballot page.

import type { Servers } from "../net/servers.ts";
import { givenUp } from "../net/standstill.ts";
import {
  type Constituency,
  type Count,
  type Form,
  type Manifest,
  type Published,
  type Status,
  type Tally,
  allQuestions,
  isTransferable,
} from "../protocol/api.ts";
import { constituencyOf } from "../protocol/form.ts";
import { type News, newsFrom, newsIn } from "../protocol/reports.ts";
import { type Decided, charts } from "../ui/counts.ts";
import { type Child, type Tone, button, fill, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { weighedOf } from "../ui/weights.ts";
import { words } from "../ui/wording.ts";
import { actions, working } from "./screen.ts";
import { t } from "./text.ts";

/** Every sender fetches them all, from T+1 servers. */
const MOST_MESSAGES = 1000;

/** The first pause before a provisional result is asked for again. Later ones double. */
const LOOK_AGAIN_MS = 2_000;
const LONGEST_PAUSE_MS = 300_000;

const TONES: Record<News, Tone> = {
  running: "calm",
  published: "calm",
  verified: "good",
  aborted: "warn",
  unclear: "warn",
  refuted: "bad",
};

/** What T+1 servers say of the round, and whether any shows a notice of giving up. The `servers` keep its end. */
export async function askNews(servers: Servers) {
  let hasNotice = false;
  const { said } = await servers.survey("/v1/overview", (status: Status) => {
    hasNotice ||= status.gave_up?.length > 0;
    return newsFrom(status).join();
  });
  // The servers say nothing of a round that was withdrawn, and their agenda may have shown that.
  const found = newsIn(servers.round, said);
  const news = found === "unclear" && servers.isAborted ? "aborted" : found;
  const hasEnded = news !== "running" && news !== "unclear";
  if (hasEnded) servers.end(news === "aborted");
  return { news, hasEnded, hasNotice };
}

/** With a `member`, their region's local questions follow the common ones. `hasReceipt` says that theirs is on the screen. */
export function newsCard(
  servers: Servers,
  askNow: boolean,
  member?: number,
  hasReceipt = false,
): HTMLElement {
  const { round } = servers;
  const [answer, counts] = [h("div", { role: "status" }), h("div")];
  const { reveal_ms } = round.manifest.times;
  const usual = t(round.manifest.series && servers.isFollowed ? "news.live" : "news.hint");
  const when = reveal_ms ? t("news.due", { reveal: moment(reveal_ms) }) : usual;
  const isAhead = !servers.isAborted && servers.clock.nowMs() < (reveal_ms || servers.cutoff.atMs);
  const hint = h("p", { class: "hint" }, isAhead && when);
  let [told, drawn, isWhole, looks] = ["", "", false, 0];
  const ask = () => {
    fill(answer, working(t("news.asking")));
    told = "";
    void look(++looks, LOOK_AGAIN_MS);
  };
  /** Once the round is decided, it goes on by itself until the result is whole and checked. */
  const look = async (number: number, pauseMs: number) => {
    await read();
    if (isWhole || !servers.isDecided || told === "aborted") return;
    const again = () =>
      number === looks &&
      answer.isConnected &&
      look(number, Math.min(2 * pauseMs, LONGEST_PAUSE_MS));
    setTimeout(again, pauseMs * (1 + Math.random()));
  };
  /** A screen reader reads out every change. */
  const tell = (gist: string, ...notes: Child[]) => {
    if (told !== gist) fill(answer, notes);
    told = gist;
  };
  const read = async () => {
    const { news, hasEnded, hasNotice } = await askNews(servers);
    // The survey stops at T+1 servers, and any of the others may have a result.
    const whatIsGivenUp = async () => hasNotice && givenUp(servers, await servers.statuses());
    if (!hasEnded && (await whatIsGivenUp()) === "round") {
      hint.remove();
      return tell("givenUp", note("warn", t("trouble.givenUp")));
    }
    if (hasEnded) hint.remove();
    let isCounted = false;
    if (news === "published" || news === "verified") {
      const { gist, isComplete, mayLack, draw, summary } = await agreedCounts(servers, member);
      isCounted =
        hasReceipt &&
        news === "verified" &&
        (summary ? !isOwnAborted(round.manifest, summary, member) : isComplete && !mayLack);
      // Drawing the same again would close what the reader has opened.
      if (gist ? gist !== drawn : !drawn) fill(counts, draw());
      drawn = gist || drawn;
      isWhole = news === "verified" && isComplete;
      if (isWhole) offer.remove();
    } else if (hasEnded) {
      fill(counts);
      drawn = "";
    }
    const lacksComments = news === "published" && (await whatIsGivenUp()) === "comments";
    tell(
      lacksComments ? "commentsGivenUp" : isCounted ? "counted" : news,
      note(
        TONES[news],
        isCounted && [h("strong", {}, t("news.counted")), " "],
        t(`news.${news}`, { threshold: round.threshold }),
      ),
      lacksComments && note("warn", t("result.commentsGivenUp")),
    );
  };
  const offer = actions(button("plain", t("news.ask"), ask));
  if (askNow || servers.isDecided) ask();
  servers.onDecided = () => answer.isConnected && !isWhole && void look(++looks, LOOK_AGAIN_MS);
  return h(
    "section",
    { class: "news" },
    h("h2", {}, t("news.title")),
    hint,
    answer,
    counts,
    offer,
    auditLink(),
  );
}

/** The link's text is its address, so that a member can compare it with their letter. */
function auditLink(): Child {
  const href = document.querySelector<HTMLMetaElement>('meta[name="parmix-audit-url"]')?.content;
  const link = h("a", { href, dir: "ltr", target: "_blank", rel: "noopener noreferrer" }, href);
  return href && h("p", { class: "hint" }, t("recount.text"), " ", link);
}

/** Servers must agree on all that is shown, or a liar could put its own outcome beside the true counts. */
function shown({ form }: Manifest, summary: Published) {
  const { tally, declarations = [], changes, by_track = [] } = summary;
  const local = by_track.filter(({ track }) => track === "local");
  const tallies = local.map((it) => [it.constituencies[0], "tally" in it && it.tally] as const);
  const returns = weighedOf(form, summary)?.returns;
  const onPaper = summary.on_paper ?? changes?.on_paper ?? 0;
  return { tally, declarations, onPaper, tallies, returns };
}

interface Messages {
  hidden: number;
  comments: string[];
}

/**
 * All the messages, if T+1 servers show the same ones and they are not too many. It never asks for only some: a search,
 * or the place at which a sender stops reading, would tell a server which is theirs.
 */
async function agreedMessages(servers: Servers): Promise<Messages | "tooMany" | undefined> {
  const all: string[] = [];
  for (;;) {
    const { agreed } = await servers.survey(
      `/v1/comments?limit=${MOST_MESSAGES}&offset=${all.length}`,
      ({ total, hidden, comments }: Messages & { total: number }) =>
        JSON.stringify([total, hidden, comments]),
      servers.timing.timeoutMs,
    );
    if (!agreed?.comments) return;
    const { total, hidden, comments } = agreed;
    if (total > MOST_MESSAGES) return "tooMany";
    if (all.push(...comments) >= total) return { hidden, comments: all };
    if (comments.length === 0) return;
  }
}

function messageList(messages: Messages | "tooMany" | undefined): Child {
  if (!messages) return note("calm", t("news.withheld"));
  if (messages === "tooMany") return h("p", {}, t("news.where"));
  const { hidden, comments } = messages;
  const line = (text: string) => h("li", {}, h("p", { class: "comment", dir: "auto" }, text));
  return [
    hidden > 0 && note("warn", t("news.hidden", { hidden })),
    h("ol", { class: "messages" }, comments.map(line)),
  ];
}

/** The counts that T+1 servers agree on. They are complete if nothing is left to ask for. */
async function agreedCounts(
  servers: Servers,
  member?: number,
): Promise<{
  gist: string;
  isComplete: boolean;
  mayLack?: boolean;
  draw: () => Child;
  summary?: Published;
}> {
  const { manifest } = servers.round;
  const questions = allQuestions(manifest.form);
  if (questions.length === 0) {
    const messages = await agreedMessages(servers);
    const mayLack = typeof messages === "object" && messages.hidden > 0;
    const gist = JSON.stringify(messages ?? null);
    return { gist, isComplete: !!messages, mayLack, draw: () => messageList(messages) };
  }
  // These come uncompressed, and grow with the constituencies, so a slow phone needs time for them.
  const { timeoutMs } = servers.timing;
  const [{ agreed: summary }, winners] = await Promise.all([
    servers.survey(
      "/v1/summary",
      (said: Published) => JSON.stringify(shown(manifest, said)),
      timeoutMs,
    ),
    questions.some(isTransferable) &&
      servers.survey<Count[]>("/v1/winners", JSON.stringify, timeoutMs),
  ]);
  if (!summary) return { gist: "", isComplete: false, draw: () => note("warn", t("news.unclear")) };
  // A ranked count can take minutes, or fail, and the other outcomes do not depend on it.
  const elected = winners ? winners.agreed : [];
  const draw = () => resultCards(manifest, summary, elected ?? [], member);
  return {
    gist: JSON.stringify([shown(manifest, summary), elected]),
    isComplete: !!elected,
    draw,
    summary,
  };
}

function isOwnAborted(manifest: Manifest, summary: Published, member?: number): boolean {
  const own = member === undefined ? undefined : constituencyOf(manifest, member);
  return shown(manifest, summary).tallies.some(([region, tally]) => region === own && !tally);
}

export function resultCards(
  manifest: Manifest,
  summary: Published,
  elected: Count[],
  member?: number,
): Child {
  const { tally, declarations, onPaper, tallies, returns } = shown(manifest, summary);
  const decided = { declarations, elected, weighed: returns && { form: manifest.form, returns } };
  const own = member === undefined ? undefined : constituencyOf(manifest, member);
  return [
    isOwnAborted(manifest, summary, member) && note("warn", t("result.ownAborted")),
    onPaper > 0 && note("warn", t("result.paper", { members: onPaper })),
    charts(t, manifest.form.questions, tally, decided),
    tallies.length > 0 && localQuestions(manifest.form, new Map(tallies), decided, own),
  ];
}

/** The local questions of the region that the reader picks, which at first is their `own`. */
function localQuestions(
  { constituencies = [] }: Form,
  tallies: Map<number | undefined, Tally | false>,
  decided: Decided,
  own?: number,
): Child {
  const option = ({ name }: Constituency, n: number) =>
    tallies.has(n) && h("option", { value: n, selected: n === own }, words(name));
  const cards = h("div");
  const draw = () => {
    const region = picker.value === "" ? undefined : Number(picker.value);
    const [tally, questions] = [tallies.get(region), constituencies[region ?? -1]?.questions ?? []];
    const isAborted = tally === false && note("warn", t("result.localAborted"));
    fill(cards, tally ? charts(t, questions, tally, decided, region) : isAborted);
  };
  const picker = h(
    "select",
    { change: draw },
    h("option", { value: "" }, "–"),
    constituencies.map(option),
  );
  draw();
  return [h("p", {}, h("label", {}, t("result.region"), " ", picker)), cards];
}
