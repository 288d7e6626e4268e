// What a clerk can do for one member.

import { type Child, foreign, h, note } from "../../ui/dom.ts";
import { post } from "../api.ts";
import {
  action,
  actions,
  card,
  checkbox,
  field,
  form,
  hint,
  input,
  row,
  table,
  textarea,
  ticked,
} from "../forms.ts";
import type { DeskChange, DeskOutcome, Found } from "../schema.ts";
import { ACTS, type Desk, tell } from "./words.ts";

async function request(desk: Desk, change: DeskChange): Promise<Child> {
  await post(`${desk.path}/requests`, change);
  await desk.refresh();
  return note("calm", "Asked for. Nothing changes until a second person confirms it.");
}

const isColumn = (heading: string, column?: string | null) =>
  heading.trim().toLowerCase() === column?.trim().toLowerCase();

export function memberCard(desk: Desk, { id, cells }: Found): HTMLElement {
  const { headings, id_column, region_column } = desk.top;
  const act = (label: string, route: string, done?: string) =>
    action("plain", label, async () =>
      tell(await post<DeskOutcome>(`${desk.path}/${route}`, { id }), done),
    );
  const askFor = (kind: "reissue" | "revoke") =>
    action("plain", ACTS[kind], () => request(desk, { kind, id }));

  const editable = headings
    .map((heading, at) => ({ heading, old: cells[at] ?? "" }))
    .filter(
      ({ heading }) =>
        heading && !isColumn(heading, id_column) && !isColumn(heading, region_column),
    )
    .map((cell) => ({
      ...cell,
      control: cell.old.includes("\n") ? textarea(cell.old, 3) : input(cell.old),
    }));
  const changeAddress = () => {
    const changed = editable.filter(({ control, old }) => control.value !== old);
    const cells = Object.fromEntries(
      changed.map(({ heading, control }) => [heading, control.value]),
    );
    return request(desk, { kind: "address", id, cells });
  };
  const fields = row(editable.map(({ heading, control }) => field(heading, control)));
  return card(
    `Member ${id}`,
    table("On file", headings, [cells.map(foreign)]),
    actions(
      act("Have they voted?", "look-up"),
      act(ACTS.resend, "resend", "Sent to the address on file."),
    ),
    h(
      "details",
      {},
      h("summary", {}, "Changes that take a second person"),
      hint("Replace a code if someone else may have seen it. The old one then stops working."),
      actions(askFor("reissue"), askFor("revoke")),
      form(fields, ACTS.address, changeAddress),
    ),
  );
}

export function lateMember(desk: Desk): Child {
  const { headings, id_column, region_column } = desk.top;
  const isNeeded = (heading: string) =>
    isColumn(heading, id_column) || isColumn(heading, region_column);
  const inputs = headings
    .filter(Boolean)
    .map((heading) => ({ heading, control: input("", { required: isNeeded(heading) }) }));
  const other = checkbox();
  const add = async () => {
    const cells = Object.fromEntries(
      inputs.map(({ heading, control }) => [heading, control.value]),
    );
    const id = inputs.find(({ heading }) => isColumn(heading, id_column))?.control.value ?? "";
    const said = await request(desk, { kind: "add", id, cells, other_person: other.checked });
    // The next person must get neither this one's street nor the tick.
    for (const { control } of inputs) control.value = "";
    other.checked = false;
    return said;
  };
  const fields = [
    row(inputs.map(({ heading, control }) => field(heading, control))),
    ticked(other, "I have checked that they are no member under a similar or another id"),
  ];
  return h(
    "details",
    {},
    h("summary", {}, "Someone was left off the roll"),
    form(fields, ACTS.add, add),
  );
}
