//! Other members' addresses, which show whether a refusal is about one member or about the sender.
//!
//! Servers put off most refusals until they hear a recipient, also those for a quota or for relaying, and word them as
//! they like. So after a refusal other addresses are offered, and no mail is sent to them.

use std::{cmp::Reverse, collections::BTreeMap};

use lettre::Address;

pub const MAX_DOMAINS: usize = 8;
/// One mailbox may have been closed since it was taken.
const PROVEN_PER_DOMAIN: usize = 2;
/// A domain may be dead, so only this many of its addresses come before those of others.
const NEIGHBOURS_FIRST: usize = 3;

#[derive(Clone)]
pub struct Witness {
    pub address: Address,
    /// Whether the server has ever taken a mail for it.
    pub is_proven: bool,
}

#[derive(Default)]
pub struct Witnesses {
    /// The commonest first.
    domains: Vec<Domain>,
    pub untried: Vec<Address>,
    /// An address at each of the list's first domains, which a sample may miss.
    pub by_domain: Vec<Address>,
}

#[derive(Default)]
struct Domain {
    taken: u64,
    /// Newest first.
    latest: Vec<Address>,
}

impl Witnesses {
    pub fn note_taken(&mut self, address: Address) {
        let is_its = |domain: &Domain| domain.latest.iter().any(|it| same_domain(it, &address));
        let known = self.domains.iter().position(is_its);
        let mut domain = known.map(|at| self.domains.remove(at)).unwrap_or_default();
        domain.taken += 1;
        domain.latest.retain(|it| *it != address);
        domain.latest.insert(0, address);
        domain.latest.truncate(PROVEN_PER_DOMAIN);
        self.domains.truncate(MAX_DOMAINS - 1);
        self.domains.push(domain);
        self.domains.sort_by_key(|domain| Reverse(domain.taken));
    }

    /// Those that can speak for the `refused` address, best first.
    pub fn about(&self, refused: &Address, sender: &Address) -> Vec<Witness> {
        let proven = self.domains.iter().flat_map(|domain| &domain.latest).map(|it| (it, true));
        let (mut first, mut rest) = (Vec::<Witness>::new(), Vec::new());
        for (address, is_proven) in proven.chain(self.untried.iter().map(|it| (it, false))) {
            let is_neighbour = same_domain(address, refused);
            // A server takes mail for its own domain though it lets none out.
            let is_spared = !is_neighbour && is_related(address, sender);
            let is_listed = first.iter().chain(&rest).any(|it| it.address == *address);
            if is_spared || is_listed || address == refused {
                continue;
            }
            let list =
                if is_neighbour && first.len() < NEIGHBOURS_FIRST { &mut first } else { &mut rest };
            list.push(Witness { address: address.clone(), is_proven });
        }
        [first, rest].concat()
    }

    /// The members at the sender's own domain, unless the `refused` one is among them. They show only that the server
    /// works for this sender.
    pub fn at_home(&self, refused: &Address, sender: &Address) -> Vec<Address> {
        let all = self.domains.iter().flat_map(|domain| &domain.latest).chain(&self.untried);
        all.filter(|it| is_related(it, sender) && !same_domain(it, refused)).cloned().collect()
    }
}

/// The addresses at each domain but that of the `refused` one.
pub fn by_other_domain<'a>(
    addresses: impl Iterator<Item = &'a Address>,
    refused: &Address,
) -> Vec<Vec<&'a Address>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    for address in addresses.filter(|it| !same_domain(it, refused)) {
        domains.entry(address.domain().to_ascii_lowercase()).or_default().push(address);
    }
    domains.into_values().collect()
}

fn same_domain(one: &Address, other: &Address) -> bool {
    one.domain().eq_ignore_ascii_case(other.domain())
}

/// Whether one's domain is the other's, or lies under it.
fn is_related(one: &Address, other: &Address) -> bool {
    let [one, other] = [one, other].map(|it| format!(".{}", it.domain().to_ascii_lowercase()));
    one.ends_with(&other) || other.ends_with(&one)
}
