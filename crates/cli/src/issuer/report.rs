//! What an issuer's command says of each member: what was done, or why it was not.

use std::process::ExitCode;

use anyhow::Result;
use parmix_client::printable;
use parmix_crypto::MemberId;
use parmix_desk::{Desk, Done, Refusal, Turnout};
use parmix_office::issuer::{
    desk::{Counter, Setback, place},
    list::List,
    merge,
};
use parmix_pages::Hosts;
use parmix_protocol::{IssuerId, Reason, Round, Stub};
use serde_json::{Map, Value, json};

use crate::{exit::Exit, output::Output, terms::Terms};

/// Turns a command's outcomes into lines, for a person or a script.
pub struct Reporter<'a> {
    pub desk: &'a Desk,
    pub list: &'a List,
    pub terms: Terms,
    pub round: Option<&'a Round>,
    /// No ballot of an aborted round counts.
    pub is_aborted: bool,
    /// Whether the command adds members, and so has `--other-person`.
    pub can_add: bool,
    /// What a new code means.
    pub news: &'a str,
    /// Codes are shown only with this.
    pub hosts: Option<&'a Hosts>,
}

type Fields = Map<String, Value>;

impl<'a> Reporter<'a> {
    pub fn of(counter: &'a Counter) -> Self {
        let round = counter.round.as_ref().map(|client| &**client.round());
        Self {
            desk: counter.desk(),
            list: &counter.list,
            terms: counter.terms(),
            round,
            is_aborted: false,
            can_add: false,
            news: "",
            hosts: None,
        }
    }

    pub fn show(&self, output: Output, outcomes: Vec<Result<Done, Setback>>) -> Result<ExitCode> {
        let mut exit = None;
        for (row, outcome) in outcomes.into_iter().enumerate() {
            let (id, mut fields) = (printable(self.list.given_id(row)), Fields::new());
            let (state, words) = match outcome {
                Ok(done) => self.done(done, &mut fields),
                Err(setback) => {
                    let is_certain = matches!(setback, Setback::Refused(_));
                    exit = Some(if is_certain {
                        exit.unwrap_or(Exit::Wrong)
                    } else {
                        Exit::Unavailable
                    });
                    let (state, verdict, why) = self.setback(setback, &mut fields);
                    fields.insert("why".into(), json!(why));
                    (state, format!("{verdict}: {why}"))
                }
            };
            if let Some(round) = self.round {
                let title = printable(&round.manifest().title);
                fields
                    .extend([("round".into(), json!(round.id())), ("title".into(), json!(title))]);
            }
            fields.extend(self.is_aborted.then(|| ("aborted".into(), json!(true))));
            fields.extend([("state".into(), json!(state)), ("id".into(), json!(id))]);
            output.print(Value::Object(fields), format!("{id} {words}"))?;
        }
        Ok(exit.map_or(ExitCode::SUCCESS, ExitCode::from))
    }

    fn done(&self, done: Done, fields: &mut Fields) -> (&'static str, String) {
        let slot = match done {
            Done::Code { ref credential, .. } => credential.member(),
            Done::Revoked { slot, .. } | Done::HandOut { slot, .. } | Done::Found { slot, .. } => {
                slot
            }
        };
        fields.insert("voter_number".into(), json!(slot));
        match done {
            Done::Code { credential, is_repeat } => {
                let mut words = format!("{} ({})", self.news, self.place(slot));
                if is_repeat {
                    words = format!(
                        "{words}. This was done BEFORE, so it is THE SAME code as then. Send it, unless the member has it. If \
                         they have lost it too, or someone else may have seen it, run `parmix issuer reissue`"
                    );
                    fields.insert("left_over".into(), json!(true));
                } else if credential.version() > 1 + u8::from(slot.0 >= self.desk.people().count())
                {
                    words += ". The old one was itself a replacement";
                }
                if let Some(hosts) = self.hosts {
                    let [link, code, ..] = merge::cells(&credential, hosts);
                    words += &format!("\n  Link  {}\n  Code  {}", *link, *code);
                    fields.extend([("link".into(), json!(*link)), ("code".into(), json!(*code))]);
                }
                ("issued", words)
            }
            Done::Revoked { can_still_vote: false, .. } => ("revoked", "is revoked".into()),
            Done::Revoked { .. } => {
                let vote = self.terms.vote;
                (
                    "half-revoked",
                    format!(
                        "is revoked by you, and can {vote} until the other issuer does the same"
                    ),
                )
            }
            Done::HandOut { stub, .. } => {
                let name =
                    |round: &Round| (round.id().to_string(), printable(&round.manifest().title));
                let (round, title) = self.round.map(name).unwrap_or_default();
                let words = format!(
                    "is marked, and the code is void for {title:?}. HAND OUT one paper ballot against {}, unless that \
                     stub is signed off for this member already. Write \"Round {round:.12}\" on the ballot, and no number",
                    named(stub, fields)
                );
                ("hand-out", words)
            }
            // Of the commands that have news, only an addition finds a member: one who was added before.
            Done::Found { .. } if !self.news.is_empty() => {
                let words = format!(
                    "was added before, and keeps their code ({}). Their row is mended. No letter is made, and \
                     `parmix mail --again` sends the code to the address that is now on file",
                    self.place(slot)
                );
                ("mended", words)
            }
            Done::Found { turnout, .. } => {
                let (state, words) = self.turnout(turnout, fields);
                (state, format!("{words} ({}){}", self.place(slot), self.proxies(slot, fields)))
            }
        }
    }

    /// Who holds this member's proxy in the round, or whose they hold.
    fn proxies(&self, slot: MemberId, fields: &mut Fields) -> String {
        let (Some(round), number) = (self.round, self.terms.number) else { return String::new() };
        if let Some(holder) = round.holder_of(slot) {
            fields.insert("holder".into(), json!(holder));
            return format!(". Their proxy is held by {number} {}", holder.0);
        }
        let held = Vec::from_iter(round.held_by(slot));
        if held.is_empty() {
            return String::new();
        }
        fields.insert("holds".into(), json!(held));
        let held = Vec::from_iter(held.iter().map(|member| member.0.to_string())).join(", ");
        format!(
            ". They hold the proxy of {number} {held}, and lose it if they are revoked or moved"
        )
    }

    fn turnout(&self, turnout: Turnout, fields: &mut Fields) -> (&'static str, String) {
        let Terms { vote, voted, .. } = self.terms;
        match turnout {
            Turnout::Voted => ("voted", format!("has {voted}")),
            Turnout::OnPaper(stub) => {
                let against = stub.map(|stub| format!(", against {}", named(stub, fields)));
                ("on-paper", format!("is marked as voting on paper{}", against.unwrap_or_default()))
            }
            Turnout::NotYet => ("not-voted", format!("has not {voted}")),
            Turnout::Abstained => ("not-voted", format!("did not {vote}")),
            Turnout::Entitled => {
                ("on-roll", "is on the roll; to look in a round, name it with --manifest".into())
            }
            Turnout::HalfAdded => {
                ("not-voted", format!("cannot {vote} until the second issuer adds them"))
            }
            Turnout::LeftOut => {
                ("left-out", "is a member, but not in this vote's electorate".into())
            }
            Turnout::Revoked => ("revoked", "is revoked".into()),
        }
    }

    fn setback(
        &self,
        setback: Setback,
        fields: &mut Fields,
    ) -> (&'static str, &'static str, String) {
        match setback {
            // Its change is on the board, perhaps by this very run. One that is called refused never is.
            Setback::Refused(undone @ Refusal::Superseded) => {
                ("superseded", "is SUPERSEDED", self.refusal(undone, fields))
            }
            Setback::Refused(refusal) => ("refused", "FAILED", self.refusal(refusal, fields)),
            Setback::Unknown(failures) => {
                // Only a change to the roll has news, and only that can be resumed.
                let or_resume =
                    if self.news.is_empty() { "" } else { ", or `parmix issuer resume`" };
                let why = "the servers gave no certain answer, and a change may yet be made; run this again";
                ("unknown", "is UNCERTAIN", format!("{why}{or_resume}{failures}"))
            }
            Setback::NotBegun(failures) => {
                let why = "the servers gave no certain answer, so nothing was sent or noted; run this same command again";
                ("unknown", "is NOT DONE", format!("{why}{failures}"))
            }
            Setback::Unwritten => {
                let why = "the new code is in no letter, and any old one is void; run `parmix issuer resume`";
                ("unwritten", "has NO letter yet", why.into())
            }
        }
    }

    fn refusal(&self, refusal: Refusal, fields: &mut Fields) -> String {
        let Terms { ballot, cast, number, .. } = self.terms;
        match refusal {
            Refusal::Stranger => "there is no such member; check the id, or use `parmix issuer add`".into(),
            Refusal::OtherSpelling(other) if !self.can_add => format!(
                "there is no such member, but there is one with the id {}. If that is who you mean, use that id",
                printable(&String::from_utf8_lossy(&other))
            ),
            Refusal::OtherSpelling(other) => format!(
                "there is a member {}, who may be the same person, and must not get two votes. If so, use that id. \
                 Only if they are two people, add this one with --other-person",
                printable(&String::from_utf8_lossy(&other))
            ),
            Refusal::SameAsRow(row) => format!(
                "a member has the same name and address, and must not get two votes: {row}. If so, use that id. Only if \
                 they are two people, add this one with --other-person"
            ),
            Refusal::Incomparable(unknown) => format!(
                "another copy of the desk has added {} whose rows are not on file here, and this may be the same person. \
                 Run `parmix issuer merge` with that copy, or file their rows with `parmix issuer import`. Only if this is \
                 someone else, add them with --other-person",
                parmix_office::output::count(unknown, "member")
            ),
            Refusal::OtherName(name) => format!(
                "that id is on file as {:?}, so the row may be a newcomer's, who needs another id. To mend a name, use \
                 `parmix issuer amend`",
                printable(&name)
            ),
            Refusal::Withheld(why) => why,
            Refusal::UnusualId => "nobody in the members' list has an id of this shape, so it may be a slip, or a \
                                   member's id in another form. For a file, use --list. If the id is right, add \
                                   --unusual-id"
                .into(),
            Refusal::InOldList => "this member has been revoked, and stays so, since this list may be an old one: \
                 others in it have votes, or all are late members. If the revocation was a mistake, add this member alone".into(),
            Refusal::HasSlot(slot) => format!(
                "this member is on the roll already, as {}; use `parmix issuer reissue` for a new code, or `parmix \
                 issuer move` for another constituency",
                self.place(slot)
            ),
            Refusal::Revoked => "this credential has been revoked; `parmix issuer add` gives the member a new one".into(),
            Refusal::HalfRevoked => "you have revoked or moved this member and the other issuer has not, so their OLD CODES \
                 STILL WORK, and you can no longer void yours. Have the other issuer make the same change, and then run this \
                 again. Or it can reissue its own code, or mark them for paper"
                .into(),
            Refusal::Voted => format!(
                "a {ballot} was {cast} with this member's credential, so it cannot be changed while that round is open"
            ),
            Refusal::OnPaper(Some(stub)) => format!(
                "this member is marked as voting on paper already. Their paper goes with {}, and only that desk may \
                 hand it out. If it has not, it can ask again, naming both with --desk and --stub",
                named(stub, fields)
            ),
            Refusal::OnPaper(None) => {
                "this member is marked as voting on paper, and can be neither revoked nor moved, nor added again, until that round closes".into()
            }
            Refusal::Superseded => {
                "this was carried out, and a later change has undone it. To do it again, add --request and a new name".into()
            }
            Refusal::DamagedMap => parmix_desk::DamagedMap.to_string(),
            Refusal::Full => "there is no place left for a late member here".into(),
            Refusal::AwaitsOtherIssuer => format!(
                "the first issuer must add or move this member, and then the second must do the same, with the same \
                 constituency and {number}"
            ),
            Refusal::Board(Reason::Closed) => "the round has closed, or the register's term has ended".into(),
            Refusal::Board(reason) => reason.to_string(),
        }
    }

    fn place(&self, slot: MemberId) -> String {
        place(self.desk, self.terms, slot)
    }
}

/// What to say of a new slot, which is `done` once the last issuer has filled it.
pub fn news(counter: &Counter, done: &'static str) -> &'static str {
    match (counter.register.register().file().issuing.issuers.len(), counter.map.id()) {
        (2, IssuerId(0)) => "has your half; tell the second issuer to do the same",
        _ => done,
    }
}

/// "stub 17 of the desk hall", which also goes into the fields.
fn named(stub: Stub, fields: &mut Fields) -> String {
    fields.extend([("desk".into(), json!(stub.desk_name())), ("stub".into(), json!(stub.number))]);
    format!("stub {} of the desk {}", stub.number, printable(&stub.desk_name()))
}
