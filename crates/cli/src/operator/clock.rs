//! Whether this machine's clock is fit for a vote.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use parmix_client::Hosts;
use parmix_server::{
    check_time,
    folder::{Folder, Membership},
    is_trial,
};
use parmix_system::unix_ms;
use tokio::time::timeout;

const WAIT: Duration = Duration::from_secs(3);

/// Fails unless the time is authenticated, or the federation is a trial. Whatever has a node vote on a board asks this first.
pub fn require_authenticated(folder: &Folder) -> Result<()> {
    let nodes = folder.membership()?.federation.nodes;
    if !is_trial(nodes.iter().map(|node| (&*node.board, &*node.url))) {
        check_time(&folder.settings()?)?;
    }
    Ok(())
}

/// How many milliseconds this clock is ahead of each other node that answers, in rising order.
pub async fn offsets(node: &Membership) -> Result<Vec<i128>> {
    let hosts = &Hosts::new(node.federation.nodes.iter().map(|node| &node.url))?;
    let others = node.federation.numbered().filter(|&(id, _)| id != node.me);
    let probes = others.map(|(id, _)| async move {
        // The first request pays for the handshakes, which would blur the comparison.
        hosts.status(id).await.ok()?;
        let sent = unix_ms();
        let theirs = hosts.status(id).await.ok()?.now_ms;
        // Only the part of the difference that the round trip cannot explain counts.
        Some(i128::from(theirs.clamp(sent, unix_ms().max(sent))) - i128::from(theirs))
    });
    let answers = join_all(probes.map(|probe| timeout(WAIT, probe))).await;
    let mut offsets = Vec::from_iter(answers.into_iter().flatten().flatten());
    offsets.sort_unstable();
    Ok(offsets)
}
