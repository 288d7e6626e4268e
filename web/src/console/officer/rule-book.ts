// The parts of Details that a general meeting needs: who may vote and for whom, and how their ballots count.

import { type Child, foreign, h, note } from "../../ui/dom.ts";
import {
  checkbox,
  field,
  filePicker,
  hint,
  input,
  row,
  table,
  textarea,
  ticked,
} from "../forms.ts";
import { WRITING_A_RULE, linesOf } from "../question.ts";
import type { Checked } from "../schema.ts";
import type { Vote } from "./vote.ts";

/** How to read each setting of a form. A null removes it. */
export type Readers = Map<string, () => unknown>;

type Tables<T> = Record<string, T & Record<string, unknown>>;

const SHEETS = ".xlsx,.xlsm,.csv";

const folded = (title: string, isOpen: boolean, ...children: Child[]) =>
  h("details", { class: "card", open: isOpen }, h("summary", {}, title), children);

const isSame = (one: string, other: string) =>
  one.trim().toLowerCase() === other.trim().toLowerCase();

/** A vote's own electorate and its proxies. Both are of members who have their codes. */
export function voters(vote: Vote, readers: Readers): Child {
  const { plan } = vote;
  if (!plan.register && !vote.folder.listed.has_letters) return;

  /** A list with the settings that go with it. Unticking the box removes them all. */
  function list(
    label: string,
    setting: string,
    kind: string,
    picking: [string, string],
    more: [string, string, string?][],
  ): Child {
    let file = plan[setting] as string | undefined;
    const box = checkbox(!!file);
    const upload = async (chosen: File) => {
      const extension = chosen.name.split(".").at(-1)!.toLowerCase();
      const name = `${kind}-${crypto.getRandomValues(new BigUint64Array(1))[0]}.${extension}`;
      await vote.upload(name, chosen);
      file = name;
      follow();
      return note("good", "The list is uploaded. Save the details to use it.");
    };
    // A text in several languages is left to All settings.
    const shown = more.filter(([name]) => typeof plan[name] !== "object");
    const controls = shown.map(([name]) => {
      const isText = name === "electorate";
      const control = input(plan[name] as string, {
        required: true,
        ...(!isText && { type: "number", min: 1 }),
      });
      readers.set(name, () =>
        !box.checked ? null : isText ? control.value.trim() : control.valueAsNumber,
      );
      return control;
    });
    readers.set(setting, () => (box.checked ? file : null));
    const fields = h(
      "div",
      {},
      file && hint("This vote has its list. Another would replace it."),
      filePicker(picking[0], SHEETS, picking[1], upload),
      row(shown.map(([, label, about], at) => field(label, controls[at]!, about))),
    );
    function follow() {
      fields.hidden = !box.checked;
      for (const control of controls) control.disabled = !box.checked;
      box.setCustomValidity(box.checked && !file ? "Upload the list first." : "");
    }
    box.addEventListener("change", follow);
    follow();
    return [ticked(box, label), fields];
  }

  const column = "the column of membership numbers, headed as in the list of all members";
  return folded(
    "Who may vote, and proxies",
    !!(plan.electorate ?? plan.proxies),
    plan.register &&
      list(
        "Only some members may vote",
        "members",
        "electors",
        ["The list of those who may", `It needs ${column}.`],
        [
          [
            "electorate",
            "Who are they?",
            "The others read this, such as: Delegates who registered by 1 March.",
          ],
          [
            "member_count",
            "How many are they?",
            "Take it from your records, and not from the file.",
          ],
        ],
      ),
    list(
      "Some members have given a proxy",
      "proxies",
      "proxies",
      ["The list of proxies", `It needs ${column}, and a column “holder”.`],
      [
        ["proxy_count", "How many proxies?", "Count the forms, and not the rows."],
        ["most_proxies", "Most for one holder"],
      ],
    ),
  );
}

/** Each region's weight, college and openness, and the colleges' shares. */
export function weights(vote: Vote, readers: Readers): Child {
  const checked = vote.outcome<Checked>("check")?.constituencies.map(({ name }) => name);
  const names = checked ?? vote.folder.regions;
  if (names.length === 0) return;
  const regions = (vote.plan.constituency ?? {}) as Tables<{ weight?: number; open?: boolean }>;
  const colleges = (vote.plan.college ?? {}) as Tables<{
    constituencies?: string[];
    share?: string;
  }>;
  const rows = names.map((name) => {
    const key = Object.keys(regions).find((it) => isSame(it, name)) ?? name;
    const [college = "", own] =
      Object.entries(colleges).find(([, it]) =>
        it.constituencies?.some((it) => isSame(it, name)),
      ) ?? [];
    const labelled = (what: string) => ({ "aria-label": `${what} of ${name}` });
    return {
      name,
      key,
      weight: input(regions[key]?.weight ?? 1, {
        type: "number",
        min: 1,
        required: true,
        ...labelled("Weight"),
      }),
      college: input(college, labelled("College")),
      share: input(own?.share, labelled("Share")),
      open: h("input", {
        type: "checkbox",
        checked: !!regions[key]?.open,
        ...labelled("Open vote"),
      }),
    };
  });

  readers.set("constituency", () => {
    const tables = { ...regions };
    for (const { key, weight, open } of rows) {
      const own = {
        weight: weight.valueAsNumber > 1 ? weight.valueAsNumber : undefined,
        open: open.checked || undefined,
      };
      if (key in tables || own.weight || own.open) tables[key] = { ...tables[key], ...own };
    }
    return Object.keys(tables).length > 0 ? tables : null;
  });
  readers.set("college", () => {
    const tables: Tables<{ constituencies: string[]; share?: string }> = Object.create(null);
    for (const { name, college, share } of rows) {
      const [typed, part] = [college.value.trim(), share.value.trim() || undefined];
      if (!typed && !part) continue;
      const key = Object.keys(tables).find((it) => isSame(it, typed || name)) ?? (typed || name);
      const own = (tables[key] ??= { ...colleges[key], constituencies: [], share: part });
      if (part && (own.share ??= part) !== part)
        throw new Error(`The college ${key} has two shares. Give it one.`);
      own.constituencies.push(name);
    }
    return Object.keys(tables).length > 0 ? tables : null;
  });
  const isUsed =
    Object.keys(colleges).length > 0 ||
    rows.some((it) => it.open.checked || it.weight.value !== "1");
  return folded(
    "Weights and colleges",
    isUsed,
    hint(
      "Ballots hide only among those of the same weight and college. Where too few count alike, tick “Open”: those ballots are then NOT secret.",
    ),
    table(
      "How the ballots count",
      ["Region", "Votes a ballot", "College", "That college's share", "Open"],
      rows.map(({ name, weight, college, share, open }) => [
        foreign(name),
        weight,
        college,
        share,
        open,
      ]),
    ),
    hint("Leave the shares empty, unless each college has a fixed part of the vote, such as 50%."),
  );
}

/** What may carry a motion in a meeting. */
export function majorities(vote: Vote, readers: Readers): Child {
  const series = vote.plan.series as { majorities?: string[] } | undefined;
  if (!series) return;
  const lines = textarea((series.majorities ?? ["more than half of the votes"]).join("\n"), 4);
  readers.set("series", () =>
    lines.value === lines.defaultValue ? series : { ...series, majorities: linesOf(lines) },
  );
  return folded(
    "What may carry a motion",
    false,
    field("The chair picks from these, one on each line", lines, WRITING_A_RULE),
  );
}
