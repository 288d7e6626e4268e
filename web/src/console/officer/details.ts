// The vote's times, its crowd and its addresses.

import { type Child, h } from "../../ui/dom.ts";
import {
  card,
  checkbox,
  field,
  form,
  hint,
  input,
  row,
  select,
  textarea,
  ticked,
} from "../forms.ts";
import { redraw } from "../screen.ts";
import { type Readers, majorities, voters, weights } from "./rule-book.ts";
import type { StepScreen, Vote } from "./vote.ts";

const ZONED_TIME = /^(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d)(?:[+-]\d\d:\d\d)?\[(.+)\]$/;
const COMMENT_BYTES = 140;

const DAY_MS = 86_400_000;

/**
 * The zone's offset when its clocks show `local`, by this browser's rules. The console refuses it if its own differ.
 * There is none for a time that the clocks skip or repeat, or in a zone that the browser does not know.
 */
function offsetAt(local: string, timeZone: string): string {
  try {
    const format = new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" });
    const at = (ms: number) => /[+-]\d\d:\d\d$/.exec(format.format(ms))?.[0] ?? "+00:00";
    const around = [-DAY_MS, DAY_MS].map((shift) => at(Date.parse(`${local}Z`) + shift));
    const fitting = [...new Set(around)].filter((own) => at(Date.parse(local + own)) === own);
    return fitting.length === 1 ? fitting[0]! : "";
  } catch {
    return "";
  }
}

export function details(vote: Vote, next: () => void): StepScreen {
  const { plan } = vote;
  const readers: Readers = new Map();

  /** A setting in several languages is left to All settings. */
  function text(name: string, label: string, about?: string, more = {}): Child {
    if (typeof plan[name] === "object") return;
    const control = input(plan[name] as string | undefined, { required: true, ...more });
    const typed = () => (control.type === "number" ? control.valueAsNumber : control.value.trim());
    readers.set(
      name,
      () => (control.value === control.defaultValue ? plan[name] : typed()) || null,
    );
    return field(label, control, about);
  }

  const partsOf = (time: unknown) => (typeof time === "string" ? ZONED_TIME.exec(time) : null);
  const ownZone = partsOf(plan.close)?.[3] ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
  const zones = new Set([ownZone, ...Intl.supportedValuesOf("timeZone")]);
  const zone = select(
    [...zones].map((name) => [name, name]),
    ownZone,
  );
  /** Only a time that may be left out has words `about` it. */
  function time(name: string, label: string, about?: string): Child {
    const parts = partsOf(plan[name]);
    if (plan[name] && parts?.[3] !== ownZone) return text(name, label, about, { required: !about });
    const control = input(parts ? `${parts[1]}T${parts[2]}` : "", {
      type: "datetime-local",
      required: !about,
    });
    readers.set(name, () =>
      !control.value
        ? null
        : parts && control.value === control.defaultValue && zone.value === ownZone
          ? plan[name]
          : `${control.value.replace("T", " ")}${offsetAt(control.value, zone.value)}[${zone.value}]`,
    );
    return field(label, control, about);
  }

  function tick(name: string, label: string, valueIfOn: unknown): Child {
    const box = checkbox(!!plan[name]);
    readers.set(name, () => (box.checked ? plan[name] || valueIfOn : null));
    return ticked(box, label);
  }

  const url = { type: "url", placeholder: "https://" };
  const fields = [
    card(
      "What members read",
      row(text("title", "Title"), !plan.register && text("issuer", "Who sends the codes")),
      text(
        "help",
        "Where to get help",
        "A phone number or an address. It is on every page and letter.",
      ),
      tick("comment_bytes", "Members may add a comment, which is public for good", COMMENT_BYTES),
    ),
    card(
      "When",
      row(
        time("open", "Opens"),
        time(plan.cutoff ? "cutoff" : "close", "Closes"),
        field("Time zone", zone),
      ),
      !plan.series &&
        time(
          "chair_closes_from",
          "The chair may stop it from",
          "Only if it stays open into a meeting. Members are told this time, and the one above is the latest.",
        ),
    ),
    voters(vote, readers),
    weights(vote, readers),
    majorities(vote, readers),
    card(
      "The crowd",
      hint(
        "Ballots are secret only in a crowd. If under half of the lowest turnout vote, none is ever opened.",
      ),
      row(
        text("lowest_turnout", "Lowest turnout", "The lowest that you have seen, such as 20%."),
        text("fewest_ballots", "Fewest ballots to open", "Only for a trial or a tiny vote.", {
          type: "number",
          min: 1,
          required: false,
        }),
      ),
      plan.constituency_column &&
        tick(
          "results_by_constituency",
          "Count each region apart. Members are then hidden only in their region",
          true,
        ),
    ),
    card(
      "Where members vote",
      hint("You get a file for each address. Neither may belong to a body that counts."),
      row(
        text("ballot_page", "The ballot page", "A web address of your own.", url),
        text("checker_page", "The checker", "A web address of your scrutineer's.", url),
      ),
    ),
  ];
  const save = async () => {
    const values = [...readers].map(([name, read]) => [name, read()] as const);
    // A table that is saved again would lose its comments.
    const set = Object.fromEntries(
      values.filter(
        ([name, value]) => JSON.stringify(value) !== JSON.stringify(plan[name] ?? null),
      ),
    );
    return vote.save({ set }).then(next);
  };
  return {
    lead: "When and where is it held?",
    body: [form(fields, "Save and continue", save), allSettings(vote)],
  };
}

function allSettings(vote: Vote): Child {
  const source = textarea(vote.folder.settings.text, 24, { class: "source", spellcheck: "false" });
  const save = () => vote.save({ text: source.value }).then(redraw);
  const about = "For languages, paper ballots, an embargo and more. It explains each setting.";
  return h(
    "details",
    {},
    h("summary", {}, "All settings"),
    form(field("The file round.toml", source, about), "Save the file", save),
  );
}
