//! A series (spec 5.5): many rounds that the bodies approve once, and that a chair calls.
//!
//! A chair who could shape a round, or open one for a victim and some accomplices, would read that victim's vote. So
//! a call holds only wording and two times, and every other field of the manifest is the series'.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{BoxKey, Digest, sign::VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{
    Round,
    ballot::{Kind, Question},
    constituency::ConstituencyId,
    encode::{canonical_json, encode},
    manifest::{InSeries, LEAST_LENGTH_MS, Manifest, Times},
    outcome::{Decides, Rule},
    register_file::{Register, RegisterError, parse_canonical},
    register_id::RegisterId,
    text::Text,
    version::WITH_REGISTERS,
    weighting::Bloc,
};

/// The shortest announcement that can stand in for a large least crowd.
pub const LEAST_ANNOUNCE_MS: u64 = 60_000;
/// The longest wording of a call.
pub const MAX_WORDING_BYTES: usize = 1 << 16;

/// `series.json` as written, not yet checked. [`Series`] is the checked form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SeriesFile {
    /// The protocol version.
    pub version: u32,
    /// Signs its calls and closes.
    pub chair: VerifyingKey,
    /// Each round opens and closes within one of these spans, from and to.
    pub hours: Vec<[u64; 2]>,
    /// The least time from an opening to its close.
    pub least_window_ms: u64,
    /// The least time from a `Close` to the close that it sets.
    pub notice_ms: u64,
    /// The least time from a call to its opening.
    pub announce_ms: u64,
    /// The most points in a round's plaintext.
    pub width: u16,
    /// The most rounds that the chair may call.
    pub most_rounds: u32,
    /// Each of the chair's questions is of one of these sorts.
    pub sorts: Vec<Sort>,
    /// The manifest of every round, with no questions and no box keys. Its title names the series. Of its times only
    /// the lengths from the close on count.
    pub template: Manifest,
}

/// How a question is answered, and what decides it. How many options may be chosen or elected goes with the options, so
/// each of those numbers is 0 here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sort {
    /// How it is answered.
    pub kind: Kind,
    /// How its outcome is declared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule: Option<Rule>,
}

impl Sort {
    /// The sort of a question.
    pub fn of(question: &Question) -> Self {
        let kind = match question.kind {
            Kind::One => Kind::One,
            Kind::UpTo { .. } => Kind::UpTo { max: 0 },
            Kind::Ranked { .. } => Kind::Ranked { max: 0 },
        };
        let rule = question.rule.clone().map(|rule| match rule.decides {
            Decides::Motion(_) => rule,
            Decides::Seats(_) => Rule { decides: Decides::Seats(0), ..rule },
        });
        Self { kind, rule }
    }
}

/// What a chair asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wording {
    /// What the round is called.
    pub title: Text,
    /// What members are told before the questions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<Text>,
    /// At least one.
    pub questions: Vec<Question>,
}

/// A chair's call of one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The series.
    pub series: Digest,
    /// The round's number in it, from 1.
    pub number: u32,
    /// The round opens no earlier.
    pub open_ms: u64,
    /// Its close, unless the chair brings that forward.
    pub close_ms: u64,
    /// The [`Wording`], in the one form of spec 3.2.
    pub wording: Vec<u8>,
}

impl Call {
    /// Encodes the wording.
    pub fn new(
        series: Digest,
        number: u32,
        open_ms: u64,
        close_ms: u64,
        wording: &Wording,
    ) -> Self {
        Self { series, number, open_ms, close_ms, wording: canonical_json(wording) }
    }

    /// The nonce of the round that it calls, which gives that round's name.
    pub fn nonce(&self) -> Digest {
        Digest::tagged("parmix v4 call", &[&encode(self)])
    }
}

impl SeriesFile {
    /// The one form in which it is written, and hashed.
    pub fn to_bytes(&self) -> Vec<u8> {
        canonical_json(self)
    }

    /// Whether every track that can be decrypted must hold more than two fifths of its members.
    pub fn needs_a_crowd(&self) -> bool {
        let is_large = |known: u32, members: u32| u64::from(known) >= 2 * u64::from(members) / 5;
        let Manifest { assumed_known, form, .. } = &self.template;
        let entitled = self.template.entitled_by_constituency();
        let mut apart = (0..=u16::MAX).map(ConstituencyId).zip(&form.constituencies).zip(&entitled);
        let mut blocs = form.weighting.iter().flat_map(|weighting| &weighting.blocs);
        let members_of = |bloc: &Bloc| {
            let own = bloc.constituencies.iter().filter_map(|id| entitled.get(id.index()));
            own.fold(0u32, |sum, &members| sum.saturating_add(members))
        };
        is_large(*assumed_known, self.template.entitled())
            && blocs.all(|bloc| bloc.open || is_large(bloc.assumed_known, members_of(bloc)))
            && (!form.by_constituency
                || apart.all(|((id, part), &members)| {
                    form.is_open(id) || is_large(part.assumed_known, members)
                }))
    }

    fn check(&self) -> Result<(), RegisterError> {
        let Manifest { form, times, series, follows, chair, .. } = &self.template;
        let lengths = [self.least_window_ms, self.notice_ms, times.tolerance_ms];
        let mut all_times = self.hours.iter().flatten().chain(&lengths).chain([&self.announce_ms]);
        let rules = [
            (
                "it is of another protocol version",
                WITH_REGISTERS.contains(&self.version) && self.version == self.template.version,
            ),
            ("the chair's key is invalid", self.chair.is_strong()),
            (
                "it needs hours, and each span must end after it begins",
                !self.hours.is_empty() && self.hours.iter().all(|[from, to]| from < to),
            ),
            ("one of its times is too large", all_times.all(|&ms| ms < 1 << 52)),
            (
                "its window, notice and tolerance must each be a second or more",
                lengths.iter().all(|&ms| ms >= LEAST_LENGTH_MS),
            ),
            (
                "assumed_known must be two fifths of the roll, or each vote must be announced a minute ahead",
                self.needs_a_crowd() || self.announce_ms >= LEAST_ANNOUNCE_MS,
            ),
            ("it must allow a round", self.most_rounds > 0),
            ("it can have no embargo", times.reveal_ms == 0),
            ("it can have no early seal", times.early_seal_ms == 0),
            ("it can have no questions of its own", !form.has_questions()),
            ("it can follow no round or series", series.is_none() && follows.is_none()),
            ("its template can have no chair", chair.is_none()),
            ("it can have no box keys", self.template.nodes().all(|node| node.box_key.is_none())),
        ];
        if let Some((rule, _)) = rules.into_iter().find(|(_, holds)| !holds) {
            return Err(RegisterError::Series(rule));
        }
        if Round::new(self.smallest_round())?.width() > self.width.into() {
            return Err(RegisterError::Series("its width leaves no room for a question"));
        }
        Ok(())
    }

    /// The template, with the least that makes it a manifest.
    pub fn smallest_round(&self) -> Manifest {
        let mut manifest = self.template.clone();
        for server in &mut manifest.servers {
            server.box_key = Some(BoxKey::ownerless(&server.key.0));
        }
        manifest.form.questions = vec![Question {
            title: manifest.title.clone(),
            description: None,
            options: vec!["Yes".into(), "No".into()],
            kind: Kind::One,
            rule: None,
            random_order: false,
        }];
        manifest
    }
}

/// A `series.json` that passed every check, with its id.
#[derive(Debug)]
pub struct Series {
    file: SeriesFile,
    id: Digest,
    register: RegisterId,
}

impl Series {
    /// Checks a series by itself. [`Register::fits`] checks its template against its register.
    pub fn new(file: SeriesFile) -> Result<Self, RegisterError> {
        let register = file.template.register.ok_or(RegisterError::Misfit("register"))?;
        file.check()?;
        Ok(Self { id: Digest::tagged("parmix v4 series", &[&file.to_bytes()]), file, register })
    }

    /// Reads and checks `series.json`. Only the canonical form is taken.
    pub fn parse(bytes: &[u8]) -> Result<Self, RegisterError> {
        Self::new(parse_canonical(bytes)?)
    }

    /// The hash of the file.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The file itself.
    pub fn file(&self) -> &SeriesFile {
        &self.file
    }

    /// Its register.
    pub fn register(&self) -> RegisterId {
        self.register
    }

    /// The round that a call makes, with a box key or none for each server.
    pub fn round(
        &self,
        register: &Register,
        call: &Call,
        box_keys: &[Option<BoxKey>],
    ) -> Result<Round, RegisterError> {
        let SeriesFile { chair, least_window_ms, notice_ms, .. } = self.file;
        self.check_call(call)?;
        let Wording { title, description, questions } = parse_canonical(&call.wording)?;
        // The board shows who took part in each round, so free text by itself could name a regular writer.
        if questions.is_empty() {
            return Err(RegisterError::Call("it needs a question"));
        }
        if !questions.iter().all(|question| self.file.sorts.contains(&Sort::of(question))) {
            return Err(RegisterError::Call(
                "the bodies have not approved that majority, quorum or kind of question for it",
            ));
        }
        let (mut manifest, nonce) = (self.file.template.clone(), call.nonce());
        manifest.form.questions = questions;
        let lengths = manifest.times;
        let cutoff_ms = call.close_ms + lengths.closing_ms();
        let times = Times {
            // So M − T deals fix the key at once, and a dead server costs no wait.
            deal_by_ms: 0,
            open_ms: call.open_ms,
            close_ms: call.close_ms,
            cutoff_ms,
            latest_cutoff_ms: cutoff_ms + (lengths.latest_cutoff_ms - lengths.cutoff_ms),
            ..lengths
        };
        let round = Round::new(Manifest {
            title,
            description,
            nonce,
            series: Some(InSeries {
                id: self.id,
                number: call.number,
                chair,
                least_window_ms,
                notice_ms,
            }),
            servers: register.servers_for(nonce, box_keys),
            witnesses: register.witnesses_for(nonce),
            times,
            ..manifest
        })?;
        if round.width() > self.file.width.into() {
            return Err(RegisterError::Call("its ballot is too long; ask fewer questions at once"));
        }
        register.fits(round.manifest())?;
        Ok(round)
    }

    fn check_call(&self, call: &Call) -> Result<(), RegisterError> {
        let &Call { series, number, open_ms, close_ms, .. } = call;
        let rules = [
            ("it is for another series", series == self.id),
            ("the series has had all its rounds", (1..=self.file.most_rounds).contains(&number)),
            (
                "it must open and close within the series' hours",
                self.file.hours.iter().any(|&[from, to]| from <= open_ms && close_ms <= to),
            ),
            (
                "it is open for less than the series' least window",
                close_ms.saturating_sub(open_ms) >= self.file.least_window_ms,
            ),
            ("its wording is too long", call.wording.len() <= MAX_WORDING_BYTES),
        ];
        match rules.into_iter().find(|(_, holds)| !holds) {
            Some((rule, _)) => Err(RegisterError::Call(rule)),
            None => Ok(()),
        }
    }

    /// Checks that some call of this series makes exactly this manifest.
    pub fn made(&self, register: &Register, manifest: &Manifest) -> Result<(), RegisterError> {
        let wording = Wording {
            title: manifest.title.clone(),
            description: manifest.description.clone(),
            questions: manifest.form.questions.clone(),
        };
        let number = manifest.series.map_or(0, |series| series.number);
        let call =
            Call::new(self.id, number, manifest.times.open_ms, manifest.times.close_ms, &wording);
        let box_keys = Vec::from_iter(manifest.servers.iter().map(|server| server.box_key));
        if self.round(register, &call, &box_keys)?.manifest() != manifest {
            return Err(RegisterError::Call(
                "it differs from the series in more than its wording and times",
            ));
        }
        Ok(())
    }
}
