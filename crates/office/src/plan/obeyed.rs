//! Settings that a vote cannot obey. Each is refused, since its author would otherwise believe that it holds.

use anyhow::{Result, ensure};
use parmix_protocol::register::Register;

use super::{FILE, MEMBERS_FILE, Plan};
use crate::{Folder, files, table::WORKBOOK_EXTENSIONS};

/// What the first vote has fixed for every later one, which may only repeat it.
const OF_THE_ROLL: [&str; 8] = [
    "issuer",
    "second_issuer",
    "member_count",
    "id_column",
    "email_column",
    "address_columns",
    "printed_letters",
    "term_ends",
];
const USE_THE_DESK: &str = "If only some of them may vote in this one, say who, as in electorate = \"Registered delegates\", \
                            and name their list as members. To change the roll, use the help desk in that folder. For other members altogether, begin \
                            a vote with codes of its own";

impl Plan {
    /// Refuses what this kind of vote would pass over. `roll` is the number of members that the letters have fixed.
    pub fn refuse_idle_settings(&self, roll: Option<u32>) -> Result<()> {
        if self.series.is_some() {
            ensure!(
                self.written.get("withdrawals").and_then(toml::Value::as_bool) != Some(true),
                "no candidate can withdraw from a chair's vote; take withdrawals out of {FILE}"
            );
        }
        ensure!(
            self.comments.is_none() || self.comment_bytes > 0,
            "comments says how they are published, but without comment_bytes there are none; set that, or take comments out"
        );
        if self.register.is_some() {
            return self.refuse_own_members();
        }
        ensure!(
            roll.zip(self.member_count).is_none_or(|(roll, count)| roll as usize == count),
            "member_count is not the number of members that the codes were made for; put it back, and use the help desk \
             to add or revoke members"
        );
        Ok(())
    }

    /// A later vote is for whoever holds a code of the first.
    fn refuse_own_members(&self) -> Result<()> {
        let home = self.home();
        let first = Self::read(&Folder::silent(&home)).map(|plan| plan.written).unwrap_or_default();
        let differs =
            |name: &&str| self.written.get(*name).is_some_and(|own| first.get(*name) != Some(own));
        let has_electorate = self.electorate.is_some();
        let mut idle =
            Vec::from_iter((self.members.is_some() && !has_electorate).then_some("members"));
        let fixed =
            OF_THE_ROLL.into_iter().filter(|&name| !has_electorate || name != "member_count");
        idle.extend(fixed.filter(differs));
        ensure!(
            idle.is_empty(),
            "this vote has the members and the letters of {}, so it cannot obey {}; take that out of {FILE}. {USE_THE_DESK}",
            home.display(),
            idle.join(", ")
        );
        if has_electorate {
            return Ok(());
        }
        let usual = std::path::Path::new(MEMBERS_FILE);
        let workbooks = WORKBOOK_EXTENSIONS.iter().copied().flatten();
        for name in workbooks.map(|kind| usual.with_extension(kind)).chain([usual.into()]) {
            let is_a_copy = || {
                anyhow::Ok(files::read(&home.join(&name)).ok() == Some(self.folder.read(&name)?))
            };
            ensure!(
                !self.folder.has(&name)? || is_a_copy()?,
                "this vote has the members of {}, so it cannot obey {} here; take that file away. {USE_THE_DESK}",
                home.display(),
                name.display()
            );
        }
        Ok(())
    }

    /// For a later vote that makes no pages: members' letters lead to those of the first.
    pub fn refuse_own_pages(&self) -> Result<()> {
        let Ok(first) = Self::read(&Folder::silent(self.home())) else { return Ok(()) };
        let is_same =
            |own: &str, other: &str| own.trim_end_matches('/') == other.trim_end_matches('/');
        for (name, holds) in [
            ("ballot_page", is_same(&self.ballot_page, &first.ballot_page)),
            ("checker_page", is_same(&self.checker_page, &first.checker_page)),
            (
                "words",
                self.words
                    .iter()
                    .all(|own| first.words.iter().any(|it| it.file_name() == own.file_name())),
            ),
        ] {
            ensure!(
                holds,
                "this vote uses the pages of {}, so it cannot obey another {name}; make it as it is there. To change the \
                 pages, change it in both, and run `parmix invite` there",
                self.home().display()
            );
        }
        Ok(())
    }

    /// Whether the register's term ends when the plan says. A time that counts from now cannot be compared.
    pub fn has_term_of(&self, register: &Register) -> bool {
        let ends = |now_ms| self.term_ends.as_ref().and_then(|_| self.term_end(0, now_ms).ok());
        let is_absolute = ends(0).is_some() && ends(0) == ends(1);
        self.register.is_some() || !is_absolute || ends(0) == Some(register.file().ends_ms)
    }
}
