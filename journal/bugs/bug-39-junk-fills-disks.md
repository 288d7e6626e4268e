# Bug 39: liars filled honest disks with junk

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the mix found that two or three liars could make honest servers store 2.4 times the record, which at full size is more than `preflight` asked for.
They offer junk for every shuffle, serve it without its proof, and accuse each other. Nobody can judge such an offer, so nobody is blamed.

**Cause.** Every accused offer's check stayed open, so every honest server fetched the junk and its input.

**Fix.** Of the shuffles that the mix no longer needs, only each accuser's oldest open accusation of each author is checked (`suspect_shuffles` in `core/scheduler/duty.rs`). The reviewer's trial checked one for each author,
by the order of the tasks. Liars could then have hidden a provable lie behind junk, or changed the choice with each new accusation.

The other accused shuffles get the spot checks that any beaten one gets, of which a server now has one open for each author. The first version left them out of both, so an accomplice's accusation could have spared a false shuffle its check.
`an_offer_that_the_round_waits_for_is_checked_before_older_ones_that_are_beaten` caught that, and is unchanged.
`an_accomplices_accusations_spare_no_beaten_shuffle_its_spot_check` and `of_one_authors_beaten_shuffles_one_at_a_time_is_fetched_for_a_spot_check` pin both rules.
A liar who withholds the shuffle that is chosen spares its other beaten ones their spot checks. It could as well withhold those too, and no beaten shuffle is ever used.

Junk that is offered while its task is due is still fetched. So `preflight` asks for the shuffles once more. It also adds up what all approved rounds still need, and deducts what they hold.

**Test.** `three_liars_cannot_make_an_honest_server_store_twice_the_record` in simulation, where the fullest disk now has 1.8 times the record, and `tests/cases/operators/bug_39_preflight_asks_for_the_disk_of_all_rounds.py`.

**Cost.** `preflight` asks for about 5 GB more at full size. A liar's true accusation goes unchecked while its earlier one of the same author cannot be judged.
