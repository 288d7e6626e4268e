//! A node signs a successor from its folder alone, and that signature stops its old board.

use parmix_core::register::{RegisterCore, RegisterSetup};
use parmix_protocol::{
    GiveUp, SignedChange,
    chain::{self, Block},
    register::{Endorsement, Lineage, RegisterFile, RegisterState, Role, Veto},
};

use super::*;
use crate::host::backing::Backing;

/// Five bodies that have approved one register.
struct Line {
    bodies: Bodies,
    sent: Sent,
    first: Arc<Register>,
    lineage: Lineage,
}

impl Line {
    fn new() -> Self {
        let bodies = Bodies::new();
        let sent = bodies.propose();
        (0..5).for_each(|node| _ = bodies.approve(&sent, node));
        let first = Arc::new(bodies.folders[0].register(sent.register_id()).read().unwrap());
        Self { lineage: Lineage::new(&first), bodies, sent, first }
    }

    fn revocation(&self, member: u32) -> SignedChange {
        let mut change =
            SignedChange::parse(&self.bodies.template.revoke(member, 0, 0)).unwrap().body;
        change.stamp = Some(parmix_protocol::Stamp { stage: 0, request: [member as u8; 16] });
        change.sign(self.first.id().as_round(), &Parties::issuer_key(0))
    }

    /// Sends every node a successor that the issuer has signed.
    fn propose(&mut self, list: &[u8]) -> Arc<Register> {
        let Bodies { federation, organiser, template, now_ms, folders, .. } = &self.bodies;
        let (keys, previous) =
            (self.bodies.new_keys(), Some(self.lineage.next(self.first.id(), list)));
        let file =
            RegisterFile { nonce: keys.nonce(federation), previous, ..self.first.file().clone() };
        let successor = Arc::new(Register::new(file).unwrap());
        let (id, document) = (successor.id(), Document::Register(successor.clone()));
        let terms = SignedTerms::of(federation, keys, &document, organiser);
        let roll = template.roll.to_bytes().unwrap();
        self.lineage.insert(&successor).unwrap();
        self.lineage
            .endorse(id, Endorsement::sign(Role::Issuer, id, &Parties::issuer_key(0)))
            .unwrap();
        for folder in folders {
            let send = |list| {
                folder.take_proposal(
                    &terms,
                    &document.to_bytes(),
                    &[&roll[..], list].concat()[..],
                    *now_ms,
                )
            };
            assert!(list.is_empty() || send(&list[1..]).is_err(), "it takes another list");
            send(list).unwrap();
            folder.take_lineage(&self.first, &self.lineage.to_bytes()).unwrap();
        }
        successor
    }

    /// The same, and every node has said that it will run it.
    fn ripe(&mut self, list: &[u8]) -> Arc<Register> {
        let successor = self.propose(list);
        for folder in &self.bodies.folders {
            let signed = Endorsement::sign(
                Role::Successor,
                successor.id(),
                &folder.membership().unwrap().key,
            );
            self.lineage.endorse(successor.id(), signed).unwrap();
        }
        successor
    }

    fn standing(&self, folder: &Folder) -> LineStanding {
        let key = folder.identity().unwrap().key;
        LineWatch::new(folder.register(self.first.id()), self.first.clone(), key)
            .standing()
            .unwrap()
    }

    fn veto(&self, successor: &Register, list: &[u8]) -> Veto {
        let folder = &self.bodies.folders[0];
        let Err(FolderError::Veto(veto)) = folder.hand_over(&self.lineage, successor.id(), list)
        else {
            unreachable!("the node has signed")
        };
        assert!(!self.standing(folder).is_stopped, "a refusal has stopped the node");
        veto
    }

    /// The first register's state after one section with these changes.
    fn state_with(&self, changes: &[&SignedChange]) -> RegisterState {
        let mut state = RegisterState::new(self.first.clone());
        let entries = changes.iter().map(|change| change.to_entry()).collect();
        state.apply(&Block::new(1, state.tip(), self.first.file().begin_by_ms, entries)).unwrap();
        state
    }

    /// Whether a node's board, which has no final block yet, may vote for a first one with this change.
    fn may_back(&self, folder: &Folder, change: &SignedChange) -> bool {
        let (register, membership) =
            (folder.register(self.first.id()), folder.membership().unwrap());
        let (state, key) = (RegisterState::new(self.first.clone()), membership.key.clone());
        let section = Block::new(1, state.tip(), 0, vec![change.to_entry()]);
        let line = LineWatch::new(register.clone(), self.first.clone(), key.public()).into();
        let setup = RegisterSetup { state, height: 0, me: membership.me, key };
        let core =
            RegisterCore::start(setup, Box::new(|_| unreachable!("no round begins"))).unwrap();
        let exchange = Exchange::new(folder.clone(), membership, Clock::new().into()).into();
        let log = register.open_known().unwrap().into();
        let backing = Backing { folder: folder.clone(), exchange, line, log };
        backing.may_back(&core, 1, &chain::join([(self.first.id().0, &section)])).unwrap()
    }

    fn log(&self) -> KnownLog {
        self.bodies.folders[0].register(self.first.id()).open_known().unwrap()
    }
}

#[test]
fn nodes_that_stay_stop_the_old_board_only_once_a_quorum_has_approved_the_new_one() {
    let mut line = Line::new();
    let revocation = line.revocation(1);
    let successor = line.propose(&revocation.to_entry());
    let (folders, id) = (&line.bodies.folders, successor.id());
    assert!(matches!(line.veto(&successor, &revocation.to_entry()), Veto::NotReady(_)));
    let go_round = || {
        let mut shared = line.lineage.clone();
        for folder in folders.iter().cycle().take(15) {
            folder.take_lineage(&successor, &shared.to_bytes()).unwrap();
            let seen = folder.lineage(&successor).unwrap();
            folder.sign_approved(&seen, &successor, &folder.membership().unwrap().key).unwrap();
            shared.merge(&folder.lineage(&successor).unwrap()).unwrap();
        }
    };
    folders[..3].iter().for_each(|folder| folder.approve(id.0, line.bodies.now_ms).unwrap());
    go_round();
    assert!(folders.iter().all(|folder| !line.standing(folder).is_stopped));
    assert!(folders[0].register(id).awaits_succession() && folders[0].register(id).open().is_err());

    folders[WITNESS].approve(id.0, line.bodies.now_ms).unwrap();
    go_round();
    assert!(folders.iter().all(|folder| line.standing(folder).successor == Some(id)));
    assert!(folders.iter().all(|folder| line.standing(folder).is_stopped));
    let state = folders[0].register(id).open().unwrap().first_state;
    assert_eq!(Vec::from_iter(state.changes().cloned()), [revocation.to_entry()]);

    fs::write(folders[0].register(id).path().join("changes.bin"), b"").unwrap();
    assert!(folders[0].register(id).open().is_err());
    assert_eq!(folders[0].register(id).state(), RoundState::Fetching);
}

#[test]
fn a_vote_for_a_revocation_binds_a_node_until_another_block_is_final_in_its_place() {
    let mut line = Line::new();
    let (made, backed) = (line.revocation(1), line.revocation(2));
    line.log().settle(1, &line.state_with(&[&made]), Vec::new()).unwrap();
    line.log().back(3, vec![backed]).unwrap();
    let (empty, list) = (line.ripe(&[]), made.to_entry());
    assert_eq!(line.veto(&empty, &[]), Veto::Omits { count: 2 });
    let successor = line.ripe(&list);
    line.log().settle(2, &line.state_with(&[&made]), Vec::new()).unwrap();
    assert_eq!(line.veto(&successor, &list), Veto::Omits { count: 1 });

    line.log().settle(3, &line.state_with(&[&made]), Vec::new()).unwrap();
    line.bodies.folders[0].hand_over(&line.lineage, successor.id(), &list).unwrap();
    assert!(line.standing(&line.bodies.folders[0]).is_stopped);
}

#[test]
fn a_node_either_votes_for_a_revocation_or_signs_a_list_without_it() {
    let mut line = Line::new();
    let (successor, revocation) = (line.ripe(&[]), line.revocation(1));
    let (line, folders) = (&line, &line.bodies.folders);
    let sign = |folder: &Folder| folder.hand_over(&line.lineage, successor.id(), &[]).is_ok();
    assert!(line.may_back(&folders[0], &revocation) && !sign(&folders[0]));
    assert!(sign(&folders[1]) && !line.may_back(&folders[1], &revocation));
    for folder in &folders[2..] {
        std::thread::scope(|scope| {
            let signing = scope.spawn(|| sign(folder));
            assert_ne!(line.may_back(folder, &revocation), signing.join().unwrap());
        });
    }
}

#[test]
fn a_log_that_is_cut_anywhere_is_made_whole_by_the_boards_replay() {
    let line = Line::new();
    let (one, two) = (line.revocation(1), line.revocation(2));
    let register = line.bodies.folders[0].register(line.first.id());
    let states = [line.state_with(&[&one]), line.state_with(&[&one, &two])];
    let replay = || {
        let mut log = line.log();
        (1..)
            .zip(&states)
            .for_each(|(height, state)| log.settle(height, state, Vec::new()).unwrap());
        register.knowledge().unwrap().changes
    };
    assert_eq!(replay(), [one.clone(), two.clone()]);
    let (path, whole) =
        (register.path().join("known"), fs::read(register.path().join("known")).unwrap());
    for length in (0..=whole.len()).step_by(7) {
        fs::write(&path, &whole[..length]).unwrap();
        assert_eq!(replay(), [one.clone(), two.clone()]);
    }
}

#[test]
fn a_damaged_log_signs_nothing_and_loses_no_later_change() {
    let line = Line::new();
    let (one, two) = (line.revocation(1), line.revocation(2));
    let register = line.bodies.folders[0].register(line.first.id());
    let path = register.path().join("known");
    line.log().settle(1, &line.state_with(&[&one]), Vec::new()).unwrap();
    let first_len = fs::read(&path).unwrap().len();
    line.log().back(3, vec![two.clone()]).unwrap();
    let whole = fs::read(&path).unwrap();
    for place in (0..first_len).step_by(3) {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        fs::write(&path, &damaged).unwrap();
        assert!(matches!(register.knowledge(), Err(FolderError::Unread(_))), "{place}");
        line.log().settle(1, &line.state_with(&[&one]), Vec::new()).unwrap();
        let known = register.knowledge().unwrap();
        assert_eq!((known.changes, known.backed), (vec![one.clone()], vec![two.clone()]));
        assert_eq!(fs::read(path.with_extension("damaged")).unwrap(), damaged);
    }
}

#[test]
fn a_log_that_has_lost_any_unsynced_sector_is_only_torn() {
    let line = Line::new();
    let (register, state) =
        (line.bodies.folders[0].register(line.first.id()), line.state_with(&[]));
    for height in 1..40 {
        let unfinished = vec![line.sent.id(); height as usize % 2];
        line.log().settle(height, &state, unfinished).unwrap();
    }
    let path = register.path().join("known");
    let whole = fs::read(&path).unwrap();
    assert!(whole.len() > 4 * 512);
    for sector in 1..whole.len().div_ceil(512) {
        let mut torn = whole.clone();
        torn.chunks_mut(512).nth(sector).unwrap().fill(0);
        fs::write(&path, torn).unwrap();
        assert!(register.knowledge().is_ok(), "sector {sector}");
    }
}

#[test]
fn an_unfinished_round_holds_a_node_back_until_it_is_given_up() {
    let mut line = Line::new();
    let (successor, round) = (line.ripe(&[]), line.bodies.folders[0].round(line.sent.id()));
    line.log().settle(1, &line.state_with(&[]), vec![round.id()]).unwrap();
    assert_eq!(line.veto(&successor, &[]), Veto::Unfinished(round.id()));
    let notice = |time_ms| GiveUp { reason: String::new(), time_ms };
    round.follow_notices(|| Some(notice(unix_ms() - 2 * DAY_MS))).unwrap();
    assert_eq!(line.veto(&successor, &[]), Veto::Unfinished(round.id()));
    round.follow_notices(|| Some(notice(unix_ms()))).unwrap();
    line.bodies.folders[0].hand_over(&line.lineage, successor.id(), &[]).unwrap();
}

#[test]
fn a_round_whose_notices_have_lapsed_holds_a_node_back_again() {
    let mut line = Line::new();
    let (successor, round) = (line.ripe(&[]), line.bodies.folders[0].round(line.sent.id()));
    line.log().settle(1, &line.state_with(&[]), vec![round.id()]).unwrap();
    let notice = GiveUp { reason: String::new(), time_ms: unix_ms() };
    for has_restarted in [false, true] {
        round.follow_notices(|| Some(notice.clone())).unwrap();
        match has_restarted {
            true => line.bodies.folders[0].forget_notices().unwrap(),
            false => round.follow_notices(|| None).unwrap(),
        }
        assert_eq!(line.veto(&successor, &[]), Veto::Unfinished(round.id()));
    }
}

#[test]
fn a_restored_identity_signs_with_no_register_and_no_board() {
    let mut line = Line::new();
    let (successor, restored) = (line.ripe(&[]), line.bodies.restored_as("bare", None));
    let signed = restored.hand_over(&line.lineage, successor.id(), &[]).unwrap();
    assert!(signed.has_signed(successor.id(), Role::Predecessor, restored.identity().unwrap().key));
    assert!(line.standing(&restored).is_stopped);
}

#[test]
fn a_restored_node_asks_a_quorum_and_stops_if_any_of_them_has_signed() {
    let mut line = Line::new();
    let successor = line.ripe(&[]);
    let Line { bodies, first, lineage, sent } = &line;
    let signed = bodies.folders[1].hand_over(lineage, successor.id(), &[]).unwrap();
    bodies.folders[2].take_lineage(first, &signed.to_bytes()).unwrap();
    assert!(!line.standing(&bodies.folders[2]).is_stopped);

    let restored = bodies.restored_as("restored", Some(sent.id()));
    bodies.deliver(sent, &restored).unwrap();
    restored.register(first.id()).note_lost_journal().unwrap();
    assert!(line.standing(&restored).may_have_forgotten && !line.standing(&restored).is_stopped);
    assert!(!line.may_back(&restored, &line.revocation(1)), "it has asked nobody");
    let asker =
        Exchange::new(restored.clone(), restored.membership().unwrap(), Clock::new().into());
    for peer in [3, 4, 1] {
        assert!(!asker.has_heard_of_line(first));
        let (key, exchange) =
            (bodies.federation.nodes[peer].key, bodies.exchange_at(peer, bodies.now_ms));
        assert!(exchange.lineage_for(first.id(), bodies.organiser.public(), NONCE).is_none());
        let answer =
            exchange.lineage_for(first.id(), asker.membership.key.public(), NONCE).unwrap();
        assert!(asker.read_lineage(first, key, Digest::default(), &answer).is_err());
        asker.read_lineage(first, key, NONCE, &answer).unwrap();
    }
    assert!(asker.has_heard_of_line(first) && line.standing(&restored).is_stopped);
}

#[test]
fn a_node_whose_lineage_is_damaged_counts_as_restored() {
    let mut line = Line::new();
    let successor = line.ripe(&[]);
    let folder = &line.bodies.folders[0];
    let signed = folder.hand_over(&line.lineage, successor.id(), &[]).unwrap();
    fs::write(folder.path().join(format!("lines/{}.json", line.first.id())), b"[{").unwrap();
    assert!(line.standing(folder).may_have_forgotten);
    folder.take_lineage(&line.first, &signed.to_bytes()).unwrap();
    assert!(line.standing(folder).is_stopped);
}
