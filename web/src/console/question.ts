// The form for one question, which the officer and the chair both use.

import { type Choice, type Text, partsOf } from "../protocol/api.ts";
import { type Child, fill, foreign, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";
import {
  checkbox,
  field,
  filePicker,
  hint,
  input,
  row,
  select,
  textarea,
  ticked,
} from "./forms.ts";
import { Statements } from "./statements.ts";

/** A `[[question]]` of round.toml. */
export interface Asked {
  title: Text;
  description?: Text;
  options?: Choice[];
  options_from?: string;
  candidate_count?: number;
  only_in?: string[];
  choose_up_to?: number;
  rank_up_to?: number;
  random_order?: boolean;
  seats?: number;
  method?: "meek" | "scottish";
  carried_by?: string;
  /** Each role's option by its title. An earlier release gave the roles in the order of the options. */
  roles?: string[] | Record<string, string>;
  quorum?: string;
}

/** The usual rules for a motion, as `carried_by` takes them and as a person reads them. */
const MAJORITIES: [string, string][] = [
  ["more than half of the votes", "More than half of the votes"],
  ["at least 2/3 of the votes", "Two thirds of the votes"],
  ["at least 3/4 of the votes", "Three quarters of the votes"],
  ["more than half of the roll", "More than half of all members"],
];

export const WRITING_A_RULE =
  "Such as: at least 3/4 of the votes in Savers and more than half of the votes in Borrowers. Add “by head” to leave weights aside.";

export const linesOf = ({ value }: HTMLTextAreaElement) =>
  value
    .split("\n")
    .map((line) => line.trim())
    .filter(Boolean);

const KINDS = {
  motion: "A motion: for or against",
  poll: "A poll: only the counts",
  election: "An election: the most votes win",
  meek: "An election by ranking: Meek's count",
  scottish: "An election by ranking: the Scottish count",
};
/** A limit that is above a region's number of candidates is lowered to it. */
const ALL_LOCAL_CANDIDATES = 999;
const ROLES = ["for", "against", "abstain"];
/** A question with any other setting is left as it was written. */
const SHOWN: (keyof Asked)[] = [
  "title",
  "description",
  "options",
  "options_from",
  "candidate_count",
  "only_in",
  "choose_up_to",
  "rank_up_to",
  "random_order",
  "seats",
  "method",
  "carried_by",
  "roles",
  "quorum",
];
export const NEW_MOTION: Asked = {
  title: "",
  options: ["Yes", "No"],
  carried_by: MAJORITIES[0]![0],
};

/** What a series allows its chair, as in the table `[series]`. */
export interface Allowed {
  majorities?: string[];
  elections?: string[];
  quorum?: string;
}

interface Editor {
  fields: Child;
  read: () => Asked;
}

/** The regions of a vote, which may have their own questions and candidates. */
export interface Regions {
  names: string[];
  /** The heading above them in the members' list. */
  column?: string;
  /** Stores a file of candidates, and returns its name. */
  upload: (file: File) => Promise<string>;
}

export function editorOf(asked: Asked, regions: Regions): Editor {
  if (!fitsTheForm(asked)) return kept(asked);
  const { fields, read } = editor(asked, regions);
  const untouched = JSON.stringify(read());
  return { fields, read: () => (JSON.stringify(read()) === untouched ? asked : read()) };
}

const isOneLine = (text: Text) => typeof text === "string" && !text.includes("\n");

/** How many a member may choose, unless somebody says. */
function usualLimit({ rank_up_to, seats = 1, options }: Asked): number {
  return rank_up_to ? (options?.length ?? ALL_LOCAL_CANDIDATES) : seats;
}

/** Whether the form can show all of this question, so that saving it loses nothing. */
function fitsTheForm(asked: Asked): boolean {
  const parts = [asked, ...(asked.options ?? []).map(partsOf)];
  return (
    Object.keys(asked).every((key) => SHOWN.includes(key as keyof Asked)) &&
    parts.every((it) => isOneLine(it.title) && typeof it.description !== "object") &&
    hasRolesInOrder(asked) &&
    (!asked.rank_up_to || !!asked.seats)
  );
}

/** Whether its options are for, against and abstaining, in that order, as far as `roles` says. */
function hasRolesInOrder({ roles = [], options = [] }: Asked): boolean {
  if (Array.isArray(roles)) return roles.every((role, at) => role === ROLES[at]);
  const titles = options.map((option) => partsOf(option).title);
  const isInPlace = ([role, title]: [string, string]) => title === titles[ROLES.indexOf(role)];
  return Object.keys(roles).length === titles.length && Object.entries(roles).every(isInPlace);
}

const kept = (asked: Asked): Editor => ({
  fields: [
    h("p", {}, foreign(words(asked.title))),
    hint("To change this one, open Details, and then All settings."),
  ],
  read: () => asked,
});

function kindOf({ carried_by, seats, rank_up_to, method }: Asked): keyof typeof KINDS {
  if (carried_by) return "motion";
  if (!seats) return "poll";
  return rank_up_to ? (method ?? "meek") : "election";
}

function choicesIn(series: Allowed) {
  const { majorities = [MAJORITIES[0]![0]], elections = ["one"] } = series;
  const kinds = ["poll", ...elections.map((it) => (it in KINDS ? it : "election"))];
  if (majorities.length > 0) kinds.push("motion");
  return {
    kinds: Object.entries(KINDS).filter(([kind]) => kinds.includes(kind)),
    majorities: majorities.map((rule): [string, string] => [rule, rule]),
  };
}

export function editor(asked: Asked, regions?: Regions, series?: Allowed): Editor {
  const allowed = series && choicesIn(series);
  const title = input(words(asked.title), { required: true });
  const kind = select(allowed?.kinds ?? Object.entries(KINDS), kindOf(asked));
  const given = (asked.options ?? []).map(partsOf);
  const options = textarea(given.map((it) => words(it.title)).join("\n"), 4, { required: true });
  const rule = asked.carried_by;
  const isUsual = !rule || MAJORITIES.some(([value]) => value === rule);
  const offered: [string, string][] = isUsual ? MAJORITIES : [[rule, rule], ...MAJORITIES];
  const majority = select(
    allowed?.majorities ?? [...offered, ["", "Another rule, or several"]],
    rule,
  );
  const written = input("", { required: true });
  const ofWritten = field("The rule", written, WRITING_A_RULE);
  const seats = input(asked.seats ?? 1, { type: "number", min: 1 });
  // The usual limit is shown as empty, so that it follows any change of the kind, the seats or the options.
  const limit = asked.rank_up_to ?? asked.choose_up_to ?? 1;
  const most = input(limit === usualLimit(asked) ? "" : limit, { type: "number", min: 1 });
  const description = textarea(words(asked.description ?? ""), 2);
  const quorum = input(series?.quorum ?? asked.quorum, { readonly: !!series });
  const shuffled = checkbox(asked.random_order);
  const places = [...new Set([...(regions?.names ?? []), ...(asked.only_in ?? [])])].map(
    (name) => ({
      name,
      box: checkbox(asked.only_in?.includes(name)),
    }),
  );

  const statements = new Statements(
    given.map((it) => [words(it.title), words(it.description ?? "")]),
  );
  const folded = h("details", {});
  const isLocal = checkbox(!!asked.options_from);
  const ofOptions = field("Options, one on each line", options);
  const ofPlaces = h(
    "div",
    {},
    places.map(({ name, box }) => ticked(box, `Ask it only in ${name}`)),
  );
  const aboutOptions = h("div");
  const ofMotion = field("It is carried by", majority);
  const ofElection = field("Seats", seats);
  const ofChoice = field(
    "A member may choose up to",
    most,
    "If empty: one for each seat, or all in a ranking.",
  );
  const order = hint(
    "The first option counts as for, the second as against, and a third as abstaining.",
  );
  // Without roles, the titles must confirm their order, as Yes and No do. Other titles take a person's word.
  const [isOrderSure, meaning] = [
    checkbox(!!asked.roles && !Array.isArray(asked.roles)),
    h("span"),
  ];
  const ofOrder = ticked(isOrderSure, meaning);
  let candidates = asked.options_from;
  const takeCandidates = async (file: File) => {
    candidates = await regions!.upload(file);
    follow();
    return note("good", "The candidates are uploaded. Save the questions to use them.");
  };
  const columns = `A CSV file with a row for each, and the columns “${regions?.column}”, “name” and perhaps “description”. Just the regions in it are asked.`;
  const nominated = input(asked.candidate_count, { type: "number", min: 2, required: true });
  const ofCandidates = h(
    "div",
    {},
    candidates && hint("This question has its file. Another would replace it."),
    filePicker("The file of candidates", ".csv", columns, takeCandidates),
    field(
      "How many candidates?",
      nominated,
      "In all regions together. Take it from the nominations, and not from the file.",
    ),
  );
  function follow() {
    const [first = "", second = "", third] = linesOf(options);
    const abstaining = third ? `, and “${third}” is an abstention` : "";
    fill(meaning, `I have checked that “${first}” is for, and “${second}” is against${abstaining}`);
    ofOrder.hidden = kind.value !== "motion" || (first === "Yes" && second === "No" && !third);
    ofCandidates.hidden = nominated.disabled = !isLocal.checked;
    isLocal.setCustomValidity(isLocal.checked && !candidates ? "Upload their file first." : "");
    ofMotion.hidden = order.hidden = kind.value !== "motion";
    ofWritten.hidden = written.disabled = kind.value !== "motion" || !!majority.value;
    ofOptions.hidden = options.disabled = isLocal.checked;
    ofChoice.hidden = kind.value === "motion";
    ofElection.hidden = ["motion", "poll"].includes(kind.value);
    ofPlaces.hidden = isLocal.checked;
    // The new name may be another person's, so the officer must see whose statement it now is.
    if (statements.follow(linesOf(options))) folded.open = true;
    fill(
      aboutOptions,
      linesOf(options).map((it) => field(`About “${it}”`, statements.of(it))),
    );
  }
  isLocal.addEventListener("change", follow);
  kind.addEventListener("change", follow);
  majority.addEventListener("change", follow);
  options.addEventListener("input", () => {
    isOrderSure.checked = false;
    follow();
  });
  follow();

  function read(): Asked {
    const [titles, elected] = [linesOf(options), seats.valueAsNumber || 1];
    const ranked = {
      seats: elected,
      rank_up_to: most.valueAsNumber || (isLocal.checked ? ALL_LOCAL_CANDIDATES : titles.length),
    };
    const rules: Record<keyof typeof KINDS, Partial<Asked>> = {
      motion: {
        carried_by: majority.value || written.value.trim(),
        roles: isOrderSure.checked
          ? Object.fromEntries(ROLES.slice(0, titles.length).map((role, at) => [role, titles[at]!]))
          : undefined,
      },
      poll: { choose_up_to: most.valueAsNumber || undefined },
      election: { seats: elected, choose_up_to: most.valueAsNumber || elected },
      meek: ranked,
      scottish: { ...ranked, method: "scottish" },
    };
    const choice = (title: string) => {
      const description = statements.of(title).value.trim();
      return description ? { title, description } : title;
    };
    const only = places.filter(({ box }) => box.checked).map(({ name }) => name);
    return {
      title: title.value.trim(),
      description: description.value.trim() || undefined,
      options: titles.map(choice),
      ...rules[kind.value as keyof typeof KINDS],
      quorum: (kind.value !== "poll" && quorum.value.trim()) || undefined,
      random_order: shuffled.checked || undefined,
      only_in: only.length > 0 ? only : undefined,
      ...(isLocal.checked && {
        options_from: candidates,
        candidate_count: nominated.valueAsNumber,
        options: undefined,
        only_in: undefined,
      }),
    };
  }

  const more = [
    field("What members read below the question", description),
    field(
      "Quorum",
      quorum,
      "Such as 10%, or 50 members. With a lower turnout, it decides nothing.",
    ),
    ticked(shuffled, "Show each member the options in an order of their own"),
    ofPlaces,
    aboutOptions,
  ];
  fill(folded, h("summary", {}, "More"), more);
  const fields = [
    field("The question", title, "This is also its name in totals that are counted by hand."),
    row(field("Kind", kind), ofMotion),
    !series && ofWritten,
    (places.length > 0 || isLocal.checked) &&
      ticked(isLocal, "Each region has its own candidates, from a file"),
    ofCandidates,
    ofOptions,
    order,
    ofOrder,
    row(ofElection, ofChoice),
    folded,
  ];
  return { fields, read };
}
