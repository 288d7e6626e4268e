// An annual meeting's result, as a node would serve it: every kind of outcome, and many regions.

import type {
  Count,
  Declaration,
  Manifest,
  Question,
  Result,
  Rule,
  Tally,
  TrackReport,
} from "../../src/protocol/api.ts";
import { FORM, manifest as plain } from "./pretend.ts";

const share = { numerator: 2, denominator: 3 };
const RULES: Rule[] = [
  { decides: { motion: { needs: "at_least", share, of: "votes" } } },
  { decides: { seats: 2 } },
  { decides: { seats: 2 } },
  { decides: { seats: 1 }, least_turnout: { members: 2000 } },
];
const COUNTS = [[900, 400, 100], [500, 200, 600, 100], [600, 90, 900, 80, 600], Array(9).fill(200)];
const DELEGATE: Question = {
  title: "Delegate",
  options: ["Ann", "Bo"],
  kind: "one",
  rule: { decides: { seats: 1 } },
};
/** This region is short, and is pooled with the next. */
const SHORT = 2;

function tally(counts: number[][], ballots: number): Tally {
  const questions = counts.map((counts) => ({ blank: 0, counts }));
  return { ballots, spoiled: 0, comments: 0, questions };
}

export function meeting(count: number): { manifest: Manifest; summary: Result; winners: Count[] } {
  const regions = [...Array(count).keys()];
  const inputs = (region: number) => (region === SHORT ? 4 : 140);
  const anonymity = [
    {
      known_percent: null,
      known_inputs: 10,
      worst_sender_entropy_bits: 7,
      ideal_entropy_bits: 7,
      batches: [],
    },
  ];
  const part = tally(
    COUNTS.map((counts) => counts.map((votes) => votes / 10)),
    140,
  );
  const common = (region: number): TrackReport => {
    const constituencies = region === SHORT ? [region, region + 1] : [region];
    return {
      track: "ballots",
      constituencies,
      inputs: 140,
      outcome: "published",
      tally: part,
      anonymity,
    };
  };
  const local = (region: number): TrackReport => {
    const track = { track: "local" as const, constituencies: [region], inputs: inputs(region) };
    if (region === SHORT) return { ...track, outcome: "aborted", reason: "too-few-inputs" };
    return { ...track, outcome: "published", tally: tally([[60, 80]], 140), anonymity };
  };
  const among = { electorate: 9000, turnout: 1400 };
  const declarations: Declaration[] = [
    { ...among, question: 0, finding: "carried", votes: 900, base: 1300, needed: 867 },
    { ...among, question: 1, finding: "transferable" },
    { ...among, question: 2, finding: "elected", elected: [2], tied: [0, 4] },
    { ...among, question: 3, finding: "inquorate", needed: 2000 },
  ];
  for (const constituency of regions.filter((region) => region !== SHORT)) {
    declarations.push({
      ...among,
      constituency,
      question: 0,
      finding: "elected",
      elected: [1],
      tied: [],
    });
  }
  const limits = { members: 700, late_members: 0, assumed_known: 10, min_inputs: 30 };
  const form = {
    ...FORM,
    questions: FORM.questions.map((question, n) => ({ ...question, rule: RULES[n]! })),
    constituencies: regions.map((n) => ({
      name: `Région ${n + 1}`,
      ...limits,
      questions: [DELEGATE],
    })),
    by_constituency: true,
  };
  return {
    manifest: { ...plain, form },
    summary: {
      outcome: "published",
      inputs: 1400,
      coin: "",
      tracks: ["ballots", "local"],
      tally: tally(COUNTS, 1400),
      anonymity,
      declarations,
      constituencies: regions.map((n) => ({
        electorate: 700,
        inputs: inputs(n),
        late_inputs: 0,
        short: n === SHORT,
      })),
      by_track: [...regions.filter((n) => n !== SHORT + 1).map(common), ...regions.map(local)],
      changes: { reissued: [3], added: 2, revoked: 1, inputs: 4, on_paper: 37 },
    },
    winners: [
      {
        question: 1,
        winners: [2, 0],
        tied: false,
        lot: [],
        won_by_lot: [],
        won_earlier: [],
        steps: [],
      },
    ],
  };
}
