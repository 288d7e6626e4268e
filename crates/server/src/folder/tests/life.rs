//! Whose word ends a round or approves a register, and what a removal may take while a board runs.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parmix_protocol::{
    manifest::InSeries,
    register::{RegisterId, Series},
};

use super::{super::files::list, *};

impl Bodies {
    /// A new vote on the register of `first`.
    pub(super) fn later(&self, first: &Sent) -> Sent {
        let mut sent = self.propose_with(self.new_keys(), Some(first), |it| it.follows = None);
        let round = Document::Round(sent.round().into());
        let keys = sent.proposal.terms.keys;
        sent.proposal = SignedTerms::of(&self.federation, keys, &round, &self.organiser);
        sent
    }

    /// A round that a chair could call on `register`. It takes that node's oldest prekey.
    pub(super) fn called(&self, first: &Sent, register: &RegisterFolder) -> Round {
        let mut manifest = self.later(first).manifest;
        let (id, chair) = (Digest([3; 32]), SigningKey::from_seed(&[3; 32]).public());
        manifest.series =
            Some(InSeries { id, number: 1, chair, least_window_ms: 60_000, notice_ms: 10_000 });
        manifest.servers[0].box_key = Some(register.prekeys().unwrap()[0]);
        Round::new(manifest).unwrap()
    }

    /// Has node 0 approve a series on the register of `sent`.
    pub(super) fn approve_series(&self, sent: &Sent) -> ItemFolder {
        let folder = &self.folders[0];
        let mut file = parmix_conformance::series_like(&sent.manifest);
        file.hours = vec![[self.now_ms + DAY_MS, self.now_ms + DAY_MS + 3_600_000]];
        let series = Document::Series(Series::new(file).unwrap().into());
        let keys = RoundKeys { salt: Digest::default(), of_nodes: Vec::new() };
        let proposal = SignedTerms::of(&self.federation, keys, &series, &self.organiser);
        self.deliver_register(sent, folder).unwrap();
        folder.adopt(&proposal, &series, &[], self.now_ms).unwrap();
        folder.item(Kind::Series, series.id())
    }

    /// Signed terms that no file bears out.
    pub(super) fn bare_terms(&self, id: RoundId, register: RegisterId) -> Terms {
        let mut terms = Terms { id: id.0, ..self.propose().proposal.terms };
        terms.on.as_mut().unwrap().register = register;
        terms
    }

    /// The same, which ended a month ago and take no key of node 0.
    pub(super) fn stale_terms(&self, id: RoundId, register: RegisterId) -> Terms {
        let mut terms = self.bare_terms(id, register);
        (terms.until_ms, terms.keys.of_nodes[0]) = (self.now_ms - 30 * DAY_MS, None);
        terms
    }

    pub(super) fn upload(&self, terms: Terms, to: &Folder) -> Result<ItemFolder, FolderError> {
        to.store_proposal(&SignedTerms::new(terms, &self.organiser), self.now_ms)
    }

    fn restored(&self, round: Option<RoundId>) -> Folder {
        self.restored_as("restored", round)
    }

    /// Node 0 on another disk, to which this adds one backup.
    pub(super) fn restored_as(&self, name: &str, round: Option<RoundId>) -> Folder {
        let WrittenBackup { file, key, .. } = self.folders[0].back_up(round).unwrap();
        let restored = Folder::new(self.temp.path().join(name));
        restored.restore(&Backup::parse(&fs::read(file).unwrap()).unwrap(), &key).unwrap();
        restored
    }
}

impl Sent {
    pub(super) fn round(&self) -> Round {
        Round::new(self.manifest.clone()).unwrap()
    }

    pub(super) fn register_id(&self) -> RegisterId {
        RegisterId(self.register.id())
    }
}

/// Files that a running round has written: a note and a blob.
pub(super) fn work_of(round: &RoundFolder) -> [PathBuf; 2] {
    [round.journal_dir().join("note"), round.data_dir().join("blobs/blob")]
}

/// Does what a board does when it begins a round.
pub(super) fn run(register: &RegisterFolder, round: &Round) -> (RoundFolder, Lock) {
    let folder = register.begin_round(round).unwrap();
    let held = folder.hold().unwrap();
    for path in work_of(&folder) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "work").unwrap();
    }
    (folder, held)
}

fn is_kept_by_tidying(bodies: &Bodies, round: &RoundFolder) -> [bool; 2] {
    bodies.folders[0].tidy(bodies.now_ms).unwrap();
    work_of(round).map(|path| path.exists())
}

#[test]
fn a_declined_round_runs_until_its_board_has_ended_it_and_the_node_has_caught_up() {
    let bodies = Bodies::new();
    let (folder, first) = (&bodies.folders[0], bodies.propose());
    let (register, sent) = (bodies.approve(&first, 0).register().unwrap(), bodies.later(&first));
    let round = bodies.deliver(&sent, folder).unwrap();
    round.retire().and_then(|_| round.remove()).unwrap();
    assert!(round.is_secret_gone() && round.signer().is_ok());

    // No lock is held while a register restarts.
    drop(run(&register, &sent.round()));
    assert!(round.awaits_removal() && is_kept_by_tidying(&bodies, &round) == [true; 2]);

    let (_, held) = run(&register, &sent.round());
    round.follow_ending(Ending::KeyRetired).unwrap();
    assert_eq!(is_kept_by_tidying(&bodies, &round), [true; 2]);
    drop(held);
    assert_eq!(is_kept_by_tidying(&bodies, &round), [false; 2]);
    assert!(round.is_let_go() && round.manifest().is_ok());
}

#[test]
fn a_finished_round_is_removed_although_the_node_is_still_writing_to_its_folder() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    let register = bodies.approve(&sent, 0).register().unwrap();
    let (round, _) = run(&register, &sent.round());
    round.follow_ending(Ending::KeyRetired).unwrap();
    let blobs = round.data_dir().join("blobs");
    // The deletion must take long enough for a write to fall into it.
    (0..2000).for_each(|number| fs::write(blobs.join(format!("held-{number}")), "").unwrap());
    let is_removed = AtomicBool::new(false);
    let removal = std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_removed.load(SeqCst)) {
                let _ = fs::write(blobs.join(format!("fetched-{}", number % 5000)), "");
            }
        });
        let removal = round.remove();
        is_removed.store(true, SeqCst);
        removal
    });
    removal.unwrap();
    bodies.folders[0].tidy(bodies.now_ms).unwrap();
    assert!(round.is_let_go() && !round.data_dir().exists());
}

#[test]
fn a_round_that_is_aborted_after_its_removal_stays_for_those_who_hold_receipts() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    let register = bodies.approve(&sent, 0).register().unwrap();
    let (round, _) = run(&register, &sent.round());
    round.remove().unwrap();
    register.end_round(sent.id(), Standing::Aborted).unwrap();
    assert_eq!(is_kept_by_tidying(&bodies, &round), [true; 2]);
    assert_eq!(round.state(), RoundState::Retired);

    round.remove().unwrap();
    register.end_round(sent.id(), Standing::Aborted).unwrap();
    assert_eq!(is_kept_by_tidying(&bodies, &round), [false; 2]);
}

#[test]
fn a_round_that_its_board_never_ends_goes_with_its_shown_record_or_with_its_register() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    let register = bodies.approve(&sent, 0).register().unwrap();
    let (round, _) = run(&register, &sent.round());
    round.note_recorded().and_then(|()| round.retire()).unwrap();
    assert_eq!(is_kept_by_tidying(&bodies, &round), [true; 2]);
    round.remove().unwrap();
    assert!(round.is_let_go() && is_kept_by_tidying(&bodies, &round) == [true, false]);
    register.remove().unwrap();
    assert!(!round.journal_dir().exists() && !round.manifest_file().exists());
}

#[test]
fn only_the_register_that_a_manifest_names_can_end_its_round() {
    let bodies = Bodies::new();
    let (trial, vote) = (bodies.propose(), bodies.propose());
    let [other, round] = [&trial, &vote].map(|sent| bodies.approve(sent, 0));
    other.register().unwrap().end_round(vote.id(), Standing::Retired).unwrap();
    assert!(round.has_secret() && !round.is_key_retired());

    // A restored node has the secret before the manifest, and the organiser's terms say nothing.
    let restored = bodies.restored(Some(vote.id()));
    bodies.upload(bodies.bare_terms(vote.id(), trial.register_id()), &restored).unwrap();
    restored.register(trial.register_id()).end_round(vote.id(), Standing::Retired).unwrap();
    assert!(restored.round(vote.id()).has_secret() && !restored.round(vote.id()).is_key_retired());

    round.register().unwrap().end_round(vote.id(), Standing::Retired).unwrap();
    assert!(round.is_secret_gone() && round.is_key_retired());
}

#[test]
fn terms_with_a_called_rounds_id_approve_no_register() {
    let bodies = Bodies::new();
    let (folder, first, unapproved) = (&bodies.folders[0], bodies.propose(), bodies.propose());
    let register = bodies.approve(&first, 0).register().unwrap();
    let round = register.begin_round(&bodies.called(&first, &register)).unwrap();
    round.mark("approved").unwrap();
    let other = bodies.deliver_register(&unapproved, folder).unwrap();
    let terms = bodies.bare_terms(round.id(), unapproved.register_id());
    assert!(matches!(bodies.upload(terms.clone(), folder), Err(FolderError::OtherFile(_))));
    let as_register = Terms { id: round.digest(), ..bodies.propose().founding.terms };
    assert!(matches!(bodies.upload(as_register, folder), Err(FolderError::OtherFile(_))));

    // An earlier release stored such terms.
    let stored = SignedTerms::new(terms, &bodies.organiser);
    write_json(&round.path().join("proposal.json"), &stored).unwrap();
    folder.tidy(bodies.now_ms).unwrap();
    assert_eq!(other.state(), RoundState::Proposed);
    assert_eq!(round.register().unwrap().id(), register.id());
}

#[test]
fn false_terms_for_a_restored_round_approve_no_register_and_give_way_to_the_true_ones() {
    let bodies = Bodies::new();
    let (vote, unapproved) = (bodies.propose(), bodies.propose());
    bodies.approve(&vote, 0);
    let restored = bodies.restored(None);
    let other = bodies.deliver_register(&unapproved, &restored).unwrap();
    bodies.upload(bodies.bare_terms(vote.id(), unapproved.register_id()), &restored).unwrap();
    bodies.restored(Some(vote.id())).tidy(bodies.now_ms).unwrap();
    assert_eq!(other.state(), RoundState::Proposed);

    // Peers offer a proposal with each of their news.
    assert!(bodies.deliver(&vote, &restored).is_err());
    let round = bodies.deliver(&vote, &restored).unwrap();
    assert!(round.has_secret() && round.proposal() == Some(vote.proposal));
    assert_eq!(round.register().unwrap().state(), RoundState::Approved);
    assert_eq!(other.state(), RoundState::Proposed);
}

#[test]
fn terms_take_nothing_from_a_round_that_a_chair_calls_before_or_after_them() {
    let bodies = Bodies::new();
    let (folder, first) = (&bodies.folders[0], bodies.propose());
    let register = bodies.approve(&first, 0).register().unwrap();
    let bare = |id| bodies.upload(bodies.bare_terms(id, register.id()), folder);
    let before: [&dyn Fn(RoundId); 4] = [
        &|_| (),
        &|id| drop(bare(id).unwrap()),
        &|id| drop(bodies.upload(bodies.stale_terms(id, register.id()), folder).unwrap()),
        &|id| bare(id).and_then(|it| it.retire().and_then(|_| it.remove())).unwrap(),
    ];
    for before in before {
        let called = bodies.called(&first, &register);
        before(called.id());
        let round = register.begin_round(&called).unwrap();
        assert!(bare(called.id()).is_err());
        folder.tidy(bodies.now_ms).unwrap();
        // The operator approves the series late.
        round.mark("approved").unwrap();
        assert!(round.read().unwrap().round_secret.is_some() && round.proposal().is_none());
    }
}

#[test]
fn a_node_that_is_restored_between_rounds_can_approve_its_register_at_any_time() {
    let mut bodies = Bodies::new();
    let (sent, restored) = (bodies.propose(), bodies.restored(None));
    bodies.now_ms += 290 * DAY_MS;
    let round = bodies.deliver(&sent, &restored).unwrap();
    restored.tidy(bodies.now_ms).unwrap();
    assert_eq!(round.state(), RoundState::Removed);
    restored.approve(sent.register.id(), bodies.now_ms).unwrap();
    restored.tidy(bodies.now_ms).unwrap();
    let register = restored.register(sent.register_id());
    assert!(register.open().is_ok() && !register.has_journal().unwrap());
}

#[test]
fn a_restored_node_takes_back_the_finished_rounds_that_its_operator_has_not_removed() {
    let mut bodies = Bodies::new();
    let (stale, restored) = (bodies.propose(), bodies.restored(None));
    bodies.now_ms += 30 * DAY_MS;
    let [ended, removed] = [(); 2].map(|()| bodies.later(&stale));
    bodies.deliver(&stale, &restored).unwrap();
    bodies.deliver(&ended, &restored).unwrap().follow_ending(Ending::KeyRetired).unwrap();
    let round = bodies.deliver(&removed, &restored).unwrap();
    round.retire().and_then(|_| round.remove()).unwrap();

    let register = restored.register(stale.register_id());
    for (sent, is_kept) in [(&stale, true), (&ended, true), (&removed, false)] {
        assert_eq!(restored.round(sent.id()).state(), RoundState::Removed);
        let (round, _) = run(&register, &sent.round());
        register
            .end_round(sent.id(), Standing::Retired)
            .and_then(|()| restored.tidy(bodies.now_ms))
            .unwrap();
        assert_eq!(round.state() == RoundState::Retired, is_kept);
        assert_eq!(work_of(&round).map(|path| path.exists()), [is_kept; 2]);
    }
}

#[test]
fn a_round_that_was_declined_under_0_4_0_stays_declined() {
    let bodies = Bodies::new();
    let first = bodies.propose();
    let (register, sent) = (bodies.approve(&first, 0).register().unwrap(), bodies.later(&first));
    let round = bodies.deliver(&sent, &bodies.folders[0]).unwrap();
    // That release left only the proposal and this one mark.
    round.mark("removed").and_then(|()| round.destroy_secrets()).unwrap();
    fs::remove_file(round.manifest_file()).unwrap();
    assert!(run(&register, &sent.round()).0.awaits_removal());
}

#[test]
fn the_registers_of_past_votes_keep_no_new_one_from_a_restored_node() {
    let mut bodies = Bodies::new();
    let past = Vec::from_iter((0..crate::folder::proposals::MOST_HELD).map(|_| bodies.propose()));
    let restored = bodies.restored(None);
    bodies.now_ms += 30 * DAY_MS;
    past.iter().for_each(|sent| _ = bodies.deliver_register(sent, &restored).unwrap());
    bodies.deliver(&bodies.propose(), &restored).unwrap();
}

#[test]
fn a_register_runs_on_although_its_first_vote_ended_without_this_node() {
    let bodies = Bodies::new();
    let (folder, round) = (&bodies.folders[0], bodies.approve(&bodies.propose(), 0));
    let register = round.register().unwrap();
    let runs = || folder.tidy(bodies.now_ms).is_ok() && register.state() == RoundState::Approved;
    round.follow_ending(Ending::KeyRetired).unwrap();
    assert!(runs());
    // What a failure between the round's two marks leaves.
    register.unmark(&["approved"]).unwrap();
    assert!(runs());
    round.remove().unwrap();
    assert!(runs());
}

#[test]
fn a_register_stops_with_its_last_vote_only_until_its_board_has_made_a_block() {
    let bodies = Bodies::new();
    let folder = &bodies.folders[0];
    let state_of = |sent: &Sent| {
        folder.tidy(bodies.now_ms).unwrap();
        folder.register(sent.register_id()).state()
    };
    for (has_run, state) in [(false, RoundState::Proposed), (true, RoundState::Approved)] {
        let sent = bodies.propose();
        let round = bodies.approve(&sent, 0);
        if has_run {
            folder.join_board(sent.register_id()).unwrap();
        }
        assert_eq!(state_of(&sent), RoundState::Approved);
        round.remove().unwrap();
        assert_eq!(state_of(&sent), state);
    }

    let sent = bodies.propose();
    let series = bodies.approve_series(&sent);
    assert_eq!(state_of(&sent), RoundState::Approved);
    series.remove().unwrap();
    assert_eq!(state_of(&sent), RoundState::Proposed);
    assert!(list(&folder.register(sent.register_id()).acts_dir()).unwrap().is_empty());
}

#[test]
fn a_board_that_has_run_needs_no_yes_and_gives_a_restored_node_no_journal() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    for (folder, has_journal) in [(bodies.restored(None), false), (bodies.folders[0].clone(), true)]
    {
        let round = bodies.deliver(&sent, &folder).unwrap();
        let register = folder.register(sent.register_id());
        folder.join_board(register.id()).and_then(|()| folder.tidy(bodies.now_ms)).unwrap();
        assert!(register.open().is_ok() && !register.is_approved() && !round.is_approved());
        assert_eq!(register.has_journal().unwrap(), has_journal);
        assert!(register.acts_to_post().unwrap().is_empty());

        register.remove().and_then(|()| folder.join_board(register.id())).unwrap();
        assert_eq!(register.state(), RoundState::Removed);
    }
}
