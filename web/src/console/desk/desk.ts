// The help desk: finding a member, the requests that wait, and the log.

import { type Child, fill, foreign, h, note } from "../../ui/dom.ts";
import { get, post, votePath } from "../api.ts";
import { card, field, form, hint, input, table } from "../forms.ts";
import type { DeskTop, Found, Logged, Person, Ticket } from "../schema.ts";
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

  const finder = search(own);
  let tickets: Ticket[] = [];
  let [shownTickets, shownLog] = ["", ""];
  function draw({ pending, log: lines }: DeskTop) {
    const settled = (words: Child) => fill(said, words);
    const isGone = (old: Ticket) => pending.every(({ ticket }) => ticket !== old.ticket);
    for (const { change } of tickets.filter(isGone)) void finder.renew(change.id);
    tickets = pending;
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
      finder.body,
      said,
      waiting,
      lateMember(own),
      h("details", {}, h("summary", {}, "The latest acts"), log),
    ],
  };
}

/** `renew` shows a member's card afresh, if it is open, once a request about them is settled. */
function search(desk: Desk): { body: Child; renew: (id: string) => Promise<void> } {
  const [words, found, chosen] = [
    input("", { type: "search", required: true }),
    h("div"),
    h("div"),
  ];
  let chosenId: string | undefined;
  const renew = async (id: string) => {
    if (id !== chosenId) return;
    // Without an answer the card stays as it is.
    const matches = await post<Found[]>(`${desk.path}/search`, { words: id }).catch(() => []);
    const member = matches.find((match) => match.id === chosenId);
    if (member) fill(chosen, memberCard(desk, member));
  };
  const choose = (member: Found) => {
    chosenId = member.id;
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
    const exact = members.filter((member) => !member.is_similar);
    const similar = members.filter((member) => member.is_similar);
    const listed = (caption: string, some: Found[]) =>
      some.length > 0 && table(caption, ["Member", ...desk.top.headings], some.map(line));
    chosenId = undefined;
    fill(chosen);
    fill(
      found,
      matches.length > members.length &&
        note("warn", `Only the first ${members.length} matches are shown. Search with more words.`),
      listed("Members", exact),
      similar.length > 0 &&
        note(
          "warn",
          exact.length === 0 && "Nobody matches exactly. ",
          "These are spelt much alike, so check who it is.",
        ),
      listed("Members who are spelt alike", similar),
    );
    return members.length === 0 && hint("Nobody matches. Try fewer words.");
  };
  const body = [
    card("Find a member", form(field("Name, address or number", words), "Search", find), found),
    chosen,
  ];
  return { body, renew };
}

const logLine = ({ at_ms, by, second, act, step, subject }: Logged): Child[] => [
  new Date(at_ms).toLocaleString(),
  [foreign(by), second && [" and ", foreign(second)]],
  ACTS[act],
  subject && [foreign(subject.id), subject.details && hint(foreign(subject.details))],
  STEPS[step],
];
