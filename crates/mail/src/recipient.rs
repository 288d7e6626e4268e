//! The mailbox that a cell of a list names.

use lettre::Address;

/// RFC 5321 allows no longer address.
const MAX_ADDRESS_BYTES: usize = 254;

pub(crate) fn parse(cell: &str) -> Option<Address> {
    let cell = cell.trim();
    let is_plain = cell.len() <= MAX_ADDRESS_BYTES && !cell.contains(char::is_control);
    let address: Address = cell.parse().ok().filter(|_| is_plain)?;
    if address.domain().is_ascii() {
        return Some(address);
    }
    // Every server takes this form of a domain, and only some the other.
    Address::new(address.user(), idna::domain_to_ascii(address.domain()).ok()?).ok()
}

/// The one spelling of a cell's mailbox. A domain has no case, and the part before it may have (RFC 5321, 2.4).
pub(crate) fn canonical(cell: &str) -> String {
    let lowered = |to: Address| format!("{}@{}", to.user(), to.domain().to_ascii_lowercase());
    parse(cell).map_or_else(|| cell.trim().to_owned(), lowered)
}

/// Whether two cells name the same mailbox.
pub fn is_one_mailbox(one: &str, other: &str) -> bool {
    let [user, other_user] = [one, other].map(|cell| cell.trim().rsplit_once('@').map(|it| it.0));
    user == other_user && canonical(one) == canonical(other)
}
