//! A round in progress, up to the coin. Methods that return entries post nothing.

mod mixing;
mod record;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
pub use mixing::Attempt;
use mixing::Mixing;
use parmix_crypto::{
    Digest, MemberId, PublicKey, ServerId, coin, hazmat,
    keygen::{self, KeyShare, RoundKeys},
    submission::encrypt,
};
use parmix_protocol::{
    Blamed, Changes, Entry, Extension, Round, Statement, Submission, Track,
    chain::Block,
    constituency::Turnout,
    early::EarlyPlan,
    manifest::Manifest,
    outcome::Candidate,
    partition::{self, TrackPlan},
    proxies,
    register::Act,
    result::RemixReport,
};
use rayon::prelude::*;

use crate::{Parties, Plan, TIMES};

/// A round in progress. Clone it to continue it in two different ways.
#[derive(Clone)]
pub struct Play {
    /// Everyone in it.
    pub parties: Arc<Parties>,
    /// The board so far.
    pub blocks: Vec<Block>,
    /// The time of the next block.
    pub now_ms: u64,
    /// The submissions that go into the mix, in board order.
    pub inputs: Vec<Submission>,
    /// The blobs of the record.
    pub blobs: BTreeMap<Digest, Vec<u8>>,
    /// The blame that the result will state. These servers get no more work.
    pub blamed: Blamed,
    /// The changes to the roll that the result will state.
    pub changes: Option<Changes>,
    /// What those changes add to the electorate of a constituency, by its number.
    pub electorate_changes: BTreeMap<usize, i32>,
    /// The withdrawals that the result will state.
    pub withdrawn: BTreeSet<Candidate>,
    /// The remixes that the result will state.
    pub remixes: Vec<RemixReport>,
    /// The deals that the key will be made of.
    pub deals: BTreeMap<ServerId, Vec<u8>>,
    /// For a forgery: the settings by which the inputs are divided into tracks, in place of the round's.
    pub divided_as: Option<Plan>,
    /// For a forgery: whether late slots count towards `min_inputs`.
    pub counts_late_slots: bool,
    /// For a forgery: the late batches that the real seal gives, or `Some(None)` if it drops the early work.
    pub decides: Option<Option<u16>>,
    /// For a forgery: what is changed in the plan of the early seal.
    pub replans: fn(&mut EarlyPlan),
    keys: Option<Arc<RoundKeys>>,
    key_shares: BTreeMap<ServerId, KeyShare>,
    close_ms: u64,
    extensions: Vec<Extension>,
    early_seal: Option<(Digest, Option<EarlyPlan>)>,
    seal: Option<Digest>,
    mixing: Option<Mixing>,
    abort_requests: BTreeMap<ServerId, String>,
}

impl Play {
    /// A round with an empty board.
    pub fn new(plan: Plan) -> Self {
        Self::of(Parties::new(plan))
    }

    /// The same for these parties.
    pub fn of(parties: Parties) -> Self {
        Self {
            parties: Arc::new(parties),
            close_ms: TIMES.close_ms,
            blocks: Vec::new(),
            now_ms: TIMES.deal_by_ms - 1,
            inputs: Vec::new(),
            blobs: BTreeMap::new(),
            blamed: Blamed::new(),
            changes: None,
            electorate_changes: BTreeMap::new(),
            withdrawn: BTreeSet::new(),
            remixes: Vec::new(),
            deals: BTreeMap::new(),
            divided_as: None,
            counts_late_slots: false,
            keys: None,
            key_shares: BTreeMap::new(),
            extensions: Vec::new(),
            decides: None,
            replans: |_| (),
            early_seal: None,
            seal: None,
            mixing: None,
            abort_requests: BTreeMap::new(),
        }
    }

    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        &self.parties.round
    }

    /// Adds a block, valid or not. Views skip numbers, as they do on a real board.
    pub fn post(&mut self, entries: impl IntoIterator<Item = Bytes>) -> &mut Self {
        let (height, entries) = (self.blocks.len() as u64 + 1, entries.into_iter().collect());
        self.blocks.push(Block::new(height, self.tip(), self.now_ms, entries).in_view(7 * height));
        self
    }

    /// Adds an entry to the last block.
    pub fn add_to_last_block(&mut self, entry: Bytes) -> &mut Self {
        let last = self.blocks.pop().unwrap();
        self.post(last.entries().iter().cloned().chain([entry]))
    }

    /// Sets the time of the blocks to come.
    pub fn at(&mut self, time_ms: u64) -> &mut Self {
        self.now_ms = time_ms;
        self
    }

    /// A statement by the server with this number.
    pub fn says(&self, server: u16, statement: Statement) -> Bytes {
        self.parties.sign(ServerId(server), statement)
    }

    /// Posts a block with one statement.
    pub fn say(&mut self, server: u16, statement: Statement) -> &mut Self {
        self.post([self.says(server, statement)])
    }

    /// Posts these bytes as a server's deal, with a block for each part.
    pub fn post_deal(&mut self, dealer: u16, deal: &[u8]) -> &mut Self {
        let parts = (0..).map_while(|part| Statement::deal_part(deal, part));
        parts.fold(self, |play, part| play.say(dealer, part))
    }

    /// Posts an honest deal from each of these servers.
    pub fn deal_from(&mut self, dealers: impl IntoIterator<Item = u16>) -> &mut Self {
        for dealer in dealers.into_iter().map(ServerId) {
            let deal = keygen::deal(self.round().setup(), dealer, &Parties::secret(dealer));
            self.post_deal(dealer.0, &deal).deals.insert(dealer, deal);
        }
        self
    }

    /// A deal with false shares for `victim`.
    pub fn bad_deal(&self, dealer: u16, victim: u16) -> Vec<u8> {
        let (setup, dealer) = (self.round().setup(), ServerId(dealer));
        hazmat::bad_deal(setup, dealer, &Parties::secret(dealer), &[ServerId(victim)]).unwrap()
    }

    /// Works out the keys, and every server's share, from the honest deals so far.
    pub fn make_keys(&mut self) -> &mut Self {
        let round = self.round().clone();
        let setup = round.setup();
        let parse = |(&dealer, bytes): (_, &Vec<u8>)| round.check_deal(dealer, bytes).unwrap();
        let deals: Vec<_> = self.deals.iter().map(parse).collect();
        let keys =
            RoundKeys::combine(setup, &Vec::from_iter(deals.iter().map(Arc::as_ref))).unwrap();
        let share = |me| {
            let dealt =
                deals.iter().map(|deal| deal.open(setup, me, &Parties::secret(me)).unwrap());
            (me, KeyShare::combine(&keys, me, &Vec::from_iter(dealt)).unwrap())
        };
        self.key_shares = round.servers().map(share).collect();
        self.keys = Some(Arc::new(keys));
        self
    }

    /// The round's keys.
    pub fn keys(&self) -> &RoundKeys {
        self.keys.as_ref().unwrap()
    }

    /// The encryption key.
    pub fn key(&self) -> &PublicKey {
        self.keys().public_key()
    }

    /// The announcement of the key.
    pub fn announcement(&self) -> Statement {
        Statement::Key(self.key().to_bytes())
    }

    /// Plays up to intake. On a register, that ends with the opening.
    pub fn open(&mut self) -> &mut Self {
        if self.announce().parties.register.is_some() {
            self.post([Entry::opening(1)]);
        }
        self
    }

    /// Posts the chair's close, and counts on it.
    pub fn close(&mut self, close_ms: u64) -> &mut Self {
        self.close_ms = close_ms;
        self.post([self.parties.close(close_ms)])
    }

    /// Posts the organiser's word that a candidate has withdrawn, valid or not, and counts on it.
    pub fn withdraw(&mut self, candidate: Candidate) -> &mut Self {
        self.withdrawn.insert(candidate);
        let (round, register) = (self.round().id(), self.round().manifest().register.unwrap());
        self.post([Act::WithdrawCandidate { round, candidate }
            .sign(register, &Parties::organiser_key())
            .to_entry()])
    }

    /// Plays what is left of key generation, and sets the time to the opening of intake.
    pub fn announce(&mut self) -> &mut Self {
        if self.keys.is_none() {
            // A called round's key is fixed by its first M − T deals.
            let Plan { servers, tolerate, .. } = self.parties.plan;
            let everyone = 0..servers - if self.parties.series.is_some() { tolerate } else { 0 };
            let missing = |&s: &u16| {
                !self.deals.contains_key(&ServerId(s)) && !self.blamed.contains_key(&ServerId(s))
            };
            self.deal_from(Vec::from_iter(everyone.filter(missing))).make_keys();
        }
        self.say(0, self.announcement()).at(TIMES.open_ms)
    }

    /// A member's submission. Another `attempt` has other randomness.
    pub fn submission(&self, member: u32, attempt: u32) -> Bytes {
        self.submission_at(member, attempt, &vec![0; self.round().issuer_count()])
    }

    /// The same, signed with the keys of these versions.
    pub fn submission_at(&self, member: u32, attempt: u32, versions: &[u8]) -> Bytes {
        self.submission_by(member, member, attempt, versions)
    }

    /// The same with the keys of `signer`. If that is another member, it claims to be by proxy.
    pub fn submission_by(&self, signer: u32, member: u32, attempt: u32, versions: &[u8]) -> Bytes {
        let (member, form) = (MemberId(member), &self.round().manifest().form);
        let ballot = self.parties.ballot(member);
        // A record must count an empty message, though no client sends one by mistake.
        let own = self
            .round()
            .constituencies()
            .of(member)
            .unwrap_or(parmix_protocol::constituency::ConstituencyId(0));
        let mut plaintext =
            ballot.map_or(form.spoiled(), |it| form.encode_even_if_empty(own, &it).unwrap());
        // With comments apart, members 6 and 7 spoil only their answers, and member 8 only the comment.
        // Member 6 does it by tagging the answers with a counter. Member 3 spoils only the local answers.
        let tags = member.0 == 6 && form.tracks().contains(&Track::Answers);
        let encrypt = if tags { parmix_crypto::hazmat::encrypt_tagged } else { encrypt };
        let spoiled = match member.0 {
            3 => Some(Track::Local),
            7 => Some(Track::Answers),
            8 => Some(Track::Comments),
            _ => None,
        };
        if let Some(track) = spoiled.filter(|track| form.tracks().contains(track)) {
            let columns = form.columns(track);
            plaintext[30 * columns.start..30 * columns.end].fill(0);
        }
        let seed = Parties::seed(&format!("attempt {attempt}"), member.0);
        let half =
            |(issuer, &version)| (version, Parties::half_key(MemberId(signer), issuer, version));
        let (round, halves) = (self.round().id(), Vec::from_iter((0..).zip(versions).map(half)));
        let body = encrypt(round, self.key(), member, &plaintext, &seed).unwrap();
        let named = if signer == member.0 { member } else { proxies::by_proxy(member) };
        Submission::sign_with(round, named, &halves, &body)
    }

    /// Posts a block of submissions, and counts them as inputs.
    pub fn submit(&mut self, submissions: &[Bytes]) -> &mut Self {
        let round = self.round().clone();
        self.inputs
            .extend(submissions.iter().map(|s| Submission::parse(&round, s.clone()).unwrap()));
        self.post(submissions.to_vec())
    }

    /// Posts the planned submissions, the last member's first, with an idle block among them.
    pub fn intake(&mut self) -> &mut Self {
        let Plan { inputs, early_inputs, .. } = self.parties.plan;
        if early_inputs.is_some()
            && self.early_seal.is_none()
            && self.seal_early().early_plan().is_some()
        {
            self.open_early_coin().mix_early();
        }
        self.submit_all(0..inputs - early_inputs.unwrap_or(0));
        self.at(self.cutoff_ms() - 1).post([])
    }

    fn submit_all(&mut self, members: std::ops::Range<u32>) -> &mut Self {
        let is_due = |&member: &u32| {
            let has_voted = self.round().holder_of(MemberId(member)).is_some()
                && self.inputs.iter().any(|input| input.member().0 == member);
            !has_voted && !self.round().leaves_out(MemberId(member))
        };
        let members = members.into_par_iter().rev().filter(is_due);
        let submissions: Vec<_> = members.map(|member| self.submission(member, 0)).collect();
        for block in submissions.chunks((submissions.len() / 100).clamp(5, 200)) {
            self.submit(block);
        }
        self
    }

    /// Posts the submissions that come before the early seal, and the first block at its time.
    pub fn seal_early(&mut self) -> &mut Self {
        let Plan { inputs, early_inputs, .. } = self.parties.plan;
        self.submit_all(inputs - early_inputs.unwrap()..inputs);
        self.early_seal =
            Some((self.early_root(), partition::early_plan(self.round(), &self.turnout())));
        self.at(Plan::EARLY_SEAL_MS).post([])
    }

    fn early_plan(&self) -> Option<EarlyPlan> {
        let mut plan = self.early_seal?.1?;
        (self.replans)(&mut plan);
        Some(plan)
    }

    fn early_root(&self) -> Digest {
        let so_far = Digest::tagged("parmix v4 early seal", &[&self.tip().0]);
        self.early_seal.map_or(so_far, |(root, _)| root)
    }

    /// A server's share of the early coin, on the early seal or else on the board so far.
    pub fn early_coin_share(&self, server: u16) -> Vec<u8> {
        coin::share(self.keys(), self.key_share(server), &self.early_root()).unwrap()
    }

    /// Posts T+1 shares of the early coin, and fills the early batches.
    pub fn open_early_coin(&mut self) -> &mut Self {
        let servers = self.able_from(1).take(self.round().threshold());
        let shares = Vec::from_iter(
            servers.map(|s| self.says(s, Statement::EarlyCoin(self.early_coin_share(s)))),
        );
        self.post(shares).assign_early()
    }

    /// Posts an extension of the cutoff, and counts on it.
    pub fn extend(&mut self, extension: Extension) -> &mut Self {
        self.extensions.push(extension.clone());
        self.say(1, Statement::Extend(extension))
    }

    fn cutoff_ms(&self) -> u64 {
        let cutoff_ms = self.close_ms + TIMES.closing_ms();
        self.extensions.last().map_or(cutoff_ms, |extension| extension.cutoff_ms)
    }

    /// Posts the first block at the cutoff.
    pub fn seal(&mut self) -> &mut Self {
        self.seal = Some(self.tip());
        self.at(self.cutoff_ms()).post([])
    }

    /// A server's share of the coin, on the seal or else on the board so far.
    pub fn coin_share(&self, server: u16) -> Vec<u8> {
        coin::share(self.keys(), self.key_share(server), &self.seal.unwrap_or(self.tip())).unwrap()
    }

    /// The coin that T+1 shares would open.
    pub fn coin(&self) -> Digest {
        self.coin_on(&self.seal.unwrap())
    }

    fn coin_on(&self, root: &Digest) -> Digest {
        let check = |server| {
            let share = coin::share(self.keys(), self.key_share(server), root).unwrap();
            coin::check(self.keys(), ServerId(server), root, &share)
        };
        let shares = self.able_from(0).take(self.round().threshold()).map(|s| check(s).unwrap());
        coin::open(self.keys(), &Vec::from_iter(shares)).unwrap()
    }

    /// Posts T+1 shares of the coin, and assigns the inputs to batches.
    pub fn open_coin(&mut self) -> &mut Self {
        let servers = self.able_from(1).take(self.round().threshold());
        let shares: Vec<_> =
            servers.map(|s| self.says(s, Statement::Coin(self.coin_share(s)))).collect();
        self.post(shares).assign()
    }

    /// Has these servers say, in one block, that they hold the record which ends in block `end_height`.
    pub fn archive(
        &mut self,
        servers: impl IntoIterator<Item = u16>,
        end_height: u64,
    ) -> &mut Self {
        let say = |server| self.says(server, Statement::Archived { end_height });
        let entries = Vec::from_iter(servers.into_iter().map(say));
        self.post(entries)
    }

    /// The height of the last block.
    pub fn height(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Posts a request to abort from each of these servers.
    pub fn abort(&mut self, servers: impl IntoIterator<Item = u16>) -> &mut Self {
        for server in servers {
            let reason = format!("Body {server} asks to stop — \"now\"");
            self.abort_requests.insert(ServerId(server), reason.clone());
            self.say(server, Statement::Abort(reason));
        }
        self
    }

    /// Plays honestly from wherever the round stands up to the first shuffle.
    pub fn start_mixing(&mut self) -> &mut Self {
        if self.now_ms < TIMES.open_ms {
            self.open();
        }
        if self.seal.is_none() {
            self.intake().seal();
        }
        if self.mixing.as_ref().is_none_or(Mixing::is_early) {
            self.open_coin();
        }
        self
    }

    /// The inputs of each constituency.
    pub fn turnout(&self) -> Vec<Turnout> {
        let constituencies = self.round().constituencies();
        let mut turnout = vec![Turnout::default(); constituencies.count()];
        let mut changes = 0;
        for input in &self.inputs {
            let id = constituencies.of(input.member()).unwrap_or_default();
            changes += u32::from(input.rests_on_a_change(self.round().manifest().members));
            let is_late = input.is_late(self.round(), changes);
            turnout[id.index()].inputs += 1;
            turnout[id.index()].late_inputs +=
                u32::from(is_late && !input.is_by_proxy() && !self.counts_late_slots);
            turnout[id.index()].by_proxy += u32::from(input.is_by_proxy());
        }
        turnout
    }

    /// The tracks of the inputs so far. If those are too few, a forgery goes on as if any number would do.
    fn track_plans(&self) -> Vec<TrackPlan> {
        let plan = self.divided_as.unwrap_or(self.parties.plan);
        let mut manifest = Manifest { form: plan.form(), ..self.round().manifest().clone() };
        let divide = |manifest: &Manifest| {
            partition::tracks(&Round::new(manifest.clone()).unwrap(), &self.turnout())
        };
        if let Some(plans) = divide(&manifest) {
            return plans;
        }
        (manifest.assumed_known, manifest.min_inputs) = (0, 1);
        for constituency in &mut manifest.form.constituencies {
            (constituency.assumed_known, constituency.min_inputs) = (0, 1);
        }
        divide(&manifest).unwrap()
    }

    fn key_share(&self, server: u16) -> &KeyShare {
        &self.key_shares[&ServerId(server)]
    }

    /// The servers that can still do work, going round from `first`.
    fn able_from(&self, first: u16) -> impl Iterator<Item = u16> {
        let servers = self.parties.plan.servers;
        let able = |&s: &u16| !self.blamed.contains_key(&ServerId(s));
        (first..first + servers).map(move |server| server % servers).filter(able)
    }

    fn tip(&self) -> Digest {
        self.blocks.last().map_or(self.round().committee().genesis(), Block::digest)
    }
}
