// The JSON that nodes serve, as far as the pages read it. None of it is proof of anything.

export type Kind = "one" | { up_to: { max: number } } | { ranked: { max: number } };

/** The same in every language, or a wording for each of the manifest's languages. */
export type Text = string | Record<string, string>;

export interface Titled {
  title: Text;
  description?: Text;
}

/** An option. One with no description is only its title. */
export type Choice = Text | Titled;

export interface Question extends Titled {
  options: Choice[];
  kind: Kind;
  rule?: Rule;
  random_order?: boolean;
}

export interface Fraction {
  numerator: number;
  denominator: number;
}

export interface Motion {
  needs: "more_than" | "at_least";
  share: Fraction;
  of: "votes" | "ballots" | "roll";
}

/** How a question's outcome is declared. */
export interface Rule {
  decides: { motion: Motion } | { seats: number };
  least_turnout?: { members: number } | { share: Fraction };
}

export interface Form {
  questions: Question[];
  comment_bytes: number;
  /** With "apart", answers and comments are mixed and published as two tracks. */
  comments: "together" | "apart";
  constituencies?: Constituency[];
  /** Whether the common questions are counted in each constituency. */
  by_constituency?: boolean;
}

/** The roll runs through the constituencies in order, and so do the late slots after it. */
export interface Constituency {
  name: Text;
  members: number;
  late_members: number;
  assumed_known: number;
  min_inputs: number;
  questions?: Question[];
}

export interface ManifestNode {
  name: string;
  key: string;
  url: string;
}

export interface Manifest extends Titled {
  version: number;
  languages?: string[];
  help?: Text;
  tolerate: number;
  servers: ManifestNode[];
  witnesses: ManifestNode[];
  form: Form;
  members: number;
  issuing: {
    issuers: { name: string; key: string }[];
    late_members: number;
    reissues: number;
    paper?: number;
  };
  times: {
    open_ms: number;
    /** Absent in version 3. */
    close_ms?: number;
    cutoff_ms: number;
    latest_cutoff_ms: number;
    auto_extend_ms?: number;
    reveal_ms?: number;
  };
  min_inputs: number;
  strict_secrecy: boolean;
}

export type Phase =
  | "key-generation"
  | "ready"
  | "intake"
  | "sealed"
  | "mixing"
  | "embargoed"
  | "decrypting"
  | "answers-published"
  | "published"
  | "aborted";

export const VOTING = ["not-open", "open", "closed"] as const;

export type Voting = (typeof VOTING)[number];

export interface Extension {
  cutoff_ms: number;
  signatures: { server: number; signature: string }[];
}

/** What one issuer has done with a member's slot on the roll. */
export interface HalfState {
  version: number;
  revoked: boolean;
  paper: boolean;
}

export interface NoBallot {
  voting: Voting;
  halves: HalfState[];
  now_ms: number;
  extension: Extension | null;
  opened?: string;
}

export interface Task {
  kind: "shuffle" | "share" | "output";
  batch: number;
  step?: number;
}

export interface Blame {
  server: number;
  evidence: {
    lie:
      | "bad-deal"
      | "misshapen"
      | "two-offers"
      | "accused"
      | "false-output"
      | "false-vouch"
      | "false-accusation";
    task?: Task;
  };
}

export interface TaskStatus {
  due: boolean;
  first_choice: number | null;
  offers: number[];
  accepted: number | null;
}

/** The kind of a track. Common answers are mixed with their comments ("ballots") or without. */
export type Track = "ballots" | "answers" | "local" | "comments";

export interface BatchStatus {
  batch: number;
  track: Track;
  size: number;
  steps: TaskStatus[];
  output: TaskStatus;
}

/** A spell in which one node turned away ballots, or connections that may have been members'. */
export interface TurnedAway {
  from_ms: number;
  until_ms: number;
  ballots: number;
  connections: number;
  overloaded: boolean;
}

export interface Status {
  height: number;
  round: string;
  node: number;
  ready: boolean;
  caught_up: boolean;
  cutoff_ms: number;
  extension: Extension | null;
  now_ms: number;
  stalled: { nodes: number[] } | null;
  clock_error_ms: number | null;
  lost_blobs: { blob: string } | null;
  lost_secret: boolean;
  missing: string[];
  remixes: unknown[];
  remixing: boolean;
  tallies_differ: unknown[];
  phase: Phase;
  inputs: number;
  electorate: number;
  turned_away: TurnedAway[];
  waiting: { nodes: number[]; recent?: boolean } | null;
  absent: number[];
  batches: BatchStatus[];
  /** In an overview, this takes the place of `batches` that are too many to draw. */
  tasks?: { done: number; all: number };
  blamed: Blame[];
  forked_at: number | null;
  abort_requests: number[];
  gave_up: Notice[];
  end_height?: number | null;
  mirror: {
    state: "partial" | "answers-verified" | "complete" | "verified" | "refuted";
    error?: string;
  };
}

/** A healthy round also waits, but not for long. */
export const standsStill = ({ stalled, waiting }: Status) =>
  !!stalled || (!!waiting && !waiting.recent);

export const hasEnded = ({ phase, end_height }: Status) =>
  !!end_height || phase === "published" || phase === "aborted";

/** A server's word that it expects no result. */
export interface Notice {
  server: number;
  body: { reason: string; time_ms: number };
  signature: string;
}

export interface Tally {
  ballots: number;
  spoiled: number;
  comments: number;
  questions: { blank: number; counts: number[] }[];
}

export interface BatchFigures {
  batch: number;
  outputs: number;
  unknown_outputs: number;
  entropy_bits: number;
  min_entropy_bits: number;
  effective_set: number;
}

export interface Scenario {
  known_percent: number | null;
  known_inputs: number;
  worst_sender_entropy_bits: number;
  batches: BatchFigures[];
}

export interface TrackResult {
  tally: Tally;
  anonymity: Scenario[];
}

/** The count of a ranked question that has seats. */
export interface Count {
  constituency?: number;
  question: number;
  winners: number[];
  tied: boolean;
  won_by_lot: { tied: number[]; winners: number[] }[];
  steps: { option: number; votes: number; fate: "elected" | "excluded" | "excludedByLot" }[];
}

export type Finding =
  | { finding: "inquorate"; needed: number }
  | { finding: "carried" | "lost"; votes: number; base: number; needed: number }
  | { finding: "elected"; elected: number[]; tied: number[] }
  | { finding: "transferable" };

/** What a question has decided by its rule. */
export type Declaration = Finding & {
  constituency?: number;
  question: number;
  electorate: number;
  turnout: number;
};

export interface ConstituencyReport {
  electorate: number;
  inputs: number;
  short: boolean;
}

/** One track of questions, in a round with constituencies. */
export type TrackReport = { track: Track; constituencies: number[]; inputs: number } & (
  ({ outcome: "published" } & TrackResult) | { outcome: "aborted" }
);

/** Its tally is that of the common questions, and its anonymity that of their smallest track. */
export interface Published extends TrackResult {
  declarations?: Declaration[];
  constituencies?: ConstituencyReport[];
  by_track?: TrackReport[];
  outcome: "published";
  inputs: number;
  tracks: Track[];
  comments?: TrackResult;
}

export interface Aborted {
  outcome: "aborted";
  inputs: number;
  reason: "too-few-inputs" | "requested";
  requests: { server: number; reason: string }[];
}

export interface Changes {
  reissued: number[];
  added: number;
  revoked: number;
  inputs: number;
  on_paper?: number;
}

export type Result = (Published | Aborted) & { changes?: Changes };

/** Whether this is the result of the answers alone, while the comments are still being mixed. */
export const awaitsComments = (result: Result) =>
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
export function byKind<T>({ kind }: Question, cases: Record<NameOf<Kind>, T>): T {
  return cases[(typeof kind === "string" ? kind : Object.keys(kind)[0]) as NameOf<Kind>];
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
