//! After the round: verifies the record, writes out what it says, and judges the history by it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    io::{self, Write},
    path::Path,
    time::Instant,
};

use anyhow::Result;
use parmix_api::Mirror;
use parmix_crypto::{BatchId, Digest, ServerId};
use parmix_protocol::{Progress, Task, Track, anonymity, constituency::ConstituencyId};
use parmix_record::{Input, Output, Record};
use rayon::prelude::*;
use serde::Serialize;

use crate::{
    Played, Rehearsal,
    cluster::Gauge,
    jsonl,
    judge::{Shuffles, fingerprint},
    progress,
    spool::Spool,
    summary::{self, Breach, Shuffle, Spread, Summary, rounded},
};

/// A line of `output.jsonl`.
#[derive(Serialize)]
struct Written {
    batch: BatchId,
    #[serde(skip_serializing_if = "Option::is_none")]
    track: Option<Track>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    constituencies: Vec<ConstituencyId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    choices: Option<Vec<Vec<u16>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    local: Option<Vec<Vec<u16>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    comment: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    spoiled: bool,
}

impl From<Output> for Written {
    fn from(Output { batch, track, constituencies, ballot }: Output) -> Self {
        let spoiled = ballot.is_none();
        let (choices, comment) = ballot.map(|it| (it.choices, it.comment)).unzip();
        let local = if track == Track::Local { choices.clone() } else { None };
        Self {
            batch,
            track: Some(track).filter(|&track| track != Track::Ballots),
            constituencies: constituencies.to_vec(),
            choices: choices.filter(|_| track.is_common()),
            local,
            comment: comment.filter(|_| matches!(track, Track::Ballots | Track::Comments)),
            spoiled,
        }
    }
}

impl Rehearsal {
    /// As [`Rehearsal::report`], for the second round if there is one.
    pub fn report_beside(&self, played: &mut Played) -> Result<Option<Summary>> {
        let beside = self.beside.as_ref().zip(played.beside.take());
        beside.map(|(rehearsal, played)| rehearsal.report(*played)).transpose()
    }

    /// Writes the rest of the rehearsal's files, and returns its summary.
    pub fn report(&self, mut played: Played) -> Result<Summary> {
        fs::create_dir_all(self.out.logs())?;
        self.events.write(
            self.clock,
            &self.out.timeline(),
            &self.out.logs().join("events.jsonl"),
        )?;

        let cpu = || Gauge::of(std::process::id()).read().cpu;
        let (began, cpu_before) = (Instant::now(), cpu());
        let record = self.verified_record(&mut played.broken)?;
        let (verify, verify_cpu) = (began.elapsed(), cpu() - cpu_before);
        let seconds =
            |span: std::time::Duration| record.as_ref().map(|_| rounded(span.as_secs_f64()));

        let (unfinished_inputs, unfinished_blocks) = played.unfinished.take().unzip();
        let inputs = record.as_ref().map(Record::inputs).transpose()?.or(unfinished_inputs);
        jsonl::write(&self.out.inputs(), inputs.iter().flatten())?;
        let outputs = self.write_outputs(record.as_ref(), &mut played.broken)?;
        let progress = record.as_ref().map(Record::progress);
        let input_count = inputs.as_ref().map_or(0, Vec::len);
        self.write_anonymity(progress, inputs.unwrap_or_default(), &outputs, &mut played)?;

        let (liars, blamed) = (self.workload.liars(), blamed(progress, &played));
        let outcome = played.outcome();
        // A block that cannot be read has already failed the record's verification.
        let recorded = record.iter().flat_map(Record::blocks).flatten().map_while(Result::ok);
        let mut judge = self.judge(&played, recorded.chain(unfinished_blocks.unwrap_or_default()));
        let mut shuffles = self.shuffles(progress, judge.shuffles());
        // The record may end before a remix that the nodes went on to.
        shuffles.retain(|shuffle| !judge.shuffles().is_of_later_attempt(shuffle.batch.0));
        jsonl::write(&self.out.shuffles(), &shuffles)?;
        for offered in progress.and_then(Progress::mix).iter().flat_map(|mix| mix.accepted_offers())
        {
            judge.reported_accepted(offered.id(), offered.digest());
        }
        blamed.iter().for_each(|&server| judge.blamed(server));
        judge.ended(outcome, &outputs);
        played.broken.extend_from_slice(judge.breaches());
        played.broken.extend(self.process_breaches(&played, &judge, &blamed));
        played.broken.extend(self.seal_breaches(&played, &judge));
        played.broken.extend(self.load_breaches(&played, &judge));

        let mirrors = || played.statuses.iter().flatten().map(|status| &status.mirror);
        let connections: Option<f64> =
            self.sent(&played).map(|(_, answer)| answer.connections.map(f64::from)).sum();
        let lags_ms = Vec::from_iter(self.sent(&played).map(|(_, answer)| answer.lag_ms));
        let request_count = lags_ms.len();
        let is_duplicate =
            |shuffle: &&Shuffle| !shuffle.accepted && !liars.contains(&shuffle.server.index());
        let after_close_s = |at| rounded((self.clock.ms(at) - self.window_ms() as f64) / 1000.0);
        let remixes = remixes(progress, &played);
        let summary = Summary {
            outcome,
            round: self.round.id(),
            close_to_result_s: played.ending.map(|ending| after_close_s(ending.at)),
            close_to_verified_s: played.audit.map(|audit| after_close_s(audit.at)),
            cutoff_to_verified_s: (played.audit)
                .map(|audit| rounded((self.clock.ms(audit.at) - judge.cutoff_ms()) / 1000.0)),
            call_to_verified_s: self
                .chair
                .iter()
                .flat_map(|it| it.times_with(played.audit))
                .collect(),
            auditor_cpu_s: played.audit.map(|audit| rounded(audit.usage.cpu.as_secs_f64())),
            auditor_rss_mib: played.audit.map(|audit| summary::mib(audit.usage.peak_rss_bytes)),
            close_to_answers_s: played.answers_served.map(after_close_s),
            close_to_seal_s: played.sealed.map(after_close_s),
            outage_to_receipts_s: self.outage_to_receipts_s(&played),
            verify_s: seconds(verify),
            verify_cpu_s: seconds(verify_cpu),
            record_mib: size(&self.out.record()).ok().map(summary::mib),
            decompress_us: summary::decompress_us(),
            requests: self.requests(&played, &judge),
            receipt_ms: self.receipt_ms(&played, &judge),
            send_lag_ms: Spread::of(lags_ms),
            connections_per_member: (connections.filter(|&all| all > 0.0))
                .map(|all| rounded(all / request_count as f64)),
            generator: played.generator,
            crowded: self.options.crowded.then_some(played.crowding),
            flooded: played.flooded,
            cutoff_ms: judge.cutoff_ms() as i64,
            inputs: input_count,
            duplicated_shuffles: shuffles.iter().filter(is_duplicate).count(),
            mirrors_verified: mirrors().filter(|mirror| **mirror == Mirror::Verified).count(),
            remixes,
            blamed: blamed.iter().map(|server| server.index()).collect(),
            busy_share: played.ending.and_then(|ending| {
                let seconds = (self.clock.ms(ending.at) - self.cutoff_ms() as f64) / 1000.0;
                played.costs.busy_share(&self.workload.round.server_cores, seconds)
            }),
            costs: played.costs,
            faults: played.faults,
            waited_for: played.waited_for,
            crashes: played.crashes,
            broken: played.broken,
        };
        played.reported.iter().try_for_each(Spool::check)?;
        jsonl::write_one(&self.out.summary(), &summary)?;
        if self.chair.is_some() {
            let mut all =
                fs::File::options().create(true).append(true).open(self.out.summaries())?;
            writeln!(all, "{}", serde_json::to_string(&summary)?)?;
        }
        Ok(summary)
    }

    /// The record, if there is one that can be read. One that does not verify is a breach.
    fn verified_record(&self, broken: &mut Vec<Breach>) -> Result<Option<Record>> {
        let dir = self.out.record();
        if !dir.exists() {
            return Ok(None);
        }
        let bar = progress::stage("Verifying", 1);
        let show = |_, done, all| {
            bar.set_length(all);
            bar.set_position(done);
        };
        match parmix_record::verify(&dir, Some(self.round.id()), show) {
            Ok(verified) => Ok(Some(verified.into_record())),
            Err(parmix_record::Error::Flaw(flaw)) => {
                broken.push(Breach::new(2, "the record does not verify", flaw.to_string()));
                Ok(Record::open(&dir).ok())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Writes `output.jsonl`, and returns each output's fingerprint and batch.
    fn write_outputs(
        &self,
        record: Option<&Record>,
        broken: &mut Vec<Breach>,
    ) -> Result<Vec<(Digest, BatchId)>> {
        let (mut file, mut all) = (jsonl::Writer::create(&self.out.output())?, Vec::new());
        for outputs in record.into_iter().flat_map(Record::outputs) {
            let outputs = outputs.unwrap_or_else(|error| {
                broken.push(Breach::new(2, "outputs cannot be read", error.to_string()));
                Vec::new()
            });
            all.par_extend(
                outputs.par_iter().map(|output| {
                    (fingerprint(output.track, output.ballot.as_ref()), output.batch)
                }),
            );
            for output in outputs {
                file.push(&Written::from(output))?;
            }
        }
        file.finish()?;
        Ok(all)
    }

    fn write_anonymity(
        &self,
        progress: Option<&Progress>,
        inputs: Vec<Input>,
        outputs: &[(Digest, BatchId)],
        played: &mut Played,
    ) -> Result<()> {
        // An input is recognized by its comment, so with comments apart this is about their track.
        let known = self.sent(played).filter_map(|(line, _)| {
            let valid = line.valid.filter(|_| line.known)?;
            Some((line.digest, valid.comment_output.unwrap_or(valid.output)))
        });
        let known: HashMap<_, _> = known.collect();
        let mut came_from: HashMap<_, _> = inputs
            .iter()
            .filter_map(|input| {
                Some((*known.get(&input.submission)?, input.comment_batch.or(input.batch)?))
            })
            .collect();
        let mut paths = Vec::from_iter(
            outputs.iter().filter_map(|(output, to)| Some((came_from.remove(output)?, *to))),
        );
        let mix = progress.and_then(Progress::mix).filter(|_| !outputs.is_empty());
        let exact = |mix: &parmix_protocol::Mix| {
            // Comments that stay with their answers may be in several tracks. The report is of the largest.
            let others = mix.tracks().filter(|track| track.name() != Track::Local);
            let track = others.max_by_key(|track| track.layout().inputs())?;
            paths.retain(|&(from, _)| track.layout().contains(from));
            let figures = anonymity::exact(track.layout(), paths);
            Some(figures.map(|it| it.less_leaks_of(&mix.decrypted_before(track), &mix.coin())))
        };
        match mix.and_then(exact) {
            Some(Ok(figures)) => return jsonl::write_one(&self.out.anonymity(), &figures),
            Some(Err(error)) => played.broken.push(Breach::new(
                5,
                "the batches were not dealt evenly",
                error.to_string(),
            )),
            None => {}
        }
        jsonl::write_one(
            &self.out.anonymity(),
            &serde_json::json!({"worst_sender_entropy_bits": null, "batches": []}),
        )
    }

    /// Every shuffle that a node saw offered, or that is on the record's board.
    fn shuffles(&self, progress: Option<&Progress>, judged: &Shuffles) -> Vec<Shuffle> {
        // Whether each was accepted, and whether it was seen only after the ending.
        let mut offers = BTreeMap::new();
        let mut note = |id, digest, is_accepted, is_after_ending| {
            let (accepted, after_ending) = offers.entry((id, digest)).or_insert((false, true));
            (*accepted, *after_ending) =
                (*accepted || is_accepted, *after_ending && is_after_ending);
        };
        for it in self.events.offers(&self.workload.liars()) {
            note(it.id, it.digest, it.is_accepted, it.is_after_ending);
        }
        if let Some(mix) = progress.and_then(Progress::mix) {
            let replaced = mix.remixes().iter().map(|remix| remix.replaced.as_ref());
            for attempt in replaced.chain(mix.attempts()) {
                attempt.offers().for_each(|it| note(it.id(), it.digest(), false, false));
                attempt.accepted_offers().for_each(|it| note(it.id(), it.digest(), true, false));
            }
        }
        let track_of = |batch: BatchId| {
            judged.track_of(batch.0).map(|track| track.kind).filter(|&kind| kind != Track::Ballots)
        };
        (offers.into_iter())
            .filter_map(|((id, digest), (accepted, after_ending))| match id.task {
                Task::Shuffle { batch, step } => Some(Shuffle {
                    server: id.author,
                    track: track_of(batch),
                    batch,
                    step,
                    digest,
                    accepted,
                    after_ending,
                }),
                Task::Share { .. } | Task::Output { .. } => None,
            })
            .collect()
    }
}

fn blamed(progress: Option<&Progress>, played: &Played) -> Vec<ServerId> {
    let said = played.statuses.iter().flatten().flat_map(|status| &status.blamed);
    let servers: BTreeSet<_> = match progress {
        Some(progress) => progress.blamed().keys().copied().collect(),
        None => said.map(|blame| blame.server).collect(),
    };
    servers.into_iter().collect()
}

fn remixes(progress: Option<&Progress>, played: &Played) -> usize {
    let said = played.statuses.iter().flatten().map(|status| status.remixes.len());
    match progress {
        Some(progress) => progress.mix().map_or(0, |mix| mix.remixes().len()),
        None => said.max().unwrap_or(0),
    }
}

fn size(path: &Path) -> io::Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| size(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.len())
    }
}
