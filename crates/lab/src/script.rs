//! Every request of a workload as the bytes that will be sent, made before the window opens.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED;
use parmix_crypto::{
    Digest, MemberId, PublicKey, RoundId, ciphertext_len, encoding::BYTES_PER_POINT, hazmat,
    sign::SigningKey, submission,
};
use parmix_protocol::{
    Submission,
    ballot::{Ballot, Form},
    constituency::ConstituencyId,
    proxies::by_proxy,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    judge::Valid,
    setup::Seed,
    workload::{self, Action, Copying, Mangling, Part, Request, Workload},
};

/// One request, ready to send.
#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Line {
    pub id: i64,
    /// When it is due to be sent, from open.
    pub at_ms: i64,
    pub via: u16,
    /// Empty in a player's report, since the judge needs only their digest.
    #[serde(skip)]
    #[borsh(skip)]
    pub bytes: Bytes,
    pub digest: Digest,
    /// What the bytes put into the round, unless they must be refused whenever they come.
    pub valid: Option<Valid>,
    /// Whether the attacker recognizes their output.
    pub known: bool,
}

/// What a first reading of the requests shows.
pub struct Survey {
    /// How many there are.
    pub requests: usize,
    /// How long [`Author::write`] should take on this machine, as loaded as it is now.
    pub effort: Duration,
    /// The `at_ms` of the earliest.
    pub first_ms: i64,
    /// When the latest is sent.
    pub last_ms: i64,
    /// The requests that others resend or copy, each with the id of the last to do so.
    quoted: HashMap<i64, i64>,
}

impl Survey {
    /// Checks all the requests, so that a bad workload fails before any node starts.
    pub fn of(workload: &Workload, form: &Form) -> Result<Self> {
        let began = Instant::now();
        let (mut ids, mut quoted) = (Vec::new(), HashMap::new());
        let (mut first_ms, mut last_ms) = (i64::MAX, 0);
        workload.requests(|chunk| {
            first_ms = chunk.iter().map(|request| request.at_ms).fold(first_ms, i64::min);
            ids.extend(chunk.iter().map(|request| request.id));
            last_ms = chunk.iter().map(|it| it.sending_ms(&workload.round)).fold(last_ms, i64::max);
            quoted.extend(chunk.iter().filter_map(|it| Some((it.action.quotes()?, it.id))));
            chunk
                .par_iter()
                .try_for_each(|request| match request.action.ballot() {
                    Some(_) => plaintext(form, &workload.round, &request.action)
                        .map(drop)
                        .context(request.id),
                    None => Ok(()),
                })
                .context("a request does not fit the round's questions")
        })?;
        let reading = began.elapsed();
        ids.par_sort_unstable();
        if let Some([id, _]) = ids.array_windows().find(|[a, b]| a == b) {
            bail!("two requests have the id {id}");
        }
        if let Some(id) = quoted.keys().find(|id| ids.binary_search(id).is_err()) {
            bail!("a request is `of` {id}, and there is no such request");
        }
        Ok(Self {
            requests: ids.len(),
            effort: reading + encryption_time(form, ids.len())?,
            first_ms,
            last_ms,
            quoted,
        })
    }

    /// How long before the opening all must be ready, since browsers open their links early.
    pub fn lead(&self, round: &workload::Round) -> Duration {
        /// For the browsers' processes to start.
        const START_MS: i64 = 2000;
        let lead_ms = (round.think_ms() + START_MS).saturating_sub(self.first_ms);
        Duration::from_millis(if round.has_browsers() { lead_ms.max(0) as u64 } else { 0 })
    }

    fn quotable<'a>(&'a self, lines: &'a [Line]) -> impl Iterator<Item = (i64, Line)> + 'a {
        lines
            .iter()
            .filter(|line| self.quoted.contains_key(&line.id))
            .map(|line| (line.id, line.clone()))
    }
}

/// The plaintext of the ballot that `action` names. If that has no `local`, its local answers are blank.
fn plaintext(form: &Form, round: &workload::Round, action: &Action) -> Result<Vec<u8>> {
    let (constituency, ballot) = completed(form, round, action)?;
    Ok(form.encode_even_if_empty(constituency, &ballot)?)
}

fn completed(
    form: &Form,
    round: &workload::Round,
    action: &Action,
) -> Result<(ConstituencyId, Ballot)> {
    let constituency = ConstituencyId(round.constituency_of(action.member().unwrap_or(0)) as u16);
    let mut ballot = action.ballot().context("the request has no ballot")?.clone();
    // Only these are ever decrypted, so only their local answers need fit the member's constituency.
    if ballot.local.is_empty() || !matches!(action, Action::Submit { .. } | Action::Proxy { .. }) {
        ballot.local = vec![Vec::new(); form.local_questions(constituency).len()];
    }
    Ok((constituency, ballot))
}

/// Times a sample under a stand-in key, since the real one comes only once the open time is fixed.
fn encryption_time(form: &Form, requests: usize) -> Result<Duration> {
    let key = PublicKey::stand_in(form.width())?;
    key.prepare();
    let author = Author {
        round: RoundId(Digest::default()),
        key: &key,
        form,
        seed: Seed::random(),
        members: 1,
    };
    let sample = (requests / 40).max(requests.min(4 * rayon::current_num_threads())).max(1);
    let began = Instant::now();
    (0..sample as i64).into_par_iter().try_for_each(|id| {
        author
            .encrypt(author.round, id, 0, &author.garbage(id))
            .map(|body| drop(author.sign(0, &body)))
    })?;
    Ok(began.elapsed().mul_f64(requests as f64 / sample as f64))
}

/// All that the members and the attacker need to make their submissions.
pub struct Author<'a> {
    pub round: RoundId,
    pub key: &'a PublicKey,
    pub form: &'a Form,
    pub seed: Seed,
    pub members: u32,
}

impl Author<'_> {
    /// Makes every request's bytes, on all cores. `progress` hears of each chunk, and may stop it.
    pub fn write(
        &self,
        workload: &Workload,
        survey: &Survey,
        mut progress: impl FnMut(usize) -> Result<()>,
    ) -> Result<Vec<Line>> {
        self.key.prepare();
        let mut lines = Vec::with_capacity(survey.requests);
        let mut quotable = HashMap::new();
        let mut quoting = Vec::new();
        workload.requests(|chunk| {
            let count = chunk.len();
            let (later, now): (Vec<_>, Vec<_>) =
                chunk.into_iter().partition(|r| r.action.quotes().is_some());
            quoting.extend(later);
            let made =
                now.par_iter().map(|request| self.line(&workload.round, request, &HashMap::new()));
            let made = made.collect::<Result<Vec<_>>>()?;
            quotable.extend(survey.quotable(&made));
            lines.extend(made);
            progress(count)
        })?;
        while !quoting.is_empty() {
            let is_ready =
                |r: &mut Request| r.action.quotes().is_some_and(|of| quotable.contains_key(&of));
            let ready: Vec<_> = quoting.extract_if(.., is_ready).collect();
            ensure!(!ready.is_empty(), "some requests are `of` each other in a circle");
            let made =
                ready.par_iter().map(|request| self.line(&workload.round, request, &quotable));
            let made = made.collect::<Result<Vec<_>>>()?;
            quotable.extend(survey.quotable(&made));
            lines.extend(made);
        }
        lines.par_sort_unstable_by_key(|line| (line.at_ms, line.id));
        Ok(lines)
    }

    /// Hands `each` the lines of one `part`, in the order of the file, and keeps only those still to be quoted.
    pub fn write_part(
        &self,
        workload: &Workload,
        survey: &Survey,
        part: Part,
        mut each: impl FnMut(Line) -> Result<()>,
    ) -> Result<()> {
        self.key.prepare();
        let (round, mut quotable, mut latest_ms) = (&workload.round, HashMap::new(), i64::MIN);
        let encrypt = |request @ Request { id, action, .. }: &Request| {
            let is_needed = part.has(*id, action.member()) || survey.quoted.contains_key(id);
            let is_due = is_needed && action.quotes().is_none();
            is_due.then(|| self.line(round, request, &HashMap::new())).transpose()
        };
        workload.requests(|chunk| {
            let encrypted = chunk.par_iter().map(encrypt).collect::<Result<Vec<_>>>()?;
            for (request @ &Request { id, .. }, mut line) in chunk.iter().zip(encrypted) {
                let at_ms = request.sending_ms(round);
                ensure!(
                    at_ms >= latest_ms,
                    "request {id} is due before the one above it; sort the file"
                );
                latest_ms = at_ms;
                if let Some(of) = request.action.quotes() {
                    let hint =
                        || format!("for a player, request {id} must come after request {of}");
                    line = Some(self.line(round, request, &quotable).with_context(hint)?);
                    if survey.quoted.get(&of) == Some(&id) {
                        quotable.remove(&of);
                    }
                }
                let Some(line) = line else { continue };
                quotable.extend(survey.quotable(std::slice::from_ref(&line)));
                if part.has(id, request.action.member().or(line.valid.map(|it| it.member))) {
                    each(line)?;
                }
            }
            Ok(())
        })
    }

    fn line(
        &self,
        round: &workload::Round,
        request: &Request,
        quotable: &HashMap<i64, Line>,
    ) -> Result<Line> {
        let (&Request { id, via, ref action, .. }, at_ms) = (request, request.sending_ms(round));
        let quoted = |of| quotable.get(of).context("the quoted request is not made yet");
        let valid =
            |member, output: Option<&Ballot>| Some(Valid::new(member, output, self.form.comments));
        let encoded = || plaintext(self.form, round, action);
        let (bytes, valid) = match action {
            &Action::Submit { member, .. } => {
                let (constituency, vote) = completed(self.form, round, action)?;
                let plaintext = self.form.encode_even_if_empty(constituency, &vote)?;
                let body = self.encrypt(self.round, id, member, &plaintext)?;
                (self.sign(member, &body), valid(member, Some(&vote)))
            }
            &Action::Proxy { member, .. } => {
                let holder = round.holder_of(member).context("nobody holds that proxy")?;
                let body = self.encrypt(self.round, id, member, &encoded()?)?;
                (
                    self.sign_for(member, holder, &body),
                    valid(member, Some(&completed(self.form, round, action)?.1)),
                )
            }
            &Action::Pretender { member, by, .. } => (
                self.sign_for(member, by, &self.encrypt(self.round, id, member, &encoded()?)?),
                None,
            ),
            &Action::Outsider { member, .. } => {
                (self.sign(member, &self.encrypt(self.round, id, member, &encoded()?)?), None)
            }
            &Action::Garbage { member } => {
                let body = self.encrypt(self.round, id, member, &self.garbage(id))?;
                (self.sign(member, &body), valid(member, None))
            }
            Action::Resend { of } => return Ok(Line { id, at_ms, via, ..quoted(of)?.clone() }),
            Action::Copy { member, of, how } => {
                let original = quoted(of)?;
                let bytes = self.sign(*member, &self.copy(id, &original.bytes, *how));
                // A member's verbatim copy of their own submission is only a resend.
                let valid = original.valid.filter(|_| bytes == original.bytes);
                (bytes, valid)
            }
            &Action::Mangled { member, how } => {
                (self.sign(member, &self.mangled(id, member, how)?), None)
            }
            Action::Stranger { .. } => {
                // Strangers claim, by turns, a place beyond the roll and a member's place.
                let claimed =
                    if id % 2 == 0 { self.members } else { id as u32 % self.members.max(1) };
                let body = self.encrypt(self.round, id, claimed, &encoded()?)?;
                let key = SigningKey::from_seed(&self.seed.derive("stranger", id));
                (Submission::sign(self.round, MemberId(claimed), &key, &body), None)
            }
            &Action::Foreign { member, .. } => {
                let round = RoundId(Digest(self.seed.derive("another round", 0)));
                let body = self.encrypt(round, id, member, &encoded()?)?;
                (self.sign_in(round, member, &body), None)
            }
            Action::Raw { hex } => (hex.clone().into(), None),
        };
        // The bytes are copied to drop their spare capacity, which comes to gigabytes over ten million
        // requests.
        Ok(Line {
            id,
            at_ms,
            via,
            digest: Digest::of(&bytes),
            bytes: Bytes::copy_from_slice(&bytes),
            valid,
            known: matches!(action, Action::Submit { known: true, .. }),
        })
    }

    fn encrypt(&self, round: RoundId, id: i64, member: u32, plaintext: &[u8]) -> Result<Vec<u8>> {
        let seed = self.seed.derive("encryption", id);
        Ok(submission::encrypt(round, self.key, MemberId(member), plaintext, &seed)?)
    }

    fn sign(&self, member: u32, body: &[u8]) -> Bytes {
        self.sign_in(self.round, member, body)
    }

    fn sign_for(&self, member: u32, holder: u32, body: &[u8]) -> Bytes {
        let key = self.seed.issuer().signing_key(MemberId(holder));
        Submission::sign(self.round, by_proxy(MemberId(member)), &key, body)
    }

    fn sign_in(&self, round: RoundId, member: u32, body: &[u8]) -> Bytes {
        let member = MemberId(member);
        Submission::sign(round, member, &self.seed.issuer().signing_key(member), body)
    }

    fn garbage(&self, id: i64) -> Vec<u8> {
        let spoiled = self.form.spoiled();
        let noise = self.seed.derive("garbage", id).into_iter().cycle();
        let mut noise: Vec<u8> = noise.take(spoiled.len()).collect();
        // A part whose first bit is clear is spoiled, whatever follows.
        for &track in self.form.tracks() {
            if let Some(first) = noise.get_mut(self.form.columns(track).start * BYTES_PER_POINT) {
                *first &= 0x7F;
            }
        }
        noise
    }

    /// The ciphertext and proof in `original`, which may be any bytes at all.
    fn copy(&self, id: i64, original: &[u8], how: Copying) -> Vec<u8> {
        const TAG_AND_MEMBER: usize = 5;
        let mut body = original.get(TAG_AND_MEMBER..).unwrap_or_default().to_vec();
        body.resize(submission::len(self.form.width()), 0);
        if how == Copying::Rerandomized
            && let Some(ciphertext) = body.get_mut(..ciphertext_len(self.form.width()))
            && let Ok(other) =
                hazmat::rerandomize(self.key, ciphertext, &self.seed.derive("copy", id))
        {
            ciphertext.copy_from_slice(&other);
        }
        body
    }

    fn mangled(&self, id: i64, member: u32, how: Mangling) -> Result<Vec<u8>> {
        let mut body = self.encrypt(self.round, id, member, &self.garbage(id))?;
        let end = ciphertext_len(self.form.width());
        let (position, bit) = match how {
            // The lowest bit of the response, which stays a canonical scalar.
            Mangling::Proof => (body.len() - 32, 0x01),
            // The top bit of the last point, which a lenient decoder would ignore.
            Mangling::Point => (end - 1, 0x80),
            Mangling::Width => {
                body.splice(end..end, RISTRETTO_BASEPOINT_COMPRESSED.0);
                return Ok(body);
            }
        };
        *body.get_mut(position).context("a submission is shorter than its parts")? ^= bit;
        Ok(body)
    }
}
