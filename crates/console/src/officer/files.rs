//! Uploads to a vote's folder, and downloads from it. Only the files that are named here can go either way.

use std::{
    fs,
    io::{self, BufRead},
};

use anyhow::Result;
use axum::{
    body::{Body, HttpBody},
    extract::{Path, Query},
    http::StatusCode,
    response::Response,
};
use futures::TryStreamExt;
use parmix_office::{
    Folder,
    files::{NOT_MAILED, NOT_REMINDED, NOT_TOLD, TOTALS},
    issuer::{
        letters::{self, MERGE_FILE},
        printing, roll,
    },
    mail,
};
use parmix_system::durable::{UNFINISHED, remove_durably, sync_parent};
use serde::Deserialize;
use tokio::io::AsyncWriteExt;
use tokio_util::io::StreamReader;

use crate::{
    access::Officer,
    download::send,
    problem::{Answer, Problem, blocking},
    settings::USUAL_LISTS,
};

/// A list of 52 million members with their addresses is about 5 GB.
const MAX_UPLOAD_GIB: u64 = 8;
const DOWNLOADS: [&str; 10] = [
    TOTALS,
    "round.toml",
    NOT_MAILED,
    NOT_REMINDED,
    NOT_TOLD,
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
        let is_offered = DOWNLOAD_FOLDERS.contains(&&*dir)
            || (dir.starts_with(mail::POST_FOLDER) && !has_no_letter(folder, &dir));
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

/// A folder for the post keeps its list's headings when the last letter has left it.
fn has_no_letter(folder: &Folder, dir: &str) -> bool {
    let list = fs::File::open(folder.path(dir).join(MERGE_FILE));
    list.is_ok_and(|file| io::BufReader::new(file).lines().nth(1).is_none())
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Replacing {
    /// Makes a file of members the vote's list, in place of the one with this version and no other.
    list_version: Option<String>,
}

/// Letters are made again first, unless they still have the codes, the addresses and the times that are in force.
#[utoipa::path(get, path = "/api/votes/{vote}/files/{name}", tag = "officer", responses((status = OK)))]
pub async fn download(
    officer: Officer,
    Path((vote, name)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let folder = officer.workspace().vote(&vote)?.folder();
    if !available(&folder)?.contains(&name) {
        return Err(Problem::missing("file"));
    }
    let of_letters = |dir: &&str| *dir == letters::FOLDER || dir.starts_with(mail::POST_FOLDER);
    let Some(dir) = name.split_once('/').map(|(dir, _)| dir).filter(of_letters).map(String::from)
    else {
        return send(&folder.path(name)).await;
    };
    let own = folder.clone();
    let _lock = blocking(move || Ok(printing::bring_up_to_date(&own, &dir)?)).await?;
    if !folder.has(&name)? {
        return Err(Problem::conflict(
            "Every letter of that file is void by now. Reload the page.",
        ));
    }
    send(&folder.path(name)).await
}

/// The same for a file in a folder, if the slash is not escaped. A proxy may undo that.
#[utoipa::path(get, path = "/api/votes/{vote}/files/{folder}/{name}", tag = "officer", responses((status = OK)))]
pub async fn download_from_folder(
    officer: Officer,
    Path((vote, folder, name)): Path<(String, String, String)>,
) -> Result<Response, Problem> {
    download(officer, Path((vote, format!("{folder}/{name}")))).await
}

/// The file takes the place of the old one only once all of it is on the disk.
#[utoipa::path(put, path = "/api/votes/{vote}/files/{name}", tag = "officer", params(Replacing),
    request_body(content = String, content_type = "application/octet-stream"), responses((status = OK)))]
pub async fn upload(
    officer: Officer,
    Path((vote, name)): Path<(String, String)>,
    Query(replacing): Query<Replacing>,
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
        let _lock = is_of_the_roll(&name).then(|| folder.lock()).transpose()?;
        check_upload(&folder, &name)?;
        let put = || {
            draft.persist(folder.path(&name))?;
            anyhow::Ok(sync_parent(&folder.path(&name))?)
        };
        match replacing.list_version.filter(|_| USUAL_LISTS.contains(&&*name)) {
            Some(version) => vote.replace_list(&version, &name, put),
            None => Ok(put()?),
        }
    })
    .await
}

/// Takes back the totals that were counted by hand.
#[utoipa::path(delete, path = "/api/votes/{vote}/totals", tag = "officer", responses((status = OK)))]
pub async fn remove_totals(officer: Officer, Path(vote): Path<String>) -> Answer<()> {
    let folder = officer.workspace().vote(&vote)?.folder();
    blocking(move || Ok(remove_durably(&folder.path(TOTALS))?)).await
}

/// Each upload of candidates, electors or proxies has a number of its own, so it changes nothing until a setting is saved
/// with its name.
fn is_numbered_list(name: &str) -> bool {
    let parts = name.split_once('-').and_then(|(kind, rest)| Some((kind, rest.split_once('.')?)));
    parts.is_some_and(|(kind, (number, extension))| {
        let is_known = matches!(
            (kind, extension),
            ("candidates", "csv") | ("electors" | "proxies", "csv" | "xlsx" | "xlsm")
        );
        is_known && number.parse::<u64>().is_ok()
    })
}

/// These uploads decide who may vote, and so are fixed once there are letters.
fn is_of_the_roll(name: &str) -> bool {
    USUAL_LISTS.contains(&name) || [roll::ROLL_FILE, roll::SUMMARY_FILE].contains(&name)
}

fn check_upload(folder: &Folder, name: &str) -> Result<(), Problem> {
    if name == TOTALS || is_numbered_list(name) {
        Ok(())
    } else if !is_of_the_roll(name) {
        Err(Problem::invalid("That kind of file cannot be used. Save it as .xlsx or as CSV."))
    } else if roll::has_given_letters(folder)? {
        Err(Problem::conflict("The codes are made, so the list is fixed. Use the help desk."))
    } else {
        Ok(())
    }
}
