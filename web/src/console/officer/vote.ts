// One vote's folder, as every step of the officer's sees it.

import type { Child } from "../../ui/dom.ts";
import { ask, get, linkTo, votePath } from "../api.ts";
import { linkButton } from "../forms.ts";
import type { JobView } from "../job.ts";
import type { Asked } from "../question.ts";
import type { Mailed, Settings, Task, VoteFolder } from "../schema.ts";

/** The settings of round.toml. An organiser may have written any others by hand. */
export interface Plan extends Record<string, unknown> {
  question?: Asked[];
  id_column?: string;
  constituency_column?: string;
  email_column?: string;
  address_columns?: string[];
  member_count?: number;
  register?: string;
}

export interface StepScreen {
  lead: Child;
  body: Child;
}

export class Vote {
  private constructor(readonly folder: VoteFolder) {}

  static async load(name: string): Promise<Vote> {
    return new Vote(await get(votePath(name)));
  }

  get name(): string {
    return this.folder.listed.name;
  }

  get path(): string {
    return votePath(this.name);
  }

  get plan(): Plan {
    return this.folder.settings.values as Plan;
  }

  has = (file: string) => this.folder.files.includes(file);

  /** The files of letters in a folder. */
  printable = (folder: string) =>
    this.folder.files.filter((file) => file.startsWith(`${folder}/`) && file.endsWith(".html"));

  job(task: Task, button: string, doing: string): JobView {
    return { path: `${this.path}/jobs/${task}`, status: this.folder.jobs[task], button, doing };
  }

  /** What the task gave, if its latest run ended well. */
  outcome<T>(task: Task): T | undefined {
    return (this.folder.jobs[task]?.outcome ?? undefined) as T | undefined;
  }

  /** What the last mailing that ended came to. A no, or a run that fails, takes back none of its mails. */
  mailed(task: Task): Mailed | undefined {
    return (this.outcome(task) ?? this.folder.jobs[task]?.earlier?.outcome) as Mailed | undefined;
  }

  /** Fails if somebody else has changed the settings since they were loaded. A null removes one. */
  async save(edit: { set: Record<string, unknown> } | { text: string }): Promise<void> {
    const { version } = this.folder.settings;
    this.folder.settings = await ask<Settings>("PUT", `${this.path}/settings`, { version, edit });
  }

  upload = (name: string, file: Blob) => ask<void>("PUT", `${this.path}/files/${name}`, file);

  linkTo = (file: string) => linkTo(`${this.path}/files/${encodeURIComponent(file)}`);

  /** A button, if the folder has that file. */
  download = (file: string, label: string): Child =>
    this.has(file) && linkButton("plain", label, this.linkTo(file));
}
