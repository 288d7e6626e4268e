"""Checks a parmix record offline, trusting no server and sharing no code with one."""

import argparse
import json
import sys
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path

from parmix_verifier.checks import confirm, verify
from parmix_verifier.errors import Flaw, OtherVersion, Refused
from parmix_verifier.winners import draw_lot, winners

RIGHT, UNCHECKED, WRONG, NOT_COUNTED = 0, 1, 3, 5

EXIT_CODES = """exit codes:
  0  the record is right, whether the round was published or aborted
  1  it could not be checked, or claims another protocol version; do not rely on it
  2  the command line is wrong
  3  the record is wrong, or the receipt's submission is not in it
  5  the receipt's submission was not counted, because the round was aborted"""


def round_id(text):
    value = bytes.fromhex(text)
    if len(value) != 32:
        raise argparse.ArgumentTypeError("a round id is 64 hexadecimal digits")
    return value


def parse(arguments):
    parser = argparse.ArgumentParser(
        prog="verify", description=__doc__, epilog=EXIT_CODES, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("record", type=Path, metavar="RECORD", help="the record's folder")
    parser.add_argument("--round", type=round_id, metavar="ID", help="the round's id, from a source that you trust")
    parser.add_argument("--receipt", type=Path, metavar="FILE", help="also confirm that this submission was mixed")
    parser.add_argument("--winners", action="store_true", help="also count each ranked election, which is slow if it is large")
    parser.add_argument("--json", action="store_true", help="print one line of JSON")
    return parser.parse_args(arguments)


def summary(state, result, round_was_given):
    lines = [f"The record is right. Round {result['round']}"]
    if result["outcome"] == "published":
        lines += published_lines(result)
        if state.log.p:
            lines.append("This is the record of the answers alone. It says nothing about the comments.")
    else:
        lines.append(f"Aborted ({result['reason']}) with {result['inputs']} inputs. Nothing was decrypted.")
    for extension in result.get("extensions", []):
        lines.append(f"Servers {extension['servers']} moved the cutoff to {extension['cutoff_ms']} ms since 1970.")
    for remix in result.get("remixes", []):
        lines.append(f"Servers {remix['servers']} had the {remix['track']} mixed again: blob {remix['blob']} was lost.")
    if changes := result.get("changes"):
        lines.append(
            f"Changes to the roll: {changes['reissued']} reissued by each issuer, {changes['added']} added, "
            f"{changes['revoked']} revoked, {changes.get('on_paper', 0)} marked for paper. "
            f"{changes['inputs']} inputs were signed with new keys."
        )
    lines += [f"Server {blamed['server']} is blamed: {blamed['evidence']['lie']}" for blamed in result["blamed"]]
    if not round_was_given:
        lines.append("Anyone can make up a round that verifies. Compare this id with one that you trust.")
    return lines


def published_lines(result):
    """People count questions, options and constituencies from 1."""
    tally = result["tally"]
    lines = [f"Published: {result['inputs']} inputs, {tally['ballots']} ballots, {tally['spoiled']} spoiled."]
    lines += count_lines(tally)
    for track in result.get("by_track", []):
        questions = "Local" if track["track"] == "local" else "Common"
        heading = f"{questions} questions in constituency {from_one(track['constituencies'])}, {track['inputs']} inputs"
        if track["outcome"] == "aborted":
            lines.append(f"{heading}: ABORTED, since too few voted. They were not decrypted.")
        else:
            lines += [f"{heading}:", *(f"  {line}" for line in count_lines(track["tally"]))]
    lines += map(declaration_line, result.get("declarations", []))
    if "comments" in result:
        comments = result["comments"]["tally"]
        lines.append(f"Mixed apart: {comments['comments']} comments, {comments['spoiled']} spoiled.")
    return lines


def count_lines(tally):
    return [f"Question {i}: {q['counts']}, {q['blank']} blank" for i, q in enumerate(tally["questions"], 1)]


def declaration_line(declared):
    finding = declared["finding"]
    if finding == "inquorate":
        detail = f"{declared['turnout']} took part, and {declared['needed']} were needed"
    elif finding == "transferable":
        detail = "the winners follow from the rankings, and --winners counts them"
    elif finding == "elected":
        detail = f"options {from_one(declared['elected'])}; tied: {from_one(declared['tied'])}"
    else:
        detail = f"{declared['votes']} of {declared['base']} are for it, and {declared['needed']} were needed"
    if "withdrawn" in declared:
        detail += f"; withdrawn: {from_one(declared['withdrawn'])}"
    return f"Outcome of {question_name(declared)}: {finding} ({detail})."


def count_winners(state, result, declared):
    place = {field: declared[field] for field in ("constituency", "question") if field in declared}
    columns, tally, number = state.manifest.form.common, result["tally"], declared["question"]
    if (c := declared.get("constituency")) is not None:
        columns = state.manifest.form.local[c]
        tally = next(it["tally"] for it in result["by_track"] if (it["track"], it["constituencies"]) == ("local", [c]))
    rule, counted = columns.form.questions[number].rule, tally["questions"][number]
    lot = draw_lot(state.manifest.round, bytes.fromhex(result["coin"]), number, counted["counts"])
    return place | {"winners": winners(rule, counted["rankings"], declared.get("withdrawn", []), lot)}


def question_name(declared):
    place = f" of constituency {declared['constituency'] + 1}" if "constituency" in declared else ""
    return f"question {declared['question'] + 1}{place}"


def from_one(numbers):
    return ", ".join(str(number + 1) for number in numbers) or "none"


def judge(options):
    """Gives the exit code, the answer for programs, and the answer for people."""
    receipt = options.receipt.read_bytes() if options.receipt else None
    try:
        state, result = verify(options.record, options.round, progress=show_progress)
    except Flaw as flaw:
        answer = {"valid": False, "check": flaw.check, "error": flaw.message, "signers": flaw.signers}
        signers = ", ".join(f"{role} {number}" for signer in flaw.signers for role, number in signer.items())
        lines = [f"The record is WRONG, at the check `{flaw.check}`: {flaw.message}."]
        return WRONG, answer, lines + ([f"Signed by {signers}."] if signers else [])

    answer = {"valid": True, "result": result, "receipt": None}
    lines = summary(state, result, options.round is not None)
    if options.winners:
        ranked = [declared for declared in result.get("declarations", []) if declared["finding"] == "transferable"]
        answer["winners"] = [count_winners(state, result, declared) for declared in ranked]
        lines += [f"Winners of {question_name(it)}: options {from_one(it['winners'])}." for it in answer["winners"]]
    if receipt is None:
        return RIGHT, answer, lines
    code, answer["receipt"], fate = judge_receipt(state, result, receipt)
    return code, answer, [*lines, fate]


def judge_receipt(state, result, receipt):
    """Gives the same three, for the receipt."""

    def not_mixed(code, error):
        return code, {"mixed": False, "error": error}, error

    try:
        member = confirm(state, receipt)
    except Refused as refused:
        return not_mixed(WRONG, f"The receipt is NOT confirmed: {refused}.")
    if result["outcome"] != "published":
        return not_mixed(NOT_COUNTED, f"The submission of member {member} is on the board, but was NOT counted.")
    constituency = state.manifest.constituencies.number_of(member)
    local_aborted = constituency in state.manifest.form.local and state.turnout.is_short(constituency)
    is_any_counted = not local_aborted or state.manifest.form.common.form.questions
    fate = f"The submission of member {member} was mixed{' and counted' if is_any_counted else ''}."
    if local_aborted:
        fate += " Its local answers were NOT counted, since too few voted in its constituency."
    return RIGHT, {"mixed": True, "local_aborted": local_aborted}, fate


def show_progress(text):
    if sys.stderr.isatty():
        print(f"\r\x1b[K{text}", end="", file=sys.stderr, flush=True)


def main(arguments):
    options = parse(arguments)
    try:
        code, answer, lines = judge(options)
    except OtherVersion as version:
        print(
            f"The record is NOT verified: it claims protocol version {version}, and this program speaks versions "
            "3 and 4. Do not rely on it unless a program of that version verifies it.",
            file=sys.stderr,
        )
        return UNCHECKED
    except (OSError, MemoryError, BrokenProcessPool) as error:
        show_progress("")
        print(f"Could not check the record, which may still be right: {str(error) or 'out of memory'}", file=sys.stderr)
        return UNCHECKED
    show_progress("")
    print(json.dumps(answer) if options.json else "\n".join(lines))
    return code


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
