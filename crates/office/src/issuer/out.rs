//! The new folder of letters that `--out` asks for.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use parmix_api::register::RegisterStatus;
use parmix_client::{Client, Credential, Issuer};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_protocol::{
    Stage, Stamp,
    register::{Series, Standing},
};
use parmix_system::unix_ms;

use super::{
    codes::Codes,
    desk::Counter,
    letters::{self, Occasion},
};
use crate::{board::Board, files};

/// The folders that other commands replace, or take as a sign that the round is over.
const RESERVED: [&str; 6] =
    [letters::FOLDER, letters::DRAFT, "pages", files::RECORD, files::RESULT, files::REQUESTS];

/// A name that is free. It stays so while this holds its lock.
pub struct Out {
    pub(super) name: PathBuf,
    pub(super) occasion: Occasion,
    _lock: Option<File>,
}

/// The round that a command is about, or else what the folder's letters were for. A meeting's codes serve all its
/// votes, so their letters name none.
pub fn undated(counter: &Counter) -> Result<Occasion> {
    let folder = &counter.plan.folder;
    Ok(match named_round(counter) {
        Some(client) => Occasion::of_round(client.round(), None),
        None if folder.is_of_series()? => Occasion::of_series(&folder.series()?),
        None => Occasion::of_round(&folder.proposed()?.into_round(), None),
    })
}

/// The same, with the round's dates unless it is over. A letter must not tell its member that it is too late, since its
/// code serves later rounds too.
pub async fn dated(counter: &Counter) -> Result<Occasion> {
    let mut occasion = undated(counter)?;
    if let Some(round) = named_round(counter) {
        occasion.cutoff_ms = match round.overview().await {
            Ok(status) => Some(status.cutoff_ms).filter(|_| status.stage < Stage::Sealed),
            Err(_) => Some(occasion.manifest.times.cutoff_ms).filter(|&ms| unix_ms() < ms),
        };
    }
    // A letter tells of the next chance to use its code.
    let before_ms = occasion.cutoff_ms.map_or(u64::MAX, |_| occasion.manifest.times.open_ms);
    if unix_ms() < before_ms
        && let Some(meeting) = meeting(counter, before_ms).await?
    {
        return Ok(meeting);
    }
    Ok(occasion)
}

/// The meeting that is sitting, or will `before_ms`, whichever folder has proposed it. If the servers do not say, it is
/// this one's.
pub async fn meeting(counter: &Counter, before_ms: u64) -> Result<Option<Occasion>> {
    let folder = &counter.plan.folder;
    let own = folder.is_of_series()?.then(|| folder.series()).transpose()?;
    let own_id = own.as_ref().map(Series::id);
    let ahead = |status: &RegisterStatus| {
        let mut in_time =
            status.series.iter().filter(|it| it.ends_ms.is_some_and(|end| status.now_ms < end));
        let approved = in_time.clone().find(|it| it.standing == Standing::Approved);
        approved
            .or(in_time.find(|it| it.standing == Standing::Proposed && Some(it.id) == own_id))
            .map(|it| it.id)
    };
    let series = match Board::of(counter.register.register())?.ask(ahead).await.agreed() {
        Some(None) => None,
        Some(Some(id)) if Some(id) != own_id => Some(counter.register.series_file(id).await?),
        _ => own,
    };
    let is_in_time =
        |series: &&Series| series.file().hours.iter().any(|&[from_ms, _]| from_ms < before_ms);
    Ok(series.as_ref().filter(is_in_time).map(Occasion::of_series))
}

fn named_round(counter: &Counter) -> Option<&Client> {
    counter.round.as_ref().filter(|client| client.round().manifest().series.is_none())
}

impl Out {
    /// Writes every letter once with a useless code, so that a bad template or a full disk fails before any change.
    pub async fn try_out(name: &Path, counter: &Counter, hosts: &Hosts) -> Result<Self> {
        let folder = &counter.plan.folder;
        // `parmix forget` looks no further than the round's folder.
        ensure!(
            name.parent() == Some(Path::new("")),
            "--out takes the name of a new folder, which is made in this one"
        );
        ensure!(name.to_str().is_some(), "--out takes a name in UTF-8");
        ensure!(
            RESERVED.iter().all(|&reserved| name != Path::new(reserved)),
            "parmix needs the folder {} for itself; name another",
            name.display()
        );
        let _lock = letters::lock(folder)?;
        files::must_be_new(&folder.path(name))?;
        letters::check_addresses(&counter.plan, &counter.list)?;
        let out = Self { name: name.to_owned(), occasion: dated(counter).await?, _lock };
        let (line, stamp) =
            (counter.register.register().line(), Stamp { stage: 0, request: [0; 16] });
        let (useless, _) =
            Issuer::at(counter.map.id(), &[0; 32]).issue(line.as_round(), stamp, MemberId(0), 0);
        let tried = out.write_draft(counter, hosts, |_| Some(useless.clone()), None);
        tried.and(letters::destroy_draft(folder))?;
        Ok(out)
    }

    /// When this returns, the folder is on the disk. It never appears half written, so a command that was cut short
    /// can be run again with the same name.
    pub(super) async fn write(
        &self,
        counter: &Counter,
        hosts: &Hosts,
        credential: impl Fn(usize) -> Option<Credential> + Sync,
    ) -> Result<()> {
        let folder = &counter.plan.folder;
        let first_late = counter.desk().people().count();
        let mut all = (0..counter.list.members().len()).filter_map(&credential);
        // Only the register knows whether the first code of a late slot replaces one of another.
        let codes = match all.any(|it| it.member().0 >= first_late && it.version() == 1) {
            true => Some(Codes::fetch(counter).await?),
            false => None,
        };
        self.write_draft(counter, hosts, credential, codes.as_ref())?;
        letters::publish_draft(folder, &self.name)
    }

    fn write_draft(
        &self,
        counter: &Counter,
        hosts: &Hosts,
        credential: impl Fn(usize) -> Option<Credential> + Sync,
        codes: Option<&Codes<'_>>,
    ) -> Result<()> {
        let folder = &counter.plan.folder;
        let had_other_slot = |id: &[u8]| codes.is_some_and(|it| it.has_had_other_slot(id));
        let draft = &folder.path(letters::DRAFT);
        letters::write(
            draft,
            &counter.plan,
            &self.occasion,
            hosts,
            &counter.list,
            |row, _| Ok(credential(row)),
            had_other_slot,
        )
    }
}
