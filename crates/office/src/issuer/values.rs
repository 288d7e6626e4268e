//! What the template of a letter or of a mail can say about the round and about a member.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use jiff::{Timestamp, tz::TimeZone};
use minijinja::{Value, context};
use parmix_client::Credential;
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_protocol::{
    IssuerId, Round, constituency::Constituencies, manifest::Manifest, register::Series,
};

use super::list::List;
use crate::{names::same, plan::Plan};

const MINUTE_MS: u64 = 60_000;

/// What a letter invites its member to.
pub struct Occasion {
    pub manifest: Manifest,
    is_of_messages: bool,
    pub is_meeting: bool,
    /// The cutoff in force, which may be later than the manifest's. Without it the letter gives no dates.
    pub cutoff_ms: Option<u64>,
}

impl Occasion {
    pub fn of_round(round: &Round, cutoff_ms: impl Into<Option<u64>>) -> Self {
        let manifest = round.manifest().clone();
        Self {
            is_of_messages: !manifest.form.has_questions(),
            is_meeting: false,
            manifest,
            cutoff_ms: cutoff_ms.into(),
        }
    }

    pub fn of_series(series: &Series) -> Self {
        Self {
            manifest: series.file().template.clone(),
            is_of_messages: false,
            is_meeting: true,
            cutoff_ms: None,
        }
    }
}

pub struct Values<'a> {
    pub occasion: &'a Occasion,
    pub hosts: &'a Hosts,
    constituencies: Constituencies,
    constituency_column: Option<String>,
    zone: TimeZone,
    of_round: Value,
}

impl<'a> Values<'a> {
    pub fn new(plan: &Plan, occasion: &'a Occasion, hosts: &'a Hosts) -> Result<Self> {
        let (manifest, constituencies) = (&occasion.manifest, occasion.manifest.constituencies());
        let values = Self {
            occasion,
            hosts,
            constituencies,
            constituency_column: plan.constituency_column.clone(),
            zone: plan.zone(),
            of_round: Value::UNDEFINED,
        };
        let of_round = context! {
            title => &*manifest.title,
            help => manifest.help.as_deref(),
            messages => occasion.is_of_messages,
            round => manifest.line.or(manifest.register).map(|line| line.to_string()),
            ..values.dates()?
        };
        Ok(Self { of_round, ..values })
    }

    pub fn of_round(&self) -> Value {
        self.of_round.clone()
    }

    /// A row's cells, under the names in `variables`, and what follows from its slot and its code.
    pub fn of_member(
        &self,
        (list, at): (&List, usize),
        variables: &[[String; 2]],
        (issuer, slot): (IssuerId, MemberId),
        code: Option<&Credential>,
        had_other_slot: impl FnOnce() -> bool,
    ) -> Result<BTreeMap<String, Value>> {
        let (manifest, page) = (&self.occasion.manifest, self.hosts.ballot());
        let issuer_at = |at: usize| manifest.issuing.issuers.get(at).map(|it| it.name.as_str());
        let is_late = slot.0 >= manifest.members;
        let replaces =
            code.is_some_and(|it| it.version() > is_late.into() || (is_late && had_other_slot()));
        let added = [
            ("link", code.map(|it| it.link(page)).unwrap_or_default().as_str().into()),
            ("code", code.map(Credential::code).unwrap_or_default().as_str().into()),
            ("voter_number", slot.to_string().into()),
            ("checker", self.hosts.checker().into()),
            ("audit", self.hosts.audit().to_string().into()),
            ("member_id", list.given_id(at).into()),
            ("votes_in", self.home(slot).into()),
            ("page", page.into()),
            ("issuer", issuer_at(issuer.index()).into()),
            ("other_issuer", issuer_at(issuer.index() ^ 1).into()),
            ("replaces", replaces.into()),
        ];
        let mut cells = BTreeMap::<String, Value>::new();
        for ([spelt, exact], cell) in variables.iter().zip(self.cells(list, at, slot)?) {
            cells.insert(exact.clone(), cell.trim().into());
            cells.entry(spelt.clone()).or_insert_with(|| cell.trim().into());
        }
        if !cells.contains_key("name") {
            let column = super::address::name_column(list.table().headings());
            let name =
                column.zip(list.table().row(at)).map(|(column, row)| row.cell(column).trim());
            cells.extend(name.map(|name| ("name".to_owned(), name.into())));
        }
        // Under this name no column is hidden by another value's.
        let mut values = BTreeMap::from([("cells".to_owned(), cells.clone().into())]);
        values.extend(cells);
        values.extend(added.map(|(name, value)| (name.to_owned(), value)));
        Ok(values)
    }

    /// A row's cells. A member who has moved is still listed in their old constituency, so that comes from the slot.
    pub fn cells<'b>(
        &'b self,
        list: &'b List,
        at: usize,
        slot: MemberId,
    ) -> Result<impl Iterator<Item = &'b str>> {
        let row = list.table().row(at).context("a letter has no row")?;
        let is_late = slot.0 >= self.occasion.manifest.members;
        let home = self.constituency_column.as_deref().filter(|_| is_late).zip(self.home(slot));
        Ok(list.table().headings().iter().zip(row.cells()).map(move |(heading, cell)| match home {
            Some((column, name)) if same(heading, column) => name,
            _ => cell,
        }))
    }

    fn home(&self, slot: MemberId) -> Option<&str> {
        let id = self.constituencies.of(slot)?;
        Some(&self.occasion.manifest.form.constituencies.get(id.index())?.name)
    }

    fn dates(&self) -> Result<Value> {
        let Some(cutoff_ms) = self.occasion.cutoff_ms else {
            return Ok(
                context! { opens => "the opening of each round", closes => "its close", due => (), latest => () },
            );
        };
        let times = &self.occasion.manifest.times;
        let latest_ms = times.cutoff_ms + times.auto_extend_ms;
        Ok(context! {
            opens => self.time(times.open_ms)?,
            due => Some(times.reveal_ms).filter(|&ms| ms > 0).map(|ms| self.time(ms)).transpose()?,
            closes => self.close(cutoff_ms)?,
            latest => Some(latest_ms).filter(|&ms| ms > cutoff_ms && self.occasion.manifest.chair.is_none()).map(|ms| self.time(ms)).transpose()?,
        })
    }

    /// The close. If the organiser chose the cutoff and not the close, the letter keeps the hour that was chosen.
    fn close(&self, cutoff_ms: u64) -> Result<String> {
        if let Some(chair) = self.occasion.manifest.chair {
            return Ok(format!(
                "{} at least, when the meeting's chair can close it",
                self.time(chair.from_ms)?
            ));
        }
        let period_ms = self.occasion.manifest.times.closing_ms();
        if cutoff_ms.is_multiple_of(MINUTE_MS) && !period_ms.is_multiple_of(MINUTE_MS) {
            let seconds = period_ms.div_ceil(1000);
            return Ok(format!("{seconds} seconds before {}", self.time(cutoff_ms)?));
        }
        self.time(cutoff_ms.saturating_sub(period_ms))
    }

    /// A time, rounded down to the minute.
    fn time(&self, ms: u64) -> Result<String> {
        let time = Timestamp::from_millisecond(ms.try_into()?)?.to_zoned(self.zone.clone());
        let zone = time.strftime("%Z").to_string();
        let zone =
            if zone.starts_with(['+', '-']) { time.strftime("UTC%:z").to_string() } else { zone };
        Ok(format!("{} {zone}", time.strftime("%A %-d %B %Y, %H:%M")))
    }
}
