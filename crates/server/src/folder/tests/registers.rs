//! What a node's folder does for a register's board.

use parmix_protocol::{
    federation::BadProposal,
    register::{Act, RegisterFile, SignedAct},
};

use super::*;

#[test]
fn a_register_must_have_the_federations_nodes_and_organiser() {
    let bodies = Bodies::new();
    let changes: [fn(&mut RegisterFile); 4] = [
        |it| it.servers[3].key = SigningKey::from_seed(&[7; 32]).public(),
        |it| it.organiser = SigningKey::from_seed(&[7; 32]).public(),
        |it| it.tolerate = 0,
        |it| it.nonce = Digest::default(),
    ];
    for change in changes {
        let mut sent = bodies.propose();
        let mut file = Register::parse(&sent.register.to_bytes()).unwrap().file().clone();
        change(&mut file);
        sent.register = Document::Register(Register::new(file).unwrap().into());
        let keys = sent.founding.terms.keys;
        sent.founding =
            SignedTerms::of(&bodies.federation, keys, &sent.register, &bodies.organiser);
        let outcome = bodies.deliver(&sent, &bodies.folders[0]);
        assert!(matches!(outcome, Err(FolderError::Proposal(BadProposal::OtherManifest))));
    }
}

#[test]
fn one_approval_starts_the_register_and_posts_a_correction_after_rounds_that_never_arrived() {
    let bodies = Bodies::new();
    let first = bodies.propose();
    let second = bodies.propose_with(bodies.new_keys(), Some(&first), |_| ());
    let register = bodies.deliver(&second, &bodies.folders[0]).unwrap().register().unwrap();
    assert!(register.open().is_err() && register.acts_to_post().unwrap().is_empty());
    let round = bodies.approve(&second, 0);
    assert!(register.open().is_ok() && register.has_journal().unwrap());
    // What a crash just after the round's mark leaves.
    fs::remove_dir_all(register.acts_dir()).unwrap();
    bodies.folders[0].tidy(bodies.now_ms).unwrap();
    let mut acts = Vec::new();
    for entry in register.acts_to_post().unwrap() {
        acts.push(match SignedAct::parse(&entry).unwrap().body {
            Act::Propose { id, .. } => ("propose", id),
            Act::Text { id, .. } => ("text", id),
            Act::Approve { id, .. } => ("approve", id),
            _ => ("other", Digest::default()),
        });
    }
    let (old, new) = (first.id().0, second.id().0);
    assert_eq!(acts, [("propose", old), ("propose", new), ("text", new), ("approve", new)]);
    round.remove().unwrap();
    assert!(register.acts_to_post().unwrap().is_empty());
    bodies.folders[0].tidy(bodies.now_ms).unwrap();
    assert_eq!(
        register.state(),
        RoundState::Proposed,
        "a board that never started stops with its last round"
    );
}

#[test]
fn the_board_s_approval_is_not_the_operator_s_and_still_keeps_the_record() {
    let bodies = Bodies::new();
    let round = bodies.deliver(&bodies.propose(), &bodies.folders[0]).unwrap();
    round.register().unwrap().begin_round(&round.manifest().unwrap()).unwrap();
    assert!(round.has_secret() && round.read().unwrap().round_secret.is_none());
    round.follow_ending(Ending::KeyRetired).unwrap();
    assert!(round.state() == RoundState::Retired && round.is_secret_gone());
}

#[test]
fn a_key_is_destroyed_when_the_board_retires_its_round_though_the_proposal_comes_later() {
    let bodies = Bodies::new();
    let (folder, first) = (&bodies.folders[0], bodies.propose());
    let late = bodies.propose_with(bodies.new_keys(), Some(&first), |_| ());
    let register = bodies.approve(&first, 0).register().unwrap();
    let round = register.begin_round(&Round::new(late.manifest.clone()).unwrap()).unwrap();
    let unused = folder.unused_key_file(&late.proposal.terms.keys.of_nodes[0].unwrap());
    assert!(unused.exists());
    round.follow_ending(Ending::KeyRetired).unwrap();
    assert!(!unused.exists());
    bodies.deliver(&late, folder).unwrap();
    assert!(!unused.exists() && round.is_secret_gone());
}

#[test]
fn a_key_is_destroyed_when_its_round_has_a_secret_already_or_is_retired() {
    let bodies = Bodies::new();
    let round = bodies.approve(&bodies.propose(), 0);
    let unused = bodies.temp.path().join("unused");
    let offer = || {
        fs::write(&unused, [7; 32]).unwrap();
        round.take_secret(&unused).unwrap();
        assert!(!unused.exists());
    };
    let secret = fs::read(round.secret_file()).unwrap();
    offer();
    assert_eq!(fs::read(round.secret_file()).unwrap(), secret);
    round.follow_ending(Ending::KeyRetired).unwrap();
    offer();
    assert!(round.is_secret_gone());
}

#[test]
fn a_backup_shows_an_old_disk_that_its_empty_journal_is_false() {
    for has_heard in [false, true] {
        let bodies = Bodies::new();
        let (folder, sent) = (&bodies.folders[0], bodies.propose());
        if has_heard {
            bodies.deliver(&sent, folder).unwrap();
        }
        let old = Folder::new(bodies.temp.path().join("old"));
        let copy =
            std::process::Command::new("cp").arg("-a").args([folder.path(), old.path()]).status();
        assert!(copy.unwrap().success());
        bodies.approve(&sent, 0);
        let WrittenBackup { file, key, .. } = folder.back_up(Some(sent.id())).unwrap();
        old.restore(&Backup::parse(&fs::read(file).unwrap()).unwrap(), &key).unwrap();
        let round = bodies.deliver(&sent, &old).unwrap();
        assert!(round.has_secret() && !has_journal(&round));
        assert_eq!(round.register().unwrap().state(), RoundState::Approved);
    }
}

#[test]
fn a_body_that_has_removed_a_round_and_its_register_can_run_the_board_again() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let (round, register) = (bodies.approve(&sent, 0), folder.register(sent.register_id()));
    round.remove().and_then(|()| register.remove()).unwrap();
    register.bring_back().unwrap();
    assert_eq!(bodies.deliver_register(&sent, folder).unwrap().state(), RoundState::Proposed);
    folder.approve(register.digest(), bodies.now_ms).unwrap();
    folder.tidy(bodies.now_ms).unwrap();
    assert!(register.open().is_ok() && register.has_journal().unwrap() && round.is_secret_gone());

    // The operator's latest word counts.
    bodies.approve(&bodies.later(&sent), 0).remove().unwrap();
    assert_eq!(register.state(), RoundState::Proposed);
}

#[test]
fn a_proposal_does_not_start_a_removed_register_on_the_old_approval_of_a_series() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    bodies.approve_series(&sent);
    let register = folder.register(sent.register_id());
    register.remove().unwrap();
    bodies.deliver(&bodies.later(&sent), folder).unwrap();
    folder.tidy(bodies.now_ms).unwrap();
    assert_eq!(register.state(), RoundState::Proposed);
}

#[test]
fn a_restored_node_takes_a_second_backup_while_its_register_is_starting() {
    let bodies = Bodies::new();
    let first = bodies.propose();
    let second = bodies.later(&first);
    [&first, &second].into_iter().for_each(|sent| drop(bodies.approve(sent, 0)));
    let node = bodies.restored_as("restored", Some(first.id()));
    [&first, &second].into_iter().for_each(|sent| drop(bodies.deliver(sent, &node).unwrap()));
    let _starting = node.register(first.register_id()).open().unwrap();
    assert!(bodies.restored_as("restored", Some(second.id())).round(second.id()).has_secret());
}
