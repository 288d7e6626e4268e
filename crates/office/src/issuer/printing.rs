//! Making letters again when they are asked for, from the rows on file, the codes in force and the vote in force.

use std::{
    fs::File,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use parmix_client::{Error, Purpose, printable};
use parmix_crypto::Digest;
use parmix_pages::Hosts;

use super::{
    codes::Codes,
    desk::{Counter, Named, Visit},
    import,
    letters::{self, Occasion},
    out,
    post::Post,
    roll,
    stamp::Stamp,
};
use crate::{Folder, blocking::block_on, files};

/// Someone is waiting for these letters.
const PATIENCE: Duration = Duration::from_secs(5);

/// What the folder of all members' letters holds.
pub struct Printed {
    pub letters: usize,
    /// The ids on file that get none, since they have no vote or their row is in doubt.
    pub left_out: Vec<String>,
}

/// Writes every member's letter again, and those that wait for the post.
pub fn write_again(folder: &Folder, occasion: &Occasion, hosts: &Hosts) -> Result<Printed> {
    block_on(async {
        let counter = Counter::for_no_round(folder, &Visit::of(Named::Nobody, PATIENCE))?;
        // The letters must be of the folder's own register, whatever has been put in its place.
        roll::require_letters_for(folder, folder.register()?.line().as_round())?;
        let is_current = match counter.require_current().await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable { .. })) => {
                go_on_without_servers(&counter, error).await.map(|()| false)?
            }
            outcome => outcome.map(|()| true)?,
        };
        let post = Post::lock(&counter)?;
        let printed = write_all(&counter, occasion, hosts)?;
        for name in post.folders() {
            if is_current {
                post.write(&name, occasion).await?;
            } else {
                folder
                    .say(format!("Warning: {name}/ was not made again, so it may be out of date."));
            }
        }
        Ok(printed)
    })
}

/// The board may not run yet, and the store knows every change that was made from it.
async fn go_on_without_servers(counter: &Counter, silence: anyhow::Error) -> Result<()> {
    let is_unaware = counter.store()?.read(|tables| {
        Ok(tables.fact::<Digest>("amendments")?.is_some()
            && tables.fact::<Digest>("register")?.is_none())
    })?;
    if is_unaware {
        return Err(silence.context("no letters were written, since only the servers know which codes an earlier release has voided"));
    }
    import::require_imported(counter).await?;
    counter.plan.folder.say(
        "Warning: the servers did not answer, so these letters lack any change that another copy of this folder has made.",
    );
    Ok(())
}

/// Makes the folder of letters `name` again, if it is out of date. No command changes it until the result is dropped.
pub fn bring_up_to_date(folder: &Folder, name: &str) -> Result<Option<File>> {
    let work = async {
        let visit = Visit::of(Named::Nobody, PATIENCE);
        let counter = Counter::open(folder, &visit, Purpose::Invitation).await?;
        counter.require_current().await?;
        let (plan, occasion) = (&counter.plan, out::dated(&counter).await?);
        let (hosts, post) = (plan.hosts_in_use(&occasion.manifest)?, Post::lock(&counter)?);
        ensure!(folder.has(name)?, "these letters have been destroyed");
        if !Stamp::now(plan, counter.store()?, &occasion, &hosts)?.is_on(folder, name) {
            if name != letters::FOLDER {
                post.write(name, &occasion).await?;
            } else {
                write_all(&counter, &occasion, &hosts)?;
            }
        }
        Ok(post.into_lock())
    };
    block_on(work)
        .context("the letters cannot be brought up to date, and an old one may hold a void code")
}

/// The caller holds the letters' lock.
fn write_all(counter: &Counter, occasion: &Occasion, hosts: &Hosts) -> Result<Printed> {
    let (plan, folder, store) = (&counter.plan, &counter.plan.folder, counter.store()?);
    ensure!(
        !roll::letters_are_forgotten(folder)?,
        "the first codes are forgotten, so their letters cannot be made again"
    );
    let stamp = Stamp::now(plan, store, occasion, hosts)?;
    let (codes, withheld) = (Codes::on_file(counter)?, store.withheld()?);
    codes.check(counter)?;
    letters::check_addresses(plan, store)?;
    let (count, left_out) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let credential = |row: usize, id: &[u8]| {
        let code = codes.of(id)?.and_then(|held| held.code).filter(|_| !withheld.contains_key(id));
        match code {
            Some(_) => _ = count.fetch_add(1, Relaxed),
            None => left_out.lock().push((row, printable(&String::from_utf8_lossy(id)))),
        }
        Ok(code)
    };
    let had_other_slot = |id: &[u8]| codes.has_had_other_slot(id) && !codes.is_half_moved(id);
    files::replace(&folder.path(letters::UNFINISHED_INVITE), b"")?;
    letters::write(
        &folder.path(letters::FOLDER),
        plan,
        occasion,
        hosts,
        store,
        credential,
        had_other_slot,
    )?;
    stamp.put_on(folder, letters::FOLDER)?;
    files::remove(&folder.path(letters::UNFINISHED_INVITE))?;
    let mut left_out = left_out.into_inner();
    left_out.sort();
    Ok(Printed {
        letters: count.into_inner(),
        left_out: left_out.into_iter().map(|(_, id)| id).collect(),
    })
}
