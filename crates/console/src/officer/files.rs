//! Uploads to a vote's folder, and downloads from it. Only the files that are named here can go either way.

use std::{fs, io};

use anyhow::Result;
use axum::{
    body::{Body, HttpBody},
    extract::Path,
    http::StatusCode,
    response::Response,
};
use futures::TryStreamExt;
use parmix_office::{
    Folder,
    files::{NOT_MAILED, NOT_REMINDED, TOTALS},
    issuer::roll,
    mail,
};
use parmix_server::durable::{UNFINISHED, remove_durably, sync_parent};
use tokio::io::AsyncWriteExt;
use tokio_util::io::StreamReader;

use super::tasks::Task;
use crate::{
    access::Officer,
    download::send,
    problem::{Answer, Problem, blocking},
};

/// A list of 52 million members with their addresses is about 5 GB.
const MAX_UPLOAD_GIB: u64 = 8;
/// The uploads that decide who may vote, and so are fixed once there are letters.
const OF_THE_ROLL: [&str; 5] =
    ["members.csv", "members.xlsx", "members.xlsm", "roll.bin", "roll.json"];
const DOWNLOADS: [&str; 9] = [
    TOTALS,
    "round.toml",
    NOT_MAILED,
    NOT_REMINDED,
    "acts.log",
    "manifest.json",
    "series.json",
    "register.json",
    roll::HANDOVER_FILE,
];
const DOWNLOAD_FOLDERS: [&str; 3] = ["pages", "letters", "result"];

/// The downloads that a vote's folder has now.
pub fn available(folder: &Folder) -> Result<Vec<String>> {
    let mut names = Vec::from(DOWNLOADS.map(String::from));
    for entry in fs::read_dir(folder.dir())? {
        let dir = entry?.file_name().display().to_string();
        let is_offered = DOWNLOAD_FOLDERS.contains(&&*dir) || dir.starts_with(mail::POST_FOLDER);
        if is_offered && folder.path(&dir).is_dir() {
            for entry in fs::read_dir(folder.path(&dir))? {
                names.push(format!("{dir}/{}", entry?.file_name().display()));
            }
        }
    }
    names.retain(|name| !name.contains("/.") && folder.path(name).is_file());
    names.sort();
    Ok(names)
}

#[utoipa::path(get, path = "/api/votes/{vote}/files/{name}", tag = "officer", responses((status = OK)))]
pub async fn download(
    officer: Officer,
    Path((vote, name)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let folder = officer.workspace().vote(&vote)?.folder();
    if !available(&folder)?.contains(&name) {
        return Err(Problem::missing("file"));
    }
    send(&folder.path(name)).await
}

/// The file takes the place of the old one only once all of it is on the disk.
#[utoipa::path(put, path = "/api/votes/{vote}/files/{name}", tag = "officer",
    request_body(content = String, content_type = "application/octet-stream"), responses((status = OK)))]
pub async fn upload(
    officer: Officer,
    Path((vote, name)): Path<(String, String)>,
    body: Body,
) -> Answer<()> {
    let vote = officer.workspace().vote(&vote)?;
    let folder = vote.folder();
    if body.size_hint().exact().is_none_or(|bytes| bytes > MAX_UPLOAD_GIB << 30) {
        let advice = format!(
            "A file may have {MAX_UPLOAD_GIB} GiB at most. Leave out the columns that no letter needs."
        );
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, advice));
    }
    check_upload(&folder, &name)?;

    let draft = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder.dir())?;
    let mut file = tokio::fs::File::from_std(draft.reopen()?);
    let mut bytes = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    tokio::io::copy_buf(&mut bytes, &mut file).await?;
    file.flush().await?;
    file.sync_all().await?;
    blocking(move || {
        // The letters may have been made while the file was on its way.
        let _lock = OF_THE_ROLL.contains(&&*name).then(|| folder.lock()).transpose()?;
        check_upload(&folder, &name)?;
        if name.starts_with("members.") {
            vote.jobs.clear(Task::Check.name())?;
        }
        draft.persist(folder.path(&name))?;
        Ok(sync_parent(&folder.path(&name))?)
    })
    .await
}

/// Takes back the totals that were counted by hand.
#[utoipa::path(delete, path = "/api/votes/{vote}/totals", tag = "officer", responses((status = OK)))]
pub async fn remove_totals(officer: Officer, Path(vote): Path<String>) -> Answer<()> {
    let folder = officer.workspace().vote(&vote)?.folder();
    blocking(move || Ok(remove_durably(&folder.path(TOTALS))?)).await
}

/// Each upload of candidates has a number of its own, so it changes no question until one is saved with its name.
fn is_of_candidates(name: &str) -> bool {
    let number = name.strip_prefix("candidates-").and_then(|rest| rest.strip_suffix(".csv"));
    number.is_some_and(|number| number.parse::<u64>().is_ok())
}

fn check_upload(folder: &Folder, name: &str) -> Result<(), Problem> {
    if name == TOTALS || is_of_candidates(name) {
        Ok(())
    } else if !OF_THE_ROLL.contains(&name) {
        Err(Problem::invalid("That kind of file cannot be used. Save it as .xlsx or as CSV."))
    } else if roll::has_given_letters(folder)? {
        Err(Problem::conflict("The codes are made, so the list is fixed. Use the help desk."))
    } else {
        Ok(())
    }
}
