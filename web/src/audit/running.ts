// The screen of an audit under way.

import { actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { nodesOf } from "../protocol/api.ts";
import type { Round } from "../protocol/round.ts";
import { button, fill, h, note } from "../ui/dom.ts";
import { percent } from "../ui/language.ts";
import { time } from "./amounts.ts";
import type { Order, Progress } from "./messages.ts";
import { survey } from "./survey.ts";
import { showVerdict } from "./verdict.ts";
import { type Needs, Workers } from "./workers.ts";

/** About this much of the time goes on the board, and the rest on the proofs. */
const BOARD_SHARE = 0.15;
/** From here on, the pace so far says more than the estimate. */
const PACE_KNOWN = 0.05;
/** While no node gives some part, the page asks this often whether a remix has replaced it. */
const SURVEY_MS = 10_000;

/** The order for a later record of the same kind, if T+1 servers have one. */
async function laterOrder(round: Round, order: Order): Promise<Order | undefined> {
  if (order.order !== "served") return;
  const { from } = order;
  const height = (await survey(round))?.[from.answers_only ? "answers" : "whole"] ?? 0;
  if (height > from.least_height) return { ...order, from: { ...from, least_height: height } };
}

export async function run(workers: Workers, order: Order, needs: Needs, restart: () => void) {
  const startMs = performance.now();
  const passedOver = new Set<number>();
  let [part, done, isWaiting] = ["board" as "board" | "proofs", 0, false];
  let update = () => {};

  const progressed = (news: Progress) => {
    if (news.news === "passed-over") passedOver.add(news.node);
    else if (news.news === "waiting") isWaiting = news.isWaiting;
    else if (news.news === "board") done = BOARD_SHARE * news.done;
    else done = BOARD_SHARE + (1 - BOARD_SHARE) * news.done;
    if (done >= BOARD_SHARE * 0.999) part = "proofs";
    update();
  };
  const { verdict, winners } = workers.audit(order, needs.helpers, progressed);

  // A phone that locks its screen stops the workers.
  const awake = navigator.wakeLock?.request("screen").catch(() => undefined);
  let isOver = false;
  const end = () => {
    isOver = true;
    clearInterval(watching);
    void awake?.then((lock) => lock?.release());
  };
  const stop = () => {
    workers.stop();
    end();
    restart();
  };
  // A remix replaces a track that has lost a blob, and that blob will never come.
  const watching = setInterval(async () => {
    const later = isWaiting && (await laterOrder(workers.round, order));
    if (!later || isOver) return;
    workers.stop();
    end();
    void run(new Workers(workers.module, workers.round), later, needs, restart);
  }, SURVEY_MS);

  show(() => {
    const [step, left, trouble] = [h("p", { id: "step" }), h("p"), h("div", { role: "status" })];
    const bar = h("progress", { max: 1, "aria-labelledby": "step" });
    let troubleShown = "";
    update = () => {
      const allMs = done > PACE_KNOWN ? (performance.now() - startMs) / done : needs.workMs;
      bar.value = done;
      fill(step, t(`audit.${part}`));
      const figures = {
        done: percent(Math.floor(done * 100) / 100, 0),
        time: time(allMs * (1 - done)),
      };
      fill(left, !isWaiting && t("audit.left", figures));
      const names = [...passedOver].map((node) => nodesOf(workers.round.manifest)[node]!.name);
      // A screen reader says this again whenever it is drawn again.
      if (troubleShown === (troubleShown = `${isWaiting} ${names}`)) return;
      fill(
        trouble,
        names.length > 0 && note("calm", t("audit.passedOver", { names: names.join(", ") })),
        isWaiting && note("warn", t("audit.waiting")),
      );
    };
    update();
    return {
      title: t("audit.running"),
      back: stop,
      body: [
        h("p", { class: "lead" }, t("audit.keepOpen")),
        h("div", { class: "card" }, step, bar, left),
        trouble,
        actions(button("plain", t("audit.stop"), stop)),
      ],
    };
  });

  const found = await verdict;
  update = () => {};
  end();
  if (found.verdict !== "right") workers.stop();
  showVerdict({
    workers,
    verdict: found,
    winners,
    isSaved: order.order === "saved",
    restart: stop,
  });
}
