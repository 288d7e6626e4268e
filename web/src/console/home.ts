// The list of votes, from which each role goes to its own work.

import { type Child, foreign, h } from "../ui/dom.ts";
import { get, post } from "./api.ts";
import { badge, card, field, form, hint, input, row, select, table } from "./forms.ts";
import { federationCard, setUpFederation } from "./officer/federation.ts";
import type { Bodies, Listed, Person, Role } from "./schema.ts";
import { type Screen, go, href } from "./screen.ts";

const WORK: Record<Role, { page: string; suits: (vote: Listed) => boolean; none: string }> = {
  officer: { page: "vote", suits: () => true, none: "There is no vote yet." },
  clerk: { page: "desk", suits: (vote) => vote.has_desk, none: "No codes have been sent yet." },
  chair: {
    page: "chair",
    suits: (vote) => vote.has_chair && vote.is_proposed,
    none: "No meeting has been proposed yet.",
  },
};

export async function home({ role }: Person): Promise<Screen> {
  const all = await get<Listed[]>("votes");
  const bodies = role === "officer" ? await get<Bodies | null>("federation") : undefined;
  if (bodies === null && all.length === 0) return setUpFederation();
  const { page, suits, none } = WORK[role];
  const line = (vote: Listed) => [
    h("a", { href: href(page, vote.name) }, h("strong", {}, foreign(vote.title))),
    vote.is_meeting ? "Meeting" : "Vote",
    standing(vote),
  ];
  const rows = all.filter(suits).map(line);
  const list = table("Votes", ["Title", "Kind", "Stage"], rows);
  return {
    title: "Votes",
    body: [
      rows.length > 0 ? h("div", { class: "card" }, list) : hint(none),
      bodies && [newVote(all), federationCard(bodies)],
    ],
  };
}

function standing(vote: Listed): Child {
  if (vote.has_result) return badge("good", "Finished");
  if (vote.has_letters) return badge("calm", "Codes made");
  return vote.is_proposed ? badge("calm", "Proposed") : badge("warn", "Draft");
}

function newVote(all: Listed[]): Child {
  const title = input("", { required: true });
  const kind = select([
    ["vote", "A single vote"],
    ["meeting", "A meeting, with a chair"],
  ]);
  const earlier = all.filter((vote) => vote.has_desk);
  const after = select([
    ["", "A new list, and new codes"],
    ...earlier.map((vote): [string, string] => [vote.name, `Those of ${vote.title}`]),
  ]);
  const begin = async () => {
    const wish = { title: title.value, is_meeting: kind.value === "meeting" };
    go("vote", await post<string>("votes", { ...wish, after: after.value || null }));
  };
  const members = earlier.length > 0 && field("Members and codes", after);
  return card(
    "A new vote",
    form(row(field("Title", title), field("Kind", kind), members), "Begin", begin),
  );
}
