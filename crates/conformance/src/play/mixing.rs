//! A round in progress, from the coin to the outputs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parmix_crypto::{
    BatchId, Digest, RoundSecret, ServerId, Step, decrypt, hazmat,
    shuffle::{self, Shuffled, Slot},
};
use parmix_protocol::{
    Blob, Evidence, Loss, MixTrack, Offer, OfferId, Remix, Signed, Statement, Submission, Task,
    TaskInput, Track, TwoOffers,
    layout::Layout,
    partition::{self, TrackPlan},
    plaintexts::{pack, unpack},
    result::RemixReport,
};

use super::Play;
use crate::Parties;

#[derive(Clone)]
pub(super) struct Mixing {
    pub coin: Digest,
    /// The first attempt at every track, in order.
    planned: Vec<Arc<MixTrack>>,
    /// The latest attempt at each track that has begun, by its position.
    pub tracks: BTreeMap<usize, Run>,
    current: usize,
    pub batches: BTreeMap<BatchId, Batch>,
}

/// One attempt at one track.
#[derive(Clone)]
pub(super) struct Run {
    pub track: Arc<MixTrack>,
    /// The earlier attempts that may have been decrypted.
    pub decrypted_before: Vec<Layout>,
    distributed: bool,
    /// The author and the digest of each shuffle that the play went on from.
    shuffles: BTreeMap<Task, (ServerId, Digest)>,
    confirmed: BTreeSet<u16>,
    /// Whether its decryption was allowed before some remix.
    released: bool,
    /// The blobs of the record, each with its task.
    kept: Vec<(Task, Blob)>,
}

impl Mixing {
    pub fn is_early(&self) -> bool {
        self.layout().is_early()
    }

    fn run(&self) -> &Run {
        &self.tracks[&self.current]
    }

    fn layout(&self) -> Layout {
        self.run().track.layout()
    }

    /// The positions of the tracks that are decrypted together with the current one.
    fn group(&self) -> Vec<usize> {
        let is_comments = |&position: &usize| self.planned[position].name() == Track::Comments;
        (0..self.planned.len()).filter(|it| is_comments(it) == is_comments(&self.current)).collect()
    }
}

#[derive(Clone, Default)]
pub(super) struct Batch {
    rows: Vec<u8>,
    /// The blobs that the rows came in.
    source: Vec<Blob>,
    next_step: u16,
    shuffled_in_phase: Vec<u16>,
    pub plaintexts: Option<Vec<u8>>,
}

/// A server's work on a task, not yet posted.
#[derive(Clone)]
pub struct Attempt {
    /// Its author and task.
    pub id: OfferId,
    /// The name of its input.
    pub input: Digest,
    /// The content of its blobs.
    pub blobs: Vec<Vec<u8>>,
    /// For an output, its claim.
    pub claim: Vec<u8>,
    /// For an output, each server's endorsement of that claim.
    pub endorsements: Vec<Vec<u8>>,
}

impl Attempt {
    /// Changes one of its blobs.
    #[must_use]
    pub fn edit(mut self, blob: usize, change: impl FnOnce(&mut Vec<u8>)) -> Self {
        change(&mut self.blobs[blob]);
        self
    }

    /// Adds `G` to the last point of its first blob.
    #[must_use]
    pub fn marked(self) -> Self {
        self.edit_points(|points| hazmat::mark(points).unwrap())
    }

    /// Changes the points of its first blob. Plaintexts are unpacked for that, and packed again.
    #[must_use]
    pub fn edit_points(self, change: impl FnOnce(&mut Vec<u8>)) -> Self {
        if !matches!(self.id.task, Task::Output { .. }) {
            return self.edit(0, change);
        }
        self.edit(0, |packed| {
            let mut points = (1..=packed.len()).find_map(|count| unpack(packed, count)).unwrap();
            change(&mut points);
            *packed = pack(&points);
        })
    }

    /// Gives the first point of an output one byte of its padding, which changes no plaintext.
    #[must_use]
    pub fn with_padding(self) -> Self {
        self.edit(0, |packed| {
            let len = usize::from(packed[0]);
            packed.insert(1 + len, if len == 31 { 0 } else { 0xff });
            packed[0] += 1;
        })
    }

    /// Its offer.
    pub fn offer(&self) -> Offer {
        Offer {
            task: self.id.task,
            input: self.input,
            blobs: self.blobs.iter().map(|bytes| Blob::of(bytes)).collect(),
            claim: self.claim.clone(),
            endorsement: self.endorsement(self.id.author.0),
        }
    }

    /// A server's vouch for it.
    pub fn vouch(&self, server: u16) -> Statement {
        let (offer, endorsement) = (self.offer().digest(), self.endorsement(server));
        Statement::Vouch { id: self.id, offer, endorsement }
    }

    /// A pledge of its output, as the input of `step`.
    pub fn pledge(&self, step: u16) -> Statement {
        let input = Digest::of_bulk(&self.blobs[0]);
        Statement::Pledge { batch: self.id.task.batch(), step: Step(step), input }
    }

    /// An accusation of it.
    pub fn accusation(&self) -> Statement {
        Statement::Accuse { id: self.id, offer: self.offer().digest() }
    }

    fn endorsement(&self, server: u16) -> Vec<u8> {
        self.endorsements.get(usize::from(server)).cloned().unwrap_or_default()
    }
}

impl Play {
    /// Assigns the inputs to batches as the coin says, whether or not it is on the board.
    pub fn assign(&mut self) -> &mut Self {
        let (mut plans, early) = (self.track_plans(), self.mixing.take().filter(Mixing::is_early));
        let Some(mut early) = early else { return self.plan_mixing(self.coin(), &plans) };
        let by_rule =
            partition::late_batches(self.round(), &self.turnout(), self.early_plan().unwrap());
        let layouts = Vec::from_iter(early.planned.iter().map(|track| track.layout()));
        partition::follow_early_work(&mut plans, &layouts, self.decides.unwrap_or(by_rule));
        self.plan_mixing(self.coin(), &plans);
        for (position, plan) in plans.iter().enumerate() {
            for batch in plan.layout.early_batches() {
                let begun =
                    early.tracks.values().find(|run| run.track.layout().contains(batch)).unwrap();
                let run = self.work_on_nth(position).run_mut(batch);
                *run = Run { track: run.track.clone(), ..begun.clone() };
                *self.batch_mut(batch) = early.batches.remove(&batch).unwrap();
            }
        }
        self.work_on_nth(0).drop_unrecorded_blobs()
    }

    /// Fills the early batches as the early coin says, whether or not it is on the board.
    pub fn assign_early(&mut self) -> &mut Self {
        let coin = self.coin_on(&self.early_root());
        let plans = partition::early_tracks(self.round(), self.early_plan().unwrap(), coin);
        self.plan_mixing(coin, &plans).work_on_nth(plans.len() - 1).work_on_nth(0)
    }

    /// Plays every early batch honestly through phase one.
    pub fn mix_early(&mut self) -> &mut Self {
        for position in (0..self.mixing().planned.len()).rev() {
            let steps = self.parties.plan.tolerate + 1;
            self.work_on_nth(position).shuffle_until(steps);
        }
        self
    }

    fn plan_mixing(&mut self, coin: Digest, plans: &[TrackPlan]) -> &mut Self {
        let planned = MixTrack::all(self.round(), self.keys(), coin, plans);
        let (planned, (tracks, batches)) =
            (planned.into_iter().map(Arc::new).collect(), Default::default());
        self.mixing = Some(Mixing { coin, planned, tracks, current: 0, batches });
        self.work_on_nth(0)
    }

    /// Goes on to the comments, whether or not the answers are published.
    pub fn begin_comments(&mut self) -> &mut Self {
        self.work_on(Track::Comments)
    }

    /// Makes the first track of this kind the one that is played from here on, and begins it if need be.
    pub fn work_on(&mut self, track: Track) -> &mut Self {
        self.work_on_nth(self.mixing().planned.iter().position(|it| it.name() == track).unwrap())
    }

    /// The same for the track at this position.
    pub fn work_on_nth(&mut self, position: usize) -> &mut Self {
        self.mixing.as_mut().unwrap().current = position;
        if self.mixing().tracks.contains_key(&position) {
            return self;
        }
        self.begin(self.mixing().planned[position].clone(), Vec::new())
    }

    /// Begins an attempt at the current track.
    fn begin(&mut self, track: Arc<MixTrack>, decrypted_before: Vec<Layout>) -> &mut Self {
        let (layout, constituencies) = (track.layout(), self.parties.round.constituencies());
        let is_in_track = |input: &&Submission| {
            track.constituencies().contains(&constituencies.of(input.member()).unwrap_or_default())
        };
        let inputs = Vec::from_iter(self.inputs.iter().filter(is_in_track));
        let mixing = self.mixing.as_mut().unwrap();
        for id in layout.batch_ids() {
            mixing
                .batches
                .insert(id, Batch { next_step: track.steps(id).start, ..Batch::default() });
        }
        for (id, numbers) in layout.first_phase().zip(layout.assign(&mixing.coin)) {
            let mut batch = Batch::default();
            for number in numbers {
                inputs[number as usize].push_row(track.columns(), &mut batch.rows);
            }
            mixing.batches.insert(id, batch);
        }
        let (distributed, shuffles, confirmed, released, kept) = Default::default();
        let run = Run { track, decrypted_before, distributed, shuffles, confirmed, released, kept };
        mixing.tracks.insert(mixing.current, run);
        self
    }

    /// The latest blob of the record that belongs to `batch`, as a loss.
    pub fn loss(&self, batch: u32) -> Loss {
        let mut kept = self.run_of(BatchId(batch)).kept.iter();
        let (task, blob) = *kept.rfind(|(task, _)| task.batch().0 == batch).unwrap();
        Loss { batch: task.batch(), blob }
    }

    /// Has a majority call a blob of `batch` lost, and begins the next attempt at its track.
    pub fn remix(&mut self, batch: u32) -> &mut Self {
        let majority = 0..self.round().majority() as u16;
        self.remix_with(self.parties.remix(majority, self.loss(batch), self.now_ms))
    }

    /// Posts a remix, valid or not, and begins the next attempt at the track that it names.
    pub fn remix_with(&mut self, remix: Remix) -> &mut Self {
        let Loss { batch, blob } = remix.0[0].body.loss;
        let mut runs = self.mixing().tracks.iter();
        let (&position, _) = runs.find(|(_, run)| run.track.layout().contains(batch)).unwrap();
        let old = self.work_on_nth(position).settle_group().mixing().run().clone();
        let (layout, decrypted) = (old.track.layout(), old.released);
        let lost = old.kept.iter().find(|(task, kept)| task.batch() == batch && *kept == blob);
        self.remixes.push(RemixReport {
            track: layout.track(),
            constituencies: old.track.listed_constituencies(),
            attempt: layout.attempt() + 1,
            task: lost.map_or(Task::Share { batch }, |&(task, _)| task),
            blob: blob.digest,
            servers: remix.0.iter().map(|consent| consent.server).collect(),
            decrypted,
        });
        let all_batches =
            self.mixing().planned.iter().map(|it| u32::from(it.layout().batches())).sum();
        let earlier = old.decrypted_before.iter().copied().chain(decrypted.then_some(layout));
        self.begin(old.track.next_attempt(all_batches).unwrap().into(), earlier.collect());
        self.drop_unrecorded_blobs().say(1, Statement::Remix(remix))
    }

    /// Notes whether the current group was released, before a remix makes its confirmations void.
    fn settle_group(&mut self) -> &mut Self {
        let needed = self.round().confirmations_needed();
        let mixing = self.mixing.as_mut().unwrap();
        let is_ready = |run: &Run| {
            let steps = run.track.layout().all_batches().flat_map(|batch| run.track.steps(batch));
            run.shuffles.len() == steps.count() && run.confirmed.len() >= needed
        };
        let group = mixing.group();
        let is_released = group.iter().all(|it| mixing.tracks.get(it).is_some_and(is_ready));
        for (_, run) in mixing.tracks.iter_mut().filter(|(it, _)| group.contains(it)) {
            run.released |= is_released;
            run.confirmed.clear();
        }
        self
    }

    /// Leaves the comments out of the record and the result, as the answers' record does.
    pub fn without_comments(&mut self) -> &mut Self {
        let tracks = &mut self.work_on(Track::Answers).mixing.as_mut().unwrap().tracks;
        tracks.retain(|_, run| run.track.name() != Track::Comments);
        self.drop_unrecorded_blobs()
    }

    fn drop_unrecorded_blobs(&mut self) -> &mut Self {
        let kept = self.mixing().tracks.values().flat_map(|run| &run.kept);
        let kept = BTreeSet::from_iter(kept.map(|(_, blob)| blob.digest));
        self.blobs.retain(|digest, _| kept.contains(digest));
        self
    }

    /// Makes the anonymity report leave out the attempts that were replaced.
    pub fn forget_decrypted_attempts(&mut self) {
        for run in self.mixing.as_mut().unwrap().tracks.values_mut() {
            run.decrypted_before.clear();
        }
    }

    /// A batch's ciphertexts as they now stand.
    pub fn rows(&mut self, batch: u32) -> &mut Vec<u8> {
        &mut self.batch_mut(BatchId(batch)).rows
    }

    /// An honest shuffle of a batch as it now stands, labelled with this step and author.
    pub fn shuffle(&self, batch: u32, step: u16, author: u16) -> Attempt {
        self.shuffle_with(batch, step, author, |slot, secret, input| {
            shuffle::shuffle(slot, self.track_of(slot.batch).key(), secret, input).unwrap()
        })
    }

    /// A shuffle made in some other way.
    pub fn shuffle_with(
        &self,
        batch: u32,
        step: u16,
        author: u16,
        make: impl FnOnce(&Slot, &RoundSecret, &[u8]) -> Shuffled,
    ) -> Attempt {
        let (batch, server) = (BatchId(batch), ServerId(author));
        let slot = Slot { round: self.round().id(), batch, step: Step(step), server };
        let Shuffled { output, proof } =
            make(&slot, &Parties::secret(server), &self.batch(batch).rows);
        let mut blobs = if step == self.parties.plan.tolerate {
            self.parts(batch, &output)
        } else {
            vec![output]
        };
        blobs.push(proof);
        self.attempt(Task::Shuffle { batch, step: slot.step }, author, blobs)
    }

    /// A server's decryption share of a batch as it now stands, true or false.
    pub fn share(&self, batch: u32, author: u16, honest: bool) -> Attempt {
        let (batch, make) =
            (BatchId(batch), if honest { decrypt::share } else { hazmat::bad_share });
        let share = make(
            self.track_of(batch).keys(),
            self.key_share(author),
            batch,
            &self.batch(batch).rows,
        );
        self.attempt(Task::Share { batch }, author, vec![share.unwrap()])
    }

    /// The true plaintexts of a batch as it now stands.
    pub fn plaintexts(&self, batch: u32) -> Vec<u8> {
        let servers = self.able_from(batch as u16).take(self.round().threshold());
        let shares: Vec<_> = servers.map(|server| self.share(batch, server, true)).collect();
        let shares: Vec<_> = shares.iter().map(|s| (s.id.author, &s.blobs[0][..])).collect();
        let batch = BatchId(batch);
        decrypt::combine(self.track_of(batch).keys(), batch, &self.batch(batch).rows, &shares)
            .unwrap()
    }

    /// An offer of these plaintexts and their tally, with a claim about them that T+1 servers endorse.
    pub fn output_of(&self, batch: u32, author: u16, plaintexts: Vec<u8>) -> Attempt {
        let batch = BatchId(batch);
        let tally = self.track_of(batch).count(&plaintexts);
        let mut attempt =
            self.attempt(Task::Output { batch }, author, vec![pack(&plaintexts), tally]);
        attempt.endorsements.resize(self.round().server_count(), Vec::new());
        for server in self.able_from(author).take(self.round().threshold()) {
            let (share, rows) = (self.key_share(server), &self.batch(batch).rows);
            let (claim, endorsement) =
                decrypt::endorse(self.track_of(batch).keys(), share, batch, rows, &plaintexts)
                    .unwrap();
            attempt.claim = claim.to_bytes();
            attempt.endorsements[usize::from(server)] = endorsement;
        }
        attempt
    }

    /// The true output of a batch.
    pub fn output(&self, batch: u32, author: u16) -> Attempt {
        self.output_of(batch, author, self.plaintexts(batch))
    }

    /// An attempt's offer, and the vouches of the `vouchers` servers after its author.
    pub fn support(&self, attempt: &Attempt, vouchers: usize) -> Vec<Bytes> {
        let author = attempt.id.author.0;
        let vouches = self.others(author).take(vouchers).map(|s| self.says(s, attempt.vouch(s)));
        [self.says(author, Statement::Offer(attempt.offer()))].into_iter().chain(vouches).collect()
    }

    /// Posts an attempt with that many vouches, but neither uses it nor keeps its blobs.
    pub fn offer(&mut self, attempt: &Attempt, vouchers: usize) -> &mut Self {
        self.post(self.support(attempt, vouchers))
    }

    /// Posts an attempt with T vouches, and makes it the input of the batch's next task.
    pub fn accept(&mut self, attempt: &Attempt) -> &mut Self {
        self.offer(attempt, self.round().threshold() - 1).adopt(attempt)
    }

    /// Makes an attempt the input of the batch's next task, whether or not the board accepts it.
    pub fn adopt(&mut self, attempt: &Attempt) -> &mut Self {
        let id = attempt.id.task.batch();
        let plaintexts = self.track_of(id).unpack(id, &attempt.blobs[0]);
        let batch = self.keep(attempt).batch_mut(id);
        if let Task::Shuffle { step, .. } = attempt.id.task {
            batch.rows = attempt.blobs.split_last().unwrap().1.concat();
            batch.source = attempt.offer().blobs.split_last().unwrap().1.to_vec();
            batch.next_step = step.0 + 1;
            batch.shuffled_in_phase.push(attempt.id.author.0);
            let OfferId { task, author } = attempt.id;
            self.run_mut(task.batch()).shuffles.insert(task, (author, attempt.offer().digest()));
        } else {
            batch.plaintexts = Some(plaintexts.unwrap_or_default());
        }
        self
    }

    /// Posts an attempt and T+1 accusations, and keeps its blobs as evidence.
    pub fn convict(&mut self, attempt: &Attempt) -> &mut Self {
        let OfferId { task, author } = attempt.id;
        let accusers = self.others(author.0).take(self.round().threshold());
        let accusations: Vec<_> = accusers.map(|s| self.says(s, attempt.accusation())).collect();
        self.offer(attempt, 0)
            .post(accusations)
            .keep(attempt)
            .blame(author.0, Evidence::Accused { task })
    }

    /// The statement that the first attempt's author has signed the offers of both.
    pub fn exposure(&self, attempts: [&Attempt; 2]) -> Statement {
        let signed = |attempt: &Attempt| {
            let (author, offer) = (attempt.id.author, Statement::Offer(attempt.offer()));
            let key = Parties::node_key(author.into());
            (attempt.offer(), Signed::new(self.round().id(), author, &key, offer).signature)
        };
        let (author, offers) = (attempts[0].id.author, attempts.map(signed));
        Statement::Expose(Box::new(TwoOffers { author, offers }))
    }

    /// Notes that the board now shows a lie.
    pub fn blame(&mut self, server: u16, evidence: Evidence) -> &mut Self {
        self.blamed.insert(ServerId(server), evidence);
        self
    }

    /// Plays honestly until every batch is ready for step `end`.
    pub fn mix_until(&mut self, end: u16) -> &mut Self {
        self.start_mixing().shuffle_until(end)
    }

    fn shuffle_until(&mut self, end: u16) -> &mut Self {
        let track = self.mixing().run().track.clone();
        for step in 0..end {
            for batch in track.layout().all_batches().filter(|&it| track.steps(it).contains(&step))
            {
                let Batch { next_step, shuffled_in_phase, .. } = self.batch(batch);
                if *next_step == step {
                    let author = self
                        .able_from(batch.0 as u16 + step)
                        .find(|s| !shuffled_in_phase.contains(s));
                    self.accept(&self.shuffle(batch.0, step, author.unwrap()));
                }
            }
            let is_to_deal = !self.mixing().run().distributed && !track.layout().is_early();
            if step == self.parties.plan.tolerate && is_to_deal {
                self.distribute();
            }
        }
        self
    }

    /// Plays honestly up to decryption.
    pub fn mix(&mut self) -> &mut Self {
        self.mix_until(2 * (self.parties.plan.tolerate + 1))
    }

    /// Plays the current track, and all that are decrypted together with it, honestly up to decryption.
    pub fn mix_group(&mut self) -> &mut Self {
        let current = self.start_mixing().mixing().current;
        for position in self.mixing().group() {
            self.work_on_nth(position).mix();
        }
        self.work_on_nth(current)
    }

    /// The confirmation of the current group's mix as it now stands.
    pub fn confirmation(&self) -> Statement {
        let mixing = self.mixing();
        let runs = mixing.group().into_iter().filter_map(|position| mixing.tracks.get(&position));
        let shuffles = Vec::from_iter(runs.flat_map(|run| run.shuffles.values()));
        let shuffles = borsh::to_vec(&shuffles).unwrap();
        Statement::Confirm(Digest::tagged("parmix v3 mix", &[&mixing.coin.0, &shuffles]))
    }

    /// Posts a confirmation from each of these servers.
    pub fn confirm(&mut self, servers: impl IntoIterator<Item = u16>) -> &mut Self {
        for server in servers {
            let mixing = self.say(server, self.confirmation()).mixing.as_mut().unwrap();
            let group = mixing.group();
            for (_, run) in mixing.tracks.iter_mut().filter(|(it, _)| group.contains(it)) {
                run.confirmed.insert(server);
            }
        }
        self
    }

    /// Plays honestly to the end.
    pub fn finish(&mut self) -> &mut Self {
        let mixing = self.finish_track().mixing();
        // Early work has begun the comments already.
        let is_begun_early =
            |run: &Run| run.track.layout().early_batches().len() > 0 && !run.distributed;
        if mixing.tracks.len() < mixing.planned.len() || mixing.tracks.values().any(is_begun_early)
        {
            self.begin_comments().finish_track();
        }
        self
    }

    /// Plays honestly until the current track is published, with all of its group. Servers confirm their mix if they
    /// must, unless any has done so already.
    pub fn finish_track(&mut self) -> &mut Self {
        if self.mix_group().mixing().run().confirmed.is_empty() {
            self.confirm(0..self.round().confirmations_needed() as u16);
        }
        for position in self.mixing().group() {
            for batch in self.mixing().tracks[&position].track.layout().batch_ids() {
                if self.batch(batch).plaintexts.is_none() {
                    let author = self.able_from(batch.0 as u16).next().unwrap();
                    self.accept(&self.output(batch.0, author));
                }
            }
        }
        self
    }

    /// The distribution step: deals each batch's rows out over all the batches.
    pub fn distribute(&mut self) -> &mut Self {
        let layout = self.mixing().layout();
        let parts: Vec<_> =
            layout.first_phase().map(|b| self.parts(b, &self.batch(b).rows)).collect();
        for to in layout.batch_ids() {
            let batch = self.batch_mut(to);
            batch.rows =
                Vec::from_iter(parts.iter().map(|from| &from[layout.position(to)][..])).concat();
            batch.source = parts.iter().map(|from| Blob::of(&from[layout.position(to)])).collect();
            batch.shuffled_in_phase.clear();
        }
        self.run_mut(layout.first_batch()).distributed = true;
        self
    }

    /// The track of a batch that has begun.
    pub fn track_of(&self, batch: BatchId) -> &MixTrack {
        &self.run_of(batch).track
    }

    fn run_of(&self, batch: BatchId) -> &Run {
        self.mixing().tracks.values().find(|run| run.track.layout().contains(batch)).unwrap()
    }

    fn run_mut(&mut self, batch: BatchId) -> &mut Run {
        let mut runs = self.mixing.as_mut().unwrap().tracks.values_mut();
        runs.find(|run| run.track.layout().contains(batch)).unwrap()
    }

    fn attempt(&self, task: Task, author: u16, blobs: Vec<Vec<u8>>) -> Attempt {
        let coin = self.track_of(task.batch()).layout().coin_of(task.batch(), self.mixing().coin);
        let input = TaskInput::name(&coin, self.batch(task.batch()).source.clone());
        let id = OfferId { task, author: ServerId(author) };
        Attempt { id, input, blobs, claim: Vec::new(), endorsements: Vec::new() }
    }

    fn parts(&self, from: BatchId, mut rows: &[u8]) -> Vec<Vec<u8>> {
        let (layout, row_len) =
            (self.track_of(from).layout(), self.track_of(from).ciphertext_len());
        let part = |dealt| rows.split_off(..dealt * row_len).unwrap().to_vec();
        layout.parts(from).map(part).collect()
    }

    pub(crate) fn keep(&mut self, attempt: &Attempt) -> &mut Self {
        self.blobs.extend(attempt.blobs.iter().map(|bytes| (Digest::of(bytes), bytes.clone())));
        let (task, blobs) = (attempt.id.task, attempt.offer().blobs);
        self.run_mut(task.batch()).kept.extend(blobs.into_iter().map(|blob| (task, blob)));
        self
    }

    fn others(&self, author: u16) -> impl Iterator<Item = u16> {
        self.able_from(author).filter(move |&server| server != author)
    }

    fn mixing(&self) -> &Mixing {
        self.mixing.as_ref().unwrap()
    }

    fn batch(&self, batch: BatchId) -> &Batch {
        &self.mixing().batches[&batch]
    }

    fn batch_mut(&mut self, batch: BatchId) -> &mut Batch {
        self.mixing.as_mut().unwrap().batches.get_mut(&batch).unwrap()
    }
}
