//! `parmix issuer look-up`.

use std::process::ExitCode;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish};
use parmix_api::Voting;
use parmix_client::Slot;
use serde_json::json;

use super::{
    desk::{self, Desk, Found, each},
    report::{add_stub, show},
    setback::{Setback, stub_in_words},
};
use crate::terms::Terms;

pub async fn run(args: &desk::Args) -> Result<ExitCode> {
    let mut desk = Desk::open(args)?;
    // A long list must not keep the help desk's changes waiting.
    desk.map.unlock();
    let Terms { vote, voted, .. } = desk.terms();
    // A whole roll takes most of an hour.
    let bar = ProgressBar::new(desk.people().len() as u64).with_finish(ProgressFinish::AndClear);
    let reports = each(desk.people(), async |who| {
        bar.inc(1);
        let Found { slot, unfinished, .. } = desk.find(&who).await?;
        let unfinished = unfinished.map(|slot| Setback::Unfinished(desk.place(slot)));
        let (slot, found) = unfinished.map_or(slot.ok_or(Setback::Stranger), Err)?;
        let is_void = match &found {
            Slot::Unused { halves, .. } => desk.is_void(slot, desk.own(halves)).await?,
            Slot::Used(_) => false,
        };
        let stub = match &found {
            Slot::Unused { halves, .. } => halves.iter().find_map(|half| half.stub),
            Slot::Used(_) => None,
        };
        let (state, words) = match found {
            Slot::Used(_) => ("voted", format!("has {voted}")),
            Slot::Unused { halves, .. } if halves.iter().any(|it| it.paper) => {
                let against = stub.map(|stub| format!(", against {}", stub_in_words(stub)));
                ("on-paper", format!("is marked as voting on paper{}", against.unwrap_or_default()))
            }
            Slot::Unused { halves, .. } if is_void || halves.iter().all(|it| it.revoked) => {
                ("revoked", "is revoked".to_owned())
            }
            Slot::Unused { voting: Voting::Closed, .. } => ("not-voted", format!("did not {vote}")),
            Slot::Unused { .. } => ("not-voted", format!("has not {voted}")),
        };
        let mut json = json!({"state": state, "voter_number": slot});
        stub.into_iter().for_each(|stub| add_stub(&mut json, stub));
        Ok((json, format!("{words} ({})", desk.place(slot))))
    });
    let reports = reports.await;
    drop(bar);
    show(&desk, args.output, reports)
}
