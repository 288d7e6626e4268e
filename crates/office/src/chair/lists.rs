//! The newest list of rounds that the servers bear out.
//!
//! T liars and one server that is behind agree on a list without the latest vote. So the first T + 1 will not do.

use futures::{StreamExt, stream::FuturesUnordered};
use parmix_api::register::RegisterStatus;
use parmix_client::RegisterClient;

/// Asks until M − T servers have lists of that one's length, or all have answered or failed.
pub(super) async fn newest<T: PartialEq + Clone>(
    client: &RegisterClient,
    list_in: impl Fn(&RegisterStatus) -> Vec<T>,
) -> Option<Vec<T>> {
    let register = client.register();
    let mut answers =
        FuturesUnordered::from_iter(register.servers().map(|it| client.status(it.into())));
    let mut lists = Vec::new();
    while let Some(answer) = answers.next().await {
        // A board that has handed its roll over may have stopped, and takes no further call.
        let is_current = |status: &RegisterStatus| status.caught_up || status.successor.is_some();
        lists.extend(answer.ok().filter(is_current).as_ref().map(&list_in));
        let length = longest_shared(&lists, register.threshold()).map(Vec::len);
        let as_long = lists.iter().filter(|list| Some(list.len()) == length);
        if as_long.count() >= register.approvals_needed() {
            break;
        }
    }
    longest_shared(&lists, register.threshold()).cloned()
}

fn longest_shared<T: PartialEq>(lists: &[Vec<T>], needed: usize) -> Option<&Vec<T>> {
    let is_shared = |list: &&Vec<T>| lists.iter().filter(|other| other == list).count() >= needed;
    lists.iter().filter(is_shared).max_by_key(|list| list.len())
}
