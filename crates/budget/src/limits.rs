//! The largest votes that have been played. A plan may ask for no more, though the protocol allows it.

use parmix_protocol::manifest::{MAX_MANIFEST_BYTES, Manifest};

use crate::form::counts;

/// The blobs between the phases are its square. With twice as many, a mix took fifteen times as long.
const MAX_NAMED_BATCHES: u16 = 64;
/// In one series.
const MAX_VOTES: u32 = 500;
const MAX_SERVERS: usize = 36;
/// The pages read a summary of up to 4 MiB.
const MAX_COUNTS: u64 = 250_000;

/// The first limit of `docs/limits.md` that so many `votes` like this one are past, in words for their organiser.
pub fn excess(manifest: &Manifest, votes: u32) -> Option<String> {
    let (batches, servers) = (manifest.batches, manifest.servers.len());
    let (counts, bytes) = (counts(manifest), manifest.to_bytes().len());
    // Batches that the organiser has named have no `batch_rows`. Others follow the servers and the turnout.
    if batches > MAX_NAMED_BATCHES && manifest.batch_rows == 0 {
        Some(format!(
            "batches is {batches}, and the limit is {MAX_NAMED_BATCHES}; leave it out, and parmix chooses"
        ))
    } else if votes > MAX_VOTES {
        Some(format!(
            "most_votes is {votes}, and the limit is {MAX_VOTES}; propose another series for the rest"
        ))
    } else if servers > MAX_SERVERS {
        Some(format!(
            "the federation has {servers} servers, and the limit is {MAX_SERVERS}; make the other bodies witnesses"
        ))
    } else if counts > MAX_COUNTS {
        Some(format!(
            "the result would have {counts} counts, and the limit is {MAX_COUNTS}. Each option is one and each question \
             four, in every constituency that has results of its own; ask less, or have fewer such constituencies"
        ))
    } else if bytes > MAX_MANIFEST_BYTES {
        Some(format!(
            "the vote's questions, statements and lists take {bytes} bytes, and the limit is {} MiB; shorten the \
             statements, or put them on a page of their own",
            MAX_MANIFEST_BYTES >> 20
        ))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use parmix_conformance::{Parties, Plan};
    use parmix_protocol::{
        ballot::{Kind, Question},
        constituency::Constituency,
    };

    use super::*;

    fn in_regions(manifest: &mut Manifest, options: usize) {
        let region = Constituency {
            name: "North".into(),
            members: 1,
            late_members: 0,
            assumed_known: 0,
            min_inputs: 1,
            questions: Vec::new(),
        };
        manifest.form.questions = vec![Question::new("Council", vec!["Ann"; options], Kind::One)];
        (manifest.form.constituencies, manifest.form.by_constituency) = (vec![region; 1000], true);
    }

    #[test]
    fn each_limit_is_taken_and_one_more_is_refused_by_name() {
        type Grow = fn(&mut Manifest, usize);
        let limits: [(&str, Grow); 4] = [
            ("limit is 64", |it, more| (it.batches, it.batch_rows) = (64 + more as u16, 0)),
            ("limit is 36", |it, more| it.servers = vec![it.servers[0].clone(); 36 + more]),
            ("limit is 250000", |it, more| in_regions(it, 246 + more)),
            ("limit is 16 MiB", |it, more| {
                it.title = "".into();
                it.title = "x".repeat(MAX_MANIFEST_BYTES - it.to_bytes().len() + more).into();
            }),
        ];
        let usual = Parties::new(Plan::nine(1)).round.manifest().clone();
        for (limit, grow) in limits {
            let checked = |more| {
                let mut manifest = usual.clone();
                grow(&mut manifest, more);
                excess(&manifest, 1)
            };
            assert_eq!(checked(0), None);
            assert!(checked(1).unwrap().contains(limit), "{limit}");
        }
    }
}
