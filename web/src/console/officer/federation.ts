// The bodies whose nodes count the votes. They are set up once.

import { type Child, foreign, h } from "../../ui/dom.ts";
import { linkTo, post } from "../api.ts";
import { actions, card, field, form, hint, input, linkButton, row, table } from "../forms.ts";
import type { Bodies } from "../schema.ts";
import { type Screen, redraw } from "../screen.ts";

export function setUpFederation(): Screen {
  const name = input("", { required: true });
  const files = h("input", { type: "file", accept: ".json", multiple: true, required: true });
  const tolerate = input(1, { type: "number", min: 1, required: true });
  const send = async () => {
    const read = async (file: File) => ({ name: file.name, text: await file.text() });
    const public_files = await Promise.all([...(files.files ?? [])].map(read));
    await post("federation", { name: name.value, tolerate: tolerate.valueAsNumber, public_files });
    redraw();
  };
  const fields = [
    field(
      "The bodies' files",
      files,
      "Each body sends you its public.json. Choose them all at once.",
    ),
    row(
      field("Your organisation's name", name),
      field(
        "Dishonest servers to withstand",
        tolerate,
        "1 takes three servers, 2 five, and 3 seven.",
      ),
    ),
  ];
  return {
    title: "Who will count the votes?",
    lead: "Independent bodies each run a server, and none of them can read a ballot. Choose bodies that share no staff, hosting or interests. You do this once.",
    body: h("div", { class: "card" }, form(fields, "Set up", send)),
  };
}

export function federationCard({ id, tolerate, nodes }: Bodies): Child {
  const rows = nodes.map((it) => [foreign(it.name), it.is_witness ? "Witness" : "Server", it.url]);
  return card(
    "The bodies that count",
    hint(`It takes ${tolerate + 1} of the servers together to read a ballot.`),
    table("The bodies", ["Body", "Runs a", "Address"], rows),
    h(
      "p",
      {},
      "Each needs this file once. Tell them its id by another route: ",
      h("code", { class: "whole" }, id),
    ),
    actions(linkButton("plain", "Download federation.json", linkTo("federation/federation.json"))),
  );
}
