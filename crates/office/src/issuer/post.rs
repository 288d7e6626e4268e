//! The folders of letters that wait for the post: that of the last mailing, one for each day's resends, and those of `--out`.
//!
//! `to-post.json` says whom each is for. The letters are made from that, with the rows on file and the codes in force,
//! and are made again whenever this desk changes one of those members, and when they are [asked for](super::printing).

use std::{
    cell::LazyCell,
    collections::{BTreeMap, HashMap, HashSet},
    fs::File,
    time::Duration,
};

use anyhow::{Context, Result};
use parmix_client::{Credential, Purpose};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_system::durable::write_secret;

use super::{
    codes::Codes,
    desk::{Counter, Named, Visit},
    letters::{self, Occasion},
    list::{self, List},
    out,
    stamp::Stamp,
    store,
    which::Which,
};
use crate::{
    Folder,
    files::{self, TO_POST},
    names::normalised,
    plan::Plan,
    table::Table,
};

/// A folder of letters, for those whose codes could not go by email.
pub const FOLDER: &str = "letters-by-post";
const PATIENCE: Duration = Duration::from_secs(30);

/// The normalised ids in each folder, in the order of its letters.
type Waiting = BTreeMap<String, Vec<String>>;

/// What tells a code from every other of this issuer's: its slot and its version.
type CodeName = (MemberId, u8);

/// The folder that takes today's letters. It only grows until the day ends, so no letter is lost between two printings.
pub fn today() -> String {
    format!("{FOLDER}-{}", jiff::Zoned::now().date())
}

/// Whether `--out` has named this folder.
fn is_of_change(name: &str) -> bool {
    !name.starts_with(FOLDER)
}

/// A name from `--out` may since have been given to a folder of something else.
fn is_waiting(folder: &Folder, name: &str) -> bool {
    let dir = folder.path(name);
    if is_of_change(name) { letters::is_folder_of_letters(&dir) } else { dir.is_dir() }
}

/// The right to write these folders. While it is held, no other command writes or destroys letters.
pub struct Post<'a> {
    counter: &'a Counter,
    waiting: Waiting,
    _lock: Option<File>,
}

impl<'a> Post<'a> {
    pub fn lock(counter: &'a Counter) -> Result<Self> {
        Self::under(counter, letters::lock(&counter.plan.folder)?)
    }

    fn under(counter: &'a Counter, _lock: Option<File>) -> Result<Self> {
        Ok(Self { counter, waiting: read(&counter.plan.folder)?, _lock })
    }

    /// The normalised ids of those whom the folder `name` is for.
    pub fn ids(&mut self, name: &str) -> &mut Vec<String> {
        self.waiting.entry(name.to_owned()).or_default()
    }

    /// A folder that was posted and removed, or forgotten, stays away.
    pub fn folders(&self) -> Vec<String> {
        let folder = &self.counter.plan.folder;
        self.waiting.keys().filter(|name| is_waiting(folder, name)).cloned().collect()
    }

    pub fn into_lock(self) -> Option<File> {
        self._lock
    }

    /// Notes whom each folder is for.
    fn save(&self) -> Result<()> {
        let path = self.counter.plan.folder.path(TO_POST);
        write_secret(&path, &serde_json::to_vec_pretty(&self.waiting)?)
            .with_context(|| files::cannot_write(&path))
    }

    /// Writes all of a folder's letters anew.
    pub async fn write(&self, name: &str, occasion: &Occasion) -> Result<()> {
        let (plan, store) = (&self.counter.plan, self.counter.store()?);
        anyhow::ensure!(
            self.waiting.contains_key(name),
            "{TO_POST} does not say whom {name}/ is for"
        );
        let hosts = plan.hosts_in_use(&occasion.manifest)?;
        let stamp = Stamp::now(plan, store, occasion, &hosts)?;
        // The ids go first. A change is then either read below, or its desk finds its member here and follows it.
        self.save()?;
        let ids = Table::of_column(
            TO_POST,
            &plan.id_column,
            self.waiting.get(name).into_iter().flatten(),
        )?;
        let list = store.rows_of(&List::chunk(ids, &plan.id_column, 0)?)?;
        let (codes, mut held) = (Codes::fetch(self.counter).await?, Vec::new());
        let (withheld, earlier) =
            (store.withheld()?, LazyCell::new(|| first_codes(&plan.folder, name)));
        // A reissue may be for a folder that has been seen, and brings its own letter. So this one gets no other code.
        let fact = &format!("codes of {name}");
        let noted: HashSet<CodeName> = store.read(|tables| tables.fact(fact))?.unwrap_or_default();
        let own = is_of_change(name).then(|| {
            HashSet::<_>::from_iter(codes_in(&plan.folder, name).map(name_of).chain(noted.clone()))
        });
        // Its letters are about to be destroyed, and some may stay out for a while.
        if let Some(own) = own.as_ref().filter(|own| **own != noted) {
            store.write(|tables| tables.set_fact(fact, own))?;
        }
        let has_lost_writes = store.has_lost_writes()?;
        for (row, member) in list.members().iter().enumerate() {
            // A change's letter is for the new slot, though the other issuer has yet to fill it.
            let now =
                if is_of_change(name) { codes.newest_of(&member.id) } else { codes.of(&member.id) };
            let mut code =
                now?.and_then(|held| held.code.or_else(|| earlier.get(&held.slot).cloned()));
            code.take_if(|code| {
                own.as_ref().is_some_and(|own| !own.contains(&name_of(code.clone())))
            });
            code.take_if(|_| has_lost_writes);
            if code.take_if(|_| withheld.contains_key(&member.id)).is_some() {
                plan.folder.say(format!(
                    "Warning: {name}/ has no letter for {:?} while their row is in doubt. Settle that before you post \
                     the folder, or else send their code again.",
                    list.given_id(row)
                ));
            }
            if code.take_if(|_| store::lacks_row(&list, row)).is_some() {
                plan.folder.say(format!(
                    "Warning: {name}/ has no letter for {:?}, for whom no row is on file. Import one, and send \
                     their code again.",
                    list.given_id(row)
                ));
            }
            held.push(code);
        }
        if has_lost_writes {
            plan.folder.say(format!("Warning: {name}/ has no letters until a list is imported."));
        }
        let draft = plan.folder.path(letters::DRAFT);
        let credential = |row: usize, _: &[u8]| Ok(held.get(row).cloned().flatten());
        letters::write(&draft, plan, occasion, &hosts, &list, credential, |id| {
            codes.has_had_other_slot(id)
        })?;
        letters::replace_with_draft(&plan.folder, name)?;
        stamp.put_on(&plan.folder, name)
    }
}

/// Brings any letters that wait for these members up to date, after a change of their code or their row.
pub async fn follow(folder: &Folder, ids: impl IntoIterator<Item = &str>) -> Result<()> {
    follow_before(None, folder, ids).await
}

/// Makes every waiting letter again, since a command that was cut short may not have followed its change.
pub async fn follow_all(folder: &Folder) -> Result<()> {
    let waiting = read(folder)?;
    rewrite(None, folder, &waiting.into_values().flatten().collect()).await
}

/// The folders of letters that have not been posted and removed.
pub(super) fn waiting_folders(folder: &Folder) -> Result<Vec<String>> {
    let waiting = read(folder)?.into_iter();
    Ok(waiting
        .filter(|(name, ids)| !ids.is_empty() && is_waiting(folder, name))
        .map(|(name, _)| name)
        .collect())
}

/// [`follow`], for a command that has yet to write its `out`, and so holds the letters' lock.
pub(super) async fn follow_before(
    out: Option<&out::Out>,
    folder: &Folder,
    ids: impl IntoIterator<Item = &str>,
) -> Result<()> {
    let changed = HashSet::<_>::from_iter(ids.into_iter().map(normalised));
    if !changed.is_empty() && folder.has(letters::FOLDER)? {
        folder.say(format!(
            "{}/ is now out of date. If it is still to be printed, run `parmix invite` first.",
            letters::FOLDER
        ));
    }
    rewrite(out, folder, &changed).await
}

/// Writes the folder `out`, which later changes then follow. `credential` gives the code for each row of the counter's list.
pub(super) async fn write_out(
    out: out::Out,
    counter: &Counter,
    hosts: &Hosts,
    credential: impl Fn(usize) -> Option<Credential> + Sync,
) -> Result<()> {
    let (mut post, name) = (Post::under(counter, None)?, out.name.to_string_lossy());
    let rows = counter.list.members().iter().enumerate();
    let codes = Vec::from_iter(rows.filter_map(|(row, it)| Some((&it.id, credential(row)?))));
    *post.ids(&name) = codes.iter().map(|(id, _)| String::from_utf8_lossy(id).into()).collect();
    post.save()?;
    out.write(counter, hosts, credential).await?;
    // From here on a change finds this folder. One that another command has made meanwhile is on file.
    let now = Codes::on_file(counter)?;
    for (id, code) in codes {
        if now.newest_of(id)?.and_then(|held| held.code).map(name_of) != Some(name_of(code)) {
            return post.write(&name, &out.occasion).await;
        }
    }
    Ok(())
}

/// Makes again each folder that has one of these normalised ids.
async fn rewrite(out: Option<&out::Out>, folder: &Folder, changed: &HashSet<String>) -> Result<()> {
    let outdated = |waiting: &Waiting| {
        let mut names = Vec::new();
        for (name, ids) in waiting {
            if is_waiting(folder, name) && ids.iter().any(|id| changed.contains(id)) {
                names.push(name.clone());
            }
        }
        names
    };
    if changed.is_empty() || outdated(&read(folder)?).is_empty() {
        return Ok(());
    }
    let rewrite = async {
        let visit = Visit { members: Named::Nobody, round: Which::Meant, patience: PATIENCE };
        // A letter with no dates is better than one with a void code.
        let counter = Counter::open_despite_doubt(folder, &visit, Purpose::Invitation).await?;
        let occasion = out::dated(&counter).await?;
        let post = if out.is_some() { Post::under(&counter, None) } else { Post::lock(&counter) }?;
        for name in outdated(&post.waiting) {
            post.write(&name, &occasion).await?;
            if is_of_change(&name) {
                folder.say(format!(
                    "{name}/ is made again, without any letter whose code is void, or whose row is in doubt."
                ));
            }
        }
        anyhow::Ok(())
    };
    rewrite.await.context(
        "a letter that waits for the post is now out of date, and could not be written again",
    )
}

fn name_of(code: Credential) -> CodeName {
    (code.member(), code.version())
}

fn codes_in(folder: &Folder, name: &str) -> impl Iterator<Item = Credential> {
    written(folder, name, "link", |link| link.parse().ok()).into_iter().flatten()
}

/// The first codes in a folder of letters. A desk without the letters' secret cannot make them again.
fn first_codes(folder: &Folder, name: &str) -> HashMap<MemberId, Credential> {
    codes_in(folder, name)
        .filter(|code| code.version() == 0)
        .map(|code| (code.member(), code))
        .collect()
}

/// What `read` makes of each cell in one column of a folder's mail merge, if it has any.
fn written<T>(folder: &Folder, name: &str, heading: &str, read: impl Fn(&str) -> T) -> Vec<T> {
    let merge = Table::read(
        &Folder::silent(folder.path(name)),
        letters::MERGE_FILE.as_ref(),
        list::key(heading),
    );
    let Ok((column, table)) = merge.and_then(|table| Ok((table.column(heading)?, table))) else {
        return Vec::new();
    };
    table.rows().map(|row| read(row.cell(column))).collect()
}

fn read(folder: &Folder) -> Result<Waiting> {
    let mut waiting = Waiting::new();
    if folder.has(TO_POST)? {
        waiting = serde_json::from_slice(&folder.read(TO_POST)?).with_context(|| {
            format!("{TO_POST} is damaged; print the folders {FOLDER}*, and then remove them and that file")
        })?;
    }
    // A mailing of 0.4.0 left only the letters.
    if !waiting.contains_key(FOLDER) && folder.has(FOLDER)? {
        waiting.insert(
            FOLDER.into(),
            written(folder, FOLDER, &Plan::read(folder)?.id_column, normalised),
        );
    }
    Ok(waiting)
}
