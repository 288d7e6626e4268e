// A ballot as plaintext: a set bit, the answers as bit fields, zero bits up to a byte boundary,
// the comment, and 0xFF to the end. With comments apart it is two such plaintexts: one with only
// the answers, and one with only the comment.

import { attempt, ensure, equalBytes, utf8 } from "../crypto/bytes.ts";
import { BYTES_PER_POINT } from "../crypto/group.ts";
import { type Form, type Question, byKind, isRanked, mostChoices } from "./api.ts";

const FILL = 0xff;

export interface Ballot {
  /** For each question: ascending, or the most preferred first if it is ranked. */
  choices: number[][];
  comment: string;
}

export const blankBallot = (form: Form): Ballot => ({
  choices: form.questions.map(() => []),
  comment: "",
});

/** The number of points in a plaintext. */
export function width(form: Form): number {
  if (form.comments === "apart") return width(answersPart(form)) + width(commentPart(form));
  return Math.ceil((headLength(form) + form.comment_bytes) / BYTES_PER_POINT);
}

export function encode(form: Form, { choices, comment }: Ballot): Uint8Array {
  if (form.comments === "apart") {
    const answers = encode(answersPart(form), { choices, comment: "" });
    return Uint8Array.of(...answers, ...encode(commentPart(form), { choices: [], comment }));
  }
  const text = utf8(comment);
  ensure(choices.length === form.questions.length, "one answer a question");
  ensure(text.length <= form.comment_bytes, "the comment is too long");
  const bits = "1" + form.questions.map((question, n) => write(question, choices[n]!)).join("");

  const plaintext = new Uint8Array(width(form) * BYTES_PER_POINT).fill(FILL);
  const head = headLength(form);
  for (let byte = 0; byte < head; byte++) {
    plaintext[byte] = parseInt(bits.slice(8 * byte, 8 * byte + 8).padEnd(8, "0"), 2);
  }
  plaintext.set(text, head);
  return plaintext;
}

/** The ballot that `plaintext` encodes, or nothing if it is spoiled. */
export function decode(form: Form, plaintext: Uint8Array): Ballot | undefined {
  if (form.comments === "apart") {
    const cut = width(answersPart(form)) * BYTES_PER_POINT;
    const first = decode(answersPart(form), plaintext.subarray(0, cut));
    const second = decode(commentPart(form), plaintext.subarray(cut));
    return first && second && { choices: first.choices, comment: second.comment };
  }
  const head = plaintext.subarray(0, headLength(form));
  const bits = Array.from(head, (byte) => byte.toString(2).padStart(8, "0")).join("");
  let position = 1;
  const choices = form.questions.map((question) =>
    read(question, bits.slice(position, (position += fieldBits(question)))),
  );
  const text = plaintext.subarray(head.length).filter((byte) => byte !== FILL);
  const ballot = { choices, comment: new TextDecoder("utf-8", { ignoreBOM: true }).decode(text) };
  // Reading is lenient. This one comparison enforces every rule of the encoding.
  const again = attempt(() => encode(form, ballot));
  return again && equalBytes(again, plaintext) ? ballot : undefined;
}

const answersPart = (form: Form): Form => ({ ...form, comment_bytes: 0, comments: "together" });

const commentPart = (form: Form): Form => ({ ...form, questions: [], comments: "together" });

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

function headLength(form: Form): number {
  return Math.ceil(form.questions.reduce((bits, question) => bits + fieldBits(question), 1) / 8);
}
