//! Members who fall silent together hold the seal, and abandoned pages do not (spec: Members who are missing).

use std::ops::Range;

use parmix_conformance::{Parties, Plan};
use parmix_core::{
    closing::timers::{LONGEST_CALM_MS, STEP_MS},
    disk::{Disk, Note},
    gossip::Gossip,
};
use parmix_crypto::MemberId;
use parmix_protocol::{
    Attendance::{self, Here, Left},
    Presence, Reason,
    chain::NodeId,
    presence::FRESH_MS,
};

use crate::net::{ALL, ALLOWANCE, C, CLOSE, G, HONEST, LIARS, Net, TOP};

/// What each missing member buys of this allowance.
const BOUGHT_MS: u64 = ALLOWANCE / 20;
/// From the end of a long outage to the seal.
const AFTERWARDS_MS: u64 = LONGEST_CALM_MS + G / 2 + STEP_MS + 1500;

/// A healthy round, two seconds before the close.
fn net() -> Net {
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(200) });
    net.run_until(CLOSE - 2000, &ALL);
    net
}

fn presence(net: &Net, member: u32, at_ms: u64, attendance: Attendance) -> Presence {
    let (round, halves) = (net.play.round(), [(0, Parties::member_key(MemberId(member)))]);
    let bytes = Presence::sign(round.id(), MemberId(member), &halves, at_ms, attendance);
    Presence::parse(round, bytes).unwrap()
}

fn give(net: &Net, server: u16, presence: &Presence) -> Result<bool, Reason> {
    let node = net.node(server);
    node.core.attend(presence, node.now(net.now_ms))
}

/// Each of `members` tells one of `servers`, and that relays it.
fn tell(net: &mut Net, members: Range<u32>, attendance: Attendance, servers: &[u16]) {
    for (member, &server) in members.zip(servers.iter().cycle()) {
        assert_eq!(give(net, server, &presence(net, member, net.now_ms, attendance)), Ok(true));
    }
    net.run_until(net.now_ms + 150, &ALL);
}

fn missing(net: &Net, server: u16) -> Option<u32> {
    let node = net.node(server);
    node.core.health(true, node.now(net.now_ms)).missing_members.map(|missing| missing.members)
}

fn seals_at_once(mut net: Net) -> bool {
    net.run_until(C - 50, &ALL);
    net.lead_until(C + 200, &ALL);
    net.is_sealed()
}

#[test]
fn a_hall_that_falls_silent_holds_the_seal_until_the_last_moment_whatever_liars_sign() {
    let mut net = net();
    tell(&mut net, 0..30, Here, &HONEST[..6]);
    while net.now_ms < TOP - 1000 {
        net.lead_until(net.now_ms + 1000, &HONEST);
        assert!(net.now_ms < net.cutoff_on_board() || !net.liars_can_seal());
    }
    assert_eq!((net.is_sealed(), missing(&net, 0)), (false, Some(27)));
    net.lead_until(TOP + 200, &HONEST);
    assert!(net.is_sealed() && net.cutoff_on_board() == TOP);
}

/// A third of the hall has gone home meanwhile.
#[test]
fn the_seal_follows_once_most_of_the_hall_is_back() {
    let mut net = net();
    tell(&mut net, 0..30, Here, &ALL[..9]);
    net.lead_until(C + 20_000, &ALL);
    for member in 0..20 {
        net.node(member as u16 % 9).admit(&net.ballot(member, 0), net.now_ms);
    }
    let back_ms = net.now_ms;
    net.lead_until(TOP, &ALL);
    assert!(net.is_sealed() && net.now_ms < back_ms + AFTERWARDS_MS, "{}", net.now_ms - back_ms);
    assert!((0..20).all(|member| net.is_input(&net.ballot(member, 0))));
}

/// Those who cast during the outage had no presence, and are many more than the group.
#[test]
fn the_seal_still_waits_for_the_rest_of_a_group_if_part_of_it_is_back_among_many_others() {
    // One of those who stay away is put down to abandonment for each 16 who are back.
    for (back, still_missing) in [(20, 60 - 20 - 1 - 3), (35, 60 - 35 - 2 - 3)] {
        let mut net = net();
        tell(&mut net, 0..60, Here, &ALL[..9]);
        net.lead_until(C + 15_000, &ALL);
        for member in (0..back).chain(100..200) {
            net.node(member as u16 % 9).admit(&net.ballot(member, 0), net.now_ms);
        }
        net.lead_until(C + 45_000, &ALL);
        assert_eq!(missing(&net, 0), Some(still_missing));
        net.lead_until(TOP - 1000, &ALL);
        assert!(!net.is_sealed());
    }
}

#[test]
fn three_members_hold_nothing_and_each_further_one_a_bounded_time() {
    let mut net_of_three = net();
    tell(&mut net_of_three, 0..3, Here, &ALL[..9]);
    assert!(seals_at_once(net_of_three));

    let mut net = net();
    tell(&mut net, 0..5, Here, &ALL[..9]);
    net.lead_until(TOP, &ALL);
    let bought_ms = C + 2 * BOUGHT_MS;
    assert!(net.is_sealed() && (bought_ms..bought_ms + AFTERWARDS_MS).contains(&net.now_ms));
}

#[test]
fn pages_that_are_abandoned_among_others_that_finish_hold_nothing() {
    // All are heard for the last time at one moment, and nobody afterwards.
    let mut net = net();
    tell(&mut net, 0..200, Here, &ALL[..9]);
    tell(&mut net, 12..200, Left, &ALL[..9]);
    assert!(seals_at_once(net));
}

#[test]
fn a_hall_that_is_cut_off_holds_the_seal_though_many_more_get_through_from_elsewhere() {
    let mut net = net();
    tell(&mut net, 0..15, Here, &ALL[..9]);
    net.run_until(CLOSE, &ALL);
    tell(&mut net, 100..200, Left, &ALL[..9]);
    assert!(!seals_at_once(net));
}

/// A healthy round, this long before the close.
fn net_before(close_in_ms: u64, members: u32) -> Net {
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(members) });
    net.now_ms = CLOSE - close_in_ms;
    ALL.into_iter().for_each(|node| net.restart(node));
    net
}

/// Five are missing, which buys a quarter of the allowance.
#[test]
fn a_group_that_has_had_its_time_holds_nothing_if_sixteen_times_as_many_have_voted_since() {
    for (voters, is_sealed) in [(80, true), (79, false)] {
        let mut net = net_before(45_000, 200);
        tell(&mut net, 0..8, Here, &ALL[..9]);
        net.run_until(CLOSE - 22_000, &ALL);
        for member in 100..100 + voters {
            net.node(member as u16 % 9).admit(&net.ballot(member, 0), net.now_ms);
        }
        net.lead_until(C + 200, &ALL);
        assert_eq!(net.is_sealed(), is_sealed, "{voters} voters");
    }
}

/// A third of the pages renew at liars, which stop relaying. All leave at the close, and tell honest servers so.
#[test]
fn liars_who_stop_relaying_for_their_pages_do_not_delay_the_seal() {
    let mut net = net_before(20_000, 200);
    tell(&mut net, 0..90, Here, &ALL[..9]);
    for before_ms in [13_000, 8000, 3000] {
        net.run_until(CLOSE - before_ms, &ALL);
        tell(&mut net, 30..90, Here, &HONEST[..6]);
    }
    net.run_until(CLOSE, &ALL);
    tell(&mut net, 0..90, Left, &HONEST[..6]);
    assert!(seals_at_once(net));
}

/// Eight in a hall fall silent while eight at home get through. Five are back late in the period, and three need longer.
#[test]
fn a_hall_that_is_partly_back_just_before_the_cutoff_gets_a_calm_though_others_got_through() {
    let mut net = net_before(27_000, 200);
    tell(&mut net, 0..16, Here, &ALL[..9]);
    for before_ms in [20_000, 15_000, 10_000, 5000] {
        net.run_until(CLOSE - before_ms, &ALL);
        tell(&mut net, 8..16, Here, &ALL[..9]);
    }
    net.run_until(CLOSE, &ALL);
    tell(&mut net, 8..16, Left, &ALL[..9]);
    let cast_at = |net: &mut Net, at_ms, members: Range<u32>| {
        net.lead_until(at_ms, &ALL);
        for member in members {
            net.node(member as u16).admit(&net.ballot(member, 0), net.now_ms);
        }
    };
    cast_at(&mut net, CLOSE + 2 * G / 5, 0..5);
    cast_at(&mut net, C + 15_000, 5..7);
    net.lead_until(TOP, &ALL);
    assert!((0..7).all(|member| net.is_input(&net.ballot(member, 0))));
    // The last of them has gone home.
    assert!(net.is_sealed() && net.now_ms < C + 3000 + AFTERWARDS_MS, "{}", net.now_ms - C);
}

/// Whoever cast in the outage had no presence, and may still be waiting to connect again.
#[test]
fn an_outage_of_most_members_that_ends_at_the_close_is_followed_by_a_calm() {
    // The others get through at under half the earlier rate, or only to liars.
    for (finished_before, others, servers) in [(40, 30, &HONEST[..6]), (0, 100, &LIARS[..])] {
        let mut net = net_before(20_000, 200);
        tell(&mut net, 0..20, Here, &HONEST[..6]);
        tell(&mut net, 20..20 + finished_before, Left, &HONEST[..6]);
        net.run_until(CLOSE - 19_000, &ALL);
        tell(&mut net, 0..20, Here, &HONEST[..6]);
        net.run_until(CLOSE - 12_000, &ALL);
        tell(&mut net, 100..100 + others, Left, servers);
        net.run_until(CLOSE, &ALL);
        tell(&mut net, 0..20, Left, &HONEST[..6]);
        net.run_until(C + 100, &HONEST);
        assert!(!net.liars_can_seal(), "{others} others");
    }
}

/// A meeting's pages renew in step. Most of the hall votes after that, and then the network fails.
#[test]
fn those_who_get_through_before_a_group_is_due_do_not_hide_its_silence() {
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(200) });
    net.run_until(CLOSE - 2800, &ALL);
    tell(&mut net, 0..50, Here, &ALL[..9]);
    net.run_until(CLOSE - 500, &ALL);
    tell(&mut net, 10..50, Left, &ALL[..9]);
    assert!(!seals_at_once(net));
}

/// Ten members come in each second, and each stays for four. From 30 s before the close only some get through.
#[test]
fn an_outage_of_some_members_is_seen_though_the_rest_keep_coming_and_abandoned_pages_are_not_one() {
    for (cut_of_ten, abandoned_of_ten, is_sealed) in [(7, 0, false), (3, 0, false), (0, 2, true)] {
        let mut net = net_before(45_000, 450);
        for moment in 0..490_u32 {
            let leaver = moment.checked_sub(40).filter(|member| member % 10 >= abandoned_of_ten);
            let comer = Some(moment).filter(|_| moment < 450);
            for (member, attendance) in [(comer, Here), (leaver, Left)] {
                let is_cut = |member: &u32| moment >= 150 && member % 10 < cut_of_ten;
                if let Some(member) = member.filter(|member| !is_cut(member)) {
                    let said = presence(&net, member, net.now_ms, attendance);
                    assert_eq!(give(&net, (member % 9) as u16, &said), Ok(true));
                }
            }
            net.run_until(net.now_ms + 100, &ALL);
        }
        net.lead_until(
            C + if is_sealed {
                200
            } else if cut_of_ten > 5 {
                40_000
            } else {
                5000
            },
            &ALL,
        );
        assert_eq!(net.is_sealed(), is_sealed, "{cut_of_ten} in ten cut off");
    }
}

/// Ten members come in each second, and each stays for four. Three in ten are cut off for good. Later all the others'
/// open pages fall silent for a while, with or without a restart of every server.
#[test]
fn a_second_outage_does_not_explain_the_silence_of_those_whom_the_first_cut_off() {
    for restarts in [false, true] {
        let mut net = net_before(45_000, 700);
        for moment in 0..340_u32 {
            let is_cut = |member: &u32| moment >= 100 && member % 10 < 3;
            for (member, attendance) in [(Some(moment), Here), (moment.checked_sub(40), Left)] {
                if let Some(member) = member.filter(|member| !is_cut(member)) {
                    let said = presence(&net, member, net.now_ms, attendance);
                    assert_eq!(give(&net, (member % 9) as u16, &said), Ok(true));
                }
            }
            net.run_until(net.now_ms + 100, &ALL);
        }
        tell(&mut net, 400..700, Here, &ALL[..9]);
        for node in ALL.into_iter().filter(|_| restarts) {
            let disk = net.disks[usize::from(node)].clone();
            net.node(node).core.save_presence().save(disk.as_ref()).unwrap();
            net.restart(node);
        }
        net.run_until(CLOSE, &ALL);
        for member in (300..340).filter(|member| member % 10 >= 3).chain(400..700) {
            let left = presence(&net, member, net.now_ms, Left);
            assert_eq!(give(&net, (member % 9) as u16, &left), Ok(true));
        }
        net.run_until(C + 1000, &ALL);
        assert!(missing(&net, 0).is_some(), "restarts: {restarts}");
    }
}

#[test]
fn members_who_reach_only_liars_do_not_hide_an_outage() {
    let mut net = net();
    tell(&mut net, 0..15, Here, &HONEST[..6]);
    net.run_until(CLOSE, &ALL);
    tell(&mut net, 100..200, Left, &LIARS);
    net.run_until(C + 100, &HONEST);
    assert!(!net.liars_can_seal());
}

#[test]
fn a_restart_of_every_server_does_not_hide_an_outage_and_the_seal_leaves_nobody_on_the_disk() {
    let mut net = net();
    tell(&mut net, 0..30, Here, &ALL[..9]);
    let save = |net: &Net, node: u16| {
        net.node(node).core.save_presence().save(net.disks[usize::from(node)].as_ref()).unwrap();
    };
    for node in ALL {
        save(&net, node);
        net.restart(node);
    }
    net.lead_until(TOP - 1000, &ALL);
    assert!(!net.is_sealed());
    net.lead_until(TOP + 200, &ALL);
    save(&net, 0);
    assert_eq!(net.disks[0].note(Note::Presence).unwrap(), [0; 4][..]);
}

#[test]
fn servers_that_were_down_when_members_left_are_told_so() {
    let mut net = net_before(45_000, 200);
    for (members, down) in [(0..6, [5, 6]), (6..12, [7, 8])] {
        tell(&mut net, members.clone(), Here, &ALL[..4]);
        for node in down {
            let saved = net.node(node).core.save_presence();
            saved.save(net.disks[usize::from(node)].as_ref()).unwrap();
        }
        tell(&mut net, members, Left, &ALL[..4]);
        down.into_iter().for_each(|node| net.restart(node));
    }
    assert!(seals_at_once(net));
}

#[test]
fn members_whose_codes_the_desk_has_replaced_are_not_missed() {
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, reissues: 6, ..Plan::nine(200) });
    tell(&mut net, 0..6, Here, &ALL[..9]);
    for member in 0..6 {
        net.post(net.play.parties.issue(member, 0, 0));
    }
    assert!(seals_at_once(net));
}

#[test]
fn a_server_that_has_forgotten_who_was_present_believes_four_others_and_not_three() {
    for (claimants, members) in [(1..5, Some(30)), (6..9, None)] {
        let net = net();
        claimants.for_each(|server| net.deliver(server, 0, Gossip::Missing(30)));
        assert_eq!(missing(&net, 0), members);
    }
    let mut net = net();
    tell(&mut net, 0..30, Here, &ALL[..9]);
    net.disks[0].write_note(Note::Presence, b"damaged").unwrap();
    net.restart(0);
    net.run_until(C + 100, &HONEST);
    assert!(!net.liars_can_seal());
}

#[test]
fn a_stranger_feigns_no_outage_with_forgeries_or_with_presences_that_it_has_kept() {
    let net = net();
    let round = net.play.round().clone();
    for member in 0..30 {
        let mut bytes = presence(&net, 199, net.now_ms, Here).bytes().to_vec();
        bytes[..4].copy_from_slice(&u32::to_le_bytes(member));
        let forged = Presence::parse(&round, bytes.clone().into()).unwrap();
        assert_eq!(give(&net, 0, &forged), Err(Reason::BadSignature));
        assert!(!net.node(1).hear(NodeId(6), Gossip::Presences(bytes), net.now_ms));

        let stale = presence(&net, member, net.now_ms - FRESH_MS - 1, Here);
        let [earlier, left] = [(1000, Here), (0, Left)]
            .map(|(ago, it)| presence(&net, 100 + member, net.now_ms - ago, it));
        for server in 0..9 {
            let news = [&stale, &left, &earlier].map(|presence| give(&net, server, presence));
            assert_eq!(news, [Ok(false), Ok(true), Ok(false)]);
        }
    }
    assert!(seals_at_once(net));
}
