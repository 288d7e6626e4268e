//! The folder that the console works in, and what it remembers of each vote there.

use std::{collections::HashMap, path::PathBuf, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use parmix_office::{
    Folder,
    help_desk::Directory,
    issuer::map,
    organiser::{
        new,
        votes::{self, Step},
    },
    plan,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::{
    jobs::{Job, JobStatus, Jobs},
    problem::Problem,
    settings::{Edit, Settings},
};

pub const OWN_FOLDER: &str = "console";
const FEDERATION_FOLDER: &str = "federation";
const MAX_NAME_CHARS: usize = 40;

pub struct Workspace {
    root: PathBuf,
    votes: Mutex<HashMap<String, Arc<Vote>>>,
}

/// One vote's folder.
pub struct Vote {
    dir: PathBuf,
    pub jobs: Jobs,
    /// The totals with which each of the chair's verifications began, by its task. One that failed holds only for those.
    pub totals_tried: Mutex<HashMap<String, Option<parmix_crypto::Digest>>>,
    /// It is in no file, so an officer gives it again after each start.
    pub mail_password: Arc<Mutex<Option<String>>>,
    /// With the version of the list that it was read from.
    directory: Mutex<Option<Arc<Directory>>>,
    editing: Mutex<()>,
}

/// What anybody who is signed in may know of a vote.
#[derive(Serialize, ToSchema)]
pub struct Listed {
    /// Its folder's name.
    pub name: String,
    title: String,
    is_meeting: bool,
    /// True for a meeting, and for a vote that stays open into one.
    has_chair: bool,
    is_proposed: bool,
    has_letters: bool,
    /// False for a later vote on another's codes, and once the desk's secrets are destroyed.
    has_desk: bool,
    has_result: bool,
}

#[derive(Deserialize, ToSchema)]
pub struct NewVote {
    title: String,
    is_meeting: bool,
    /// An earlier vote, whose members and codes serve this one too.
    after: Option<String>,
}

impl Workspace {
    pub fn new(root: PathBuf) -> Self {
        Self { root, votes: Mutex::default() }
    }

    pub fn federation(&self) -> Folder {
        Folder::silent(self.root.join(FEDERATION_FOLDER))
    }

    pub fn list(&self) -> Result<Vec<Listed>> {
        let (root, mut all) = (Folder::silent(&self.root), Vec::new());
        for votes::Listed { name, title, is_meeting, has_chair, step } in votes::list(&root)? {
            all.push(Listed {
                title: title.unwrap_or_else(|| name.clone()),
                is_meeting,
                has_chair,
                is_proposed: step >= Step::Proposed,
                has_letters: step >= Step::Invited,
                has_desk: has_desk(&root.within(&name))?,
                has_result: step >= Step::Finished,
                name,
            });
        }
        Ok(all)
    }

    pub fn vote(&self, name: &str) -> Result<Arc<Vote>, Problem> {
        let dir = self.root.join(name);
        if name.contains('/') || name.starts_with('.') || !dir.join(plan::FILE).is_file() {
            return Err(Problem::missing("vote"));
        }
        let open = || {
            Arc::new(Vote {
                dir,
                jobs: Jobs::new(self.jobs_dir(name)),
                mail_password: Arc::default(),
                directory: Mutex::default(),
                editing: Mutex::default(),
                totals_tried: Mutex::default(),
            })
        };
        Ok(self.votes.lock().entry(name.to_owned()).or_insert_with(open).clone())
    }

    /// Returns the name of its folder.
    pub fn create(
        &self,
        NewVote { title, is_meeting, after }: &NewVote,
    ) -> Result<String, Problem> {
        let after = after.as_deref().map(|name| self.vote(name)).transpose()?.map(|it| it.folder());
        let _one_at_a_time = self.votes.lock();
        let name = self.free_name(title);
        let folder = Folder::silent(self.root.join(&name));
        new::create(&folder, *is_meeting, after.as_ref())?;
        // In a form, the template's examples would pass for answers.
        let mut blanks =
            vec![json!({"title": title.trim(), "open": "", "close": "", "question": null})];
        if after.is_none() {
            blanks.push(
                json!({"help": null, "members": null, "ballot_page": "", "checker_page": ""}),
            );
        }
        let mut settings = Settings::read(folder.dir())?;
        for values in blanks {
            settings = settings.edited(Edit::Set(serde_json::from_value(values)?))?;
        }
        settings.write(folder.dir())?;
        Ok(name)
    }

    /// A name is not used twice, or a new vote would show the jobs of one whose folder was moved away.
    fn free_name(&self, title: &str) -> String {
        let title = title.to_lowercase();
        let words = title.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
        let mut stem =
            String::from_iter(Vec::from_iter(words).join("-").chars().take(MAX_NAME_CHARS));
        if stem.is_empty() {
            stem = "vote".into();
        }
        let (mut name, mut number) = (stem.clone(), 1);
        while name == FEDERATION_FOLDER
            || self.root.join(&name).exists()
            || self.jobs_dir(&name).exists()
        {
            number += 1;
            name = format!("{stem}-{number}");
        }
        name
    }

    fn jobs_dir(&self, name: &str) -> PathBuf {
        self.root.join(OWN_FOLDER).join("jobs").join(name)
    }
}

impl Vote {
    pub fn folder(&self) -> Folder {
        Folder::silent(&self.dir)
    }

    /// Starts a job, whose folder reports its progress to it.
    pub fn start<T: Serialize>(
        &self,
        task: &str,
        work: impl FnOnce(&Folder, &Job) -> Result<T> + Send + 'static,
    ) -> Result<JobStatus, Problem> {
        self.start_with(task, Value::Null, work)
    }

    /// The same for a job that keeps what it was `given`, so that a page can go on with just that.
    pub fn start_with<T: Serialize>(
        &self,
        task: &str,
        given: Value,
        work: impl FnOnce(&Folder, &Job) -> Result<T> + Send + 'static,
    ) -> Result<JobStatus, Problem> {
        let dir = self.dir.clone();
        self.jobs.start(task, given, |job| work(&Folder::new(dir, job.clone()), job))
    }

    /// `as_proposed` is the text to which an officer can always go back.
    pub fn edit(
        &self,
        version: &str,
        edit: Edit,
        as_proposed: Option<String>,
    ) -> Result<Settings, Problem> {
        let _editing = self.editing.lock();
        let settings = Settings::read(&self.dir)?;
        if settings.version != version {
            return Err(Problem::stale("this vote"));
        }
        let edited = settings.edited(edit)?;
        if has_desk(&self.folder())? {
            edited.check_for_desk(&[
                &settings,
                as_proposed.map(Settings::of).as_ref().unwrap_or(&settings),
            ])?;
        }
        edited.write(&self.dir)?;
        Ok(edited)
    }

    /// Makes the file that `put` stores the members' list, unless that is no longer at this `version`.
    pub fn replace_list(
        &self,
        version: &str,
        name: &str,
        put: impl FnOnce() -> Result<()>,
    ) -> Result<(), Problem> {
        let _editing = self.editing.lock();
        let settings = Settings::read(&self.dir)?;
        if settings.list_version(&self.dir) != version {
            return Err(Problem::stale("the list"));
        }
        let edited = settings.edited(Edit::Set([("members".into(), Some(name.into()))].into()))?;
        put()?;
        Ok(edited.write(&self.dir)?)
    }

    /// The members, for the help desk.
    pub fn directory(&self) -> Result<Arc<Directory>, Problem> {
        let mut kept = self.directory.lock();
        if !has_desk(&self.folder())? {
            *kept = None;
            return Err(Problem::conflict(
                "This vote has no help desk. It opens once the codes are made, and ends with its secrets.",
            ));
        }
        match kept.take() {
            Some(directory) if !directory.is_outdated(&self.folder())? => {
                Ok(kept.insert(directory).clone())
            }
            outdated => {
                drop(outdated);
                Ok(kept.insert(Directory::load(&self.folder())?.into()).clone())
            }
        }
    }
}

fn has_desk(folder: &Folder) -> Result<bool> {
    Ok(folder.has(map::KEY_FILE)? && votes::step(folder)? >= Step::Invited)
}
