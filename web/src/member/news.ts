// Asking the servers what became of the round, and showing the result that T+1 of them agree on.
//
// Neither page links to a server: a dishonest one could answer with a false ballot page.

import type { Servers } from "../net/servers.ts";
import { type Count, type Published, type Status, isTransferable } from "../protocol/api.ts";
import { type News, newsFrom, newsIn } from "../protocol/reports.ts";
import { charts } from "../ui/counts.ts";
import { type Child, type Tone, button, fill, h, note } from "../ui/dom.ts";
import { moment } from "../ui/language.ts";
import { actions, working } from "./screen.ts";
import { t } from "./text.ts";

const TONES: Record<News, Tone> = {
  running: "calm",
  published: "calm",
  verified: "good",
  aborted: "warn",
  unclear: "warn",
  refuted: "bad",
};

export function newsCard(servers: Servers, askNow: boolean): HTMLElement {
  const { round } = servers;
  const [answer, counts] = [h("div", { role: "status" }), h("div")];
  const { reveal_ms } = round.manifest.times;
  const when = reveal_ms ? t("news.due", { reveal: moment(reveal_ms) }) : t("news.hint");
  const hint = h("p", { class: "hint" }, when);
  const ask = async () => {
    fill(answer, working(t("news.asking")));
    fill(counts);
    const { said } = await servers.survey("/v1/status", (status: Status) =>
      newsFrom(status).join(),
    );
    const news = newsIn(round, said);
    if (news !== "running" && news !== "unclear") hint.remove();
    if (news === "published" || news === "verified") fill(counts, await agreedCounts(servers));
    if (news === "verified" && counts.querySelector(".chart")) offer.remove();
    fill(answer, note(TONES[news], t(`news.${news}`, { threshold: round.threshold })));
  };
  const offer = actions(button("plain", t("news.ask"), ask));
  if (askNow) void ask();
  return h("section", { class: "news" }, h("h2", {}, t("news.title")), hint, answer, counts, offer);
}

async function agreedCounts(servers: Servers): Promise<Child> {
  const { form } = servers.round.manifest;
  if (form.questions.length === 0) return;
  const [{ agreed: summary }, winners] = await Promise.all([
    servers.survey("/v1/summary", ({ tally }: Published) => JSON.stringify(tally)),
    form.questions.some(isTransferable) && servers.survey<Count[]>("/v1/winners", JSON.stringify),
  ]);
  const elected = winners ? winners.agreed : [];
  if (!summary || !elected) return note("warn", t("news.unclear"));
  return charts(t, form, summary.tally, elected);
}
