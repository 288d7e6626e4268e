//! Attacks on single nodes: disk faults, denial of service by the public and by peers, leaks and forks.

mod answers;
mod changes;
mod clocks;
mod disks;
mod early;
mod embargo;
mod host;
mod meeting;
mod mirrors;
mod names;
mod nodes;
mod outage;
mod overload;
mod peers;
mod public;
mod readers;
mod retiring;
mod secrets;
mod status;
mod stores;
mod twins;
