//! Handing over the codes that `reissue` and `add` have put on the board: as lines, or as a folder of letters.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use parmix_client::Credential;
use parmix_crypto::Digest;
use parmix_pages::Hosts;
use serde_json::json;

use super::{
    desk::{self, Desk},
    list::List,
    map::SlotNote,
    merge,
    out::Out,
    report::{NOT_NOTED, conclude, show},
    setback::Setback,
};

#[derive(clap::Args)]
pub struct IssueArgs {
    #[command(flatten)]
    desk: desk::Args,
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

/// A credential whose change is on the board.
pub struct Issued {
    pub credential: Credential,
    /// Whether an earlier command made it, and was cut short.
    pub is_left_over: bool,
}

impl IssueArgs {
    /// Fails before anything is changed, if the letters could not be written afterwards.
    pub async fn open(&self) -> Result<(Desk, Hosts, Option<Out>)> {
        let mut desk = Desk::open_to_change(&self.desk).await?;
        // A letter may use any column of the members' list, and should go to the address on file.
        if self.out.is_some() && desk.list.table().headings().len() == 1 {
            match List::of_issuer(&desk.plan, desk.map.id) {
                Ok(whole) => desk.list = desk.list.with_rows_of(&whole)?,
                Err(error) => eprintln!("Warning: the letters will have only ids: {error:#}"),
            }
        }
        let hosts = desk.plan.hosts(desk.client.round().manifest())?;
        let out = match &self.out {
            Some(name) => Some(Out::try_out(name, &desk, &hosts).await?),
            None => None,
        };
        Ok((desk, hosts, out))
    }

    pub fn deliver(
        &self,
        desk: &mut Desk,
        hosts: &Hosts,
        out: Option<Out>,
        issued: Vec<Result<Issued, Setback>>,
        list: Digest,
        news: &str,
    ) -> Result<ExitCode> {
        let out = out.filter(|_| issued.iter().any(Result::is_ok));
        let credential = |row: usize| Some(issued.get(row)?.as_ref().ok()?.credential.clone());
        // Nobody has seen a draft, so a failure to write it must leave the codes to the next run.
        let drafted = out.as_ref().map_or(Ok(()), |out| out.write_draft(desk, hosts, credential));
        for Issued { credential, .. } in issued.iter().flatten().filter(|_| drafted.is_ok()) {
            let version = credential.version();
            desk.map.note(credential.member(), SlotNote::Showing { version, list });
        }
        let written = desk.save().and(drafted).and_then(|()| out.map_or(Ok(()), |it| it.publish()));
        if let Err(error) = written {
            let reports = issued.into_iter().map(|it| it.and(Err(Setback::Unwritten)));
            show(desk, self.desk.output, reports.collect())?;
            return Err(error.context(
                "the changes are made, but their letters are not written. Mend this, and run the same \
                 command again",
            ));
        }
        note_delivery(desk, list, &issued);
        let report = |Issued { credential, is_left_over }| {
            let slot = credential.member();
            let (mut json, mut words) = (
                json!({"state": "issued", "voter_number": slot}),
                format!("{news} ({})", desk.place(slot)),
            );
            if let (true, Some(fields)) = (is_left_over, json.as_object_mut()) {
                words += ". An earlier run made it and was cut short: if anyone may have seen it, reissue again";
                fields.insert("left_over".into(), json!(true));
            }
            if let (None, Some(fields)) = (&self.out, json.as_object_mut()) {
                let [link, code, ..] = merge::cells(&credential, hosts);
                words += &format!("\n  Link  {}\n  Code  {}", *link, *code);
                fields.extend([("link".into(), json!(*link)), ("code".into(), json!(*code))]);
            }
            (json, words)
        };
        let reports = issued.into_iter().map(|it| it.map(report)).collect();
        if self.out.is_none() {
            return conclude(desk, self.desk.output, reports);
        }
        // The folder is the delivery, whatever becomes of the lines.
        let shown = show(desk, self.desk.output, reports);
        desk.save().context(NOT_NOTED)?;
        shown
    }
}

/// Notes who has their code. If others on the `list` have none, running it again must leave these alone: it would
/// void their letters, and spend the reissues that the others need.
fn note_delivery(desk: &mut Desk, list: Digest, issued: &[Result<Issued, Setback>]) {
    let is_finished = issued
        .iter()
        .all(|it| matches!(it, Ok(_) | Err(Setback::DoneBefore(_) | Setback::AddedBefore(_))));
    for outcome in issued {
        match outcome {
            Ok(Issued { credential, .. }) => {
                let slot = credential.member();
                desk.map.note(slot, SlotNote::Delivered(credential.version()));
                desk.map.note(
                    slot,
                    if is_finished { SlotNote::ListFinished } else { SlotNote::DoneIn(list) },
                );
            }
            Err(Setback::DoneBefore(slot)) if is_finished => {
                desk.map.note(*slot, SlotNote::ListFinished)
            }
            Err(_) => {}
        }
    }
    if !is_finished && issued.iter().any(Result::is_ok) {
        eprintln!(
            "Send the new codes. Run this again with the very same members, or with only those who have none."
        );
    }
}
