// Long work, as the console runs it: its progress, its questions, and how it ended.

import { bar } from "../ui/counts.ts";
import { type Child, fill, h, note } from "../ui/dom.ts";
import { percent, share } from "../ui/language.ts";
import { get, post } from "./api.ts";
import { action, actions, hint, trouble } from "./forms.ts";
import { transcript } from "./transcript.ts";
import type { JobStatus } from "./schema.ts";
import { redraw, whileShown } from "./screen.ts";

const POLL_MS = 300;

export interface JobView {
  /** Where it is started and followed. */
  path: string;
  status: JobStatus | null | undefined;
  doing: string;
  /** The label of the button that starts it. */
  button: string;
  canStop?: boolean;
}

export const isRunning = (status?: JobStatus | null) => status?.state === "running";

/** Starts a job. The screen is drawn again now, and when the job ends. */
export async function start(path: string, request?: unknown): Promise<void> {
  await post(path, request);
  redraw();
}

export const warnings = (remarks: string[]): Child =>
  remarks.filter((line) => /^warning/i.test(line)).map((line) => note("warn", line));

/** The job while it runs, or why it did not end well. */
export function jobPanel(view: JobView): Child {
  const { status, button } = view;
  if (status?.state === "failed") return h("div", { role: "alert" }, trouble(status.error));
  if (status?.state === "interrupted") {
    return note(
      "warn",
      `The console was stopped during this. Press “${button}” to go on from there.`,
    );
  }
  if (status?.state === "done") return warnings(status.remarks);
  return status?.state === "running" && running(view, status);
}

/** The panel, and the job's button unless it runs. */
export function jobWithButton(view: JobView, look: "primary" | "plain", request?: () => unknown) {
  const button = action(look, view.button, () => start(view.path, request?.()));
  return [jobPanel(view), !isRunning(view.status) && actions(button)];
}

function running(view: JobView, first: JobStatus): HTMLElement {
  const [panel, meter] = [h("div", { class: "job" }), h("div")];
  const doing = h("p", { class: "working", role: "status" }, view.doing);
  const stop = view.canStop && actions(action("plain", "Stop", () => post(`${view.path}/stop`)));
  const working = [doing, meter, hint("This goes on if you close the tab."), stop];
  let shown: number | undefined | null = null;

  function draw({ question, progress, remarks }: JobStatus) {
    const { done = 0, total = 0, what = "" } = progress ?? {};
    const words = `${what}: ${percent(share(done, total), 0)}`;
    fill(meter, done < total && [bar(share(done, total)), hint(words)], hint(remarks.at(-1)));
    // Drawing a question again would take the focus from its buttons.
    if (shown === question?.id) return;
    shown = question?.id;
    fill(panel, question ? asking(view.path, question, remarks) : working);
  }

  draw(first);
  whileShown(panel, POLL_MS, async () => {
    const status = await get<JobStatus>(view.path);
    if (isRunning(status)) draw(status);
    else if (panel.isConnected) redraw();
  });
  return panel;
}

function asking(path: string, question: { id: number; text: string }, remarks: string[]): Child {
  const reply = (yes: boolean) => () => post<void>(`${path}/reply`, { question: question.id, yes });
  return [
    transcript(remarks),
    h("p", { class: "question", role: "alert" }, question.text),
    actions(action("primary", "Yes", reply(true)), action("plain", "No", reply(false))),
  ];
}
