//! From a folder's plan to the round or series that it proposes, and the register that this belongs to.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parmix_budget::limits;
use parmix_crypto::{
    Digest, RoundId,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    Roll, Round,
    federation::{Document, Kind, OnRegister, RoundKeys, Terms},
    manifest::Manifest,
    register::{Previous, Register, RegisterError, RegisterFile, Series},
    store::RollStore,
};
use parmix_system::unix_ms;

use super::{
    chair_folder,
    line::Line,
    office::{OfVote, Office, Proposed},
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said},
    files::{self, REGISTER},
    issuer::roll::{ROLL_FILE, SUMMARY_FILE},
    output::utc,
    plan::{self, Ingredients, Lists, Plan, RollSummary},
};

const VOTE_ID: &str = "vote.id";

/// A round or a series, with its register.
pub struct Draft {
    pub register: Arc<Register>,
    pub document: Document,
}

/// A new draft, and what the office must note before it is sent: its register's terms if that is new too, and its own.
pub struct Unsent {
    pub draft: Draft,
    pub notes: Vec<Proposed>,
}

impl Draft {
    /// What was last proposed from the folder. A round of version 3 has no register, and counts as nothing.
    pub fn own(folder: &Folder) -> Result<Option<Self>> {
        for kind in [Kind::Round, Kind::Series] {
            let path = &folder.path(kind.file_name());
            if !files::exists(path)? {
                continue;
            }
            let document = Document::parse(kind, &files::read(path)?)
                .with_context(|| format!("cannot use {}", path.display()))?;
            if let Some(manifest) = document.manifest().filter(|it| it.register.is_some()) {
                let register = Arc::new(folder.register()?);
                // A crash between the two files leaves them apart, and the next proposal mends that.
                return Ok(register.fits(manifest).ok().map(|()| Self { register, document }));
            }
        }
        Ok(None)
    }

    /// What the plan would propose on a new register, with a chair whose key nobody keeps.
    pub fn trial(plan: &Plan, ingredients: &Ingredients<'_>) -> Result<Self> {
        let (federation, manifest) = (ingredients.federation, plan.manifest(ingredients)?);
        let keys = RoundKeys {
            salt: files::random_digest()?,
            of_nodes: vec![None; federation.nodes.len()],
        };
        let begin_by_ms = manifest.times.deal_by_ms;
        let ends_ms = plan.term_end(begin_by_ms, ingredients.now_ms)?;
        let register = Arc::new(Register::new(federation.register_for(
            &manifest,
            &keys,
            begin_by_ms,
            ends_ms,
        ))?);
        let chair = |_: &Folder| Ok(SigningKey::from_seed(&*files::random_seed()?).public());
        let draft = Self { document: placed(plan, manifest, &register, None, chair)?, register };
        draft.register.fits(draft.manifest())?;
        Ok(draft)
    }

    pub fn manifest(&self) -> &Manifest {
        self.document.manifest().expect("a draft is a round or a series")
    }

    /// Makes it the folder's own.
    pub fn write(&self, folder: &Folder) -> Result<()> {
        files::replace(&folder.path(REGISTER), &self.register.file().to_bytes())?;
        let kind = self.document.kind();
        let other = if kind == Kind::Round { Kind::Series } else { Kind::Round };
        files::remove(&folder.path(other.file_name()))?;
        files::replace(&folder.path(kind.file_name()), &self.document.to_bytes())
    }

    /// Whether the plan and the roll still give this draft, from the same keys and the same moment.
    pub fn is_unchanged(&self, plan: &Plan, lists: &Lists, office: &Office) -> Result<bool> {
        // After a change of federation, the office is another one.
        let Ok(Proposed { terms, .. }) = office.proposed(self.document.id()) else {
            return Ok(false);
        };
        if plan.series.is_some() != (self.document.kind() == Kind::Series) {
            return Ok(false);
        }
        let at_ms = terms.on.as_ref().map_or(0, |on| on.at_ms);
        // A plan whose cutoff lies before the proposal cannot be the one that was proposed.
        if !has_issuers(plan, &self.register)
            || !plan.has_term_of(&self.register)
            || plan.times(at_ms).is_err()
        {
            return Ok(false);
        }
        let manifest = unplaced(plan, lists, office, &terms.keys, at_ms)?;
        Ok(placed(plan, manifest, &self.register, self.manifest().follows, chair_folder::own_key)?
            .id()
            == self.document.id())
    }
}

impl Unsent {
    /// The plan's proposal, after the others of its `vote`. A later vote goes where its `line` says. A first one stays on
    /// the folder's register if it can, and must once that `has_letters`.
    pub(super) fn new(
        plan: &Plan,
        lists: &Lists,
        office: &Office,
        vote: &[OfVote],
        has_letters: bool,
        line: Option<&Line>,
        new_register: bool,
    ) -> Result<Self> {
        let last = vote.last();
        // The order of a vote's proposals must not hang on this machine's clock.
        let at_ms = unix_ms().max(last.map_or(0, |last| last.on.at_ms + 1));
        let times = plan.times(at_ms).with_context(plan::cannot_use)?;
        let mut keys = RoundKeys { salt: files::random_digest()?, of_nodes: Vec::new() };
        let issuers = summary(plan)?.issuers;
        if plan.series.is_none() {
            keys = office.choose_keys(times.latest_cutoff_ms, &keys, &issuers)?;
        }
        let (manifest, mut notes) = (unplaced(plan, lists, office, &keys, at_ms)?, Vec::new());
        let mut found = |succeeds: Option<(&Register, Previous)>| {
            let (federation, begin_by_ms) = (&office.federation, times.deal_by_ms);
            let founding_keys = office.choose_keys(begin_by_ms.max(at_ms), &keys, &issuers)?;
            let ends_ms = plan.term_end(begin_by_ms, at_ms)?;
            let mut file = federation.register_for(&manifest, &founding_keys, begin_by_ms, ends_ms);
            if let Some((old, previous)) = succeeds {
                let RegisterFile { members, roll, issuing, constituencies, ends_ms, .. } =
                    old.file().clone();
                file = RegisterFile {
                    members,
                    roll,
                    issuing,
                    constituencies,
                    ends_ms,
                    // The desks have left the old register, so they must not wait for a date.
                    begin_by_ms: begin_by_ms.min(at_ms),
                    previous: Some(previous),
                    ..file
                };
            }
            let register = Arc::new(Register::new(file.clone()).with_context(plan::cannot_use)?);
            let document = Document::Register(register.clone());
            let terms = checked_terms(office, founding_keys, &document, None)?;
            notes.push(Proposed { terms, issuer: None, register: Some(file), times: None });
            anyhow::Ok(register)
        };
        let present = match line {
            Some(Line { register, founding: Some(founding), .. }) => {
                Some(found(Some((register, founding.previous.clone())))?)
            }
            Some(Line { register, .. }) => Some(register.clone()),
            None => home_register(plan)?,
        };
        let kept = register_to_keep(present, plan, office, &manifest, has_letters, new_register)?;
        let register = kept.map_or_else(|| found(None), Ok)?;
        // Mistakes in these would otherwise show only after every body has approved.
        open_roll(plan, &register)?;
        plan.hosts(&manifest)?;

        // A board knows a vote's rounds only by what each follows, whatever was proposed elsewhere in between.
        let mut followed = None;
        for earlier in vote.iter().filter(|it| it.on.register == register.id()) {
            if plan.series.is_none() && office.proposed(earlier.id)?.terms.kind == Kind::Round {
                followed = Some(earlier);
            }
        }
        let follows = followed.map(|earlier| RoundId(earlier.id));
        let document = placed(plan, manifest, &register, follows, chair_folder::own_key)?;
        refuse_excess(&document)?;
        let earlier = followed.or(last).map(|it| &it.on);
        let mut on = OnRegister::new(&document, earlier, at_ms, &office.key()?);
        if let (Some(on), None, Some(_)) = (&mut on, earlier, line) {
            on.vote = lasting_name(plan, office, &register)?.unwrap_or(on.vote);
        }
        let terms = checked_terms(office, keys, &document, on)?;
        let draft = Draft { register, document };
        let times = plan.series.is_none().then(|| draft.manifest().times);
        notes.push(Proposed { terms, issuer: vote_key(plan)?, register: None, times });
        draft.register.fits(draft.manifest()).with_context(plan::cannot_use)?;
        Ok(Self { draft, notes })
    }
}

/// The key that names the folder's vote, also in a copy from before the first proposal. In the first issuer's folder it is
/// that issuer's.
pub fn vote_key(plan: &Plan) -> Result<Option<VerifyingKey>> {
    if plan.register.is_none() {
        return Ok(summary(plan).ok().and_then(|it| Some(it.issuers.first()?.key)));
    }
    if !plan.folder.has(VOTE_ID)? {
        return Ok(None);
    }
    serde_json::from_slice(&plan.folder.read(VOTE_ID)?)
        .with_context(|| format!("{VOTE_ID} is damaged; take it from a backup of this folder"))
}

/// What a later vote is called in every copy of its folder and under any bodies, so that nodes can tell if they have held it.
fn lasting_name(plan: &Plan, office: &Office, register: &Register) -> Result<Option<Digest>> {
    // Release 0.6.0 called a vote by its first proposal.
    if let Some(own) = Draft::own(&plan.folder)?.filter(|it| it.register.line() == register.line())
        && let Some(vote) = office.own_vote(own.document.id())?
    {
        return Ok(Some(vote));
    }
    let name = |key: VerifyingKey| Digest::of(&[key.0, register.line().0.0].concat());
    Ok(vote_key(plan)?.map(name))
}

/// Gives a later vote's folder its [`vote_key`], unless it has one. Nobody keeps the secret.
pub(super) fn name_later_vote(dir: &Path) -> Result<()> {
    let path = dir.join(VOTE_ID);
    if files::exists(&path)? {
        return Ok(());
    }
    let key = SigningKey::from_seed(&*files::random_seed()?).public();
    files::create(&path, &serde_json::to_vec(&key)?)
}

pub fn open_roll(plan: &Plan, register: &Register) -> Result<Roll> {
    Ok(Roll::of_register(register, files::open_roll(&plan.home().join(ROLL_FILE))?)?)
}

pub fn summary(plan: &Plan) -> Result<RollSummary> {
    serde_json::from_slice(&files::read(&plan.home().join(SUMMARY_FILE))?)
        .with_context(|| format!("{SUMMARY_FILE} is damaged"))
}

pub fn home_register(plan: &Plan) -> Result<Option<Arc<Register>>> {
    let path = plan.home().join(REGISTER);
    if !files::exists(&path)? {
        return Ok(None);
    }
    let register = Register::parse(&files::read(&path)?);
    Ok(Some(register.with_context(|| format!("cannot use {}", path.display()))?.into()))
}

/// A manifest takes its issuers from the roll's summary, which may be older than the plan.
fn has_issuers(plan: &Plan, register: &Register) -> bool {
    let named = [&plan.issuer].into_iter().chain(&plan.second_issuer);
    plan.register.is_some() || named.eq(register.file().issuing.issuers.iter().map(|it| &it.name))
}

fn register_to_keep(
    present: Option<Arc<Register>>,
    plan: &Plan,
    office: &Office,
    manifest: &Manifest,
    has_letters: bool,
    new_register: bool,
) -> Result<Option<Arc<Register>>> {
    let Some(register) = present else {
        ensure!(
            !has_letters,
            Refusal::LettersOfNoRegister {
                folder: plan.home().canonicalize()?.display().to_string()
            }
        );
        return Ok(None);
    };
    let file = register.file();
    if has_letters && plan.register.is_none() {
        let is_left = file.organiser != office.federation.organiser
            || plan.folder.latest_register()?.id() != register.id();
        ensure!(!is_left, Refusal::NeedsSuccessor { register: register.id() });
    }
    let misfit = match register.fits(&on(manifest.clone(), &register)) {
        _ if file.organiser != office.federation.organiser => Some("its federation".into()),
        _ if manifest.times.latest_cutoff_ms > file.ends_ms => {
            Some(format!("its term, so latest_cutoff may not be after {}", utc(file.ends_ms)))
        }
        _ if manifest.times.open_ms.max(unix_ms()) < file.begin_by_ms => {
            Some(format!("its beginning, so no vote opens before {}", utc(file.begin_by_ms + 999)))
        }
        Err(RegisterError::Misfit("issuers")) => Some("late_members and reissues".into()),
        Err(RegisterError::Misfit(field)) => Some(format!("its {field}")),
        _ if !has_issuers(plan, &register) => Some("its issuers".into()),
        _ if !plan.has_term_of(&register) => Some(format!("term_ends, at {}", utc(file.ends_ms))),
        outcome => outcome.map(|()| None)?,
    };
    match misfit {
        Some(what) if has_letters => {
            bail!(Refusal::FixedByLetters { register: register.id(), what })
        }
        Some(_) => Ok(None),
        None if plan.register.is_some() => Ok(Some(register)),
        None if new_register || office.has_lost(&register)? => {
            ensure!(!has_letters, Refusal::NeedsSuccessor { register: register.id() });
            Ok(None)
        }
        None if !has_letters && office.is_refused_for_good(&register)? => Ok(None),
        None if has_letters || unix_ms() < file.begin_by_ms => Ok(Some(register)),
        None => {
            // A board that has missed its beginning may never start, if nodes have lost their journals since.
            let said = block_on(async { Ok(Board::of(&register)?.ask(|_| ()).await) })?;
            Ok((said != Said::NotStarted).then_some(register))
        }
    }
}

/// The plan's manifest, which names no register yet.
fn unplaced(
    plan: &Plan,
    lists: &Lists,
    office: &Office,
    keys: &RoundKeys,
    now_ms: u64,
) -> Result<Manifest> {
    let manifest = plan.manifest(&Ingredients {
        federation: &office.federation,
        keys,
        roll: &summary(plan)?,
        roll_digest: files::open_roll(&plan.home().join(ROLL_FILE))?.name().0,
        lists,
        now_ms,
    });
    manifest.with_context(plan::cannot_use)
}

fn on(manifest: Manifest, register: &Register) -> Manifest {
    let line = register.file().previous.as_ref().map(|previous| previous.first);
    Manifest { register: Some(register.id()), line, ..manifest }
}

fn placed(
    plan: &Plan,
    manifest: Manifest,
    register: &Register,
    follows: Option<RoundId>,
    chair: fn(&Folder) -> Result<VerifyingKey>,
) -> Result<Document> {
    let has_election = manifest.form.all_questions().any(|question| question.seats().is_some());
    let withdrawals = (plan.withdrawals && has_election).then_some(register.file().organiser);
    let mut manifest = Manifest { follows, withdrawals, ..on(manifest, register) };
    if let Some(terms) = &mut manifest.chair {
        terms.key = chair(&plan.folder)?;
    }
    let checked = || -> Result<Document> {
        let document = match &plan.series {
            Some(rules) => {
                Document::Series(Series::new(rules.file(manifest, chair(&plan.folder)?)?)?.into())
            }
            None => Document::Round(Round::new(manifest)?.into()),
        };
        super::explain::typical_round(&document)?.check_witnesses()?;
        Ok(document)
    };
    checked().with_context(plan::cannot_use)
}

/// Only a new proposal is held to the limits. One that stands may be from before them.
pub(super) fn refuse_excess(document: &Document) -> Result<()> {
    let votes = if let Document::Series(series) = document { series.file().most_rounds } else { 1 };
    match document.manifest().and_then(|manifest| limits::excess(manifest, votes)) {
        Some(excess) => Err(anyhow!(excess).context(plan::cannot_use())),
        None => Ok(()),
    }
}

fn checked_terms(
    office: &Office,
    keys: RoundKeys,
    document: &Document,
    on: Option<OnRegister>,
) -> Result<Terms> {
    let terms = Terms::of(&office.federation, keys, document, on);
    terms.check(&office.federation)?;
    terms.check_document(&office.federation, document)?;
    Ok(terms)
}
