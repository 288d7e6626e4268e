// Who may sign in.

import { fill, foreign, h, note } from "../ui/dom.ts";
import { ask, get, post } from "./api.ts";
import { action, badge, card, field, form, input, row, select, table } from "./forms.ts";
import type { Colleague, Role } from "./schema.ts";
import type { Screen } from "./screen.ts";

const ROLES: Record<Role, string> = {
  clerk: "Clerk: helps members, and sees no code",
  chair: "Chair: calls a meeting's votes",
  officer: "Officer: everything, and sees all codes",
};

export async function people(): Promise<Screen> {
  const list = h("div");
  const line = ({ name, role, has_joined }: Colleague) => [
    [foreign(name), " ", !has_joined && badge("warn", "Has not joined yet")],
    ROLES[role],
    action("small", `Remove ${name}`, async () => {
      await ask("DELETE", `people/${encodeURIComponent(name)}`);
      await refresh();
    }),
  ];
  async function refresh() {
    const all = await get<Colleague[]>("people");
    fill(list, table("People", ["Name", "Role", "Access"], all.map(line)));
  }

  const [name, role] = [input("", { required: true }), select(Object.entries(ROLES))];
  const add = async () => {
    const link = await post<string>("people", { name: name.value, role: role.value });
    await refresh();
    return note(
      "good",
      h(
        "p",
        {},
        "Give ",
        foreign(name.value),
        " this link, privately. It works once, within three days.",
      ),
      h("code", { class: "whole" }, link),
    );
  };
  await refresh();
  return {
    title: "People",
    lead: "Only these people can sign in.",
    body: [
      h("div", { class: "card" }, list),
      card(
        "Add a person",
        form(row(field("Name", name), field("Role", role)), "Make their link", add),
      ),
    ],
  };
}
