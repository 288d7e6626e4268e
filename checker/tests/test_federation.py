"""A small federation must keep every promise, and must be found to break one when its history is doctored."""

import unittest

from promises import federated, hosts, outcomes, outputs, regions, roll
from promises.board import CHANGE, PAPER_MARK
from promises.checks import CHECKS, FEDERATED
from promises.roll import DONE, REFUSED

from .test_rehearsals import PARMIX, RUNS

FOLDER = RUNS / "small-federation"
DOCTORS = []


def caught_by(check, round="two-issuers"):
    def register(function):
        DOCTORS.append((function, check, round))
        return function

    return register


def first(run, do, code=DONE):
    return run.lines(do, code=code)[0]


def a_change(run):
    return next(change for change in run.record.members_entries if change[1][0] == CHANGE)


def replayed(run):
    run.history = []
    run.replay()


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands)
def a_change_made_twice(run):
    run.record.members_entries.append(a_change(run))
    replayed(run)


def date_too_early(run, kind):
    entries = run.record.members_entries
    place = next(place for place, (_, entry) in enumerate(entries) if entry[0] == kind)
    entries[place] = (run.manifest["times"]["deal_by_ms"] - 1, entries[place][1])
    replayed(run)


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands)
def a_change_while_the_board_may_begin_again(run):
    date_too_early(run, CHANGE)


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands, "meeting")
def a_mark_while_the_board_may_begin_again(run):
    date_too_early(run, PAPER_MARK)


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands)
def ballots_before_the_changes_that_they_need(run):
    run.record.members_entries.sort(key=lambda timed: timed[1][0] == CHANGE)
    replayed(run)


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands)
def a_ballot_without_its_second_signature(run):
    entries = run.record.members_entries
    run.record.members_entries = [(ms, e if e[0] == CHANGE else e[:-64] + e[-128:-64]) for ms, e in entries]
    replayed(run)


@caught_by(roll.a_receipted_ballot_is_its_members_input)
def a_receipted_ballot_taken_off_the_board(run):
    first(run, "submit")[1].input = None


@caught_by(roll.the_output_has_every_receipted_ballot_and_no_refused_one)
@caught_by(roll.a_refusal_was_true_and_stays_true)
def a_counted_ballot_refused_as_revoked(run):
    first(run, "submit")[0].update(code=REFUSED, said={"reason": "revoked"})


@caught_by(roll.the_output_has_every_receipted_ballot_and_no_refused_one)
def a_receipt_for_a_refused_ballot(run):
    first(run, "submit", REFUSED)[0]["code"] = DONE


@caught_by(roll.a_refusal_was_true_and_stays_true)
def a_change_refused_for_a_member_who_never_voted(run):
    for _, slot in run.lines("reissue", code=REFUSED):
        slot.input = None


@caught_by(roll.a_change_that_was_confirmed_is_on_the_board)
@caught_by(roll.the_result_counts_the_changes)
def a_reissue_lost(run):
    for line, slot in run.lines("reissue", code=DONE):
        del slot.halves[line["issuer"]].keys[1:]


@caught_by(roll.a_change_that_was_confirmed_is_on_the_board)
def a_revocation_lost(run):
    line, slot = first(run, "revoke")
    slot.halves[line["issuer"]].revoked = False


@caught_by(roll.a_new_letter_is_new_and_for_one_member)
def the_old_code_given_again(run):
    line, slot = first(run, "reissue")
    slot.history.append({"id": line["id"], "done_ms": 0, "said": {}, "codes": [line["said"]["code"]]})


@caught_by(roll.a_new_letter_is_new_and_for_one_member)
def one_late_slot_for_two_members(run):
    first(run, "add")[0]["id"] = "another"


@caught_by(roll.the_board_has_no_change_that_was_refused_or_never_asked)
def a_refused_revocation_made(run):
    first(run, "revoke")[0]["code"] = REFUSED


@caught_by(roll.a_look_up_tells_the_truth)
def a_ballot_denied(run):
    for line, _ in run.lines("look-up", code=DONE):
        line["said"]["state"], line["sent_ms"] = "not-voted", run.cutoff_ms + 10 * roll.STALE_MS


@caught_by(roll.every_command_gets_an_answer)
def an_issuer_left_without_an_answer(run):
    first(run, "reissue")[0]["code"] = 4


@caught_by(roll.only_a_change_to_its_own_credential_beats_a_ballot)
def ballots_beaten_by_nothing(run):
    run.outages.storms = []
    for _, slot in run.lines("submit"):
        slot.input = None


@caught_by(roll.nothing_begun_after_the_cutoff_gets_in)
def a_late_reissue(run):
    first(run, "reissue")[0]["sent_ms"] = run.cutoff_ms + 1001


@caught_by(hosts.one_round_failed_and_one_was_retired)
def a_broken_round_that_ran(run):
    run.notes["seen"]["broken"][0]["status"] = {"ready": True}


@caught_by(hosts.no_host_ends_for_a_round_that_fails)
def a_host_that_ended(run):
    run.notes["crashes"].append(0)


@caught_by(hosts.retiring_destroys_that_rounds_secret_and_no_other)
@caught_by(hosts.retiring_destroys_that_rounds_secret_and_no_other, "early")
def the_wrong_secret_destroyed(run):
    for seen in run.seen:
        seen["has_secret"] = run.name == "early"
        seen["status"] = (seen["status"] or {}) | {"mirror": {"state": "partial"}}


@caught_by(hosts.every_node_serves_each_rounds_own_result)
def the_result_of_the_round_beside(run):
    run.seen[0]["result"] = run.notes["seen"]["one-issuer"][0]["result"]


@caught_by(hosts.a_one_time_key_serves_one_round)
def a_key_used_again(run):
    run.manifests[0]["servers"][0] = run.manifests[1]["servers"][0]


@caught_by(hosts.a_round_that_was_replaced_or_lacks_approvals_does_not_open)
def a_round_opened_without_approvals(run):
    run.notes["seen"]["unapproved"][0]["status"] = {"phase": "intake"}


@caught_by(hosts.a_round_that_was_replaced_or_lacks_approvals_does_not_open)
def a_replaced_round_kept(run):
    run.notes["seen"]["replaced"][0]["status"] = {"phase": "intake"}


@caught_by(hosts.each_submission_of_a_bundle_gets_its_own_answer)
def answers_for_the_wrong_places(run):
    for line, _ in run.lines("bundle"):
        line["sent"].append(line["sent"].pop(0))


@caught_by(hosts.every_node_names_winners_that_the_rankings_allow)
def both_seats_for_the_minority(run):
    run.record.result["tally"]["questions"][0]["rankings"].append([[0, 2, 4, 1, 3], 1000])
    for seen in run.seen:
        seen["winners"] = [{"winners": [1, 3]}]


def a_paper(run):
    return next((line, slot) for line, slot in run.lines("paper") if roll.hands_out(line))


@caught_by(roll.every_ballot_and_change_is_valid_where_it_stands, "meeting")
def a_mark_made_twice(run):
    mark = next(it for it in run.record.members_entries if it[1][0] == PAPER_MARK)
    run.record.members_entries.append(mark)
    replayed(run)


@caught_by(roll.nobody_has_a_paper_and_a_second_vote, "meeting")
@caught_by(roll.the_result_counts_the_changes, "meeting")
def a_paper_without_its_mark(run):
    line, slot = a_paper(run)
    slot.halves[line["issuer"]].marked = False


@caught_by(roll.nobody_has_a_paper_and_a_second_vote, "meeting")
def a_paper_and_a_ballot(run):
    a_paper(run)[1].input = "00" * 32


@caught_by(roll.nobody_has_a_paper_and_a_second_vote, "meeting")
def two_papers(run):
    line, slot = a_paper(run)
    slot.history.append(dict(line))


@caught_by(roll.the_board_has_no_change_that_was_refused_or_never_asked, "meeting")
@caught_by(roll.a_refusal_was_true_and_stays_true, "meeting")
def a_mark_that_nobody_asked_for(run):
    for _, slot in run.lines("paper"):
        slot.history = [line for line in slot.history if line["do"] != "paper"]


@caught_by(roll.each_member_has_a_slot_of_their_own_constituency, "meeting")
def a_late_member_in_another_constituency(run):
    line, _ = first(run, "add")
    line["region"] = "North" if line["region"] != "North" else "Coast"


@caught_by(regions.the_result_tells_each_constituencys_turnout, "meeting")
def late_members_who_lift_a_constituency_over_its_line(run):
    for each in run.record.result["constituencies"]:
        each.update(short=False, late_inputs=0)


@caught_by(outcomes.the_declared_outcomes_follow_from_the_ballots_and_the_rules, "meeting")
def a_member_on_paper_left_out_of_the_electorate(run):
    run.record.result["declarations"][0]["electorate"] -= 1


@caught_by(outputs.the_records_plaintexts_are_those_ballots, "meeting")
def an_answer_changed(run):
    choices = first(run, "submit")[0]["choices"]
    choices[1] = [(choices[1][0] + 1) % 3]


class Federation(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.held, cls.report = federated.play(PARMIX, FOLDER, federated.PLANS["small-federation"], 1, timed=False)

    def test_every_promise_holds(self):
        self.assertTrue(self.held, "\n".join([f"see {FOLDER}", *self.report]))

    def test_every_check_has_a_doctor(self):
        # Those that rehearsals share have their doctors there.
        shared = {check for _, check in CHECKS}
        self.assertEqual({check for _, check in FEDERATED} - shared, {check for _, check, _ in DOCTORS} - shared)

    def test_doctored_histories_are_caught(self):
        for doctor, check, round in DOCTORS:
            with self.subTest(doctor.__name__, check=check.__name__):
                run = roll.Held(FOLDER, round)
                doctor(run)
                self.assertTrue(set(check(run)) - set(check(roll.Held(FOLDER, round))))
