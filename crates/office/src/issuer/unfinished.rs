//! What tells a reissue that is run again from one for a new loss: whether the last run handed its codes over.
//!
//! A reissue that the clerk does not name gets a random name, and a note keeps that name until the new code is handed
//! over. No other desk has the name, so none can have handed that code over. The note also says which code to void, so
//! that of two desks which ask at once, one is refused. Losing a note costs one reissue, and leaves no lost code valid.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use parmix_crypto::{Digest, MemberId};
use parmix_desk::{Ask, Done, Refusal, Request};
use parmix_server::durable::{UNFINISHED, remove_durably, write_secret};

use super::{
    desk::{Counter, Setback, each},
    paper::default_name,
};
use crate::files;

/// After this, a reissue for one member is taken for a new loss. A list's note does not lapse:
/// some of its codes may be in the post.
const LAPSES_AFTER: Duration = Duration::from_secs(3600);

pub struct Note {
    path: PathBuf,
}

/// Names each reissue, and notes the names on the disk. One that cannot be named must not be sent.
///
/// The note is for exactly these members, so a list that was left unfinished has no say in a later reissue for one of them.
/// A copy of the folder does not find it.
pub(super) async fn name(
    counter: &Counter,
    requests: Vec<Request>,
) -> Result<(Note, Vec<Result<Request, Setback>>)> {
    let (desk, place) = (counter.desk(), default_name(counter)?);
    let hashed = |bytes: &[u8]| {
        Digest::tagged("parmix v4 unfinished reissue", &[&desk.key().0, place.as_bytes(), bytes])
    };
    let mut ids = Vec::from_iter(requests.iter().map(|request| &request.id));
    ids.sort_unstable();
    let path = counter
        .plan
        .folder
        .path(format!("{UNFINISHED}reissue-{:.32}", hashed(&borsh::to_vec(&ids)?)));
    let mut noted = match read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
        noted => noted.with_context(|| {
            format!(
                "{} is damaged; remove it, and send only the codes of the next run",
                path.display()
            )
        })?,
    };

    let age =
        path.metadata().and_then(|file| file.modified()).ok().and_then(|time| time.elapsed().ok());
    if requests.len() == 1 && age.is_some_and(|age| age > LAPSES_AFTER) {
        noted.clear();
    }

    let name = Digest::of(&*files::random_seed()?).to_string();
    let named = each(requests, async |request| {
        if let Some((name, slot, version)) = noted.get(&hashed(&request.id)).cloned() {
            return Ok(Request { name, ask: Ask::Replace { slot, version }, ..request });
        }
        let facts = counter.facts(&request).await?;
        let ask = desk.replacement(&request, &facts).map_err(Setback::Refused)?;
        Ok(Request { name: name.clone(), ask, ..request })
    });
    let (named, noted_before) = (named.await, noted.len());
    for request in named.iter().flatten() {
        if let Ask::Replace { slot, version } = request.ask {
            noted.insert(hashed(&request.id), (request.name.clone(), slot, version));
        }
    }
    // A repeat must not bring back a note that a run beside it has just finished.
    if noted.len() > noted_before {
        write(&path, &noted).with_context(|| files::cannot_write(&path))?;
    }
    Ok((Note { path }, named))
}

/// For each hashed id, the request's name, and the slot and the version that it voids.
type Names = BTreeMap<Digest, (String, MemberId, u8)>;

/// Tells a file from its copies, even from one that has been put in its place.
fn identity(file: &File) -> io::Result<Vec<u8>> {
    let metadata = file.metadata()?;
    let made = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    // Some file systems keep no such time, and others number their files anew at each mount.
    borsh::to_vec(&made.map_or(metadata.ino().into(), |made| made.as_nanos()))
}

/// A note that came back with a backup counts for nothing, since its reissue may have been finished meanwhile.
fn read(path: &Path) -> io::Result<Names> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.read_to_end(&mut bytes)?;
    let mut rest = &bytes[..];
    let names = Names::deserialize(&mut rest)?;
    // Release 0.4.0 wrote no identity.
    let is_original = rest.is_empty() || rest.ends_with(&identity(&file)?);
    Ok(if is_original { names } else { Names::new() })
}

fn write(path: &Path, names: &Names) -> io::Result<()> {
    write_secret(path, &borsh::to_vec(names)?)?;
    let mut file = match File::options().append(true).open(path) {
        // A run beside this one has finished the note.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    file.write_all(&identity(&file)?)?;
    file.sync_all()
}

impl Note {
    /// The codes have reached the clerk, so the next reissue for these members is for a new loss.
    pub fn finish(self) -> Result<()> {
        match remove_durably(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", self.path.display())),
        }
    }
}

/// Whether the clerk has cause to run the same reissue again, which then must not void the codes that it has given.
pub(super) fn calls_for_a_repeat(outcomes: &[Result<Done, Setback>]) -> bool {
    let has_codes = outcomes.iter().any(Result::is_ok);
    outcomes.iter().any(|outcome| match outcome {
        Ok(_) | Err(Setback::Refused(Refusal::Superseded)) => false,
        Err(Setback::Refused(_)) => has_codes,
        Err(_) => true,
    })
}

#[test]
fn a_note_that_a_backup_brings_back_repeats_no_reissue() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (path, backup) = (dir.path().join("note"), dir.path().join("backup"));
    let names = Names::from([(Digest::default(), ("a name".into(), MemberId(3), 0))]);
    write(&path, &names)?;
    // The file system's clock ticks only every few milliseconds.
    std::thread::sleep(Duration::from_millis(50));
    std::fs::copy(&path, &backup)?;
    assert_eq!(read(&path)?, names);
    std::fs::rename(&backup, &path)?;
    assert!(read(&path)?.is_empty());
    Ok(())
}
