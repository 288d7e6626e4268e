// Members' comments, a page at a time. The node does the searching: there may be millions.

import { utf8 } from "../crypto/bytes.ts";
import { button, fill, h, note } from "../ui/dom.ts";
import { apiUrl, fetchJson } from "./node.ts";
import { Pace } from "./pace.ts";
import { section } from "./parts.ts";
import { t } from "./text.ts";

const PAGE = 8;
/** The most that a node gives at once. */
const LONGEST_PAGE = 200;
/** A comment must not push the others off the screen with nothing. */
const BLANK_LINES = /\n\s*\n/g;
const WITHHELD = 403;
/** The longest search that a node takes. */
const MAX_QUERY_BYTES = 200;

interface Page {
  total: number;
  hidden: number;
  edition: string;
  comments: string[];
}

export function comments(count: number): HTMLElement {
  const card = h("div", { class: "card" });
  const notice = h("div");
  const status = h("p", { class: "hint", role: "status" });
  const list = h("ul", { class: "comments" });
  const input = h("input", { type: "search", "aria-label": t("comments.searchLabel") });
  const more = button("plain", t("comments.more"), () => void load(query, list.children.length));
  let [query, edition] = ["", ""];
  let latest = 0;
  let hasLoaded = false;
  const pace = new Pace();

  async function load(q: string, offset: number, limit = PAGE): Promise<void> {
    const mine = ++latest;
    const parameters = new URLSearchParams({ q, offset: `${offset}`, limit: `${limit}` });
    const page = await fetchJson<Page>(`comments?${parameters}`);
    if (mine !== latest) return;
    if (page === WITHHELD) return fill(card, note("calm", t("comments.withheld")));
    if (typeof page === "number") {
      // The first page is asked for by no button, so the reader has nothing to press again.
      const retry = () => mine === latest && card.isConnected && void load(q, offset);
      if (!hasLoaded) setTimeout(retry, pace.next("failure"));
      return fill(status, t("comments.failed"));
    }
    // The operator has hidden others since, so the list on the screen is no longer the start of this one.
    if (offset > 0 && page.edition !== edition)
      return load(q, 0, Math.min(offset + PAGE, LONGEST_PAGE));
    [query, edition, hasLoaded] = [q, page.edition, true];
    const { total, hidden } = page;
    const items = page.comments.map((text) =>
      h("li", { class: "comment", dir: "auto" }, text.replace(BLANK_LINES, "\n\n")),
    );
    fill(list, [...list.children].slice(0, offset), items);
    const shown = list.children.length;
    fill(notice, hidden > 0 && note("calm", t("comments.hidden", { hidden })));
    fill(status, t(total > 0 ? "comments.count" : "comments.none", { shown, total }));
    more.hidden = shown >= total;
  }

  const submit = (event: Event) => {
    event.preventDefault();
    const typed = input.value.trim();
    if (utf8(typed).length > MAX_QUERY_BYTES) fill(status, t("comments.tooLong"));
    else void load(typed, 0);
  };
  // Escape, or the box's own button, empties it and submits nothing.
  input.addEventListener("input", () => !input.value && query && void load("", 0));
  const search = h(
    "form",
    { role: "search", submit },
    input,
    h("button", {}, t("comments.search")),
  );
  const file = h(
    "a",
    { href: apiUrl("comments.csv"), download: "comments.csv" },
    t("comments.file"),
  );
  more.hidden = true;
  fill(card, notice, search, status, list, more, h("p", { class: "hint" }, file));
  void load("", 0);
  return section(
    "comments",
    t("comments.title"),
    h("p", { class: "hint" }, t("comments.hint", { count })),
    card,
  );
}
