// Uploading the list of members, matching its columns, and checking it.

import { type Child, button, foreign, h, note } from "../../ui/dom.ts";
import { number } from "../../ui/language.ts";
import { get } from "../api.ts";
import {
  actions,
  card,
  checkbox,
  count,
  field,
  filePicker,
  form,
  hint,
  input,
  row,
  select,
  table,
  ticked,
  trouble,
} from "../forms.ts";
import { whereToSet } from "../fields.ts";
import { isRunning, jobPanel, start } from "../job.ts";
import type { Checked, PlanProblem, Sheet } from "../schema.ts";
import { redraw } from "../screen.ts";
import type { StepScreen, Vote } from "./vote.ts";

const checking = (vote: Vote) => vote.job("check", "Check the list", "Checking every row");

export async function members(vote: Vote, next: () => void): Promise<StepScreen> {
  const checked = vote.outcome<Checked>("check");
  const remarks = checking(vote).status?.remarks ?? [];
  if (vote.folder.listed.has_letters) {
    return {
      lead: "The codes are made, so the list is fixed. The help desk adds and removes members.",
      body: checked && summary(checked, remarks, next),
    };
  }
  const upload = async (file: File) => {
    const extension = file.name.split(".").at(-1)!.toLowerCase();
    const name = `members.${["txt", "tsv"].includes(extension) ? "csv" : extension}`;
    await vote.upload(`${name}?list_version=${vote.folder.list_version}`, file);
    redraw();
  };
  const hasList = !!vote.plan.members;
  const picker = filePicker(
    hasList ? "Replace the list" : "The list of members",
    ".xlsx,.xlsm,.csv,.tsv,.txt",
    "An Excel workbook or a CSV file. Letters greet members by the column called “name”.",
    upload,
  );
  return {
    lead: "Who may vote? The list stays on this machine.",
    body: [
      checked && summary(checked, remarks, next),
      h("div", { class: "card" }, picker),
      hasList && (await columns(vote)),
    ],
  };
}

async function columns(vote: Vote): Promise<Child> {
  const job = checking(vote);
  if (isRunning(job.status)) return card("Match the columns", jobPanel(job));
  const sheets = await get<Sheet[]>(`${vote.path}/outline`).catch(trouble);
  if (sheets instanceof HTMLElement) return sheets;
  if (sheets.length === 0) return note("bad", "That file has no rows. Upload another.");

  const { plan } = vote;
  const headings = [...new Set(sheets.flatMap((sheet) => sheet.headings))].filter(Boolean);
  const choices = headings.map((heading): [string, string] => [heading, heading]);
  const named = (name = "") => headings.find((it) => it.toLowerCase() === name.toLowerCase());
  const likelyId = headings.find((heading) => /\b(id|no|number)\b/i.test(heading));
  const id = select(choices, named(plan.id_column) ?? likelyId);
  const region = select([["", "We have no regions"], ...choices], named(plan.constituency_column));
  const likelyEmail = headings.find((heading) => /e-?mail/i.test(heading));
  const email = select([["", "We have none"], ...choices], named(plan.email_column) ?? likelyEmail);
  const lines = headings.map((name) => ({
    name,
    box: checkbox(plan.address_columns?.map(named).includes(name)),
  }));
  const expected = input(plan.member_count, { type: "number", min: 1, required: true });
  const check = async () => {
    const address = lines.filter(({ box }) => box.checked).map(({ name }) => name);
    const isAddressNew = lines.some(({ box }) => box.checked !== box.defaultChecked);
    const set = {
      ...(isAddressNew && { address_columns: address.length > 0 ? address : null }),
      email_column: email.value || null,
      id_column: id.value,
      constituency_column: region.value || null,
      member_count: expected.valueAsNumber,
    };
    await vote.save({ set });
    await start(job.path);
  };
  const fields = [
    row(
      field("Membership number", id, "No two members may share it."),
      field("Region", region, "For local questions and turnout."),
    ),
    row(
      field("Mail address", email, "To send the codes by mail."),
      field(
        "How many members?",
        expected,
        "Take it from your membership system, and not from this file. It shows lost rows, and totals.",
      ),
    ),
    h(
      "details",
      {},
      h("summary", {}, "The postal address"),
      hint("Tick its lines. With none, headings such as address, town and postcode are used."),
      lines.map(({ name, box }) => ticked(box, `Print “${name}”`)),
    ),
  ];
  return card(
    "Match the columns",
    sheets.map((sheet) => table(`The first rows ${sheet.name}`, sheet.headings, sheet.rows)),
    form([fields, jobPanel(job), problems(vote.outcome<Checked>("check"))], job.button, check),
  );
}

/** Those of the list. The rest of the vote may not be written yet. */
function problems(checked?: Checked): Child {
  const isOwn = ({ about }: PlanProblem) => about === "list" || about === "letters";
  // Settings that cannot be read keep the list from being checked at all.
  const isUnread = !checked?.members && !checked?.problems.some(isOwn);
  const own = checked?.problems.filter((it) => isUnread || isOwn(it));
  if (!checked || !own?.length) return;
  const items = own.map(({ line, what }) => h("li", {}, !!line && `Row ${line}: `, foreign(what)));
  const all = count(own.length + checked.more_problems, "problem");
  const more =
    checked.more_problems > 0 && h("li", {}, `And ${number(checked.more_problems)} more.`);
  return note(
    "bad",
    h("strong", {}, `${all}. Mend the file and upload it again, or correct the number.`),
    h("ul", {}, items, more),
    whereToSet(own.map(({ what }) => what).join("\n")),
  );
}

function summary(checked: Checked, remarks: string[], next: () => void): Child {
  const { members, constituencies } = checked;
  if (!members || problems(checked)) return;
  const rows = constituencies.map((region) => [foreign(region.name), number(region.members)]);
  // These name what was left out of the list. The job's own panel shows the warnings.
  const leftOut = remarks.filter((it) => !/^warning/i.test(it));
  const found = `No ${leftOut.length > 0 ? "other " : ""}problem was found.`;
  return card(
    count(members, "member"),
    leftOut.map((it) => note("warn", foreign(it))),
    note("good", `${found} One person with two numbers would still get two votes.`),
    rows.length > 0 && table("Regions", ["Region", "Members"], rows),
    actions(button("primary", "Continue", next)),
  );
}
