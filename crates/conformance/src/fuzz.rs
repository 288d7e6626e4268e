//! The decoders of `parmix-protocol` and `parmix-record`, and the state machine, driven by arbitrary
//! bytes. The fuzz targets and the property tests call the same functions, which panic on a bug.
//!
//! Do not call them on a rayon thread: their fixtures use the pool while other callers wait.

use std::{collections::BTreeSet, io::Cursor, sync::LazyLock};

use parmix_api::Status;
use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{
    Blob, Entry, Mix, Offer, Progress, Receipt, Refusal, Round, Signed, Stage, State, Statement,
    Task, chain::Block, result::RoundResult,
};
use parmix_record::{Known, folder, log::LogReader};

use crate::{Files, Plan, Play};

/// Given the valid bytes and then some others, checks what a decoder makes of the latter.
type Decoder = fn(&Play, &[u8], &[u8]);

/// A finished round. Its bytes are the valid inputs that the fuzzer edits.
static FINISHED: LazyLock<(Play, Files)> = LazyLock::new(|| {
    let play = Play::new(Plan::SMALL).finish().clone();
    let files = play.files();
    (play, files)
});

/// Runs one decoder, which the first byte chooses, on the rest as it is, and on valid bytes with the
/// rest as a list of edits.
pub fn decode(data: &[u8]) {
    let Some((&[decoder, sample], data)) = data.split_first_chunk() else { return };
    let (play, files) = &*FINISHED;
    let block = &play.blocks[usize::from(sample) % play.blocks.len()];
    let entry = block.entries().last().unwrap_or(play.inputs[0].bytes());
    let form = &play.round().manifest().form;
    let (valid, run): (_, Decoder) = match decoder % 7 {
        0 => (files.0[folder::MANIFEST].clone(), manifest),
        1 => (entry.to_vec(), self::entry),
        2 => (play.receipt(entry).to_bytes(), receipt),
        3 => (borsh::to_vec(block).unwrap(), self::block),
        4 => (files.0[folder::BOARD].clone(), log),
        5 => (files.0[folder::RESULT].clone(), json),
        _ => (form.encode(&Plan::SMALL.ballot(play.inputs[0].member()).unwrap()).unwrap(), ballot),
    };
    let mut edited = valid.clone();
    for &[low, high, value] in data.as_chunks().0.iter().take(4) {
        let at = usize::from(u16::from_le_bytes([low, high])) % (edited.len() + 1);
        match value {
            0 => edited.truncate(at),
            1..16 => edited.insert(at, value),
            _ => edited.iter_mut().skip(at).take(1).for_each(|byte| *byte = value),
        }
    }
    run(play, &valid, data);
    run(play, &valid, &edited);
}

fn manifest(play: &Play, valid: &[u8], bytes: &[u8]) {
    let id = Round::parse(bytes).ok().map(|round| round.id());
    assert_eq!(id == Some(play.round().id()), bytes == valid);
}

fn entry(play: &Play, valid: &[u8], bytes: &[u8]) {
    static OPEN: std::sync::OnceLock<Progress> = std::sync::OnceLock::new();
    let Ok(entry) = Entry::parse(play.round(), bytes.to_vec().into()) else {
        return assert_ne!(bytes, valid);
    };
    if let Entry::Statement(signed) = &entry {
        assert_eq!(signed.to_entry(), bytes);
    }
    // An opening has no author, so random bytes can make one. The state machine alone decides whether it may stand.
    if let Entry::Opening(stage) = entry {
        return assert_eq!(Entry::opening(stage), bytes);
    }
    let authentic = entry
        .authenticate(&play.parties.roll, OPEN.get_or_init(|| play.state().progress().clone()));
    assert_eq!(authentic.is_ok(), bytes == valid);
}

fn receipt(play: &Play, valid: &[u8], bytes: &[u8]) {
    let Ok(receipt) = Receipt::from_bytes(bytes) else { return assert_ne!(bytes, valid) };
    let proves = receipt.submission(play.round()).is_ok() || receipt.key(play.round()).is_ok();
    assert!(!proves || bytes == valid);
}

fn block(_: &Play, valid: &[u8], bytes: &[u8]) {
    let Ok(block) = Block::from_bytes(&bytes.to_vec().into()) else {
        return assert_ne!(bytes, valid);
    };
    assert_eq!(borsh::to_vec(&block).unwrap(), bytes);
}

fn log(play: &Play, valid: &[u8], bytes: &[u8]) {
    let reader = LogReader::new(Cursor::new(bytes), folder::BOARD.into(), play.round());
    assert_eq!(reader.and_then(Iterator::collect::<Result<Vec<_>, _>>).is_ok(), bytes == valid);
}

fn json(_: &Play, valid: &[u8], bytes: &[u8]) {
    assert!(serde_json::from_slice::<RoundResult>(bytes).is_ok() || bytes != valid);
    drop(serde_json::from_slice::<Status>(bytes));
    drop(serde_json::from_slice::<Signed<Refusal>>(bytes));
    drop(serde_json::from_slice::<Known>(bytes));
}

fn ballot(play: &Play, valid: &[u8], bytes: &[u8]) {
    let form = &play.round().manifest().form;
    assert_eq!(form.decode(bytes) == form.decode(valid), bytes == valid);
    drop(form.decode_row(bytes));
}

/// Lets every server say anything at all about the mix, four bytes a statement, and checks after each that the
/// rules which privacy rests on still hold. Returns the stage reached.
pub fn mix(data: &[u8]) -> Stage {
    static START: LazyLock<(Play, State)> = LazyLock::new(|| {
        let play = Play::new(Plan { batches: 2, ..Plan::SMALL }).start_mixing().clone();
        let state = play.state();
        (play, state)
    });
    let (play, state) = &*START;
    let mut draft = state.draft();
    draft.begin_block(play.now_ms);
    for &choices in data.as_chunks().0 {
        let before = draft.progress().clone();
        let (server, statement) = arbitrary_statement(before.mix().unwrap(), choices);
        let entry = Entry::parse(play.round(), play.says(server, statement)).unwrap();
        let refused = draft.apply(&entry).is_err();
        let (before, after) = (decisions(&before), decisions(draft.progress()));
        assert!(if refused { before == after } else { before.is_subset(&after) });
        check_mix(draft.progress());
    }
    draft.progress().stage()
}

/// Picks a statement, mostly one that is plausible now. Otherwise a random walk would never leave step
/// 0.
fn arbitrary_statement(mix: &Mix, [kind, server, pick, detail]: [u8; 4]) -> (u16, Statement) {
    let (batch, step) = (BatchId((pick % 3).into()), Step((detail % 8).into()));
    let any = [Task::Shuffle { batch, step }, Task::Share { batch }, Task::Output { batch }];
    let due: Vec<_> = mix.due().collect();
    let task = match detail {
        ..64 => any[usize::from(pick / 3) % 3],
        _ => due[usize::from(pick) % due.len()],
    };
    let offers: Vec<_> = mix.offers_for(task).collect();
    let named = offers.get(usize::from(detail) % offers.len().max(1));
    let blobs = |salt| {
        let lens = mix.blob_lens(task).into_iter();
        lens.map(|len| Blob { digest: Digest([salt; 32]), len: len as u64 }).collect()
    };
    let input = mix.input_name(task).unwrap_or_default();
    let statement = match (kind, named.map(|offered| (offered.id(), offered.digest()))) {
        (0, _) if detail < 128 => Statement::Abort(String::new()),
        (0, _) => Statement::Offer(Offer::new(task, input, blobs(1))),
        (..24, Some((id, offer))) => Statement::Accuse { id, offer },
        (64.., Some((id, offer))) => Statement::Vouch { id, offer, endorsement: vec![] },
        _ => Statement::Offer(Offer::new(task, input, blobs(0))),
    };
    ((server % 7).into(), statement)
}

/// Every decision of the board so far, as text. No later block may remove one.
fn decisions(progress: &Progress) -> BTreeSet<String> {
    let mix = progress.mix().unwrap();
    let judgements = mix.offers().flat_map(|offered| {
        let vouches = offered.vouchers().iter().map(|server| ("vouched", server));
        let all = vouches.chain(offered.accusers().iter().map(|server| ("accused", server)));
        all.map(|(how, server)| format!("{server} {how} {} {}", offered.id(), offered.digest()))
    });
    let accepted = mix.accepted_offers().map(|offered| offered.id().to_string());
    let blamed = progress.blamed().iter().map(|blame| format!("{blame:?}"));
    judgements
        .chain(accepted)
        .chain(blamed)
        .chain(progress.ending().map(|e| format!("{e:?}")))
        .collect()
}

fn check_mix(progress: &Progress) {
    let mix = progress.mix().unwrap();
    let authors = |batch, steps: std::ops::Range<u16>| -> BTreeSet<ServerId> {
        let accepted =
            steps.filter_map(|k| mix.accepted_offer(Task::Shuffle { batch, step: Step(k) }));
        accepted.map(|offered| offered.id().author).collect()
    };
    let all_passed = |steps: std::ops::Range<u16>| {
        mix.batch_ids().all(|batch| authors(batch, steps.clone()).len() == 3)
    };
    for offered in mix.offers() {
        assert!(offered.vouchers().is_disjoint(offered.accusers()));
        match offered.id().task {
            Task::Shuffle { batch, step: Step(step) } => {
                let in_phase = authors(batch, step - step % 3..step);
                assert!(in_phase.len() == usize::from(step % 3) && (step < 3 || all_passed(0..3)));
                assert!(!in_phase.contains(&offered.id().author));
            }
            _ => assert!(all_passed(0..3) && all_passed(3..6) && progress.ending().is_none()),
        }
    }
    assert!(mix.accepted_offers().all(|offered| offered.vouchers().len() == 3));
}
