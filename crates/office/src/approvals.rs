//! Which bodies have approved something, by their nodes' own word. No board need run for that.

use std::time::Duration;

use anyhow::Result;
use parmix_api::host::HostStatus;
use parmix_client::{Hosts, printable};
use parmix_crypto::Digest;
use parmix_protocol::manifest::NodeInfo;

/// Each node's name, and its answer if it gave one. The servers come first.
pub struct Approvals(Vec<(String, Option<bool>)>);

impl Approvals {
    pub async fn ask<'a>(nodes: impl Iterator<Item = &'a NodeInfo>, id: Digest) -> Result<Self> {
        let (names, urls): (Vec<_>, Vec<_>) =
            nodes.map(|node| (printable(&node.name), &node.url)).unzip();
        // Whatever an operator did before this call must show in the answers.
        tokio::time::sleep(Duration::from_millis(HostStatus::MAX_AGE_MS)).await;
        let statuses = Hosts::new(urls.into_iter())?.statuses().await;
        let answers = statuses.into_iter().map(|status| Some(status?.approved.contains(&id)));
        Ok(Self(names.into_iter().zip(answers).collect()))
    }

    /// How many of the `first` nodes gave this answer.
    pub fn count(&self, has_approved: bool, first: usize) -> usize {
        self.0.iter().take(first).filter(|it| it.1 == Some(has_approved)).count()
    }

    /// The nodes that gave this answer.
    pub fn names(&self, answer: Option<bool>) -> String {
        Vec::from_iter(self.0.iter().filter(|it| it.1 == answer).map(|it| &*it.0)).join(", ")
    }

    /// Indented lines that name the others, each after a line break.
    pub fn missing(&self) -> String {
        let mut words = String::new();
        for (answer, label) in [(Some(false), "Not approved by"), (None, "No answer from")] {
            let names = self.names(answer);
            if !names.is_empty() {
                words += &format!("\n  {label} {names}.");
            }
        }
        words
    }
}
