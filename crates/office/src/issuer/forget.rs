//! Destroying the secrets that are no longer needed.
//!
//! Whoever has the letters can vote, so they go as soon as they are sent. The key for pseudonyms goes after the
//! register's last vote: a record is public for ever and shows which slots were used, so the key would show for ever who
//! abstained. The codes outlast it, but no desk does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use parmix_api::{
    Voting,
    register::{Item, RegisterStatus},
};
use parmix_client::{Client, Options, Slot};
use parmix_crypto::{Digest, MemberId, RoundId};
use parmix_protocol::{
    Round, Stage,
    register::{Register, Standing},
    result::RoundResult,
};
use parmix_system::unix_ms;
use serde::Serialize;

use super::{
    desk::is_of_version_3,
    letters, map,
    roll::{self, HANDOVER_FILE, LETTERS_SECRET},
    store,
};
use crate::{Folder, Refusal, blocking::block_on, board::Board, files};

const PATIENCE: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const UNHEARD: &str = "The help desk is kept, since too few servers say whether another vote needs it. Try again when \
                       their nodes run. If they are gone for good, `parmix forget --everything` destroys it.";
const PASSED_ON: &str = "The help desk is kept, since the roll has passed to a successor, whose votes need it. Get \
                         successor.json from the organiser.";

/// What can be destroyed now. The folder is locked until this is dropped, and dropping it destroys nothing.
#[derive(Serialize)]
pub struct Forgetting {
    /// The letters and their secret, named from the folder. They can go once all are sent.
    pub letters: Vec<PathBuf>,
    /// The help desk's files. It lists none until the last vote is over, and the letters have been forgotten.
    pub desk: Vec<PathBuf>,
    pub is_over: bool,
    /// Until then the codes could serve further votes, which need the desk.
    pub term_ends_ms: u64,
    #[serde(skip)]
    folder: Folder,
    #[serde(skip)]
    written: Written,
    #[serde(skip)]
    _lock: File,
}

/// The folders of letters, and whom those for the post are for.
#[derive(PartialEq)]
struct Written(Vec<PathBuf>, Option<Vec<u8>>);

impl Written {
    /// With the lock that keeps it so.
    fn now(folder: &Folder) -> Result<(Self, Option<File>)> {
        let lock = letters::lock(folder)?;
        Ok((Self(letters_and_drafts(folder)?, folder.read(files::TO_POST).ok()), lock))
    }
}

/// `files` are further ones to destroy. With `everything`, the last vote is taken to be over.
pub fn prepare(folder: &Folder, files: &[PathBuf], everything: bool) -> Result<Forgetting> {
    let _lock = folder.lock()?;
    let is_over = everything || block_on(are_all_votes_over(folder))?;
    ensure!(is_over || roll::has_given_letters(folder)?, Refusal::NothingToForget);
    ensure!(
        is_over || !folder.has(letters::UNFINISHED_INVITE)?,
        "nothing was destroyed, since the last try to make the letters did not finish. Make them again. If every member has \
         their code all the same, remove the file {}",
        letters::UNFINISHED_INVITE
    );
    let mut letters = files.to_vec();
    for path in &letters {
        ensure!(folder.path(path).is_file(), "there is no file {}", path.display());
    }
    letters.extend([LETTERS_SECRET, HANDOVER_FILE].map(PathBuf::from));
    // A person may take an hour to answer, and the desk goes on writing letters meanwhile.
    let (written, _) = Written::now(folder)?;
    letters.extend(written.0.clone());
    // A file that cannot be looked at stays on the list, and destroying it gives the error.
    let is_there = |path: &PathBuf| folder.has(path).unwrap_or(true);
    letters.retain(is_there);
    // The key goes first, since the rest leads to nobody without it.
    let desk = [
        map::KEY_FILE,
        map::PEOPLE_FILE,
        map::FILE,
        roll::LETTERS_NOTE,
        files::NOT_MAILED,
        files::NOT_REMINDED,
        files::NOT_TOLD,
        store::FILE,
        store::JOURNAL,
        store::AMENDMENTS,
        files::REQUESTS,
        files::TO_POST,
    ]
    .map(PathBuf::from);
    let term_ends_ms = folder.register().map_or(0, |register| register.file().ends_ms);
    // While the codes can serve another vote, a first run is for the letters alone, as the guide says.
    let has_letters = roll::has_given_letters(folder)? && !roll::letters_are_forgotten(folder)?;
    let is_first_run = has_letters && !everything && unix_ms() < term_ends_ms;
    let is_over = is_over && !is_first_run;
    let desk = Vec::from_iter(desk.into_iter().filter(|path| is_over && is_there(path)));
    warn_of_links(folder, letters.iter().chain(&desk));
    Ok(Forgetting { letters, desk, is_over, term_ends_ms, folder: folder.clone(), written, _lock })
}

/// A copy that was made by links shares its files with the folder that it is of, which may be the desk in charge.
fn warn_of_links<'a>(folder: &Folder, names: impl Iterator<Item = &'a PathBuf>) {
    let has_link = |name: &&PathBuf| {
        let (path, within) = (folder.path(name), fs::read_dir(folder.path(name)));
        let mut within = within.into_iter().flatten().flatten();
        files::is_linked(&path) || within.any(|entry| files::is_linked(&entry.path()))
    };
    let linked = Vec::from_iter(names.filter(has_link).map(|name| name.display().to_string()));
    if !linked.is_empty() {
        folder.say(format!(
            "Warning: these are links, or have other links, so they are only removed here, and not overwritten: {}. Their \
             contents stay until you run `parmix forget` in each other folder that has them, or destroy them yourself.",
            linked.join(", ")
        ));
    }
}

impl Forgetting {
    /// Overwrites and removes the letters, and perhaps the desk's files. Returns what it has destroyed.
    pub fn destroy(mut self, with_desk: bool) -> Result<Vec<PathBuf>> {
        let (written, _lock) = Written::now(&self.folder)?;
        ensure!(
            written == self.written,
            "nothing was destroyed, since new letters have been written meanwhile. Send those, and then do this again"
        );
        if with_desk {
            self.letters.append(&mut self.desk);
        }
        for name in &self.letters {
            destroy(&self.folder, &self.folder.path(name))?;
        }
        Ok(self.letters)
    }
}

/// Whether this folder's round is over, and the servers say that no round or series on its roll needs a help desk.
async fn are_all_votes_over(folder: &Folder) -> Result<bool> {
    if folder.has(files::MANIFEST)? && !is_over(folder, folder.proposed()?.into_round()).await? {
        return Ok(false);
    }
    if is_of_version_3(folder)? {
        return Ok(true);
    }
    let board = Board::of(&Arc::new(folder.latest_register()?))?;
    let (end, own) = (Instant::now() + PATIENCE, own_series(folder, board.0.register())?);
    loop {
        match ask_servers(&board, own).await {
            Some(Need::Nothing) => return Ok(true),
            Some(Need::Vote) => return Ok(false),
            Some(Need::Successor) => {
                folder.say(PASSED_ON);
                return Ok(false);
            }
            None if Instant::now() > end => {
                folder.say(UNHEARD);
                return Ok(false);
            }
            None => tokio::time::sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

/// The series that this folder has proposed on `register`, unless its hours are over.
fn own_series(folder: &Folder, register: &Register) -> Result<Option<Digest>> {
    if !folder.has(files::SERIES)? {
        return Ok(None);
    }
    let series = folder.series()?;
    let has_time = series.file().hours.iter().any(|&[_, to_ms]| unix_ms() < to_ms);
    Ok((has_time && series.register() == register.id()).then(|| series.id()))
}

/// What a desk is still needed for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Need {
    Nothing,
    Vote,
    /// Only the register that has the roll now can tell.
    Successor,
}

/// What enough servers agree on. To end the desk that is all but T, since T+1 could be the liars and one that lags.
async fn ask_servers(board: &Board, own: Option<Digest>) -> Option<Need> {
    let register = board.0.register();
    let statuses = join_all(register.servers().map(|it| board.0.status(it.into()))).await;
    let statuses = Vec::from_iter(statuses.into_iter().flatten().filter(|it| it.caught_up));
    let mut sealed = BTreeMap::<Digest, usize>::new();
    for status in &statuses {
        let rounds = status.rounds.iter().filter(|it| it.standing == Standing::Sealed);
        for id in BTreeSet::from_iter(rounds.map(|it| it.id)) {
            *sealed.entry(id).or_default() += 1;
        }
    }
    // A round stays sealed from its cutoff until its key is retired, so only its own chain shows that it has ended.
    let mut ended = BTreeSet::new();
    for (id, servers) in sealed {
        if servers >= register.threshold()
            && let Ok(round) = board.0.round(RoundId(id)).await
            && match round.overview().await {
                Ok(status) => status.stage >= Stage::Published,
                Err(_) => crate::fate::is_let_go(&round).await.unwrap_or(false),
            }
        {
            ended.insert(id);
        }
    }
    let count = |need| statuses.iter().filter(|it| need_in(it, own, &ended) == need).count();
    if count(Need::Nothing) >= register.approvals_needed() {
        return Some(Need::Nothing);
    }
    [Need::Vote, Need::Successor].into_iter().find(|&need| count(need) >= register.threshold())
}

/// What one server's status shows, given the sealed rounds that have `ended`.
fn need_in(status: &RegisterStatus, own: Option<Digest>, ended: &BTreeSet<Digest>) -> Need {
    if status.successor.is_some() {
        return Need::Successor;
    }
    let is_left = |item: &Item| match item.standing {
        // The board never ends a proposal that nobody approves, or a series whose hours are over.
        Standing::Proposed | Standing::Approved => {
            item.ends_ms.is_none_or(|ends_ms| status.now_ms < ends_ms)
        }
        // Under an embargo, those who want to vote in the meeting must be looked up.
        Standing::Sealed => !ended.contains(&item.id),
        standing => !standing.is_final(),
    };
    // A proposal is listed only once a server has approved it.
    let awaits_listing = (status.rounds.is_empty() && status.series.is_empty())
        || !status.unlisted.is_empty()
        || own.is_some_and(|id| status.item(id).is_none());
    if awaits_listing || status.rounds.iter().chain(&status.series).any(is_left) {
        return Need::Vote;
    }
    Need::Nothing
}

async fn is_over(folder: &Folder, round: Round) -> Result<bool> {
    // An embargo lasts until a meeting, where those who want to vote must be looked up.
    if unix_ms() < round.manifest().times.reveal_ms && !folder.path(files::RESULT).exists() {
        return Ok(false);
    }
    if unix_ms() >= round.manifest().times.latest_cutoff_ms {
        return Ok(true);
    }
    // The nodes may be gone by now.
    if has_result(folder, &round) {
        return Ok(true);
    }
    let options = Options { patience: PATIENCE, ..Options::default() };
    // No round has this slot, so the answer says whether voting is open.
    let found = Client::new(Arc::new(round), vec![], options)?.look_up(MemberId(u32::MAX)).await;
    Ok(matches!(found, Ok(Slot::Unused { voting: Voting::Closed, .. })))
}

/// Whether `finish` has written here how the round ended. It does so only from a verified record.
fn has_result(folder: &Folder, round: &Round) -> bool {
    let result = fs::read(folder.path(files::RESULT).join("result.json")).unwrap_or_default();
    serde_json::from_slice(&result).is_ok_and(|result: RoundResult| result.round == round.id())
}

/// The folders from `parmix invite` and from `parmix issuer` with `--out`, and any secret that was never finished.
fn letters_and_drafts(folder: &Folder) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder.dir())? {
        let name = PathBuf::from(entry?.file_name());
        let path = folder.path(&name);
        let is_secret = if path.is_dir() {
            letters::is_folder_of_letters(&path)
        } else {
            letters::is_unfinished(&path)
        };
        if is_secret {
            found.push(name);
        }
    }
    found.sort();
    Ok(found)
}

fn destroy(folder: &Folder, path: &Path) -> Result<()> {
    if !path.is_dir() || files::is_linked(path) {
        return files::destroy(path);
    }
    if path == folder.path(files::REQUESTS) {
        for request in fs::read_dir(path)? {
            files::destroy(&request?.path())?;
        }
    }
    letters::destroy(path)?;
    if fs::remove_dir(path).is_err() {
        folder.say(format!(
            "Warning: {} holds other files too. Look at them yourself.",
            path.display()
        ));
    }
    Ok(())
}

#[test]
fn only_a_board_on_which_every_vote_has_ended_frees_the_desk() -> Result<()> {
    let (id, other, none) = (Digest::of(b"a round"), Digest::of(b"another"), BTreeSet::new());
    let status = |standing: &str| {
        serde_json::from_value::<RegisterStatus>(serde_json::json!({
            "register": other, "node": 0, "caught_up": true, "now_ms": 2, "height": 9, "stage": 2, "changes": 0,
            "rounds": [{"id": id, "standing": standing, "ends_ms": 1, "has_opened": true, "approvals": [], "enders": []}],
            "series": [], "prekeys": [],
        }))
    };
    let over = status("retired")?;
    assert_eq!(need_in(&over, Some(id), &none), Need::Nothing);
    assert_eq!(need_in(&over, Some(other), &none), Need::Vote);
    assert_eq!(need_in(&status("open")?, None, &none), Need::Vote);
    assert_eq!(need_in(&status("sealed")?, None, &none), Need::Vote);
    assert_eq!(need_in(&status("sealed")?, None, &[id].into()), Need::Nothing);
    let just_begun = RegisterStatus { rounds: Vec::new(), ..over.clone() };
    assert_eq!(need_in(&just_begun, None, &none), Need::Vote);
    let announced = RegisterStatus { unlisted: vec![other], ..over.clone() };
    assert_eq!(need_in(&announced, None, &none), Need::Vote);
    let passed_on = RegisterStatus { successor: Some(over.register), ..over };
    assert_eq!(need_in(&passed_on, None, &none), Need::Successor);
    Ok(())
}
