"""Forms, ballots and columns (3.4)."""

from typing import NamedTuple

from .errors import Refused, require
from .rules import Rule

KINDS = ["ballots", "answers", "comments", "local"]  # by their numbers


class Question:
    def __init__(self, question):
        kind = question["kind"]
        self.kind = kind if kind == "one" else next(iter(kind))
        self.most = 1 if kind == "one" else kind[self.kind]["max"]
        self.options = len(question["options"])
        require(1 <= self.most <= self.options <= 1000, "a question's options or its `max` are out of range")
        self.rule = Rule(question["rule"], self.kind, self.options) if "rule" in question else None
        self.slot = self.options.bit_length()
        self.is_bitmap = self.kind == "up_to" and self.options <= self.most * self.slot
        self.bits = self.options if self.is_bitmap else self.most * self.slot

    def encode(self, answer):
        """The field of a valid answer, as a string of 0 and 1."""
        require(len(set(answer)) == len(answer) <= self.most, "an answer repeats options, or has too many")
        require(all(option < self.options for option in answer), "an answer has an option that does not exist")
        require(self.kind != "up_to" or list(answer) == sorted(answer), "an answer is not in ascending order")
        if self.is_bitmap:
            return "".join("1" if option in answer else "0" for option in range(self.options))
        return "".join(f"{option + 1:0{self.slot}b}" for option in answer).ljust(self.bits, "0")

    def read(self, field):
        if self.is_bitmap:
            return tuple(option for option, bit in enumerate(field) if bit == "1")
        slots = (int(field[i : i + self.slot], 2) for i in range(0, self.bits, self.slot))
        return tuple(slot - 1 for slot in slots if slot)


class Form:
    """The valid form of one plaintext: some questions and a C."""

    def __init__(self, questions, comment_bytes):
        self.questions = [Question(question) for question in questions]
        self.comment_bytes = comment_bytes
        self.head_bytes = (1 + sum(question.bits for question in self.questions) + 7) // 8
        self.width = (self.head_bytes + self.comment_bytes + 29) // 30

    def encode(self, answers, comment):
        text = comment.encode()
        require(len(text) <= self.comment_bytes, "the comment is too long")
        bits = "1" + "".join(question.encode(answer) for question, answer in zip(self.questions, answers, strict=True))
        head = int(bits.ljust(8 * self.head_bytes, "0"), 2).to_bytes(self.head_bytes, "big")
        return (head + text).ljust(30 * self.width, b"\xff")

    def decode(self, plaintext):
        """The answers and the comment, or None if the plaintext is spoiled."""
        bits = "".join(f"{byte:08b}" for byte in plaintext[: self.head_bytes])
        answers, at = [], 1
        for question in self.questions:
            answers.append(question.read(bits[at : at + question.bits]))
            at += question.bits
        try:
            comment = plaintext[self.head_bytes :].partition(b"\xff")[0].decode()
            return (answers, comment) if self.encode(answers, comment) == plaintext else None
        except (UnicodeDecodeError, Refused):
            return None


class Columns(NamedTuple):
    kind: str
    form: Form
    start: int  # among the points of a submission's plaintext, from 0

    @property
    def stop(self):
        return self.start + self.form.width


class RoundForm:
    """The manifest's valid `form`. `local` has the columns of each constituency that has local questions."""

    def __init__(self, form):
        questions, comment_bytes, apart = form["questions"], form["comment_bytes"], form["comments"] == "apart"
        self.common = Columns("answers" if apart else "ballots", Form(questions, 0 if apart else comment_bytes), 0)
        self.local = {
            number: Columns("local", Form(constituency["questions"], 0), self.common.stop)
            for number, constituency in enumerate(form.get("constituencies", []))
            if "questions" in constituency
        }
        widest = max(columns.stop for columns in [self.common, *self.local.values()])
        self.comments = Columns("comments", Form([], comment_bytes), widest) if apart else None
        self.width = self.comments.stop if apart else widest
        # `p` of 2.3. Only a round with comments apart has short blocks.
        self.short_points = 1 + widest if apart else None

        asks = [bool(questions or self.local), comment_bytes > 0]
        require(all(asks) if apart else any(asks), "the form lacks a question or a comment")
        require(self.width <= 64, "the form is wider than 64 points")
