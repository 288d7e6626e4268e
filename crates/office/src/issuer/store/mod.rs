//! `desk.sqlite`: all that an issuer's desk knows. The commands and the console share it.
//!
//! | table | holds |
//! |---|---|
//! | `pages` | the members' list as `parmix invite` froze it. It never changes |
//! | `members` | each member who has been added or changed since, whose [`Record`](super::record::Record) replaces any frozen row |
//! | `requests` | each change to the roll, from before it is signed until its answer is handed over |
//! | `tickets` | clerks' requests that wait for a second person |
//! | `writes` | the token of each write, by which the [ledger](super::ledger) tells a stale copy |
//! | `edits` | each [`Edit`](super::record::Edit) that the records have taken, by which two copies are merged |
//! | `changes`, `owed` | the register's changes in order, and this issuer's that a new register still lacks |
//! | `facts` | the list's headings, and other single values |
//! | `page_checksums`, `seal` | what shows [that the rest is sound](seal) |

mod amendments;
mod first_format;
mod losses;
mod requests;
mod rows;
mod seal;
#[cfg(test)]
pub(super) mod tests;
mod upgrade;

use std::{
    fs::{File, TryLockError},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::register::RegisterId;
use parmix_system::durable::{UNFINISHED, move_durably};
use rusqlite::{
    Connection, ErrorCode, OpenFlags, OptionalExtension, Transaction, TransactionBehavior,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::rows::lacks_row;
pub(crate) use self::{
    losses::{Loss, note_of},
    requests::{Kind, Pending},
    rows::{Encoded, Filed, Fitted},
};
use super::{
    list::Chunks,
    map::Map,
    members,
    record::{Columns, Edit},
    roll,
};
use crate::{
    Folder, Refusal, files,
    plan::Plan,
    table::{Table, stored::Head},
};

pub const FILE: &str = "desk.sqlite";
/// It is kept between transactions, so that `parmix forget` can overwrite what it has held.
pub const JOURNAL: &str = "desk.sqlite-journal";
pub use amendments::FILE as AMENDMENTS;

const FORMAT: u32 = 2;
const WRITERS_LOCK: &str = ".desk.lock";
const LOCK_PAUSE: Duration = Duration::from_millis(20);
/// An import of millions of rows is one transaction.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A writer that waits keeps new readers out, so it lets go after this long, and tries again.
const LONGEST_TRY: Duration = Duration::from_secs(1);
/// A draft that is cut short is begun again, so it needs no journal.
const NO_JOURNAL: &str = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF";
const SCHEMA: &str = "
    CREATE TABLE facts (name TEXT PRIMARY KEY, value TEXT NOT NULL) STRICT;
    CREATE TABLE pages (first INTEGER PRIMARY KEY, places BLOB NOT NULL, text TEXT NOT NULL) STRICT;
    CREATE TABLE members (
        position INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, version INTEGER NOT NULL, has_doubt INTEGER NOT NULL,
        record TEXT NOT NULL
    ) STRICT;
    CREATE INDEX members_by_version ON members (version);
    CREATE INDEX members_in_doubt ON members (id) WHERE has_doubt;
    CREATE TABLE requests (
        request BLOB NOT NULL UNIQUE, id TEXT NOT NULL, is_on_board INTEGER NOT NULL, pending TEXT NOT NULL
    ) STRICT;
    CREATE INDEX requests_by_id ON requests (id);
    CREATE TABLE tickets (name TEXT PRIMARY KEY, is_sent INTEGER NOT NULL, ticket TEXT NOT NULL) STRICT;
    CREATE TABLE writes (token BLOB NOT NULL UNIQUE) STRICT;
    CREATE TABLE changes (position INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE owed (entry BLOB NOT NULL UNIQUE) STRICT;
";
/// What the second format has added.
const LATER_TABLES: &str = "
    ALTER TABLE members ADD COLUMN checksum INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE page_checksums (first INTEGER PRIMARY KEY, checksum INTEGER NOT NULL) STRICT;
    CREATE TABLE edits (edit INTEGER PRIMARY KEY) STRICT;
    CREATE TABLE seal (sum INTEGER NOT NULL) STRICT;
";

/// An open store. It holds no lock between calls, and its headings are those that it had when it was opened.
pub struct Store {
    folder: Folder,
    path: PathBuf,
    connection: Mutex<Connection>,
    /// Only a store that is written to needs one.
    keeper: OnceLock<seal::Keeper>,
    is_checked: OnceLock<()>,
    shape: Shape,
    head: Table,
    columns: Columns,
}

/// The store's columns, and the size of the frozen list.
#[derive(Clone, Serialize, Deserialize)]
struct Shape {
    head: Head,
    id_column: usize,
    frozen_columns: usize,
    frozen_rows: usize,
}

impl Shape {
    fn columns(&self, plan: &Plan) -> Columns {
        Columns::of(plan, &self.head.headings, self.id_column)
    }
}

/// One transaction.
pub(crate) struct Tables<'a> {
    sql: &'a Connection,
    store: &'a Store,
}

impl Store {
    /// The store of a folder that has made its letters. If an earlier release made them, its files become the store.
    pub fn open(plan: &Plan, map: &Map) -> Result<Self> {
        let folder = &plan.folder;
        ensure!(roll::has_given_letters(folder)?, Refusal::NoLetters);
        if !folder.has(FILE)? {
            upgrade::in_place(plan, map)?;
        }
        let store = Self::at(plan, &folder.path(FILE))?;
        let people = store.read(|tables| tables.fact::<Digest>("people"))?;
        ensure!(
            people == Some(map.0.people().digest()),
            "{} is another roll's; put back this desk's backup of it",
            store.path.display()
        );
        if store.is_of_first_format()? {
            first_format::convert(&store, plan, map)?;
        }
        upgrade::clear_away(&store)?;
        Ok(store)
    }

    /// The store of the `other` copy of the plan's folder, which is only read. That of an earlier release is converted in a
    /// draft, so the caller must have the writer's turn.
    pub(super) fn with_other<T>(
        (plan, other): (&Plan, &Plan),
        map: &Map,
        work: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        if !other.folder.has(FILE)? {
            return work(&upgrade::draft(plan, other, map)?.store);
        }
        let store = Self::at(other, &other.folder.path(FILE))?;
        if !store.is_of_first_format()? {
            store.check()?;
            return work(&store);
        }
        let path = Draft::empty_file(plan)?;
        let draft = Draft {
            store: Self::of(plan, &path, connect(&plan.folder, &path)?, store.shape.clone()),
        };
        let copy = || {
            let mut sql = draft.store.connection.lock();
            sql.execute_batch(NO_JOURNAL)?;
            let source = store.connection.lock();
            let done = rusqlite::backup::Backup::new(&source, &mut sql)?.step(-1)?;
            ensure!(done == rusqlite::backup::StepResult::Done, "it is in use; do this again");
            Ok(())
        };
        copy().map_err(|error| explained(error, &store.path, files::cannot_read))?;
        first_format::convert(&draft.store, other, map)?;
        work(&draft.store)
    }

    fn is_of_first_format(&self) -> Result<bool> {
        self.read(|tables| Ok(format(tables.sql)? < FORMAT))
    }

    /// Fails unless the store is whole. Whatever trusts its tokens must ask first.
    pub(super) fn check(&self) -> Result<()> {
        if self.is_checked.get().is_none() {
            self.read(|tables| seal::check(tables.sql))?;
            self.is_checked.get_or_init(|| ());
        }
        Ok(())
    }

    /// Makes the store from the `list` of the roll's members, in place of any from before there were letters.
    pub fn freeze(plan: &Plan, map: &Map, list: &impl Chunks) -> Result<Self> {
        super::address::require_as_shown(plan, list.head())?;
        let draft = Draft::new(plan, map, list.head())?;
        draft.store.write(|tables| {
            tables.set_fact("list", &list_digest(plan, map)?)?;
            // No copy can have worked before there were letters.
            tables.note_signed(
                plan.folder.latest_register().ok().map(|register| register.id()).as_slice(),
            )?;
            tables.freeze(|page| {
                list.for_each_chunk("Filing the members", |chunk| page(chunk.table()))
            })
        })?;
        draft.publish()?;
        Self::at(plan, &plan.folder.path(FILE))
    }

    fn at(plan: &Plan, path: &Path) -> Result<Self> {
        let open = || {
            let sql = connect(&plan.folder, path)?;
            let transaction = begin(&plan.folder, &sql, TransactionBehavior::Deferred)?;
            let format = format(&sql)?;
            ensure!(format <= FORMAT, "a later parmix wrote it; use that one");
            ensure!(format > 0, seal::Damaged);
            let shape = fact(&sql, "shape")?.ok_or(seal::Damaged)?;
            transaction.commit()?;
            anyhow::Ok(Self::of(plan, path, sql, shape))
        };
        open().map_err(|error| explained(error, path, files::cannot_read))
    }

    fn of(plan: &Plan, path: &Path, sql: Connection, shape: Shape) -> Self {
        Self {
            folder: plan.folder.clone(),
            path: path.to_owned(),
            connection: sql.into(),
            keeper: OnceLock::new(),
            is_checked: OnceLock::new(),
            head: shape.head.table(),
            columns: shape.columns(plan),
            shape,
        }
    }

    /// Takes up any headings that have been written since it was opened.
    pub(crate) fn reload(&mut self, plan: &Plan) -> Result<()> {
        self.shape = self.read(|tables| tables.shape())?;
        (self.head, self.columns) = (self.shape.head.table(), self.shape.columns(plan));
        Ok(())
    }

    pub fn columns(&self) -> &Columns {
        &self.columns
    }

    /// Whether it lacks a write that may have changed anybody's address.
    pub fn has_lost_writes(&self) -> Result<bool> {
        self.read(|tables| Ok(tables.losses()?.iter().any(Loss::is_of_all)))
    }

    /// It rises whenever a row or a code changes.
    pub fn version(&self) -> Result<u64> {
        self.read(|tables| tables.version())
    }

    /// Waits until no other command or clerk is changing the roll or the rows, and keeps the next one waiting.
    pub(crate) fn take_turn(folder: &Folder) -> Result<File> {
        wait_for_lock(folder, WRITERS_LOCK)
    }

    /// The same for a clerk, who must get an answer though a long command is at work, or one that is suspended.
    pub(crate) fn take_turn_within(folder: &Folder, patience: Duration) -> Result<File> {
        let (path, give_up) = (&folder.path(WRITERS_LOCK), Instant::now() + patience);
        let file = File::create(path).with_context(|| files::cannot_write(path))?;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) => ensure!(Instant::now() < give_up, Refusal::Busy),
                Err(TryLockError::Error(error)) => {
                    return Err(error).context(files::cannot_write(path));
                }
            }
            std::thread::sleep(LOCK_PAUSE);
        }
    }

    pub(crate) fn read<T>(&self, work: impl FnOnce(&Tables<'_>) -> Result<T>) -> Result<T> {
        let done = self.transaction(TransactionBehavior::Deferred, work);
        done.map_err(|error| explained(error, &self.path, files::cannot_read))
    }

    /// All of the `work` is on the disk when this returns, or none of it.
    pub(crate) fn write<T>(&self, work: impl FnOnce(&Tables<'_>) -> Result<T>) -> Result<T> {
        let keeper = match self.keeper.get() {
            Some(keeper) => keeper,
            None => self.read(|tables| match self.keeper.get() {
                Some(keeper) => Ok(keeper),
                None => seal::Keeper::of(tables.sql).map(|new| self.keeper.get_or_init(|| new)),
            })?,
        };
        self.write_unsealed(|tables| keeper.keep(tables.sql, || work(tables)))
    }

    fn write_unsealed<T>(&self, work: impl FnOnce(&Tables<'_>) -> Result<T>) -> Result<T> {
        let done = self.transaction(TransactionBehavior::Exclusive, work);
        done.map_err(|error| explained(error, &self.path, files::cannot_write))
    }

    fn transaction<T>(
        &self,
        behavior: TransactionBehavior,
        work: impl FnOnce(&Tables<'_>) -> Result<T>,
    ) -> Result<T> {
        let sql = self.connection.lock();
        let transaction = begin(&self.folder, &sql, behavior)?;
        let value = work(&Tables { sql: &sql, store: self })?;
        transaction.commit()?;
        Ok(value)
    }
}

impl Tables<'_> {
    pub fn fact<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        fact(self.sql, name)
    }

    pub fn set_fact(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let value = serde_json::to_string(value)?;
        self.run("REPLACE INTO facts VALUES (?, ?)", (name, value)).map(drop)
    }

    fn version(&self) -> Result<u64> {
        Ok(self.fact("version")?.unwrap_or(0))
    }

    fn raise_version(&self) -> Result<()> {
        self.set_fact("version", &(self.version()? + 1))
    }

    pub fn adopt_token(&self, token: &[u8; 16]) -> Result<()> {
        self.run("INSERT OR IGNORE INTO writes VALUES (?)", [token]).map(drop)
    }

    /// Notes that the records have taken an edit.
    pub fn hold(&self, edit: Edit) -> Result<()> {
        self.run("INSERT OR IGNORE INTO edits VALUES (?)", [edit.0]).map(drop)
    }

    pub fn edits(&self) -> Result<Vec<Edit>> {
        self.all("SELECT edit FROM edits", (), |row| Ok(Edit(row.get(0)?)))
    }

    fn holds(&self, edit: Edit) -> Result<bool> {
        Ok(!self.all("SELECT 1 FROM edits WHERE edit = ?", [edit.0], |_| Ok(()))?.is_empty())
    }

    /// The successors on which this store may put the first serial.
    pub fn signed(&self) -> Result<Vec<RegisterId>> {
        Ok(self.fact("signed")?.unwrap_or_default())
    }

    pub fn note_signed(&self, registers: &[RegisterId]) -> Result<()> {
        let mut all = self.signed()?;
        all.retain(|register| !registers.contains(register));
        self.set_fact("signed", &[&all, registers].concat())
    }

    /// The successor on which this store is known to lack no write to the register before it, or has taken over.
    pub fn succeeded_on(&self) -> Result<Option<RegisterId>> {
        self.fact("succeeded on")
    }

    pub fn note_succeeded(&self, register: RegisterId) -> Result<()> {
        self.note_signed(&[register])?;
        self.set_fact("succeeded on", &register)
    }

    /// Oldest first.
    pub fn tokens(&self) -> Result<Vec<[u8; 16]>> {
        self.all("SELECT token FROM writes ORDER BY rowid", (), |row| Ok(row.get(0)?))
    }

    /// The latest write's position among the writes, and its token.
    pub fn last_write(&self) -> Result<Option<(i64, [u8; 16])>> {
        let query = "SELECT rowid, token FROM writes ORDER BY rowid DESC LIMIT 1";
        Ok(self.all(query, (), |row| Ok((row.get(0)?, row.get(1)?)))?.pop())
    }

    pub fn position_of_write(&self, token: &[u8; 16]) -> Result<Option<i64>> {
        Ok(self
            .all("SELECT rowid FROM writes WHERE token = ?", [token], |row| Ok(row.get(0)?))?
            .pop())
    }

    /// Returns how many rows it has changed.
    fn run(&self, statement: &str, values: impl rusqlite::Params) -> Result<usize> {
        Ok(self.sql.prepare_cached(statement)?.execute(values)?)
    }

    fn all<T>(
        &self,
        query: &str,
        values: impl rusqlite::Params,
        read: impl FnMut(&rusqlite::Row<'_>) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.sql.prepare_cached(query)?.query_and_then(values, read)?.collect()
    }
}

/// A store that is being made, under a name that `parmix forget` destroys. It is destroyed unless it is published.
struct Draft {
    store: Store,
}

impl Draft {
    /// One with these headings and no rows, in the plan's folder. The caller must be the only one to make any there.
    fn new(plan: &Plan, map: &Map, head: &Table) -> Result<Self> {
        let (id_column, path) = (head.column(&plan.id_column)?, Self::empty_file(plan)?);
        let create = || {
            let sql = connect(&plan.folder, &path)?;
            for script in ["PRAGMA page_size = 16384", NO_JOURNAL, SCHEMA, LATER_TABLES] {
                sql.execute_batch(script)?;
            }
            sql.pragma_update(None, "user_version", FORMAT)?;
            seal::begin(&sql).map(|()| sql)
        };
        let sql = create().with_context(|| files::cannot_write(&path))?;
        let frozen_columns = head.headings().len();
        let shape = Shape { head: Head::of(head), id_column, frozen_columns, frozen_rows: 0 };
        let draft = Self { store: Store::of(plan, &path, sql, shape) };
        draft.store.write(|tables| {
            tables.set_fact("shape", &draft.store.shape)?;
            tables.set_fact("people", &map.0.people().digest())
        })?;
        Ok(draft)
    }

    fn empty_file(plan: &Plan) -> Result<PathBuf> {
        let path = plan.folder.path(format!("{UNFINISHED}{FILE}"));
        files::destroy(&path)?;
        let created = File::options().write(true).create_new(true).mode(0o600).open(&path);
        created.with_context(|| files::cannot_write(&path)).map(|_| path)
    }

    fn publish(self) -> Result<()> {
        let (folder, draft) = (&self.store.folder, &self.store.path);
        // The journal of an earlier store would be played back into this one.
        files::destroy(&folder.path(JOURNAL))?;
        files::destroy(&folder.path(FILE))?;
        let path = &folder.path(FILE);
        let moved = File::open(draft)
            .and_then(|file| file.sync_all())
            .and_then(|()| move_durably(draft, path));
        moved.with_context(|| files::cannot_write(path))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = files::destroy(&self.store.path);
    }
}

fn connect(folder: &Folder, path: &Path) -> Result<Connection> {
    // SQLite would take a name that begins with "file:" for an address.
    let path = std::path::absolute(path)?;
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let sql = Connection::open_with_flags(path, flags)?;
    sql.busy_timeout(LONGEST_TRY)?;
    // Members' data must stay in the two files that `parmix forget` overwrites. SQLite plays a crash's journal back before
    // it takes the journal's mode, and would then delete that file, unless its locking is exclusive.
    let settings = "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST; PRAGMA locking_mode = NORMAL;
                    PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY; PRAGMA secure_delete = ON;
                    PRAGMA trusted_schema = OFF; PRAGMA schema_version";
    patiently(folder, || {
        let set = sql.execute_batch(settings);
        // A try that has failed must keep no lock.
        sql.execute_batch("PRAGMA locking_mode = NORMAL").and(set)
    })?;
    Ok(sql)
}

/// A transaction that has its lock, so nothing in it waits.
fn begin<'a>(
    folder: &Folder,
    sql: &'a Connection,
    behavior: TransactionBehavior,
) -> Result<Transaction<'a>> {
    patiently(folder, || {
        let transaction = Transaction::new_unchecked(sql, behavior)?;
        sql.pragma_query_value(None, "schema_version", |_| Ok(())).map(|()| transaction)
    })
}

/// Tries again while another program has the file, and says so.
fn patiently<T>(folder: &Folder, attempt: impl Fn() -> rusqlite::Result<T>) -> Result<T> {
    let (began, mut has_said) = (Instant::now(), false);
    loop {
        match attempt() {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {}
            done => return Ok(done?),
        }
        ensure!(
            began.elapsed() < LONGEST_WAIT,
            "another program keeps it locked, such as a long import, a suspended command or a viewer. Do this again once \
             that has ended"
        );
        if began.elapsed() > LONGEST_TRY * 2 && !std::mem::replace(&mut has_said, true) {
            folder.say(format!("Waiting for another program, which is using {FILE}."));
        }
        // A reader that waits looks again every tenth of a second.
        std::thread::sleep(LONGEST_TRY / 4);
    }
}

fn format(sql: &Connection) -> Result<u32> {
    Ok(sql.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

fn fact<T: DeserializeOwned>(sql: &Connection, name: &str) -> Result<Option<T>> {
    let mut query = sql.prepare_cached("SELECT value FROM facts WHERE name = ?")?;
    let value: Option<String> = query.query_row([name], |row| row.get(0)).optional()?;
    Ok(value.map(|value| serde_json::from_str(&value)).transpose()?)
}

/// Names the file in an error that is the store's own.
fn explained(error: anyhow::Error, path: &Path, failure: fn(&Path) -> String) -> anyhow::Error {
    use ErrorCode::{DatabaseCorrupt, NotADatabase};
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    let is_garbled = error.is::<seal::Damaged>() || error.is::<serde_json::Error>();
    if is_garbled || matches!(code, Some(DatabaseCorrupt | NotADatabase)) {
        error.context(format!(
            "{} is damaged; put back its newest backup, together with {JOURNAL}",
            path.display()
        ))
    } else if Refusal::of(&error).is_some() {
        error
    } else {
        error.context(failure(path))
    }
}

pub(crate) fn wait_for_lock(folder: &Folder, name: &str) -> Result<File> {
    let path = &folder.path(name);
    let locked = File::create(path).and_then(|file| {
        if file.try_lock().is_err() {
            folder.say("Waiting for another parmix command, which is using the desk.");
            file.lock()?;
        }
        Ok(file)
    });
    locked.with_context(|| files::cannot_write(path))
}

/// A hash of the files of the members' list, if the folder has any.
pub(super) fn list_digest(plan: &Plan, map: &Map) -> Result<Option<Digest>> {
    let mut hasher = None;
    for path in members::paths(plan, map.id())?.iter().filter(|path| path.is_file()) {
        let hasher = hasher.get_or_insert_with(blake3::Hasher::new);
        let read = File::open(path).and_then(|file| hasher.update_reader(file).map(drop));
        read.with_context(|| files::cannot_read(path))?;
    }
    Ok(hasher.map(|hasher| Digest(hasher.finalize().into())))
}
