//! Who may vote in one vote, and for whom: the settings of its own electorate and of its proxies.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    electors::{Electors, Slots},
    proxies::Proxies,
};

use super::{FILE, Members, Plan};

/// What a plan's lists come to on the roll. [`issuer::entitlement`](crate::issuer::entitlement) reads them.
#[derive(Default)]
pub struct Lists {
    pub electors: Option<Slots>,
    /// Each member's slot, in ascending order, with their holder's.
    pub proxies: Vec<[u32; 2]>,
    /// For each part of the roll: how many may vote, and how many of those can be part of a crowd, since they are no late
    /// members and have given no proxy. It is empty without a list.
    pub parts: Vec<(u32, u32)>,
    /// What the organiser should know of those who are listed.
    pub warnings: Vec<String>,
}

impl Lists {
    /// How many may vote in a part of the roll that has so many `members`, and how many of them can be part of a crowd.
    pub(super) fn voters_in(&self, part: usize, members: u32) -> (u32, u32) {
        self.parts.get(part).copied().unwrap_or((members, members))
    }
}

impl Plan {
    /// The file of its own electorate, and how many members that must have.
    pub fn list_of_electors(&self) -> Result<Option<(&Path, usize)>> {
        if self.electorate.is_none() {
            return Ok(None);
        }
        ensure!(
            self.register.is_some(),
            "a first vote is for all its members; take electorate out of {FILE}. For some of them, begin a later vote on the \
             same letters"
        );
        let Some(Members::List(path)) = &self.members else {
            bail!("name the one file that lists this vote's electorate, as members in {FILE}")
        };
        Ok(Some((path, self.stated_members()?)))
    }

    /// The file of its proxies, how many it must have, and the most for one holder.
    pub fn list_of_proxies(&self) -> Result<Option<(&Path, usize, u32)>> {
        let Some(path) = &self.proxies else {
            ensure!(
                self.proxy_count.is_none() && self.most_proxies.is_none(),
                "proxy_count and most_proxies go with proxies, which names their file; set that, or take them out"
            );
            return Ok(None);
        };
        let count = self.proxy_count.context(
            "say how many proxies were lodged, as proxy_count. Count the forms, and not the rows of the file",
        )?;
        let most = self
            .most_proxies
            .context("say how many proxies your rules let one member hold, as most_proxies")?;
        Ok(Some((path, count, most)))
    }

    pub(super) fn electors(&self, lists: &Lists) -> Option<Electors> {
        Some(Electors::new(self.text(self.electorate.as_ref()?), lists.electors.as_ref()?))
    }

    pub(super) fn proxies(&self, lists: &Lists) -> Option<Proxies> {
        let most_each = self.most_proxies.filter(|_| !lists.proxies.is_empty())?;
        Some(Proxies { most_each, held: lists.proxies.clone() })
    }
}
