//! Mail: its settings, and the jobs that send it.

use anyhow::Result;
use axum::{Json, extract::Path};
use parmix_crypto::Digest;
use parmix_mail::Template;
use parmix_office::{
    Folder, files,
    issuer::which::Which,
    mail::{self, Kind, SETTINGS_FILE, Settings, TEMPLATE_FILE},
};
use parmix_system::durable::remove_durably;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    access::Officer,
    jobs::JobStatus,
    problem::{Answer, Problem, blocking},
    workspace::Vote,
};

#[derive(Serialize, ToSchema)]
pub struct MailSetup {
    settings: Option<Settings>,
    template: String,
    has_password: bool,
    version: String,
}

#[derive(Deserialize, ToSchema)]
pub struct NewMailSetup {
    settings: Settings,
    template: String,
    /// Without it the old one is kept, if the server is the same.
    password: Option<String>,
    /// Nothing is saved unless the settings and the wording are still at this version.
    version: Option<String>,
}

fn version(folder: &Folder) -> String {
    let hashes = [SETTINGS_FILE, TEMPLATE_FILE]
        .map(|name| Digest::of(&folder.read(name).unwrap_or_default()).0);
    Digest::of(hashes.as_flattened()).to_string()
}

#[utoipa::path(get, path = "/api/votes/{vote}/mail", tag = "officer", responses((status = OK, body = MailSetup)))]
pub async fn mail_setup(officer: Officer, Path(vote): Path<String>) -> Answer<MailSetup> {
    let vote = officer.workspace().vote(&vote)?;
    blocking(move || {
        let folder = vote.folder();
        // In this order, a change in between refuses the next save, and is never lost to it.
        let version = version(&folder);
        let own_words =
            folder.has(TEMPLATE_FILE)?.then(|| files::read_text(&folder.path(TEMPLATE_FILE)));
        Ok(MailSetup {
            settings: folder.has(SETTINGS_FILE)?.then(|| mail::settings(&folder)).transpose()?,
            template: own_words.transpose()?.unwrap_or_else(|| mail::TEMPLATE.into()),
            has_password: vote.mail_password.lock().is_some(),
            version,
        })
    })
    .await
}

#[utoipa::path(put, path = "/api/votes/{vote}/mail", tag = "officer", responses((status = OK)))]
pub async fn save_mail_setup(
    officer: Officer,
    Path(vote): Path<String>,
    Json(new): Json<NewMailSetup>,
) -> Answer<()> {
    let vote = officer.workspace().vote(&vote)?;
    blocking(move || {
        Template::parse(&new.template)?;
        let (folder, mut password) = (vote.folder(), vote.mail_password.lock());
        if new.version.is_some_and(|seen| seen != version(&folder)) {
            return Err(Problem::stale("the mail"));
        }
        let old = mail::settings(&folder).unwrap_or_default();
        // Otherwise one officer could have another's password sent to a server of their own.
        let is_same_server = (&old.server, old.port) == (&new.settings.server, new.settings.port);
        *password = new.password.or(password.take().filter(|_| is_same_server));
        // Only somebody with a shell may name a file of this machine.
        let settings = Settings { certificates: old.certificates, ..new.settings };
        files::replace(&folder.path(TEMPLATE_FILE), new.template.as_bytes())?;
        Ok(files::replace(&folder.path(SETTINGS_FILE), toml::to_string(&settings)?.as_bytes())?)
    })
    .await
}

/// Takes the server away, so that the help desk's codes go by post. The wording stays.
#[utoipa::path(delete, path = "/api/votes/{vote}/mail", tag = "officer", responses((status = OK)))]
pub async fn remove_mail_setup(officer: Officer, Path(vote): Path<String>) -> Answer<()> {
    let vote = officer.workspace().vote(&vote)?;
    blocking(move || {
        *vote.mail_password.lock() = None;
        Ok(remove_durably(&vote.folder().path(SETTINGS_FILE))?)
    })
    .await
}

/// The job's outcome is a summary, or null after a no.
pub fn start(vote: &Vote, task: &str, kind: Kind) -> Result<JobStatus, Problem> {
    let question = match kind {
        Kind::Codes => Some("Is the ballot page online, and shall the codes go out now?"),
        Kind::Reminder(_) => Some("Shall this reminder go to every member who has not voted?"),
        Kind::Rerun => Some("Shall every member be told that this vote replaces the earlier one?"),
        Kind::Again { .. } | Kind::Sample { .. } => None,
    };
    let password = vote.mail_password.clone();
    let given = if let Kind::Reminder(number) = kind { Some(number) } else { None };
    vote.start_with(task, given.into(), move |folder, job| {
        if !question.map_or(Ok(true), |text| job.ask(text))? {
            return Ok(None);
        }
        let password = password.lock().clone();
        let request = mail::Request {
            kind,
            password: password.as_deref(),
            should_stop: &|| job.should_stop(),
            round: Which::Meant,
        };
        mail::send(folder, &request).map(Some)
    })
}
