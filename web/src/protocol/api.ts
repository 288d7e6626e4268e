// The JSON that nodes serve. None of it is proof of anything. `npm run schema` writes the types.

import type * as api from "./schema.ts";
import type { Choice, Form, Manifest, Question, Text } from "./schema.ts";

export type {
  Assured,
  BatchFigures,
  BatchStatus,
  Blame,
  Changes,
  Choice,
  Constituency,
  ConstituencyReport,
  Count,
  Declaration,
  Extension,
  Finding,
  Form,
  Fraction,
  HalfState,
  Kind,
  Manifest,
  Opening,
  RegisterStatus,
  Node as ManifestNode,
  Motion,
  NoBallot,
  Phase,
  Question,
  Rule,
  Scenario,
  Signed_GiveUp as Notice,
  Summary as Result,
  Tally,
  Task,
  TaskStatus,
  Text,
  Track,
  TrackReport,
  TrackResult,
  TurnedAway,
  Weighting,
} from "./schema.ts";

export interface Titled {
  title: Text;
  description?: Text | null;
}

/** An overview has `tasks` in the place of `batches` that are too many to draw. */
export type Status = api.Status & { tasks?: { done: number; all: number } };

export type Published = Extract<api.Summary, { outcome: "published" }>;
export type Aborted = Extract<api.Summary, { outcome: "aborted" }>;

export type ListedRound = api.RegisterStatus["rounds"][number];

/** A healthy round also waits, but not for long. */
export const standsStill = ({ stalled, waiting }: Status) =>
  !!stalled || (!!waiting && !waiting.recent);

export const hasEnded = ({ phase, end_height }: Status) =>
  !!end_height || phase === "published" || phase === "aborted";

/** Its own chain does not show that, so its phase stays what it was. */
export const isWithdrawn = ({ standing }: Status) => standing === "withdrawn";

/** Whether this is the result of the answers alone, while the comments are still being mixed. */
export const awaitsComments = (result: api.Summary) =>
  result.outcome === "published" &&
  result.tracks.includes("answers") &&
  !result.tracks.includes("comments");

/** Servers, then witnesses: a node's number is its place here. */
export const nodesOf = (manifest: Manifest) => [...manifest.servers, ...manifest.witnesses];

/** No language is called "title". */
export const partsOf = (option: Choice): Titled =>
  typeof option === "object" && "title" in option ? (option as Titled) : { title: option };

type NameOf<K> = K extends string ? K : keyof K;

/**
 * The one of `cases` for a question's kind. Whatever depends on the kind goes through this, so that
 * a new kind does not compile until it is encoded, asked and shown.
 */
export function byKind<T>({ kind }: Question, cases: Record<NameOf<api.Kind>, T>): T {
  return cases[(typeof kind === "string" ? kind : Object.keys(kind)[0]) as NameOf<api.Kind>];
}

export const isRanked = (question: Question) =>
  byKind(question, { one: false, up_to: false, ranked: true });

/** How many options a question elects, if it is an election. */
export const seatsOf = ({ rule }: Question) =>
  rule && "seats" in rule.decides ? rule.decides.seats : undefined;

/** Whether a question's winners come from a count by single transferable vote. */
export const isTransferable = (question: Question) =>
  isRanked(question) && seatsOf(question) !== undefined;

/** The common questions, and then every constituency's. */
export const allQuestions = ({ questions, constituencies = [] }: Form) => [
  ...questions,
  ...constituencies.flatMap((constituency) => constituency.questions ?? []),
];

/** The most options that an answer may name. */
export function mostChoices({ kind }: Question): number {
  if (kind === "one") return 1;
  return "ranked" in kind ? kind.ranked.max : kind.up_to.max;
}

/** All the majorities that a motion needs. Any other question has none. */
export const majoritiesOf = ({ rule }: Question) =>
  rule && "motion" in rule.decides ? [rule.decides.motion, ...(rule.also ?? [])] : [];
