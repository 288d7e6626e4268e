//! What shows that a store holds exactly what was written to it.
//!
//! SQLite notices neither a changed bit in a value, nor a journal that it has played back into another file, as into a
//! backup that was put back after a crash. So each page and each record has a checksum, which is checked whenever it is
//! read. And the *seal* is a sum over every row of every table, tokens included, which each transaction keeps up. A store
//! whose seal holds is whole as some transaction left it, so the token that it knows vouches for its rows.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use anyhow::{Result, ensure};
use rusqlite::{Connection, functions::FunctionFlags, types::ValueRef};

/// The columns of each table that the seal covers. A checksum stands for the long value that it is of.
const COVERED: [(&str, &[&str]); 9] = [
    ("facts", &["name", "value"]),
    ("page_checksums", &["first", "checksum"]),
    ("members", &["position", "id", "has_doubt", "checksum"]),
    ("requests", &["request", "id", "is_on_board", "pending"]),
    ("tickets", &["name", "is_sent", "ticket"]),
    ("writes", &["token"]),
    ("edits", &["edit"]),
    ("changes", &["position", "entry"]),
    ("owed", &["entry"]),
];

#[derive(Debug, thiserror::Error)]
#[error("it no longer holds what was written to it")]
pub struct Damaged;

pub fn checksum(parts: &[&[u8]]) -> i64 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    let [a, b, c, d, e, f, g, h, ..] = *hasher.finalize().as_bytes();
    i64::from_le_bytes([a, b, c, d, e, f, g, h])
}

/// One row's part of the seal. Its first value is the table's name.
fn term<'a>(values: impl Iterator<Item = ValueRef<'a>>) -> i64 {
    let mut bytes = Vec::with_capacity(128);
    for value in values {
        match value {
            ValueRef::Integer(number) => bytes.extend(number.to_le_bytes()),
            ValueRef::Text(text) | ValueRef::Blob(text) => {
                bytes.extend((text.len() as u64).to_le_bytes());
                bytes.extend(text);
            }
            ValueRef::Null | ValueRef::Real(_) => bytes.push(0),
        }
    }
    checksum(&[&bytes])
}

fn sum_of(sql: &Connection, query: &str) -> Result<i64> {
    let mut statement = sql.prepare(query)?;
    let (width, mut sum) = (statement.column_count(), 0_i64);
    let mut rows = statement.query(())?;
    while let Some(row) = rows.next()? {
        sum = sum.wrapping_add(term((0..width).filter_map(|at| row.get_ref(at).ok())));
    }
    Ok(sum)
}

fn sum_of_all(sql: &Connection) -> Result<i64> {
    COVERED.iter().try_fold(0_i64, |sum, (table, columns)| {
        let query = format!("SELECT '{table}', {} FROM {table} NOT INDEXED", columns.join(", "));
        Ok(sum.wrapping_add(sum_of(sql, &query)?))
    })
}

fn stored(sql: &Connection) -> Result<i64> {
    Ok(sql.prepare_cached("SELECT sum FROM seal")?.query_row((), |row| row.get(0))?)
}

/// Seals the tables as they are.
pub fn begin(sql: &Connection) -> Result<()> {
    sql.execute("INSERT INTO seal VALUES (?)", [sum_of_all(sql)?])?;
    Ok(())
}

pub fn check(sql: &Connection) -> Result<()> {
    ensure!(sum_of_all(sql)? == stored(sql)?, Damaged);
    // A query may be answered from an index alone. That of the members' ids is checked as each record is found.
    for (table, _) in COVERED.iter().filter(|(table, _)| *table != "members") {
        let query = format!("PRAGMA integrity_check({table})");
        ensure!(sql.query_row(&query, (), |row| row.get::<_, String>(0))? == "ok", Damaged);
    }
    let in_doubt =
        |way| sum_of(sql, &format!("SELECT position FROM members {way} WHERE has_doubt"));
    ensure!(in_doubt("NOT INDEXED")? == in_doubt("INDEXED BY members_in_doubt")?, Damaged);
    Ok(())
}

/// Adds up what a connection writes. Triggers do that, so no statement can leave the seal behind.
pub struct Keeper(Arc<AtomicI64>);

impl Keeper {
    pub fn of(sql: &Connection) -> Result<Self> {
        let change = Arc::new(AtomicI64::new(0));
        for (name, sign) in [("seal_add", 1), ("seal_remove", -1)] {
            let change = change.clone();
            sql.create_scalar_function(name, -1, FunctionFlags::SQLITE_UTF8, move |call| {
                let term = term((0..call.len()).map(|at| call.get_raw(at)));
                Ok(change.fetch_add(term.wrapping_mul(sign), Relaxed))
            })?;
        }
        // Otherwise REPLACE would delete a row unseen.
        let mut script = "PRAGMA recursive_triggers = ON;".to_owned();
        for (table, columns) in COVERED {
            let [add, remove] = [("add", "new"), ("remove", "old")].map(|(verb, row)| {
                format!(
                    "SELECT seal_{verb}('{table}', {row}.{});",
                    columns.join(&format!(", {row}."))
                )
            });
            let both = format!("{remove} {add}");
            for (event, body) in [("INSERT", &add), ("DELETE", &remove), ("UPDATE", &both)] {
                script += &format!(
                    "CREATE TEMP TRIGGER IF NOT EXISTS {table}_{event} AFTER {event} ON {table} BEGIN {body} END;"
                );
            }
        }
        sql.execute_batch(&script)?;
        Ok(Self(change))
    }

    /// Does some `work` in an open transaction, and brings the seal up to date.
    pub fn keep<T>(&self, sql: &Connection, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.0.store(0, Relaxed);
        let (value, change) = (work()?, self.0.load(Relaxed));
        if change != 0 {
            sql.execute("UPDATE seal SET sum = ?", [stored(sql)?.wrapping_add(change)])?;
        }
        Ok(value)
    }
}
