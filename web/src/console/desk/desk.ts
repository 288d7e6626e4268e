// The help desk: finding a member, the requests that wait, and the log.

import { type Child, fill, foreign, h, note } from "../../ui/dom.ts";
import { get, post, votePath } from "../api.ts";
import { card, field, form, hint, input, table } from "../forms.ts";
import type { DeskTop, Found, Logged, Person } from "../schema.ts";
import { type Screen, whileShown } from "../screen.ts";
import { lateMember, memberCard } from "./member.ts";
import { requestCard } from "./requests.ts";
import { ACTS, type Desk, STEPS } from "./words.ts";

const POLL_MS = 3000;

export async function desk(name: string, person: Person, menu: Child): Promise<Screen> {
  const path = `${votePath(name)}/desk`;
  const top = await get<DeskTop>(path);
  const [waiting, said, log] = [h("div"), h("div", { role: "alert" }), h("div")];
  let latestRefresh = 0;
  // An answer that was overtaken would bring back a request that is settled.
  const refresh = async () => {
    const thisRefresh = ++latestRefresh;
    const fresh = await get<DeskTop>(path);
    if (thisRefresh === latestRefresh) draw(fresh);
  };
  const own: Desk = { path, top, person, refresh };

  let [shownTickets, shownLog] = ["", ""];
  function draw({ pending, log: lines }: DeskTop) {
    const settled = (words: Child) => fill(said, words);
    if (shownTickets !== JSON.stringify(pending))
      fill(
        waiting,
        pending.map((ticket) => requestCard(own, ticket, settled)),
      );
    if (shownLog !== JSON.stringify(lines)) {
      fill(log, table("The log", ["When", "Who", "What", "Member", "Outcome"], lines.map(logLine)));
    }
    [shownTickets, shownLog] = [JSON.stringify(pending), JSON.stringify(lines)];
  }
  draw(top);
  whileShown(waiting, POLL_MS, own.refresh);
  return {
    title: "Help desk",
    lead: "Make sure who is calling. A code goes only to the address on file.",
    menu,
    body: [
      search(own),
      said,
      waiting,
      lateMember(own),
      h("details", {}, h("summary", {}, "The latest acts"), log),
    ],
  };
}

function search(desk: Desk): Child {
  const [words, found, chosen] = [
    input("", { type: "search", required: true }),
    h("div"),
    h("div"),
  ];
  const choose = (member: Found) => {
    const shown = memberCard(desk, member);
    fill(found);
    fill(chosen, shown);
    shown.querySelector("button")?.focus();
  };
  const line = (member: Found) => [
    h(
      "button",
      { type: "button", class: "small", click: () => choose(member) },
      `Help ${member.id}`,
    ),
    ...member.cells.map(foreign),
  ];
  const find = async () => {
    const matches = await post<Found[]>(`${desk.path}/search`, { words: words.value });
    const members = matches.slice(0, desk.top.most_found);
    fill(chosen);
    fill(
      found,
      members[0]?.is_similar &&
        note("warn", "Nobody matches exactly. These are spelt much alike, so check who it is."),
      matches.length > members.length &&
        note("warn", `Only the first ${members.length} matches are shown. Search with more words.`),
      members.length > 0 && table("Members", ["Member", ...desk.top.headings], members.map(line)),
    );
    return members.length === 0 && hint("Nobody matches. Try fewer words.");
  };
  return [
    card("Find a member", form(field("Name, address or number", words), "Search", find), found),
    chosen,
  ];
}

const logLine = ({ at_ms, by, second, act, step, subject }: Logged): Child[] => [
  new Date(at_ms).toLocaleString(),
  [foreign(by), second && [" and ", foreign(second)]],
  ACTS[act],
  subject && [foreign(subject.id), subject.details && hint(foreign(subject.details))],
  STEPS[step],
];
