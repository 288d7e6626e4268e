//! Making a vote, editing it, and looking at how it stands.

use axum::{Json, extract::Path};
use parmix_office::{
    Folder,
    issuer::roll,
    organiser::{
        check,
        pages::Listing,
        watch::{self, Approvals, Turnout},
    },
    plan::Plan,
    table::{self, Sheet},
};
use parmix_protocol::ballot::Form;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{as_proposed, files, tasks::Task};
use crate::{
    access::Officer,
    announcement,
    jobs::JobStatus,
    problem::{Answer, Problem, blocking},
    settings::{Edit, Settings},
    workspace::{Listed, NewVote},
};

#[derive(Serialize, ToSchema)]
pub struct VoteFolder {
    listed: Listed,
    settings: Settings,
    /// An upload of members names the version that it replaces.
    list_version: String,
    /// Their text when the vote was proposed, if the console did that.
    as_proposed: Option<String>,
    /// Whether its round corrects an earlier one, or holds that again.
    is_rerun: bool,
    /// What can be downloaded.
    files: Vec<String>,
    pages: Vec<HostedPage>,
    /// Those of the roll, once there is one. A later vote has the earlier one's.
    regions: Vec<String>,
    /// The latest run of each task that has had one.
    jobs: std::collections::BTreeMap<String, JobStatus>,
}

#[derive(Serialize, ToSchema)]
struct HostedPage {
    file: &'static str,
    url: String,
    sha256: String,
}

#[derive(Deserialize, ToSchema)]
pub struct Editing {
    /// Of the settings that the edit began from.
    version: String,
    edit: Edit,
}

/// Answers with the new vote's name.
#[utoipa::path(post, path = "/api/votes", tag = "officer",
    responses((status = OK, body = String, content_type = "application/json")))]
pub async fn create(officer: Officer, Json(new): Json<NewVote>) -> Answer<String> {
    blocking(move || officer.workspace().create(&new)).await
}

#[utoipa::path(get, path = "/api/votes/{vote}", tag = "officer", responses((status = OK, body = VoteFolder)))]
pub async fn vote_folder(officer: Officer, Path(name): Path<String>) -> Answer<VoteFolder> {
    blocking(move || {
        let vote = officer.workspace().vote(&name)?;
        // The jobs are read first, so that the files are at least as new as any job that is shown as done.
        let mut jobs = Vec::new();
        for task in Task::ALL {
            let mut status = vote.jobs.status(&task.key(&vote.folder()))?;
            if matches!(task, Task::Finish) {
                status.take_if(|it| announcement::is_outdated(it, &vote.folder()));
            }
            jobs.extend(status.map(|status| (task.name().to_owned(), status)));
        }
        let (folder, all) = (vote.folder(), officer.workspace().list()?);
        let settings = Settings::read(folder.dir())?;
        Ok(VoteFolder {
            listed: all
                .into_iter()
                .find(|it| it.name == name)
                .ok_or_else(|| Problem::missing("vote"))?,
            list_version: settings.list_version(folder.dir()),
            settings,
            as_proposed: as_proposed::text(&folder),
            is_rerun: folder.proposed().is_ok_and(|round| round.manifest().follows.is_some()),
            files: files::available(&folder)?,
            pages: hosted_pages(&folder).unwrap_or_default(),
            regions: regions(&folder).unwrap_or_default(),
            jobs: jobs.into_iter().collect(),
        })
    })
    .await
}

fn regions(folder: &Folder) -> Option<Vec<String>> {
    let home = folder.within(Plan::read(folder).ok()?.register.unwrap_or_default());
    let names = roll::summary(&home).ok()?.parts.into_iter().map(|part| part.name);
    Some(names.filter(|name| !name.is_empty()).collect())
}

fn hosted_pages(folder: &Folder) -> Option<Vec<HostedPage>> {
    let listing: Listing = serde_json::from_slice(&folder.read("pages/pages.json").ok()?).ok()?;
    let pages = listing.pages().map(|(_, file, it)| HostedPage {
        file,
        url: it.url.clone(),
        sha256: it.sha256.clone(),
    });
    Some(pages.into())
}

#[utoipa::path(put, path = "/api/votes/{vote}/settings", tag = "officer", responses((status = OK, body = Settings)))]
pub async fn edit(
    officer: Officer,
    Path(vote): Path<String>,
    Json(editing): Json<Editing>,
) -> Answer<Settings> {
    blocking(move || {
        let vote = officer.workspace().vote(&vote)?;
        vote.edit(&editing.version, editing.edit, as_proposed::text(&vote.folder()))
    })
    .await
}

/// The top of each sheet of the members' list.
#[utoipa::path(get, path = "/api/votes/{vote}/outline", tag = "officer", responses((status = OK, body = Vec<Sheet>)))]
pub async fn outline(officer: Officer, Path(vote): Path<String>) -> Answer<Vec<Sheet>> {
    look(&officer, &vote, |folder| match Settings::read(folder.dir())?.first_list() {
        Some(file) => table::outline(folder, file.as_ref()),
        None => Ok(Vec::new()),
    })
    .await
}

/// The form that would be proposed, as `docs/openapi.json` describes it.
#[utoipa::path(get, path = "/api/votes/{vote}/ballot", tag = "officer", responses((status = OK, body = Object)))]
pub async fn ballot(officer: Officer, Path(vote): Path<String>) -> Answer<Form> {
    look(&officer, &vote, |folder| Ok(check::preview(folder)?.form)).await
}

#[utoipa::path(get, path = "/api/votes/{vote}/approvals", tag = "officer", responses((status = OK, body = Approvals)))]
pub async fn approvals(officer: Officer, Path(vote): Path<String>) -> Answer<Approvals> {
    look(&officer, &vote, watch::approvals).await
}

#[utoipa::path(get, path = "/api/votes/{vote}/turnout", tag = "officer", responses((status = OK, body = Turnout)))]
pub async fn turnout(officer: Officer, Path(vote): Path<String>) -> Answer<Turnout> {
    look(&officer, &vote, watch::turnout).await
}

async fn look<T: Send + 'static>(
    officer: &Officer,
    vote: &str,
    read: fn(&Folder) -> anyhow::Result<T>,
) -> Answer<T> {
    let folder = officer.workspace().vote(vote)?.folder();
    blocking(move || Ok(read(&folder)?)).await
}
