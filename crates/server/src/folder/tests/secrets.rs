//! Where a round's secret is, until when, and what a node may assume after a loss.

use std::{
    collections::BTreeSet,
    os::unix::fs::{PermissionsExt, symlink},
};

use parmix_protocol::federation::KEY_LIFE_MS;

use super::{super::files::list, *};

fn all_files(dir: &Path) -> Vec<PathBuf> {
    let within = |path: PathBuf| if path.is_dir() { all_files(&path) } else { vec![path] };
    list(dir).unwrap().into_iter().flat_map(within).collect()
}

/// The files of a node that hold the secret of its key in `sent`.
fn copies(folder: &Folder, sent: &Sent) -> Vec<PathBuf> {
    let own = sent.proposal.terms.keys.of_nodes[folder.membership().unwrap().me.index()].unwrap();
    let opens = |seed: Seed| parmix_crypto::RoundSecret::from_bytes(*seed).box_key() == own.key;
    let mut files = all_files(folder.path());
    files.retain(|path| read_seed(path).ok().flatten().is_some_and(opens));
    files
}

fn back_up(folder: &Folder, round: Option<RoundId>) -> (Backup, BackupKey) {
    let WrittenBackup { file, key, .. } = folder.back_up(round).unwrap();
    (Backup::parse(&fs::read(file).unwrap()).unwrap(), key)
}

#[test]
fn a_round_secret_is_in_one_private_file_until_the_round_is_retired() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose_with(bodies.offered(), None, |_| ()));
    let round = bodies.approve(&sent, 0);
    assert_eq!(copies(folder, &sent), [round.secret_file()]);
    for dir in [folder.secrets_dir(), round.secrets_dir()] {
        for path in all_files(&dir).into_iter().chain([dir]) {
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
    assert_ne!(bodies.offered().of_nodes[0], sent.proposal.terms.keys.of_nodes[0]);

    let other = bodies.approve(&bodies.propose(), 0);
    assert!(round.retire().unwrap() && !round.retire().unwrap());
    assert!(copies(folder, &sent).is_empty() && other.has_secret());
    assert!(round.open().unwrap().joined.round_secret.is_none());
}

/// The others may have encrypted its share to that key all the same.
#[tokio::test]
async fn a_server_that_never_takes_part_erases_its_key_whenever_it_hears_of_the_round_or_never_does()
 {
    let bodies = Bodies::new();
    let [ignored, late, never] = [(); 3].map(|()| bodies.propose());
    let (folder, exchange) = (&bodies.folders[0], bodies.exchange_at(0, bodies.now_ms));
    bodies.deliver(&ignored, folder).unwrap();
    for peer in [1, 2] {
        for sent in [&ignored, &late] {
            bodies.approve(sent, peer.into()).follow_ending(Ending::KeyRetired).unwrap();
        }
        assert_eq!(copies(folder, &ignored).len(), 1);
        bodies.tell_news(&exchange, peer).await;
        exchange.tidy().unwrap();
    }
    folder.store_proposal(&late.proposal, bodies.now_ms).unwrap();
    exchange.tidy().unwrap();
    for sent in [&ignored, &late] {
        assert!(copies(folder, sent).is_empty());
        assert_eq!(folder.round(sent.id()).state(), RoundState::Removed);
    }
    bodies.exchange_at(0, bodies.now_ms + KEY_LIFE_MS).tidy().unwrap();
    assert!(copies(folder, &never).is_empty() && !folder.unused_keys().unwrap().is_empty());
}

/// The node was away when the round was proposed, and comes back with a wrong date.
#[test]
fn a_date_that_is_not_authenticated_expires_no_key_that_a_proposal_may_have_taken() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let (unasked, unsynchronised) = (Arc::new(Clock::new()), Arc::new(Clock::new()));
    drop(unasked.clone().watch_source(settings()));
    *unsynchronised.fault.lock() = Some(crate::time_source::TimeFault::NotSynchronised("chrony"));
    for clock in [unasked, unsynchronised] {
        clock.offset_ms.store(2 * KEY_LIFE_MS as i64, Ordering::Relaxed);
        Exchange::new(folder.clone(), folder.membership().unwrap(), clock).tidy().unwrap();
    }
    assert!(bodies.approve(&sent, 0).has_secret());
}

#[test]
fn a_secret_is_overdue_too_in_a_round_that_does_not_run() {
    let bodies = Bodies::new();
    let (folder, [proposed, fetching, approved]) =
        (&bodies.folders[0], [(); 3].map(|()| bodies.propose()));
    bodies.deliver(&proposed, folder).unwrap();
    folder.store_proposal(&fetching.proposal, bodies.now_ms).unwrap();
    bodies.approve(&approved, 0);
    let due_ms = proposed.manifest.times.latest_cutoff_ms + DAY_MS;
    assert_eq!(folder.overdue_secrets(due_ms).unwrap(), []);
    assert_eq!(folder.overdue_secrets(due_ms + 1).unwrap().len(), 3);
    folder.round(proposed.id()).remove().unwrap();
    folder.round(approved.id()).retire().unwrap();
    assert_eq!(folder.overdue_secrets(due_ms + 1).unwrap(), [fetching.id()]);
}

#[test]
fn a_first_mark_that_cannot_be_written_does_not_count_as_a_lost_journal() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let (journal, draft) =
        (folder.item(Kind::Register, sent.register.id()).journal_dir(), "board/draft");
    fs::create_dir_all(journal.join(draft)).unwrap();
    assert!(bodies.deliver(&sent, folder).is_err() && !journal.join("board/mark").exists());
    fs::remove_dir(journal.join(draft)).unwrap();
    assert!(has_journal(&bodies.approve(&sent, 0)));
}

#[test]
fn a_restored_node_has_its_rounds_secrets_no_journal_and_none_of_its_unused_keys() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    assert!(has_journal(&bodies.approve(&sent, 0)));
    let (backup, key) = back_up(folder, Some(sent.id()));
    let restored = Folder::new(bodies.temp.path().join("b"));
    assert!(matches!(bodies.folders[1].restore(&backup, &key), Err(FolderError::OtherBackup)));
    restored.restore(&backup, &key).unwrap();
    restored.tidy(bodies.now_ms).unwrap();
    let round = bodies.deliver(&sent, &restored).unwrap();
    assert!(round.open().unwrap().joined.round_secret.is_some() && !has_journal(&round));
    let (old, new) = (folder.unused_keys().unwrap(), restored.unused_keys().unwrap());
    assert!(!new.is_empty() && new.iter().all(|new| old.iter().all(|old| old.key != new.key)));

    round.retire().unwrap();
    assert!(matches!(restored.restore(&backup, &key), Err(FolderError::RetiredBackup)));
    assert!(!round.has_secret());
}

#[test]
fn nothing_that_outlives_a_round_opens_a_forgotten_copy_of_its_backup() {
    let bodies = Bodies::new();
    let (folder, sent, next) = (&bodies.folders[0], bodies.propose(), bodies.propose());
    let [round, _] = [&sent, &next].map(|sent| bodies.approve(sent, 0));
    let secret = fs::read(round.secret_file()).unwrap();
    let holds_secret = |bytes: &[u8]| bytes.windows(32).any(|part| part == secret);
    let (forgotten, paper) = back_up(folder, Some(sent.id()));
    let stored = serde_json::json!(forgotten)["ciphertext"].as_str().map(hex::decode).unwrap();
    assert!(holds_secret(&forgotten.decrypt(&paper).unwrap()) && !holds_secret(&stored.unwrap()));

    let elsewhere = Folder::new(bodies.temp.path().join("elsewhere"));
    for (kept, its_key) in [None, Some(next.id())].map(|round| back_up(folder, round)) {
        assert!(!holds_secret(&kept.decrypt(&its_key).unwrap()));
        assert!(matches!(
            elsewhere.restore(&forgotten, &its_key),
            Err(FolderError::WrongBackupKey)
        ));
    }
    assert!(!elsewhere.path().exists());
    round.retire().unwrap();
    assert!(!folder.backup_file(Some(sent.id())).exists());
    assert!(folder.backup_file(Some(next.id())).exists() && folder.backup_file(None).exists());
}

#[test]
fn checking_a_backup_changes_no_file_and_tells_another_nodes_from_its_own() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let _running = (bodies.approve(&sent, 0).open().unwrap(), folder.lock().unwrap());
    let (backup, key) = back_up(folder, Some(sent.id()));
    let read = |path| (fs::read(&path).unwrap(), path);
    let files = || BTreeSet::from_iter(all_files(folder.path()).into_iter().map(read));
    let before = files();
    folder.check_backup(&backup, &key).unwrap();
    assert!(matches!(bodies.folders[1].check_backup(&backup, &key), Err(FolderError::OtherBackup)));
    assert!(files() == before);
}

#[test]
fn a_backup_that_is_cut_short_passes_no_check_and_restores_nothing() {
    let bodies = Bodies::new();
    let (folder, new) = (&bodies.folders[0], Folder::new(bodies.temp.path().join("new")));
    let WrittenBackup { file, key, .. } = folder.back_up(None).unwrap();
    let bytes = fs::read(file).unwrap();
    for cut in [&bytes[1..], &bytes[..128]] {
        assert!(matches!(Backup::parse(cut), Err(FolderError::BadBackup)));
    }
    let mut json: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
    let whole = json["ciphertext"].as_str().unwrap().to_owned();
    for len in [0, 128, whole.len() - 2] {
        json["ciphertext"] = whole[..len].into();
        let cut = Backup::parse(json.to_string().as_bytes()).unwrap();
        assert!(folder.check_backup(&cut, &key).is_err() && new.restore(&cut, &key).is_err());
    }
    assert!(!new.path().exists());
}

/// It may have voted in that round since its backup, so an empty journal would let it contradict itself.
#[test]
fn a_node_that_is_proposed_a_round_again_after_a_loss_gets_no_new_journal() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    for node in [0, WITNESS] {
        let (backup, key) = back_up(&bodies.folders[node], None);
        let round = bodies.approve(&sent, node);
        let register = round.register().unwrap();
        fs::remove_dir_all(register.journal_dir()).unwrap();
        assert!(!has_journal(&bodies.approve(&sent, node)));
        fs::remove_dir_all(register.path()).unwrap();
        assert!(!has_journal(&bodies.approve(&sent, node)));

        let restored = Folder::new(bodies.temp.path().join(format!("restored-{node}")));
        restored.restore(&backup, &key).unwrap();
        restored.tidy(bodies.now_ms).unwrap();
        // Not even if the organiser wraps the same register with a new key of this node's.
        let mut rewrapped = sent.clone();
        rewrapped.founding.terms.keys.of_nodes[node] = restored.unused_keys().unwrap().pop();
        rewrapped.founding = SignedTerms::new(rewrapped.founding.terms, &bodies.organiser);
        assert!(bodies.deliver(&rewrapped, &restored).is_err());
        let _ = bodies.deliver(&sent, &restored);
        let _ = restored.approve(sent.id().0, bodies.now_ms);
        let register = restored.round(sent.id()).register().unwrap();
        assert!(!(register.open().is_ok() && register.has_journal().unwrap()));
    }
}

/// A round whose embargo ends a month after its cutoff.
fn embargoed(bodies: &Bodies) -> Sent {
    let hold = |it: &mut Manifest| it.times.reveal_ms = it.times.cutoff_ms + 30 * DAY_MS;
    bodies.propose_with(bodies.new_keys(), None, hold)
}

#[test]
fn a_round_whose_approval_cannot_be_read_or_is_lost_is_not_removed() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let (round, late_ms) = (bodies.approve(&sent, 0), bodies.now_ms + 20 * DAY_MS);
    let other = Federation { name: "Renamed".into(), ..bodies.federation.clone() };
    let mark = round.path().join("approved");
    fs::remove_file(&mark).unwrap();
    // A link to itself fails each look at it, with another error than "not found".
    symlink(&mark, &mark).unwrap();
    assert!(folder.tidy(late_ms).is_err() && folder.join(&other).is_err());
    assert!(round.has_secret());

    fs::remove_file(&mark).unwrap();
    round.register().unwrap().begin_round(&round.manifest().unwrap()).unwrap();
    folder.tidy(late_ms).unwrap();
    assert!(matches!(folder.join(&other), Err(FolderError::Unretired(..))));
    folder.approve(sent.id().0, late_ms).unwrap();
    assert!(round.has_secret() && has_journal(&round));
}

#[test]
fn a_secret_is_overdue_a_day_after_the_round_should_have_ended_or_its_embargo_has() {
    let bodies = Bodies::new();
    let sent = embargoed(&bodies);
    let (round, mut times) = (bodies.approve(&sent, 0), sent.manifest.times);
    let overdue_from = |times, ended_cutoff_ms, from_ms| {
        let at = |now_ms| round.is_secret_overdue(times, ended_cutoff_ms, now_ms);
        !at(from_ms + DAY_MS) && at(from_ms + DAY_MS + 1)
    };
    assert!(overdue_from(times, None, times.reveal_ms));
    (times.reveal_ms, times.latest_cutoff_ms) = (0, times.cutoff_ms + 9 * DAY_MS);
    assert!(overdue_from(times, None, times.latest_cutoff_ms));
    assert!(overdue_from(times, Some(times.cutoff_ms), times.cutoff_ms));
    round.retire().unwrap();
    assert!(!round.is_secret_overdue(times, None, u64::MAX));
}

#[test]
fn a_round_that_a_restored_node_has_dropped_as_a_stale_proposal_can_be_restored() {
    let mut bodies = Bodies::new();
    let (folder, sent) = (bodies.folders[0].clone(), embargoed(&bodies));
    bodies.approve(&sent, 0);
    let [identity, whole] = [None, Some(sent.id())].map(|round| back_up(&folder, round));
    let restored = Folder::new(bodies.temp.path().join("restored"));
    restored.restore(&identity.0, &identity.1).unwrap();
    fs::rename(folder.backups_dir(), restored.backups_dir()).unwrap();
    bodies.now_ms += 20 * DAY_MS;
    assert_eq!(bodies.deliver(&sent, &restored).unwrap().state(), RoundState::Removed);
    restored.tidy(bodies.now_ms).unwrap();
    assert!(restored.backup_file(Some(sent.id())).exists());

    restored.restore(&whole.0, &whole.1).unwrap();
    restored.tidy(bodies.now_ms).unwrap();
    let round = bodies.deliver(&sent, &restored).unwrap();
    assert!(round.open().unwrap().joined.round_secret.is_some() && !has_journal(&round));
    round.remove().unwrap();
    assert!(matches!(restored.restore(&whole.0, &whole.1), Err(FolderError::RetiredBackup)));
    assert!(!round.has_secret() && !restored.backup_file(Some(sent.id())).exists());
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[0] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_secret_replaces_no_backup_and_the_backup_mends_it() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let round = bodies.approve(&sent, 0);
    let (backup, key) = back_up(folder, Some(sent.id()));
    let stored = || fs::read(folder.backup_file(Some(sent.id()))).unwrap();
    let good = stored();
    for secret in [round.secret_file(), folder.key_file()] {
        flip_a_bit(&secret);
        assert!(folder.back_up(Some(sent.id())).is_err() && stored() == good);
        let checked = folder.check_backup(&backup, &key);
        assert!(matches!(checked, Err(FolderError::DamagedSecret(path)) if path == secret));
        folder.restore(&backup, &key).unwrap();
        folder.check_backup(&backup, &key).unwrap();
        assert!(round.read().unwrap().round_secret.is_some() && has_journal(&round));
    }

    flip_a_bit(&round.secret_file());
    fs::remove_file(round.manifest_file()).unwrap();
    assert!(matches!(folder.check_backup(&backup, &key), Err(FolderError::UndecidedBackup)));
    assert!(folder.back_up(Some(sent.id())).is_err() && stored() == good);
}

#[test]
fn a_missing_secret_or_a_damaged_identity_replaces_no_backup() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let round = bodies.approve(&sent, 0);
    for (file, good, bad) in [
        (folder.public_file(), "Body 0", "Body 8"),
        (folder.federation_file(), "Body 1", "Body 9"),
        (folder.settings_file(), "listen", "lister"),
    ] {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, text.replace(good, bad)).unwrap();
        assert!(folder.back_up(Some(sent.id())).is_err(), "{file:?}");
        fs::remove_file(&file).unwrap();
        assert!(folder.back_up(Some(sent.id())).is_err(), "{file:?}");
        fs::write(&file, text).unwrap();
    }
    fs::remove_file(round.secret_file()).unwrap();
    assert!(matches!(folder.back_up(Some(sent.id())), Err(FolderError::NoSecret)));
    assert!(!folder.backup_file(Some(sent.id())).exists());
}

#[test]
fn a_restore_mends_the_files_that_a_node_starts_with() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    bodies.approve(&sent, 0);
    for (backup, key) in [None, Some(sent.id())].map(|round| back_up(folder, round)) {
        for file in [folder.public_file(), folder.federation_file(), folder.settings_file()] {
            for is_lost in [false, true] {
                if is_lost { fs::remove_file(&file) } else { fs::write(&file, "= slip") }.unwrap();
                folder.restore(&backup, &key).unwrap();
                assert!(folder.identity().is_ok(), "{file:?}");
                assert!(folder.membership().is_ok() && folder.settings().is_ok(), "{file:?}");
            }
            assert_eq!(fs::read(file.with_extension("damaged")).unwrap(), b"= slip");
        }
        let edited = fs::read_to_string(folder.settings_file()).unwrap() + "# newer\n";
        fs::write(folder.settings_file(), &edited).unwrap();
        folder.restore(&backup, &key).unwrap();
        assert_eq!(fs::read_to_string(folder.settings_file()).unwrap(), edited);
    }
}

#[test]
fn a_backup_with_a_wrong_secret_or_none_passes_no_check() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let round = bodies.approve(&sent, 0);
    let (backup, key) = back_up(folder, Some(sent.id()));
    let (identity, its_key) = back_up(folder, None);
    let mut wrong = backup.decrypt(&key).unwrap();
    *wrong.last_mut().unwrap() ^= 1;
    fs::remove_file(round.secret_file()).unwrap();
    for contents in [wrong, identity.decrypt(&its_key).unwrap()] {
        let (useless, key) = Backup::encrypt(backup.label.clone(), &contents);
        assert!(matches!(folder.check_backup(&useless, &key), Err(FolderError::UselessBackup)));
        assert!(folder.restore(&useless, &key).is_err() && !round.has_secret());
    }
}

#[test]
fn a_restore_that_was_cut_short_can_be_run_again_and_overwrites_nothing_else() {
    let bodies = Bodies::new();
    let [(backup, key), (others, others_key)] = [0, 1].map(|at| back_up(&bodies.folders[at], None));
    let whole = Folder::new(bodies.temp.path().join("whole"));
    whole.restore(&backup, &key).unwrap();
    // What a restore writes before the key, in its order.
    let steps = [".unfinished-a", "public.json", "node.toml", "secrets", "secrets/.unfinished-b"];
    let cut_short = |name: String, done: usize| {
        let folder = Folder::new(bodies.temp.path().join(name));
        fs::create_dir(folder.path()).unwrap();
        for step in &steps[..done] {
            let (from, to) = (whole.path().join(step), folder.path().join(step));
            match *step {
                "secrets" => fs::create_dir(to).unwrap(),
                _ => fs::write(to, fs::read(from).unwrap_or_default()).unwrap(),
            }
        }
        folder
    };
    for done in 1..=steps.len() {
        let folder = cut_short(format!("cut-{done}"), done);
        if done > 1 {
            assert!(matches!(folder.restore(&others, &others_key), Err(FolderError::NotEmpty(_))));
        }
        folder.restore(&backup, &key).unwrap();
        assert_eq!(folder.membership().unwrap().me, whole.membership().unwrap().me);
    }
    let strange = ["public.json", "node.toml", "federation.json", "secrets/signing.key.old"];
    for (number, file) in strange.into_iter().enumerate() {
        let folder = cut_short(format!("strange-{number}"), steps.len());
        fs::write(folder.path().join(file), "kept").unwrap();
        assert!(matches!(folder.restore(&backup, &key), Err(FolderError::NotEmpty(_))), "{file}");
        assert_eq!(fs::read(folder.path().join(file)).unwrap(), b"kept");
    }
}

#[test]
fn retiring_destroys_the_draft_that_a_killed_restore_left() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let round = bodies.approve(&sent, 0);
    let draft = round.secrets_dir().join(format!("{}x", parmix_system::durable::UNFINISHED));
    fs::copy(round.secret_file(), draft).unwrap();
    assert_eq!(copies(folder, &sent).len(), 2);
    assert!(!round.is_secret_gone() && round.retire().unwrap() && round.is_secret_gone());
    assert!(copies(folder, &sent).is_empty());
}

#[test]
fn a_backup_from_another_federation_passes_no_check_and_adds_no_round() {
    let mut bodies = Bodies::new();
    let (folder, old) = (bodies.folders[0].clone(), bodies.approve(&bodies.propose(), 0));
    let (identity, old_round) = (back_up(&folder, None), back_up(&folder, Some(old.id())));
    old.retire().unwrap();
    bodies.federation.name = "Renamed".into();
    folder.join(&bodies.federation).unwrap();
    let live_round = back_up(&folder, Some(bodies.approve(&bodies.propose(), 0).id()));
    let is_refused = |outcome| matches!(outcome, Err(FolderError::OtherFederation(..)));
    assert!(is_refused(folder.check_backup(&identity.0, &identity.1)));

    for (name, first, second) in [("a", &identity, &live_round), ("b", &live_round, &old_round)] {
        let restored = Folder::new(bodies.temp.path().join(name));
        restored.restore(&first.0, &first.1).unwrap();
        let before = all_files(restored.path());
        assert!(is_refused(restored.restore(&second.0, &second.1)));
        assert_eq!(all_files(restored.path()), before);
    }
}

#[test]
fn a_restore_tells_a_damaged_federation_that_parses_from_a_later_one() {
    let bodies = Bodies::new();
    let (folder, first) = (&bodies.folders[0], &bodies.federation);
    let other = Federation { name: "Other".into(), ..first.clone() };
    let (backup, key) = back_up(folder, None);
    let restored = || {
        folder.restore(&backup, &key).unwrap();
        folder.membership().unwrap().federation.id()
    };
    for is_of_an_older_version in [false, true] {
        if is_of_an_older_version {
            fs::remove_dir_all(folder.path().join(JOINED)).unwrap();
            folder.tidy(bodies.now_ms).unwrap();
        }
        fs::write(folder.federation_file(), other.to_bytes()).unwrap();
        assert_eq!(restored(), first.id());
    }
    folder.join(&other).unwrap();
    assert_eq!(restored(), other.id());
}

#[test]
fn a_restored_node_knows_its_losses_once_all_but_t_servers_have_told_it() {
    let bodies = Bodies::new();
    let folder = &bodies.folders[0];
    let (backup, key) = back_up(folder, None);
    fs::remove_dir_all(folder.path()).unwrap();
    folder.restore(&backup, &key).unwrap();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    for peer in [1, 1, WITNESS as u16, 2] {
        assert!(folder.is_newly_restored());
        exchange.note_asked(NodeId(peer)).unwrap();
    }
    assert!(!folder.is_newly_restored());
}

#[test]
fn a_stray_folder_among_the_secrets_keeps_no_secret_alive_and_no_key_from_being_made() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let round = bodies.approve(&sent, 0);
    for dir in [folder.keys_dir(), round.secrets_dir()] {
        fs::create_dir(dir.join("@eaDir")).unwrap();
    }
    folder.tidy(bodies.now_ms).unwrap();
    assert!(round.retire().unwrap() && round.is_secret_gone());
}
