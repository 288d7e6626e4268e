//! Numbers, times and nodes in words.

use std::fmt::Display;

use jiff::{Timestamp, tz::TimeZone};
use parmix_client::printable;
use parmix_protocol::{Round, chain::NodeId};

/// "1 node" or "2 nodes".
pub fn count(number: impl Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// The first few of `names`, and how many more there are.
pub fn some_of(names: &[String]) -> String {
    const SHOWN: usize = 8;
    match names.split_at_checked(SHOWN) {
        Some((first, rest)) if !rest.is_empty() => {
            format!("{} and {} more", first.join(", "), rest.len())
        }
        _ => names.join(", "),
    }
}

pub fn utc(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or("the far future".into(), |time| time.strftime("%a %F %T UTC").to_string())
}

/// A time as its author knows it, and as the bodies will read it.
pub fn local_and_utc(ms: u64, zone: &TimeZone) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    match time.map(|time| time.to_zoned(zone.clone())).filter(|time| !time.offset().is_zero()) {
        Some(local) => format!("{} ({})", local.strftime("%a %F %T %:Q"), utc(ms)),
        None => utc(ms),
    }
}

pub fn node_name(round: &Round, node: impl Into<NodeId>) -> String {
    let node = node.into();
    format!("{} (node {node})", round.node(node).map_or("?".into(), |it| printable(&it.name)))
}

pub fn node_names(round: &Round, nodes: impl IntoIterator<Item = impl Into<NodeId>>) -> String {
    nodes.into_iter().map(|node| node_name(round, node)).collect::<Vec<_>>().join(", ")
}
