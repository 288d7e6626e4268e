// A ballot as plaintext: a set bit, the answers as bit fields, zero bits up to a byte boundary,
// the comment, and 0xFF to the end. With local questions or comments apart it is several such
// plaintexts: the common questions', the local ones', and the comment's.

import { attempt, ensure, equalBytes, utf8 } from "../crypto/bytes.ts";
import { BYTES_PER_POINT } from "../crypto/group.ts";
import { type Form, type Manifest, type Question, byKind, isRanked, mostChoices } from "./api.ts";

const FILL = 0xff;

export interface Ballot {
  /** For each question: ascending, or the most preferred first if it is ranked. */
  choices: number[][];
  /** The same for the questions of the member's constituency, if it has any. */
  local?: number[][];
  comment: string;
}

/** Some points of a plaintext, which are encoded by themselves. */
interface Part {
  questions: Question[];
  comment_bytes: number;
}

/** The number of a member's constituency. It is 0 in a round that lists none. */
export function constituencyOf({ form }: Manifest, member: number): number {
  const all = form.constituencies ?? [];
  const ranges = [...all.map((it) => it.members), ...all.map((it) => it.late_members)];
  let end = 0;
  const range = ranges.findIndex((slots) => member < (end += slots));
  return range < 0 ? 0 : range % all.length;
}

export const localQuestions = (form: Form, constituency: number): Question[] =>
  form.constituencies?.[constituency]?.questions ?? [];

export function blankBallot(form: Form, constituency = 0): Ballot {
  const local = localQuestions(form, constituency).map(() => []);
  return { choices: form.questions.map(() => []), ...(local.length > 0 && { local }), comment: "" };
}

/** The number of points in a plaintext. It is the same in every constituency. */
export function width(form: Form): number {
  const comment = form.comments === "apart" ? partWidth(commentPart(form)) : 0;
  return partWidth(commonPart(form)) + localWidth(form) + comment;
}

export function encode(form: Form, ballot: Ballot, constituency = 0): Uint8Array {
  const { choices, local = [], comment } = ballot;
  const isApart = form.comments === "apart";
  const plaintext = new Uint8Array(width(form) * BYTES_PER_POINT).fill(FILL);
  const [localStart, commentStart] = starts(form);
  plaintext.set(encodePart(commonPart(form), { choices, comment: isApart ? "" : comment }));
  const own = localPart(form, constituency);
  ensure(local.length === own.questions.length, "one answer a local question");
  if (local.length > 0) plaintext.set(encodePart(own, { choices: local, comment: "" }), localStart);
  if (isApart) plaintext.set(encodePart(commentPart(form), { choices: [], comment }), commentStart);
  return plaintext;
}

/** The ballot that `plaintext` encodes, or nothing if any part of it is spoiled. */
export function decode(form: Form, plaintext: Uint8Array, constituency = 0): Ballot | undefined {
  const [localStart, commentStart] = starts(form);
  const ballot = readPart(commonPart(form), plaintext);
  const own = localPart(form, constituency);
  if (own.questions.length > 0) {
    ballot.local = readPart(own, plaintext.subarray(localStart)).choices;
  }
  if (form.comments === "apart") {
    ballot.comment = readPart(commentPart(form), plaintext.subarray(commentStart)).comment;
  }
  // Reading is lenient. This one comparison enforces every rule of the encoding.
  const again = attempt(() => encode(form, ballot, constituency));
  return again && equalBytes(again, plaintext) ? ballot : undefined;
}

const commonPart = ({ questions, comment_bytes, comments }: Form): Part => ({
  questions,
  comment_bytes: comments === "apart" ? 0 : comment_bytes,
});

const localPart = (form: Form, constituency: number): Part => ({
  questions: localQuestions(form, constituency),
  comment_bytes: 0,
});

const commentPart = ({ comment_bytes }: Form): Part => ({ questions: [], comment_bytes });

const partWidth = (part: Part) =>
  Math.ceil((headLength(part) + part.comment_bytes) / BYTES_PER_POINT);

/** The points that the widest constituency's questions take. */
function localWidth(form: Form): number {
  const parts = (form.constituencies ?? []).map((_, number) => localPart(form, number));
  return Math.max(0, ...parts.filter((part) => part.questions.length > 0).map(partWidth));
}

/** The bytes at which the local answers begin, and the comment if it is apart. */
function starts(form: Form): [number, number] {
  const common = partWidth(commonPart(form));
  return [common * BYTES_PER_POINT, (common + localWidth(form)) * BYTES_PER_POINT];
}

function encodePart(form: Part, { choices, comment }: Ballot): Uint8Array {
  const text = utf8(comment);
  ensure(choices.length === form.questions.length, "one answer a question");
  ensure(text.length <= form.comment_bytes, "the comment is too long");
  const bits = "1" + form.questions.map((question, n) => write(question, choices[n]!)).join("");

  const plaintext = new Uint8Array(partWidth(form) * BYTES_PER_POINT).fill(FILL);
  const head = headLength(form);
  for (let byte = 0; byte < head; byte++) {
    plaintext[byte] = parseInt(bits.slice(8 * byte, 8 * byte + 8).padEnd(8, "0"), 2);
  }
  plaintext.set(text, head);
  return plaintext;
}

/** Reads the part at the start of `rest`, and checks nothing. */
function readPart(form: Part, rest: Uint8Array): Ballot {
  const plaintext = rest.subarray(0, partWidth(form) * BYTES_PER_POINT);
  const head = plaintext.subarray(0, headLength(form));
  const bits = Array.from(head, (byte) => byte.toString(2).padStart(8, "0")).join("");
  let position = 1;
  const choices = form.questions.map((question) =>
    read(question, bits.slice(position, (position += fieldBits(question)))),
  );
  const text = plaintext.subarray(head.length).filter((byte) => byte !== FILL);
  return { choices, comment: new TextDecoder("utf-8", { ignoreBOM: true }).decode(text) };
}

function write(question: Question, answer: number[]): string {
  const fits = (option: number, place: number) =>
    option in question.options &&
    answer.indexOf(option) === place &&
    (isRanked(question) || place === 0 || answer[place - 1]! < option);
  ensure(answer.length <= mostChoices(question) && answer.every(fits), "not an answer");
  if (isBitmap(question)) {
    return question.options.map((_, option) => Number(answer.includes(option))).join("");
  }
  const slots = answer.map((option) => (option + 1).toString(2).padStart(slotBits(question), "0"));
  return slots.join("").padEnd(fieldBits(question), "0");
}

function read(question: Question, bits: string): number[] {
  if (isBitmap(question)) return [...bits].flatMap((bit, option) => (bit === "1" ? [option] : []));
  const slots = bits.match(new RegExp(`.{${slotBits(question)}}`, "g")) ?? [];
  return slots.map((slot) => parseInt(slot, 2) - 1).filter((option) => option >= 0);
}

/** A slot holds an option's number plus one, or zero when it is unused. */
const slotBits = (question: Question) => 32 - Math.clz32(question.options.length);

/** A set takes one bit an option whenever that is no longer than its slots. */
function isBitmap(question: Question): boolean {
  const isSet = byKind(question, { one: false, up_to: true, ranked: false });
  return isSet && question.options.length <= mostChoices(question) * slotBits(question);
}

function fieldBits(question: Question): number {
  return isBitmap(question) ? question.options.length : mostChoices(question) * slotBits(question);
}

function headLength(form: Part): number {
  return Math.ceil(form.questions.reduce((bits, question) => bits + fieldBits(question), 1) / 8);
}
