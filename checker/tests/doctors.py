"""Ways to falsify a good history. Each names the check that must notice."""

import json
import shutil
import tempfile
from pathlib import Path

from blake3 import blake3
from promises import answers, cutoff, embargo, faults, intake, mixing, opening, outcomes, outputs, regions, remixes
from promises import secrecy, serving, status
from promises.board import Consent, Exposure, Invalid, Pledge, Remix, Statement, fields
from promises.outages import Outages
from promises.tracks import tracks

DOCTORS = []


def caught_by(check, scenario="small-liars"):
    def register(function):
        DOCTORS.append((function, check, scenario))
        return function

    return register


def line(run, outcome, do="submit"):
    lines = (each for each in run.history if each["outcome"] == outcome and run.requests[each["id"]]["do"] == do)
    return min(lines, key=lambda each: each["sent_ms"])


def uncount(run, request):
    run.inputs = [each for each in run.inputs if each["submission"] != request["submission"]]


def count(run, digest):
    run.inputs.append({"submission": digest, "batch": 0})


def accepted(run, step):
    return next(each for each in run.shuffles if each["accepted"] and (each["batch"], each["step"]) == (0, step))


def ballot(run):
    return next(each for each in run.outputs if not each.get("spoiled"))


@caught_by(intake.every_request_was_sent_once_and_not_early)
def a_request_left_out(run):
    run.history.pop()


@caught_by(intake.only_resends_repeat_bytes)
def a_resend_of_other_bytes(run):
    next(each for each in run.history if run.requests[each["id"]]["do"] == "resend")["submission"] = "00" * 32


@caught_by(intake.the_round_is_the_workloads)
def a_lower_threshold(run):
    run.record.manifest["tolerate"] -= 1


@caught_by(intake.the_round_is_the_workloads)
def an_earlier_close(run):
    run.record.manifest["times"]["close_ms"] -= 1


@caught_by(intake.every_request_was_sent_once_and_not_early)
def a_late_request_sent_in_the_closing_period(run):
    late = next(each for each in run.history if run.requests[each["id"]]["at_ms"] > run.window_ms)
    late["sent_ms"] = run.requests[late["id"]]["at_ms"]


@caught_by(intake.the_listed_inputs_are_the_boards)
def an_input_missing_from_the_board(run):
    run.record.inputs.pop()


@caught_by(intake.receipts_are_certified_for_the_bytes_sent)
def a_false_signature(run):
    request = line(run, "receipt")
    finality = bytearray(request["receipt"].finality)
    finality[-40] ^= 1
    request["receipt"] = request["receipt"]._replace(finality=bytes(finality))


@caught_by(intake.receipts_are_certified_for_the_bytes_sent)
def one_signature_too_few(run):
    request = line(run, "receipt")
    finality = request["receipt"].finality
    votes = 4 + 92 * finality[0] + 16
    short = finality[:votes] + (7).to_bytes(4, "little") + finality[votes + 4 :][: 7 * 66]
    request["receipt"] = request["receipt"]._replace(finality=short)


@caught_by(intake.receipts_are_certified_for_the_bytes_sent)
def a_receipt_for_other_bytes(run):
    line(run, "receipt")["submission"] = "00" * 32


@caught_by(intake.receipts_are_certified_for_the_bytes_sent)
def a_receipt_that_does_not_decode(run):
    line(run, "receipt")["receipt"] = Invalid()


@caught_by(intake.receipts_and_the_record_show_one_board)
def a_fork(run):
    run.record.headers = [header[:-1] + bytes([header[-1] ^ 1]) for header in run.record.headers]


@caught_by(intake.receipted_bytes_are_counted)
@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
def a_receipted_ballot_lost_without_trace(run):
    request = line(run, "receipt")
    uncount(run, request)
    run.outputs.remove(next(o for o in run.outputs if outputs.content(o) == outputs.content(run.origin(request))))


@caught_by(intake.refused_bytes_are_never_counted)
def a_refusal_of_an_input(run):
    line(run, "receipt").update(outcome="refused", reason="closed")


@caught_by(intake.refusals_were_true_when_given)
def an_early_seal(run):
    request = line(run, "receipt")
    uncount(run, request)
    request.update(outcome="refused", reason="closed", done_ms=run.cutoff_ms - 1)


@caught_by(intake.refusals_were_true_when_given)
def a_first_ballot_called_a_second(run):
    request = line(run, "receipt")
    uncount(run, request)
    request.update(outcome="refused", reason="already-submitted")


@caught_by(cutoff.ballots_cast_by_the_close_are_counted)
def a_ballot_sealed_out_that_was_cast_at_the_very_close(run):
    request = line(run, "receipt")
    uncount(run, request)
    run.requests[request["id"]]["at_ms"] = run.window_ms
    request.update(outcome="refused", reason="closed", sent_ms=run.window_ms + 100, done_ms=run.cutoff_ms + 100)
    run.summary["crowded"] = [[0, run.cutoff_ms + 1000]]


@caught_by(cutoff.ballots_cast_by_the_close_are_counted)
def a_ballot_sealed_out_behind_a_long_queue(run):
    a_ballot_sealed_out_that_was_cast_at_the_very_close(run)
    run.history += [line(run, "receipt") | {"done_ms": run.cutoff_ms + 500}] * 6000


@caught_by(cutoff.ballots_cast_by_the_close_are_counted, "small-auto-extended")
def a_ballot_lost_to_an_outage_that_ended_in_time(run):
    during = (it for it in intake.ended(run, "receipt") if run.window_ms - 1000 < it["sent_ms"] < run.window_ms)
    uncount(run, next(it for it in during if run.requests[it["id"]]["do"] == "submit"))
    run.cutoff_ms = run.first_cutoff_ms


@caught_by(cutoff.a_flood_costs_no_ballot_cast_by_the_close, "small-browsers")
def a_ballot_kept_out_by_a_flood(run):
    uncount(run, line(run, "receipt"))


@caught_by(faults.a_flood_sent_something, "small-browsers")
def a_flood_of_nothing(run):
    run.summary["flooded"] = 0


@caught_by(faults.the_browsers_kept_their_times, "small-browsers")
def browsers_out_of_files(run):
    run.summary["generator"]["void"] = "out of files"


@caught_by(intake.nothing_late_is_counted)
def a_late_ballot(run):
    for request in run.history:
        request["sent_ms"] = run.cutoff_ms + 1001


@caught_by(intake.nothing_late_is_counted)
def an_input_in_the_sealing_block(run):
    run.record.inputs[-1] = run.record.inputs[-1]._replace(time_ms=run.record.manifest["times"]["cutoff_ms"])


@caught_by(intake.every_input_is_one_that_its_member_sent)
def a_stuffed_board(run):
    count(run, "00" * 32)


@caught_by(intake.a_member_has_one_input)
def one_member_behind_every_ballot(run):
    for request in run.requests.values():
        request["member"] = 0


@caught_by(intake.a_member_has_one_input)
def a_replay(run):
    count(run, run.inputs[0]["submission"])


@caught_by(intake.copies_and_forgeries_are_never_counted)
def a_counted_copy(run):
    count(run, line(run, "refused", "copy")["submission"])


@caught_by(intake.copies_and_forgeries_are_never_counted)
def repeated_randomness(run):
    run.record.inputs[0] = run.record.inputs[0]._replace(randomness=run.record.inputs[1].randomness)


@caught_by(intake.no_member_is_kept_out)
@caught_by(intake.every_client_gets_an_answer)
@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
def a_censored_member_whose_ballot_still_comes_out(run):
    censored = line(run, "receipt")
    uncount(run, censored)
    for request in run.history:
        if request["submission"] == censored["submission"]:
            request["outcome"] = "unknown"


@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
def a_dropped_output(run):
    run.outputs.pop()


@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
@caught_by(outputs.batches_are_even_and_hold_no_dummies)
def a_duplicated_output(run):
    run.outputs.append(run.outputs[0])


@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
def an_altered_comment(run):
    ballot(run)["comment"] += "\0"


@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts)
def a_ballot_turned_spoiled(run):
    ballot(run)["spoiled"] = True


@caught_by(outputs.the_records_plaintexts_are_those_ballots)
def other_plaintexts_in_the_record(run):
    read = run.record.blob
    run.record.blob = lambda digest: b"\x20" + bytes(32) + read(digest)[1 + read(digest)[0] :]


@caught_by(outputs.the_tally_counts_those_ballots)
def a_miscount(run):
    run.record.result["tally"]["questions"][0]["counts"][0] += 1


@caught_by(outputs.each_accepted_tally_counts_its_batch)
def tallies_of_other_batches(run):
    first, second, *_ = run.record.accepted("output")
    first.blobs[1], second.blobs[1] = second.blobs[1], first.blobs[1]


def served(run, path):
    return next(each for each in run.served if each["path"] == path)


@caught_by(serving.every_node_serves_the_records_result, "small-aftermath")
def a_node_that_adds_up_wrongly(run):
    served(run, "result")["answer"]["tally"]["spoiled"] += 1


@caught_by(serving.every_node_serves_the_comments_that_were_cast, "small-aftermath")
def a_comment_left_out(run):
    served(run, "comments.csv")["answer"].pop()


@caught_by(serving.every_node_serves_the_same_record, "small-aftermath")
def a_blob_left_out(run):
    files = served(run, "record.tar")["answer"]
    del files[next(name for name in files if "blobs" in name)]


@caught_by(serving.no_node_keeps_the_public_waiting, "small-aftermath")
def a_record_never_served(run):
    served(run, "record.tar")["answer"] = None


@caught_by(outputs.arrival_does_not_decide_the_batch)
def batches_in_order_of_arrival(run):
    batches = sorted(each["batch"] for each in run.inputs)
    run.inputs = [{"submission": entry.digest, "batch": batch} for entry, batch in zip(run.record.inputs, batches)]


@caught_by(outputs.the_exact_report_matches_the_known_inputs_paths)
def a_flattered_worst_sender(run):
    run.anonymity["worst_sender_entropy_bits"] += 1e-6


@caught_by(outputs.the_exact_report_matches_the_known_inputs_paths)
def a_flattered_batch(run):
    run.anonymity["batches"][-1]["min_entropy_bits"] += 1e-6


@caught_by(outputs.the_result_reports_each_batch_under_five_scenarios)
def a_batch_left_out_of_the_report(run):
    run.record.result["anonymity"][2]["batches"].pop()


@caught_by(mixing.the_listed_shuffles_are_the_boards)
@caught_by(mixing.each_batch_passes_distinct_servers_in_each_phase)
def a_skipped_step(run):
    accepted(run, 5)["accepted"] = False


@caught_by(mixing.each_batch_passes_distinct_servers_in_each_phase)
def one_server_twice_in_a_phase(run):
    accepted(run, 3)["server"] = accepted(run, 0)["server"]


@caught_by(mixing.an_honest_server_signs_one_shuffle_a_slot, "small-crashes")
def a_second_shuffle_after_a_restart(run):
    run.shuffles.append({**accepted(run, 0), "digest": "00" * 32, "accepted": False})


@caught_by(mixing.the_board_gives_each_server_one_input_a_slot)
def an_offer_against_a_pledge(run):
    offer = next(offer for offer in run.record.accepted("shuffle") if offer.task.step == 1)
    run.record.pledges = [Pledge(offer.task, offer.author, "00" * 32, 0)]


@caught_by(mixing.the_board_gives_each_server_one_input_a_slot)
def a_pledge_after_its_input(run):
    offer = next(offer for offer in run.record.accepted("shuffle") if offer.task.step == 1)
    run.record.pledges = [Pledge(offer.task, offer.author + 1, "00" * 32, offer.position)]


@caught_by(mixing.nothing_is_opened_early)
def a_share_before_the_last_shuffle(run):
    last = max(offer.accepted_at for offer in run.record.accepted("shuffle"))
    next(offer for offer in run.record.offers if offer.task.kind == "share").position = last - 1


def share_just_before_the_last_shuffle(run, batches):
    last = max(offer.accepted_at for offer in run.record.accepted("shuffle") if offer.task.batch in batches)
    shares = (offer for offer in run.record.offers if offer.task.kind == "share" and offer.task.batch in batches)
    next(shares).position = last - 1


@caught_by(mixing.nothing_is_opened_early, "small-apart")
def a_share_of_answers_before_their_last_shuffle(run):
    share_just_before_the_last_shuffle(run, range(3))


@caught_by(mixing.nothing_is_opened_early, "small-apart")
def a_share_of_comments_when_only_the_answers_are_mixed(run):
    share_just_before_the_last_shuffle(run, range(3, 6))


@caught_by(outputs.outputs_are_the_multiset_behind_the_receipts, "small-apart")
@caught_by(outputs.batches_are_even_and_hold_no_dummies, "small-apart")
def an_empty_comment_dropped(run):
    run.outputs.remove(next(line for line in run.outputs if line.get("comment") == ""))


@caught_by(outputs.the_tally_counts_those_ballots, "small-apart")
@caught_by(outputs.the_result_reports_each_batch_under_five_scenarios, "small-apart")
def no_result_for_the_comments(run):
    del run.record.result["comments"]


@caught_by(mixing.nothing_is_opened_early)
def a_coin_before_the_seal(run):
    run.record.coin_times[0] = run.record.manifest["times"]["cutoff_ms"] - 1


@caught_by(mixing.nothing_is_opened_early)
@caught_by(mixing.the_round_ends_as_it_should)
def too_few_inputs_published(run):
    run.round["min_inputs"] = len(run.inputs) + 1


@caught_by(mixing.accepted_shuffles_are_never_redone)
def a_step_accepted_twice(run):
    run.shuffles.append({**accepted(run, 0), "server": 8})


@caught_by(mixing.accepted_shuffles_are_never_redone)
def a_step_begun_again(run):
    run.events.append({"ms": 0, "node": 8, "event": "started", "task": {"kind": "shuffle", "batch": 0, "step": 0}})


@caught_by(mixing.the_round_ends_as_it_should)
def a_needless_abort(run):
    run.summary["outcome"] = "aborted"


@caught_by(mixing.the_round_ends_as_it_should)
def a_round_stopped_by_three(run):
    run.summary.update(outcome="waiting", waited_for=[0])


@caught_by(mixing.no_node_crashes)
def a_panic(run):
    run.logs[8] += "thread 'main' panicked"


@caught_by(mixing.only_liars_are_blamed)
def a_framed_server(run):
    run.plan = [each for each in run.plan if each["server"] != run.summary["blamed"][0]]


@caught_by(mixing.provable_lies_are_named)
def liars_let_off(run):
    run.summary["blamed"] = []


@caught_by(faults.every_fault_struck, "small-crashes")
def a_fault_left_out(run):
    run.summary["faults"][0]["applied_ms"] = None


@caught_by(faults.absent_nodes_signed_nothing, "small-crashes")
def kills_that_never_happened(run):
    run.summary["faults"] += [{"do": "kill", "server": node, "after": "open", "applied_ms": 0} for node in range(4)]


@caught_by(faults.every_liar_lied)
def an_honest_liar(run):
    run.logs[0] = ""


@caught_by(intake.nothing_late_is_counted, "small-extended")
def a_ballot_after_the_extended_cutoff(run):
    for request in run.history:
        request["sent_ms"] = run.cutoff_ms + 1001


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-extended")
def an_extension_with_a_forged_consent(run):
    consents = run.record.extensions[0].consents
    consents[0] = consents[0][0], consents[1][1]
    run.record.result["extensions"][0]["servers"].pop(0)


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-extended")
def an_extension_that_no_operator_asked_for(run):
    run.commands = []


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-extended")
def an_extension_left_out_of_the_result(run):
    del run.record.result["extensions"]


@caught_by(cutoff.an_extension_called_certain_holds, "small-extended")
@caught_by(cutoff.a_majority_that_signs_in_time_moves_the_cutoff, "small-extended")
def a_seal_in_spite_of_an_extension(run):
    cutoff.extend_commands(run)[0]["code"] = cutoff.CERTAIN
    run.cutoff_ms = run.first_cutoff_ms


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-auto-extended")
def an_automatic_extension_past_the_total(run):
    run.round["auto_extend_s"] = (run.cutoff_ms - run.first_cutoff_ms - 1) / 1000


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-auto-extended")
def an_automatic_extension_without_cause(run):
    run.summary["faults"], run.statuses = [], []


@caught_by(cutoff.only_a_majority_moves_the_cutoff_and_in_public, "small-auto-extended")
def an_automatic_extension_for_one_dead_server_and_slow_receipts(run):
    dead = [{"do": "kill", "server": 0, "applied_ms": 0}]
    run.summary["faults"], run.statuses, run.outages, run.has_browsers = dead, [], Outages(dead, [], 5, 1), True
    run.history = [run.history[0] | {"sent_ms": run.window_ms - 1000, "done_ms": run.cutoff_ms}]


@caught_by(cutoff.waiting_ends_once_pages_have_had_time_to_come_back, "small-auto-extended")
def waiting_to_the_end_of_a_long_allowance(run):
    run.round["auto_extend_s"], run.statuses = 100, []
    run.cutoff_ms = run.extended_to_ms[-1] = run.first_cutoff_ms + 99_001


@caught_by(cutoff.an_outage_in_the_period_puts_the_seal_off_if_the_manifest_says_so, "small-auto-extended")
@caught_by(cutoff.no_seal_comes_without_t_plus_1_servers_that_were_well, "small-auto-extended")
def a_seal_in_spite_of_an_outage(run):
    run.cutoff_ms, run.summary["close_to_seal_s"] = run.first_cutoff_ms, run.closing_ms / 1000


@caught_by(cutoff.an_outage_in_the_period_puts_the_seal_off_if_the_manifest_says_so, "small-extended")
def no_allowance_after_an_extension_by_hand(run):
    run.round["auto_extend_s"] = (run.cutoff_ms - run.first_cutoff_ms) / 1000 - 1
    run.summary["close_to_seal_s"] = (run.cutoff_ms - run.window_ms) / 1000
    outage = {"do": "pause", "applied_ms": run.close_ms, "for_ms": run.closing_ms}
    run.summary["faults"] += [outage | {"server": node} for node in range(5)]


@caught_by(cutoff.no_seal_comes_without_t_plus_1_servers_that_were_well, "small-browsers")
def a_seal_although_three_of_four_servers_stood_still_in_turn(run):
    run.round["auto_extend_s"], run.summary["close_to_seal_s"] = 60, run.closing_ms / 1000
    stall = {"do": "pause", "for_ms": 1000}
    run.summary["faults"] += [stall | {"server": server, "applied_ms": run.close_ms + 1000 * server} for server in range(3)]


@caught_by(cutoff.the_seal_follows_the_cutoff_soon, "small-aftermath")
def a_slow_seal_when_all_is_well(run):
    run.summary["close_to_seal_s"] = run.closing_ms / 1000 + 1.001


@caught_by(cutoff.the_seal_follows_the_cutoff_soon)
def a_seal_that_liars_hold_back(run):
    run.summary["close_to_seal_s"] = run.closing_ms / 1000 + 15.001


@caught_by(cutoff.the_seal_follows_the_cutoff_soon)
def a_seal_that_signers_hold_back_although_the_board_kept_its_quorum(run):
    run.round["auto_extend_s"] = 60
    run.summary["faults"].append({"do": "flood", "applied_ms": 0})
    a_seal_that_liars_hold_back(run)


@caught_by(cutoff.receipts_come_soon)
def one_very_slow_receipt(run):
    line(run, "receipt")["done_ms"] += 60_000


@caught_by(cutoff.receipts_come_soon)
def receipts_that_all_take_a_second(run):
    for request in run.history:
        request["done_ms"] = request["sent_ms"] + 1001


@caught_by(cutoff.receipts_come_soon, "small-browsers")
def browsers_that_wait_a_second_beside_a_dead_server(run):
    run.summary["faults"] = [{"do": "kill", "server": 0, "applied_ms": 0}]
    receipts_that_all_take_a_second(run)


@caught_by(opening.the_round_opens)
def no_receipt_for_anyone(run):
    for request in run.history:
        request["outcome"] = "unknown"


@caught_by(opening.the_round_opens)
def a_key_that_waited_for_the_absent(run):
    run.record.announcements[0] = run.record.announcements[0]._replace(time_ms=run.record.cutoff_ms)


@caught_by(opening.the_key_comes_from_enough_dealers, "small-latecomer")
def a_key_from_too_few_deals(run):
    run.record.deals.pop()


@caught_by(opening.latecomers_get_their_shares, "small-latecomer")
def a_latecomer_without_a_share(run):
    run.record.accepted("output")[0].vouchers.discard(0)


@caught_by(opening.absent_servers_dealt_nothing, "small-latecomer")
def an_absence_that_never_happened(run):
    run.record.deals.append(run.record.deals[0]._replace(server=0))


@caught_by(secrecy.strict_secrecy_holds_decryption_back, "small-strict")
def one_confirmation_too_few(run):
    run.record.confirmations.pop()


@caught_by(secrecy.strict_secrecy_holds_decryption_back, "small-strict")
def a_confirmation_of_another_mix(run):
    run.record.confirmations[0] = run.record.confirmations[0]._replace(body=bytes(32))


@caught_by(secrecy.strict_secrecy_holds_decryption_back, "small-strict")
def decryption_with_too_few_servers_left(run):
    run.summary["faults"] += [{"do": "kill", "server": node, "after": "open", "applied_ms": 0} for node in (0, 2)]


@caught_by(secrecy.the_answers_come_first, "small-apart")
def comments_decrypted_first(run):
    last = max(offer.accepted_at for offer in run.record.accepted("output") if offer.task.batch < 3)
    next(offer for offer in run.record.offers if offer.task[:2] == ("share", 3)).position = last - 1


@caught_by(secrecy.an_inputs_batch_in_one_track_says_nothing_of_that_in_another, "small-apart")
def one_assignment_for_both_tracks(run):
    for each in run.inputs:
        each["comment_batch"] = each["batch"] + 3


@caught_by(secrecy.a_comments_place_says_nothing_of_its_answers, "small-apart")
def one_permutation_for_both_tracks(run):
    ballots = [request for request in run.ballots.values() if request["do"] == "submit"]
    run.outputs = [{"track": "answers", "choices": request["choices"]} for request in ballots]
    run.outputs += [{"track": "comments", "comment": request["comment"]} for request in ballots]


@caught_by(serving.the_answers_served_first_are_the_records, "small-aftermath")
def other_answers_at_first(run):
    served(run, "answers")["answer"]["tally"]["spoiled"] += 1


@caught_by(serving.followers_verify_the_records_result)
def a_follower_that_never_ends(run):
    run.summary["close_to_verified_s"] = None


@caught_by(serving.followers_verify_the_records_result, "small-aftermath")
def a_follower_with_another_result(run):
    run.commands[-1]["verdict"]["result"]["inputs"] += 1


@caught_by(status.a_stalled_board_is_reported_with_the_nodes_to_blame, "small-extended")
@caught_by(status.a_wrong_clock_is_reported, "small-strict")
def nodes_that_are_always_ready(run):
    for each in run.statuses:
        each["ready"] = True


@caught_by(status.a_node_that_sees_no_blocks_is_not_ready, "small-extended")
def a_node_that_is_ready_and_stays_behind(run):
    for each in run.statuses:
        if each["node"] == 0:
            each.update(ready=True, height=1, phase="intake")


@caught_by(status.a_node_that_sees_no_blocks_is_not_ready)
def a_board_that_rests_while_a_ballot_waits(run):
    waiting = line(run, "receipt")
    waiting["done_ms"], run.cutoff_ms = waiting["sent_ms"] + 10_000, 60_000
    calm = status.statuses(run)[0] | {"ready": True, "phase": "intake"}
    run.statuses = [calm | dict.fromkeys(("asked_ms", "ms"), waiting["sent_ms"] + ms) for ms in (0, 9000)]


@caught_by(status.a_stalled_board_is_reported_with_the_nodes_to_blame, "small-extended")
def a_stall_that_names_nobody(run):
    for each in run.statuses:
        each["stalled"] = {"nodes": []}


@caught_by(status.no_status_says_what_is_false, "small-strict")
def an_inflated_turnout(run):
    run.statuses[0]["inputs"] = len(run.inputs) + 1


@caught_by(status.a_round_left_waiting_says_for_whom, "small-crashes")
def a_silent_wait(run):
    run.summary["outcome"] = "waiting"
    for each in run.statuses:
        each["waiting"] = each["stalled"] = None


@caught_by(mixing.an_honest_server_signs_one_shuffle_a_slot)
def an_honest_server_exposed(run):
    offer = next(offer for offer in run.record.accepted("shuffle") if offer.author not in run.lies)
    run.record.exposures.append(Exposure(offer.author, offer.task, "00" * 32))


@caught_by(mixing.two_offers_are_on_the_board_for_each_blame_of_that)
def blame_for_a_single_offer(run):
    offer = run.record.accepted("shuffle")[0]
    evidence = {"lie": "two-offers", "task": offer.task._asdict()}
    run.record.result["blamed"].append({"server": offer.author, "evidence": evidence})


@caught_by(secrecy.the_round_beside_has_other_secrets, "small-two-rounds")
def the_same_box_keys_twice(run):
    run.record.manifest["servers"] = json.loads(run.other_manifest)["servers"]


def a_second_shuffle_seen(run, server, after_ending_ms):
    ended_ms = min(event["ms"] for event in run.events if event.get("phase") == "published")
    for digest in ("aa" * 32, "bb" * 32):
        run.shuffles.append({"server": server, "batch": 0, "step": 0, "digest": digest, "accepted": False})
        run.events.append({"event": "offer", "node": 2, "ms": ended_ms + after_ending_ms, "digest": digest})


@caught_by(mixing.provable_lies_are_named, "small-crashes")
def an_equivocator_unnamed_though_seen_just_before_the_ending(run):
    run.lies[3] = {"equivocate": None}
    a_second_shuffle_seen(run, 3, -1)


@caught_by(mixing.an_honest_server_signs_one_shuffle_a_slot, "small-crashes")
def an_honest_servers_second_shuffle_after_the_ending(run):
    a_second_shuffle_seen(run, 3, 60_000)


def with_consents(run, change):
    first = run.record.remixes[0]
    run.record.remixes[0] = first._replace(consents=change(first.consents))


@caught_by(remixes.a_remix_has_a_majority_for_one_recorded_blob, "small-remix")
def a_forged_consent_to_a_remix(run):
    with_consents(run, lambda consents: [one._replace(is_signed=False) for one in consents[:2]] + consents[2:])


@caught_by(remixes.a_remix_has_a_majority_for_one_recorded_blob, "small-remix")
def a_consent_from_another_outage(run):
    with_consents(run, lambda consents: [consents[0]._replace(time_ms=0), *consents[1:]])


@caught_by(remixes.a_remix_has_a_majority_for_one_recorded_blob, "small-remix")
def a_remix_for_a_made_up_blob(run):
    with_consents(run, lambda consents: [one._replace(blob="00" * 32) for one in consents])


@caught_by(remixes.no_remix_comes_after_the_key_is_retired, "small-remix")
def a_remix_after_all_but_t_have_archived(run):
    position, nodes = run.record.remixes[0].position - 1, run.nodes
    run.record.archived += [run.record.deals[0]._replace(server=one, position=position) for one in range(nodes - run.tolerate)]


@caught_by(remixes.one_lost_disk_costs_two_waits_at_most, "small-remix")
def a_third_wait_for_a_remix(run):
    first = run.record.remixes[0]
    later = [one._replace(time_ms=one.time_ms + 2 * remixes.WAIT_MS) for one in first.consents]
    run.record.remixes.append(first._replace(consents=later))
    run.outages.remix_owed = True


@caught_by(remixes.a_remix_uses_no_slot_again, "small-remix")
def work_on_a_replaced_attempt(run):
    position, (consent, *_) = run.record.remixes[0]
    next(offer for offer in run.record.offers if offer.task.batch == consent.batch).position = position + 1


@caught_by(remixes.the_result_and_the_summary_tell_of_each_remix, "small-remix")
def a_remix_kept_quiet(run):
    del run.record.result["remixes"]


@caught_by(serving.every_node_serves_the_records_result, "small-remix")
def other_totals_before_the_remix(run):
    earlier = run.record.result | {"remixes": [], "tally": {}}
    run.served.append({"node": 0, "path": "result", "answer": earlier})


@caught_by(serving.signatures_beside_a_record_are_on_its_result, "small-remix")
def signatures_that_no_server_made(run):
    folder = run.scratch = tempfile.TemporaryDirectory()
    run.record.folder = shutil.copytree(run.record.folder, Path(folder.name) / "record")
    forged = [{"server": server, "signature": "00" * 64} for server in range(len(run.record.manifest["servers"]))]
    (run.record.folder / "index/signatures.json").write_text(json.dumps(forged))


@caught_by(serving.every_node_serves_the_same_record, "small-remix")
def a_record_that_lacks_a_blob_after_a_remix(run):
    paths = (path for path in run.record.folder.rglob("*") if path.is_file())
    files = {str(path.relative_to(run.record.folder.parent)): blake3(path.read_bytes()).hexdigest() for path in paths}
    last = run.record.accepted("output")[-1]
    del files[f"record/blobs/{last.blobs[0]}"]
    run.served.append({"node": 0, "path": "record.tar", "answer": files})


@caught_by(serving.no_node_keeps_the_public_waiting, "small-remix")
def no_answer_long_after_a_remix(run):
    run.served.append({"node": 0, "path": "record.tar", "answer": None, "asked_ms": 3_600_000, "ms": 3_720_000})


@caught_by(remixes.a_remix_has_a_majority_for_one_recorded_blob)
@caught_by(remixes.t_faults_never_bring_about_a_remix)
def a_remix_by_the_liars_alone(run):
    lost = run.record.accepted("shuffle")[0]
    consents = [Consent(server, lost.task.batch, lost.blobs[0], 0, True) for server in run.lies]
    run.record.remixes.append(Remix(lost.accepted_at + 1, consents))


# In `small-regions`, constituency 1 is short and is pooled with 0. All but 2 have local questions.


def regional(*checks):
    def register(function):
        DOCTORS.extend((function, check, "small-regions") for check in checks)
        return function

    return register


def track(run, name, *constituencies):
    return next(each for each in tracks(run) if each.key == (name, constituencies))


def said(run, name, *constituencies):
    found = (each for each in run.record.result["by_track"] if each["track"] == name)
    return next(each for each in found if each["constituencies"] == list(constituencies))


def a_share(run):
    return next(offer for offer in run.record.offers if offer.task.kind == "share")


@regional(regions.the_constituencies_are_the_workloads)
def a_border_moved(run):
    run.round["constituencies"][0]["members"] += 1


@regional(regions.the_tracks_of_a_column_share_no_input_and_leave_none_out)
def a_constituency_counted_alone_and_in_the_pool(run):
    run.record.result["by_track"].append(said(run, "answers", 0, 1) | {"constituencies": [0]})


@regional(regions.every_published_track_has_its_crowd)
@regional(regions.the_result_has_the_tracks_and_the_pool_that_the_seal_calls_for)
def a_short_constituency_left_alone(run):
    pool, alone = said(run, "answers", 0, 1), said(run, "answers", 2)
    pool["constituencies"], alone["constituencies"] = [1], [0, 2]


@regional(regions.the_result_has_the_tracks_and_the_pool_that_the_seal_calls_for)
def a_pool_with_the_smallest_constituency_in_place_of_the_largest(run):
    pool, alone = said(run, "answers", 0, 1), said(run, "answers", 3)
    pool["constituencies"], alone["constituencies"] = [0], [1, 3]


@regional(regions.the_result_tells_each_constituencys_turnout)
def a_shortfall_kept_quiet(run):
    run.record.result["constituencies"][1]["short"] = False


@regional(regions.nothing_is_decrypted_but_the_columns_of_a_track)
def a_share_that_opens_the_local_column_too(run):
    a_share(run).lengths[0] *= 2


@regional(regions.nothing_is_decrypted_but_the_columns_of_a_track, mixing.nothing_is_opened_early)
def a_share_for_a_track_that_was_aborted(run):
    share = a_share(run)
    share.task = share.task._replace(batch=max(tracks(run)[-1].sizes) + 1)


@regional(regions.a_short_constituencys_local_questions_have_no_count_and_no_outcome)
def a_count_of_a_short_constituency(run):
    said(run, "local", 1)["tally"] = said(run, "local", 0)["tally"]


@regional(regions.a_short_constituencys_local_questions_have_no_count_and_no_outcome)
@regional(outcomes.the_declared_outcomes_follow_from_the_ballots_and_the_rules)
def an_outcome_in_a_short_constituency(run):
    run.record.result["declarations"][-1]["constituency"] = 1


@regional(regions.only_inputs_whose_local_answers_are_mixed_have_a_local_batch)
def a_short_constituencys_answers_mixed(run):
    next(each for each in run.inputs if each.get("local_batch") is None)["local_batch"] = 0


@regional(outputs.outputs_are_the_multiset_behind_the_receipts, outputs.the_records_plaintexts_are_those_ballots)
@regional(outputs.the_tally_counts_those_ballots)
def a_ballot_counted_in_another_constituency(run):
    run.cast[2].append(run.cast[3].pop())


@regional(outputs.outputs_are_the_multiset_behind_the_receipts, outputs.the_records_plaintexts_are_those_ballots)
@regional(outputs.the_tally_counts_those_ballots)
def a_local_answer_changed(run):
    next(each for each in run.cast[0] if each.get("local", [[]])[0])["local"][0].pop()


@regional(outputs.the_tally_counts_those_ballots)
def a_sum_that_leaves_out_a_constituency(run):
    run.record.result["tally"] = said(run, "answers", 0, 1)["tally"]


@regional(outputs.batches_are_even_and_hold_no_dummies)
def an_input_in_another_constituencys_batch(run):
    own, other = track(run, "answers", 0, 1), track(run, "answers", 2)
    one, two = (next(each for each in run.inputs if each["batch"] in it.sizes) for it in (own, other))
    one["batch"], two["batch"] = two["batch"], one["batch"]


@regional(outputs.the_result_reports_each_batch_under_five_scenarios)
def the_largest_tracks_anonymity_given_for_the_round(run):
    run.record.result["anonymity"] = said(run, "answers", 0, 1)["anonymity"]


@regional(outputs.the_result_reports_each_batch_under_five_scenarios)
def a_constituencys_known_inputs_forgotten(run):
    said(run, "local", 3)["anonymity"][-1]["known_inputs"] = 0


@regional(mixing.nothing_is_opened_early)
def one_constituency_opened_while_another_is_mixed(run):
    """The local track's own shares still follow its last shuffle."""
    local, end = track(run, "local", 3), run.record.offers[-1].position
    for offer in run.record.offers:
        if offer.task.batch in local.sizes:
            offer.position += end
            offer.accepted_at = offer.accepted_at and offer.accepted_at + end


@regional(secrecy.the_answers_come_first)
def comments_decrypted_before_a_local_question(run):
    local, last = track(run, "local", 3), run.record.offers[-1].position
    next(offer for offer in run.record.accepted("output") if offer.task.batch in local.sizes).accepted_at = last + 1


@regional(secrecy.an_inputs_batch_in_one_track_says_nothing_of_that_in_another)
def one_assignment_for_common_and_local_answers(run):
    for each in run.inputs:
        each["local_batch"] = each["batch"] + min(track(run, "local", 0).sizes)


@regional(outcomes.the_declared_outcomes_follow_from_the_ballots_and_the_rules)
def a_motion_declared_the_other_way(run):
    motion = next(each for each in run.record.result["declarations"] if "votes" in each)
    motion["finding"] = "lost" if motion["finding"] == "carried" else "carried"


@regional(outcomes.the_declared_outcomes_follow_from_the_ballots_and_the_rules)
def a_winner_left_out(run):
    next(each for each in run.record.result["declarations"] if each.get("elected"))["elected"].pop()


@regional(outcomes.the_rules_are_the_workloads)
def a_rule_dropped(run):
    del run.record.manifest["form"]["questions"][0]["rule"]


@regional(embargo.no_block_dated_before_the_end_has_a_share_or_a_confirmation)
def a_share_a_millisecond_too_soon(run):
    a_share(run).time_ms = run.record.manifest["times"]["reveal_ms"] - 1


@regional(embargo.no_block_dated_before_the_end_has_a_share_or_a_confirmation)
def a_confirmation_during_the_embargo(run):
    run.record.confirmations.append(Statement(0, 0, run.record.cutoff_ms, bytes(32)))


@regional(embargo.no_block_that_ends_it_is_final_too_soon)
def a_block_from_the_future(run):
    end_ms = run.record.manifest["times"]["reveal_ms"]
    run.statuses[0]["height"] = next(it.height for it in map(fields, run.record.headers) if it.time_ms >= end_ms)


@regional(embargo.no_honest_server_begins_to_decrypt_too_soon)
def a_share_made_ahead(run):
    task = {"kind": "share", "batch": 0}
    run.events.append({"ms": embargo.reveal_ms(run) - 1, "node": 0, "event": "started", "task": task})


@regional(embargo.no_node_tells_a_result_too_soon)
def answers_served_during_the_embargo(run):
    served(run, "answers")["ms"] = embargo.reveal_ms(run) - 1


@regional(embargo.no_node_tells_a_result_too_soon)
def winners_named_during_the_embargo(run):
    run.statuses[0]["told"] = "winners"


@regional(embargo.the_mix_does_not_wait_for_it)
def a_mix_that_waited(run):
    run.round["reveal_s"], run.commands = 60, []
    run.record.accepted("shuffle")[0].time_ms = run.record.manifest["times"]["reveal_ms"]


@regional(embargo.comments_are_mixed_while_the_answers_wait)
def servers_that_idle_through_the_embargo(run):
    run.round["reveal_s"], run.commands, run.statuses[0]["phase"] = 60, [], "embargoed"
    for offer in run.record.offers:
        offer.time_ms = run.record.manifest["times"]["reveal_ms"]


@regional(embargo.the_embargo_held_something_back)
def an_embargo_that_ended_before_the_mix(run):
    run.statuses = [each | {"phase": "mixing"} for each in run.statuses]


@regional(answers.the_answers_record_is_of_the_same_board)
def answers_from_a_fork(run):
    run.answers.headers[-1] = bytes(92)


@regional(answers.the_answers_record_gives_the_same_answers)
def other_outcomes_in_the_answers_record(run):
    run.answers.result["declarations"].pop()


@regional(answers.the_answers_record_holds_no_comment_even_encrypted)
def whole_submissions_in_the_answers_record(run):
    run.answers.members_entries = [(ms, entry + bytes(32)) for ms, entry in run.answers.members_entries]


@regional(answers.the_answers_record_holds_no_comment_even_encrypted)
def comments_among_the_answers_blobs(run):
    run.answers.folder = run.record.folder


@regional(serving.followers_verify_the_records_result)
def no_record_of_the_answers(run):
    run.commands[-1]["code"] = 1


@caught_by(outcomes.the_declared_outcomes_follow_from_the_ballots_and_the_rules, "small-weights")
def count_a_weighted_motion_by_head(run):
    majorities = run.record.result["declarations"][0]["majorities"]
    majorities[0] = majorities[-1]


@caught_by(intake.only_electors_and_their_own_holders_count, "small-delegates")
def count_a_member_outside_the_electorate(run):
    outsider = next(request["member"] for request in run.requests.values() if request["do"] == "outsider")
    run.record.inputs[0] = run.record.inputs[0]._replace(member=outsider)


@caught_by(intake.only_electors_and_their_own_holders_count, "small-delegates")
def report_one_more_ballot_by_proxy(run):
    run.record.result["by_proxy"] = run.record.result.get("by_proxy", 0) + 1
