//! Writing and reading records, and what an auditor or a member can ask of one.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::{fs, sync::Arc};

use parmix_conformance::{Plan, Play};
use parmix_crypto::{BatchId, Digest, MemberId, RoundId};
use parmix_protocol::{
    Blob, State, Statement, anonymity,
    chain::{Block, Finality},
    layout::Layout,
    result::Outcome,
};
use parmix_record::{
    Check, Error, Flaw, Known, KnownError, NotMixed, Page, Recognized, Record, Unfinished,
    Verified, Verifier, Writer, verify, verify_in_memory,
};
use tempfile::{TempDir, tempdir};

fn finished(plan: Plan) -> Play {
    Play::new(plan).finish().clone()
}

fn written(play: &Play) -> TempDir {
    let dir = tempdir().unwrap();
    play.files().write(dir.path()).unwrap();
    dir
}

fn verified(dir: &TempDir) -> Verified {
    verify(dir.path(), None, |_, _, _| ()).unwrap()
}

fn writer(dir: &TempDir, play: &Play) -> Result<Writer, Error> {
    Writer::open(with_roll(dir, play)?, |state, _| state)
}

fn with_roll(dir: &TempDir, play: &Play) -> Result<Unfinished, Error> {
    let record = Unfinished::open(dir.path(), play.round(), &[])?;
    record.roll().write(0, &play.parties.roll.to_bytes()?).map(|()| record)
}

fn push(writer: &mut Writer, blocks: &[Block], finality: &Finality) -> Result<(), Error> {
    let committee = writer.progress().round().committee();
    let page = Page::certify(committee, writer.tip(), blocks.to_vec(), finality.clone())?;
    writer.push(&page)
}

fn check<T>(outcome: Result<T, Error>) -> Option<&'static str> {
    if let Err(Error::Flaw(flaw)) = outcome { Some(flaw.check()) } else { None }
}

#[test]
fn the_outputs_are_the_ballots_behind_the_inputs() {
    for (inputs, batches) in [(1, 1), (7, 2), (82, 9)] {
        let play = finished(Plan::nine(inputs));
        let dir = written(&play);
        let record = Record::open(dir.path()).unwrap();
        let outputs: Vec<_> = record.outputs().map(Result::unwrap).collect();
        assert_eq!(outputs.len(), batches);

        let mut found: Vec<_> = outputs.into_iter().flatten().map(|out| out.ballot).collect();
        let mut cast: Vec<_> = (0..inputs).map(|m| play.parties.plan.ballot(MemberId(m))).collect();
        found.sort();
        cast.sort();
        assert_eq!(found, cast);
        let digests = record.inputs().unwrap().into_iter().map(|input| input.submission);
        assert!(digests.eq(play.inputs.iter().map(|input| input.digest())));
    }
}

#[test]
fn a_streamed_record_verifies_and_leaves_out_the_blocks_after_the_end() {
    let (mut play, dir) = (finished(Plan::SMALL), tempdir().unwrap());
    let end = play.blocks.len() as u64;
    let mut writer = writer(&dir, &play).unwrap();
    play.post([]).post([]);
    let (early, late) = play.blocks.split_at(9);
    for blocks in [early, late] {
        push(&mut writer, blocks, &play.parties.certify(blocks.last().unwrap().header())).unwrap();
    }
    assert_eq!((writer.ended(), writer.tip().height), (true, end));
    for held in writer.progress().record_blobs() {
        writer.blobs().arriving(held.blob).write(0, &play.blobs[&held.blob.digest]).unwrap();
    }
    writer.finish().unwrap();
    assert_eq!(*verified(&dir).result(), play.result());
}

/// Linux cannot sync a device that keeps nothing.
#[test]
fn a_record_is_not_complete_until_every_blob_is_on_the_disk() {
    let (play, dir) = (finished(Plan::SMALL), tempdir().unwrap());
    let mut writer = writer(&dir, &play).unwrap();
    let finality = play.parties.certify(play.blocks.last().unwrap().header());
    push(&mut writer, &play.blocks, &finality).unwrap();
    let blobs = writer.progress().record_blobs();
    for held in &blobs {
        writer.blobs().arriving(held.blob).write(0, &play.blobs[&held.blob.digest]).unwrap();
    }
    let unsynced = dir.path().join(parmix_record::folder::blob_name(blobs[0].blob.digest));
    std::fs::remove_file(&unsynced).unwrap();
    std::os::unix::fs::symlink("/dev/null", &unsynced).unwrap();

    assert!(matches!(writer.finish(), Err(Error::Io { .. })));
    assert!(!parmix_record::is_complete(dir.path()));
    assert!(!unsynced.is_symlink(), "the next run would trust bytes whose sync has failed");
}

#[test]
fn the_answers_record_confirms_a_receipt_but_not_that_of_another_comment() {
    let mut play = Play::new(Plan::APART);
    let (mut fork, dir) = (play.open().clone(), tempdir().unwrap());
    play.finish_track().short_files().write(dir.path()).unwrap();
    let (verified, input) = (verified(&dir), play.inputs[0].bytes());
    let mixed = verified.confirm(&play.receipt(input)).unwrap();
    assert_eq!((mixed.input, mixed.submission), (0, play.inputs[0].digest()));

    let mut other = input.to_vec();
    other[input.len() - 129] ^= 1;
    let receipt = fork.post([other.clone().into()]).receipt(&other);
    assert!(matches!(verified.confirm(&receipt), Err(NotMixed::Dropped)));
}

#[test]
fn a_short_block_never_passes_for_the_whole_one_even_at_the_same_length() {
    let mut play = Play::new(Plan { comment_bytes: 29, ..Plan::APART });
    let submission = play.open().submission(0, 0);
    let block = play.submit(&[submission]).blocks.last().unwrap().clone();
    let short = block.shortened(play.round().answers_extent());
    assert_eq!(short.encoded_len(), block.encoded_len());
    assert!(Block::from_bytes(&borsh::to_vec(&short).unwrap().into()).is_err());
    assert!(play.judge(short.entries()[0].clone()).is_err());
}

#[test]
fn a_download_of_everything_starts_afresh_in_a_folder_with_short_blocks() {
    let (play, dir) = (finished(Plan::APART), tempdir().unwrap());
    let open = |answers_only: bool| {
        let new = |state: State, _| if answers_only { state.answers_only() } else { state };
        Writer::open(with_roll(&dir, &play).unwrap(), new).unwrap()
    };
    let short = [play.blocks[0].shortened(play.round().answers_extent())];
    push(&mut open(true), &short, &play.parties.certify(short[0].header())).unwrap();
    assert_eq!(open(true).tip().height, 1);
    assert_eq!(open(false).tip().height, 0);
}

#[test]
fn a_writer_keeps_nothing_of_what_a_lying_node_sends() {
    let (play, dir) = (finished(Plan::SMALL), tempdir().unwrap());
    let mut writer = writer(&dir, &play).unwrap();
    let (blocks, finality) = (&play.blocks, play.finality());
    assert_eq!(check(push(&mut writer, &blocks[..5], &finality)), Some("board"));
    assert_eq!(
        check(push(&mut writer, &[&blocks[..5], &blocks[6..]].concat(), &finality)),
        Some("board")
    );
    assert_eq!(writer.tip().height, 0);

    push(&mut writer, blocks, &finality).unwrap();
    let first_shuffle = play.state().progress().record_blobs()[0].blob;
    for blob in writer
        .progress()
        .record_blobs()
        .iter()
        .map(|held| held.blob)
        .filter(|&blob| blob != first_shuffle)
    {
        writer.blobs().arriving(blob).write(0, &play.blobs[&blob.digest]).unwrap();
    }
    assert_eq!(check(writer.finish()), Some("files"));
}

#[test]
fn a_writer_does_not_touch_a_folder_that_holds_something() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("manifest.json"), "precious").unwrap();
    assert!(matches!(writer(&dir, &Play::new(Plan::SMALL)), Err(Error::Io { .. })));
    assert_eq!(fs::read_to_string(dir.path().join("manifest.json")).unwrap(), "precious");
}

#[test]
fn a_writer_does_not_wait_for_a_folder_that_another_program_has_locked() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("node.toml"), "").unwrap();
    let lock = fs::File::open(dir.path()).unwrap();
    lock.lock().unwrap();
    let (play, (tell, told)) = (Play::new(Plan::SMALL), std::sync::mpsc::channel());
    std::thread::spawn(move || tell.send(matches!(writer(&dir, &play), Err(Error::Io { .. }))));
    assert_eq!(told.recv_timeout(std::time::Duration::from_secs(60)), Ok(true));
}

#[test]
fn a_valid_record_of_an_unexpected_round_is_refused() {
    let play = finished(Plan::SMALL);
    let (dir, other) = (written(&play), Play::new(Plan::nine(1)).round().id());
    assert!(verify(dir.path(), Some(play.round().id()), |_, _, _| ()).is_ok());
    assert_eq!(check(verify(dir.path(), Some(other), |_, _, _| ())), Some("manifest"));
}

#[test]
fn of_several_false_proofs_the_first_is_named_on_any_number_of_cores() {
    let mut play = Play::new(Plan::SMALL);
    play.mix_until(4);
    let lies = [2, 1].map(|batch| play.shuffle(batch, 4, 0).marked());
    let dir = written(play.accept(&lies[0]).accept(&lies[1]).finish());
    for cores in [1, 2, 16] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build().unwrap();
        let error = pool.install(|| verify(dir.path(), None, |_, _, _| ())).err().unwrap();
        assert!(matches!(error, Error::Flaw(Flaw::FalseWork { id, .. }) if id == lies[1].id));
    }
}

#[test]
fn a_forged_submission_is_found_however_long_the_board() {
    let mut play = Play::new(Plan::SMALL);
    let stranger = play.open().submission(99, 0);
    play.submit(&[stranger]);
    // More entries than the verifier reads at a time, none of which it should get as far as.
    let model = play.submission(0, 0);
    let filler = |number: u32| {
        let mut bytes = model.to_vec();
        bytes.splice(1..9, [number + 100; 2].map(u32::to_le_bytes).concat());
        bytes.into()
    };
    for block in Vec::from_iter((0..40_000).map(filler)).chunks(2000) {
        play.post(block.to_vec());
    }
    let error = verify(written(&play).path(), None, |_, _, _| ()).err().unwrap();
    assert!(error.to_string().contains("entry 0 of block 9"), "{error}");
}

#[test]
fn a_record_is_verified_from_any_store() {
    let mirror = |play: &Play, damage: u8| {
        let blocks = play.blocks.iter().cloned().map(Arc::new).map(Ok);
        let read = |blob: Blob| Ok(play.blobs[&blob.digest].iter().map(|b| b ^ damage).collect());
        verify_in_memory(play.round().clone(), &play.parties.roll, blocks, read)
    };
    assert!(mirror(&finished(Plan::SMALL), 0).is_ok());
    assert_eq!(check(mirror(&finished(Plan::SMALL), 1)), Some("files"));
    let mut play = Play::new(Plan::SMALL);
    let lie = play.mix_until(1).shuffle(0, 1, 1).marked();
    assert_eq!(check(mirror(play.accept(&lie).finish(), 0)), Some("proof"));
}

#[test]
fn a_receipt_is_confirmed_only_if_its_submission_was_mixed() {
    let mut play = Play::new(Plan::SMALL);
    let mut fork = play.open().clone();
    let dropped = fork.submission(3, 1);
    let dropped = fork.submit(std::slice::from_ref(&dropped)).receipt(&dropped);
    let aborted = written(play.mix_until(1).clone().abort(0..4));
    let published = written(play.finish());
    let (aborted, published) = (verified(&aborted), verified(&published));

    let mut receipt = play.receipt(play.inputs[7].bytes());
    let mixed = published.confirm(&receipt).unwrap();
    let assigned = Layout::new(11, 3).assign(&play.coin());
    assert_eq!((mixed.member, mixed.input), (MemberId(3), 7));
    assert!(assigned[mixed.batch.index()].contains(&7));

    assert!(matches!(aborted.confirm(&receipt), Err(NotMixed::Aborted)));
    assert!(matches!(published.confirm(&dropped), Err(NotMixed::Dropped)));
    receipt.entry = play.inputs[8].bytes().to_vec();
    assert!(matches!(published.confirm(&receipt), Err(NotMixed::Receipt(_))));
}

#[test]
fn known_inputs_are_followed_by_their_comments() {
    let play = finished(Plan::nine(82));
    let dir = written(&play);
    let record = Record::open(dir.path()).unwrap();
    let outputs: Vec<_> = record.outputs().flat_map(Result::unwrap).collect();
    let (mut known, mut paths) = (Vec::new(), Vec::new());
    for (input, submission) in record.inputs().unwrap().into_iter().zip(&play.inputs).take(33) {
        let ballot = play.parties.plan.ballot(submission.member());
        let output = outputs.iter().find(|output| output.ballot == ballot).unwrap();
        paths.push((input.batch.unwrap(), output.batch));
        let output = Recognized::Comment(ballot.unwrap().comment);
        known.push(Known { submission: input.submission, output });
    }
    let figures =
        Vec::from_iter(record.anonymity(&known).unwrap().into_iter().map(|it| it.figures));
    assert_eq!(figures, [anonymity::exact(Layout::new(82, 9), paths).unwrap()]);

    let with =
        |submission, output| record.anonymity(&[known[0].clone(), Known { submission, output }]);
    let (first, second) = (known[0].submission, known[1].submission);
    let anywhere = Recognized::OutputBatch(BatchId(0));
    assert!(matches!(with(first, anywhere.clone()), Err(KnownError::Repeated(_))));
    assert!(matches!(with(second, known[0].output.clone()), Err(KnownError::Repeated(_))));
    assert!(matches!(with(Digest::default(), anywhere), Err(KnownError::NotAnInput(_))));
    let unseen = Recognized::Comment("unseen".into());
    assert!(matches!(with(second, unseen), Err(KnownError::NotUnique { outputs: 0, .. })));
}

#[test]
fn the_shuffles_of_a_phase_are_checked_together_and_each_layer_is_read_once() {
    let play = finished(Plan::SMALL);
    let state = State::new(play.round().clone()).record_from(u64::MAX);
    let mut verifier = Verifier::with_state(state, play.parties.roll.clone());
    verifier.extend(play.blocks.iter().map(Ok), |_| ()).unwrap();
    let (checks, reads) = (verifier.new_checks(), std::cell::RefCell::new(Vec::new()));
    let read = |blob: Blob| {
        reads.borrow_mut().push(blob);
        Ok(play.blobs[&blob.digest].clone().into())
    };
    let phase = &checks[..play.round().threshold()];
    assert_eq!(
        checks.chunk_by(|before, check| check.follows(before)).next().unwrap().len(),
        phase.len()
    );
    Check::run_in_turn(phase, read).unwrap();
    let needed = std::collections::HashSet::<Blob>::from_iter(
        phase.iter().flat_map(Check::needs).map(|held| held.blob),
    );
    assert_eq!(reads.borrow().len(), needed.len());
    assert_eq!(verifier.conclude(&Check::run_in_turn(&checks, read).unwrap()), Ok(()));
}

/// A node's mirror judges the answers early, and withdraws the result for good if they fail.
#[test]
fn answers_that_are_remixed_in_the_block_that_publishes_them_are_not_called_wrong() {
    let verdict = |play: &Play| {
        let state = State::new(play.round().clone()).record_from(u64::MAX);
        let mut verifier = Verifier::with_state(state, play.parties.roll.clone());
        verifier.extend(play.blocks.iter().map(Ok), |_| ()).unwrap();
        let read = |blob: Blob| Ok(play.blobs[&blob.digest].clone().into());
        let run = |check: Check| check.run(read).unwrap();
        let checked = Vec::from_iter(verifier.new_checks_for(true).into_iter().map(run));
        verifier.answers().map(|answers| answers.conclude(&checked))
    };
    let mut play = Play::new(Plan::APART);
    assert_eq!(verdict(play.finish_track()), Some(Ok(())));
    let remix = play.remix(0).blocks.pop().unwrap().entries()[0].clone();
    assert_eq!(verdict(play.add_to_last_block(remix)), None);
    assert_eq!(verdict(play.finish_track()), Some(Ok(())));
}

/// Three liars and one lost disk can take all four copies of a shuffle.
#[test]
fn an_aborted_round_can_be_verified_after_a_blob_is_lost() {
    let mut play = Play::new(Plan::SMALL);
    let loss = play.mix_until(1).abort(0..4).loss(0);
    let dir = written(&play);
    verified(&dir);
    assert!(!dir.path().join("blobs").join(loss.blob.digest.to_string()).exists());
    let does_without = verify(dir.path(), None, |_, _, _| ()).is_ok();
    let remix = Statement::Remix(play.parties.remix(0..4, loss, play.now_ms));
    let is_replaced = play.judge(play.says(0, remix)).is_ok();
    assert!(
        does_without || is_replaced,
        "an aborted round has lost a blob, and no record of it verifies"
    );
}

/// The lot of a ranked count takes in the coin, so another coin could seat another candidate.
#[test]
fn no_remix_and_no_kind_of_record_changes_the_coin() {
    let mut play = Play::new(Plan::APART);
    let answers = play.finish_track().short_files();
    let whole = play.finish().files();
    let remixed = play.remix(0).finish().files();
    let opened = play.state().progress().mix().unwrap().coin();
    for files in [answers, whole, remixed] {
        let dir = tempdir().unwrap();
        files.write(dir.path()).unwrap();
        let outcome = verified(&dir).result().outcome.clone();
        assert!(matches!(outcome, Outcome::Published { coin, .. } if coin == opened));
    }
}

#[test]
fn a_claim_of_another_version_is_no_way_round_the_id() {
    let play = finished(Plan::SMALL);
    let dir = written(&play);
    let path = dir.path().join("manifest.json");
    let older = fs::read_to_string(&path).unwrap().replace("\"version\": 5", "\"version\": 2");
    fs::write(&path, &older).unwrap();
    let verdict = |id| verify(dir.path(), id, |_, _, _| ()).map(drop);

    let own_id = RoundId(Digest::tagged("parmix v2 manifest", &[older.as_bytes()]));
    for id in [None, Some(own_id)] {
        assert!(matches!(verdict(id), Err(Error::OtherVersion(other)) if other.version == 2));
    }
    let forged = verdict(Some(play.round().id()));
    assert!(matches!(forged, Err(Error::Flaw(Flaw::OtherRound { .. }))));
}

#[test]
fn no_amount_of_white_space_makes_a_result_wrong() {
    let dir = written(&finished(Plan::SMALL));
    let path = dir.path().join("result.json");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, " ".repeat(100 * text.len()) + &text).unwrap();
    verified(&dir);
}
