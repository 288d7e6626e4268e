// Mail: its settings, a test, the codes and the reminders.

import { type Child, h, note } from "../../ui/dom.ts";
import { number } from "../../ui/language.ts";
import { ask, get } from "../api.ts";
import {
  action,
  card,
  checkbox,
  count,
  field,
  figures,
  form,
  hint,
  input,
  row,
  select,
  textarea,
  ticked,
} from "../forms.ts";
import { type JobView, isRunning, jobPanel, jobWithButton, start, warnings } from "../job.ts";
import type { MailSetup, Mailed } from "../schema.ts";
import { redraw } from "../screen.ts";
import type { Vote } from "./vote.ts";

const SECURITIES: [string, string][] = [
  ["starttls", "STARTTLS (port 587)"],
  ["tls", "TLS (port 465)"],
  ["none", "None (this machine)"],
];

export const mailSetup = (vote: Vote) => get<MailSetup>(`${vote.path}/mail`);

const isReady = ({ settings, has_password }: MailSetup) =>
  !!settings && (!settings.user || has_password);

export function settingsCard(vote: Vote, setup: MailSetup): Child {
  const { settings } = setup;
  const server = input(settings?.server, { required: true });
  const security = select(SECURITIES, settings?.security);
  const port = input(settings?.port ?? "", { type: "number", min: 1, max: 65_535 });
  const user = input(settings?.user ?? "", { autocomplete: "off" });
  const password = input("", { type: "password", autocomplete: "new-password" });
  const from = input(settings?.from, { required: true });
  const rate = input(settings?.per_minute ?? "", { type: "number", min: 1 });
  const oneClick = checkbox(settings?.one_click_links);
  const template = textarea(setup.template, 14, { class: "source", required: true });
  const save = async () => {
    const edited = {
      ...settings,
      server: server.value.trim(),
      security: security.value,
      port: port.valueAsNumber || null,
      user: user.value || null,
      from: from.value,
      per_minute: rate.valueAsNumber || null,
      one_click_links: oneClick.checked,
    };
    await ask("PUT", `${vote.path}/mail`, {
      settings: edited,
      template: template.value,
      password: password.value || null,
      version: setup.version,
    });
    redraw();
  };
  const kept = setup.has_password
    ? "Leave it empty to keep it."
    : "It is forgotten when the console stops.";
  const fields = [
    row(
      field("Mail server", server),
      field("Encryption", security),
      field("Port", port, "Optional."),
    ),
    row(
      field("User name", user),
      field("Mail password", password, kept),
      field("Mails a minute", rate, "300, unless you say."),
    ),
    field("From", from, "Such as Returning Officer <vote@example.org>."),
    ticked(oneClick, "Put the code in the link, so that one click opens the ballot"),
    hint(
      "Such a link stays in the browser's history. On a shared computer, the next user can vote with it, in later votes too.",
    ),
    h(
      "details",
      {},
      h("summary", {}, "The wording"),
      field(
        "The mail",
        template,
        "Each member's own words take the place of {{ … }}. Turn off your server's click tracking.",
      ),
    ),
  ];
  const remove = () => ask("DELETE", `${vote.path}/mail`).then(redraw);
  const byPost = settings && action("plain", "Forget this server, and use the post", remove);
  const editor = form(fields, "Save the mail settings", save, byPost);
  if (!isReady(setup)) {
    return card(
      "By mail",
      settings && note("warn", "Give the mail password, so that you and the help desk can send."),
      editor,
    );
  }
  return [
    card(
      "Try the mail",
      sample(vote),
      h("details", {}, h("summary", {}, "The server and the wording"), editor),
    ),
    card("By mail", sending(vote)),
    rerun(vote),
  ];
}

function sample(vote: Vote): Child {
  const job = vote.job("sample", "Send a test", "Sending the test");
  if (isRunning(job.status)) return jobPanel(job);
  const to = input("", { type: "email", required: true });
  const fields = [
    field("First send a test to", to, "Its code does not work."),
    jobPanel(job),
    job.status?.state === "done" && note("good", "The test was sent."),
  ];
  return form(fields, job.button, () => start(job.path, { to: to.value }));
}

function sending(vote: Vote): Child {
  const job = { ...vote.job("mail", "Send the codes", "Sending the codes"), canStop: true };
  const mailed = vote.mailed("mail");
  return [
    mailed ? summary(mailed, job) : hint("Send every member their code. You are asked first."),
    mailed &&
      mailed.deferred + leftOut(mailed) > 0 &&
      vote.download("not-mailed.csv", "Who has no mail yet"),
    jobWithButton(job, mailed ? "plain" : "primary"),
  ];
}

/** An outcome that an earlier release stored lacks these. */
const leftOut = ({ without_row, withheld }: Mailed) => (without_row || 0) + (withheld || 0);
const unreached = (mailed: Mailed) => mailed.for_post + mailed.deferred + leftOut(mailed);

function summary(mailed: Mailed, { status, button }: JobView): Child {
  const { sent, sent_before, for_post, deferred } = mailed;
  const again = `Press “${button}” to send the rest.`;
  // The job's own panel has the warnings of its latest run.
  const earlier = status?.outcome ? undefined : status?.earlier;
  return [
    figures({
      Sent: number(sent + sent_before),
      "Not reached": number(for_post + leftOut(mailed)),
    }),
    earlier && hint("These figures are of the last run that went through the whole list."),
    sent_before > 0 && hint(`Of those sent, ${number(sent_before)} had gone in an earlier run.`),
    deferred > 0 && note("warn", `The mail server put off ${count(deferred, "mail")}. ${again}`),
    earlier && warnings(earlier.remarks),
  ];
}

export async function reminders(vote: Vote): Promise<Child> {
  if (!vote.folder.listed.has_desk || vote.folder.listed.has_result) return;
  if (!isReady(await mailSetup(vote)))
    return card("Reminders", hint("To send one, set up mail under Codes."));
  const job = { ...vote.job("remind", "Send a reminder", "Sending the reminders"), canStop: true };
  const mailed = vote.mailed("remind");
  const which = select(
    ["first", "second", "third"].map((word, at) => [`${at + 1}`, `The ${word}`]),
    JSON.stringify(job.status?.given),
  );
  const fields = field("Which reminder?", which, "Nobody gets the same one twice.");
  return [
    rerun(vote),
    card(
      "Reminders",
      hint("A reminder goes only to members who have not voted. Their codes stay the same."),
      mailed && summary(mailed, job),
      mailed && unreached(mailed) > 0 && vote.download("not-reminded.csv", "Who got no reminder"),
      jobPanel(job),
      !isRunning(job.status) &&
        form(fields, job.button, () => start(job.path, { reminder: Number(which.value) })),
    ),
  ];
}

function rerun(vote: Vote): Child {
  if (!vote.folder.is_rerun) return;
  const job = { ...vote.job("rerun", "Tell the members", "Telling the members"), canStop: true };
  const mailed = vote.mailed("rerun");
  return card(
    "This vote replaces an earlier one",
    hint(
      "Mail every member its times, and tell them if they must vote again. Codes stay the same.",
    ),
    mailed && summary(mailed, job),
    mailed && unreached(mailed) > 0 && vote.download("not-told.csv", "Who was not told"),
    jobWithButton(job, mailed ? "plain" : "primary"),
  );
}
