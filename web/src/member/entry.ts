// A form of one text field.

import { readVoterNumber } from "../protocol/credential.ts";
import { h } from "../ui/dom.ts";
import { actions } from "./screen.ts";
import { t } from "./text.ts";

export interface Entry {
  id: string;
  label: string;
  hint: string;
  action: string;
  numeric?: boolean;
  /** What the field holds at first. */
  value?: string;
}

/** `entered` gets NaN for anything but a number. */
export function numberForm(entered: (member: number) => void): HTMLElement {
  const labels = { label: t("number.label"), hint: t("number.hint"), action: t("number.action") };
  return entryForm({ id: "number", numeric: true, ...labels }, (_, typed) =>
    entered(readVoterNumber(typed)),
  );
}

/** `entered` gets the text without its spaces, which mail programs add to long lines, and as typed. */
export function entryForm(
  entry: Entry,
  entered: (text: string, asTyped: string) => void,
): HTMLElement {
  const { id, label, hint, action, numeric } = entry;
  const verbatim = { autocomplete: "off", autocapitalize: "none", spellcheck: "false" };
  const digits = numeric ? { inputmode: "numeric" } : {};
  const input = h("input", { id, type: "text", required: true, ...verbatim, ...digits });
  input.value = entry.value ?? "";
  const submit = (event: Event) => {
    event.preventDefault();
    entered(input.value.replace(/\s/g, ""), input.value);
  };
  return h(
    "form",
    { class: "entry", submit },
    h("label", { for: id }, label),
    h("p", { class: "hint" }, hint),
    input,
    actions(h("button", {}, action)),
  );
}
