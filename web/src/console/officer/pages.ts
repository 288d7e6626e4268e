// Making the pages and the codes, and getting the pages to their hosts.

import { type Child, button, h, note } from "../../ui/dom.ts";
import { actions, card, hint, table } from "../forms.ts";
import { jobWithButton } from "../job.ts";
import type { HostedPage } from "../schema.ts";
import type { StepScreen, Vote } from "./vote.ts";

const FOR_THE_HOST = [
  "Serve each file unchanged, over HTTPS, at exactly its address.",
  "Serve nothing else from the ballot page's host name.",
  "Add the header Content-Security-Policy: frame-ancestors 'none'.",
  "No body that counts may control either host.",
];

export function pages(vote: Vote, next: () => void): StepScreen {
  const { pages } = vote.folder;
  const isMade = pages.length > 0 && vote.folder.listed.has_letters;
  const label = isMade ? "Make them again" : "Make the pages and codes";
  const job = vote.job("invite", label, "Making the pages and the codes");
  const about = isMade
    ? "Making them again voids no code."
    : "After this, only the help desk can change who may vote.";
  const warning = vote.outcome<string>("invite");
  const isWhole = isMade && (job.status?.state ?? "done") === "done";
  return {
    lead: "Members vote on a page that you host, and check it on your scrutineer's.",
    body: [
      isWhole && hosts(vote, pages, next),
      card(
        "The pages and the codes",
        hint(about),
        warning && note("warn", warning),
        jobWithButton(job, isWhole ? "plain" : "primary"),
      ),
    ],
  };
}

function hosts(vote: Vote, pages: HostedPage[], next: () => void): Child {
  const rows = pages.map(({ file, url, sha256 }) => [
    h("a", { href: vote.linkTo(`pages/${file}`) }, file),
    file === "ballot.html" ? "Your web team" : "The scrutineer",
    url,
    h("code", { class: "whole" }, sha256),
  ]);
  const toPublish = ["manifest.json", "series.json", "register.json", "pages/pages.json"];
  return card(
    "Give each file to its host",
    table("The pages", ["Download", "Give it to", "To serve at", "SHA-256"], rows),
    h(
      "details",
      {},
      h("summary", {}, "What to tell the hosts"),
      h(
        "ul",
        {},
        FOR_THE_HOST.map((rule) => h("li", {}, rule)),
      ),
    ),
    h(
      "details",
      {},
      h("summary", {}, "What to publish, so that anyone can check the pages"),
      actions(toPublish.map((file) => vote.download(file, file.replace("pages/", "")))),
    ),
    actions(button("primary", "They are online", next)),
  );
}
