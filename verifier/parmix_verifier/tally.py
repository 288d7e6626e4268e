"""The tally of a round (4.2), and of a batch (3.8)."""

from collections import Counter

from .encoding import pieces, u16, u32
from .group import carried, is_least

TOTALS = ("ballots", "spoiled", "comments")


def count(form, plaintexts):
    """Counts a batch's rows by kind, and each `(question, answer)`. Counts of batches add up."""
    counts = Counter()
    for row in pieces(plaintexts, 32 * form.width):
        ballot = form.decode(carried(row))
        if ballot is None or (form.comment_bytes == 0 and not all(map(is_least, pieces(row, 32)))):
            counts["spoiled"] += 1
            continue
        answers, comment = ballot
        counts["ballots"] += 1
        counts["comments"] += comment != ""
        counts.update(enumerate(answers))
    return counts


def tally(form, counts):
    questions = []
    for number, question in enumerate(form.questions):
        answers = sorted((key[1], n) for key, n in counts.items() if type(key) is tuple and key[0] == number and key[1])
        listed = [0] * question.options
        for answer, ballots in answers:
            for option in answer[:1] if question.kind == "ranked" else answer:
                listed[option] += ballots
        questions.append({"blank": counts[number, ()], "counts": listed})
        if question.kind == "ranked":
            questions[-1]["rankings"] = [[list(answer), ballots] for answer, ballots in answers]
    return {name: counts[name] for name in TOTALS} | {"questions": questions}


def tally_blob(form, plaintexts):
    """The one right tally of a batch. An offered one is compared with it, and never parsed."""
    counted = tally(form, count(form, plaintexts))
    fields = [u32(counted[name]) for name in TOTALS]
    for question in counted["questions"]:
        fields += map(u32, [question["blank"], *question["counts"]])
        if "rankings" in question:
            fields.append(u32(len(question["rankings"])))
            for answer, ballots in question["rankings"]:
                fields += [u32(len(answer)), *map(u16, answer), u32(ballots)]
    return b"".join(fields)


def tally_limit(form, rows):
    limit = 12
    for question in form.questions:
        limit += 4 + 4 * question.options
        if question.kind == "ranked":
            limit += 4 + rows * (8 + 2 * question.most)
    return limit
