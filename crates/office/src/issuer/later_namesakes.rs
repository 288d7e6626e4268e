//! The slot that is left when two desks add one person in two spellings, and the later gets no answer.
//!
//! The board shows which came later, but not whether a clerk has said that it is another person's. Only the desk that
//! finished such an addition knows that, since it has the member on file. No other may put the slot to use.

use std::collections::HashMap;

use anyhow::{Result, bail};
use parmix_client::printable;
use parmix_desk::{Done, Refusal, Request, Turnout};

use super::{
    add::Destination,
    amendments::{Amendment, Amendments},
    codes::Codes,
    desk::{Counter, Setback, each},
    list::List,
    members,
    newcomers::Newcomers,
    spelling,
};
use crate::table::Table;

/// Refuses each request that would give a code or a paper for such a slot. There is one request for each row of the list.
pub(super) async fn refuse(counter: &Counter, requests: &mut [Result<Request, Setback>]) {
    let is_late = |request: &Request| !counter.map.has(&request.id);
    if !requests.iter().flatten().any(is_late) {
        return;
    }
    // A file that cannot be read vouches for nobody.
    let on_file = Amendments::read(&counter.plan.folder).unwrap_or_default();
    let is_suspect = each(requests.iter_mut(), async |entry| {
        let Ok(request) = &*entry else { return false };
        if !is_stranger(counter, &on_file, &request.id) {
            return false;
        }
        let is_only_added =
            counter.facts(request).await.map(|it| counter.desk().is_only_added(request, &it));
        is_only_added.unwrap_or_else(|setback| {
            *entry = Err(setback);
            false
        })
    })
    .await;
    for (row, setback) in setbacks(counter, &on_file, &counter.list, &is_suspect).await {
        if let Some(entry) = requests.get_mut(row) {
            *entry = Err(setback);
        }
    }
}

/// Why no code may be sent, for each of these normalised ids that has such a slot.
pub(crate) async fn among(
    counter: &Counter,
    codes: &Codes<'_>,
    on_file: &Amendments,
    ids: impl IntoIterator<Item: AsRef<[u8]>>,
) -> Result<HashMap<Vec<u8>, String>> {
    let suspects = ids.into_iter().filter_map(|id| {
        let id = id.as_ref();
        (is_stranger(counter, on_file, id) && codes.is_only_added(id))
            .then(|| String::from_utf8_lossy(id).into_owned())
    });
    let heading = &counter.plan.id_column;
    let list = List::chunk(Table::of_column("late members", heading, suspects)?, heading, 0)?;
    let (ids, mut reasons) = (list.ids(), HashMap::new());
    for (row, setback) in setbacks(counter, on_file, &list, &vec![true; ids.len()]).await {
        let Setback::Refused(Refusal::AddedAfter(other)) = setback else {
            bail!(
                "nothing was sent, since the servers do not say which late members came first. Send again"
            );
        };
        let why = format!(
            "added after {}, who may be the same person. If so, revoke this id. If not, go to the desk that added it",
            printable(&String::from_utf8_lossy(&other))
        );
        reasons.extend(ids.get(row).map(|id| (id.to_vec(), why)));
    }
    Ok(reasons)
}

/// The same for the whole members' list.
pub(crate) async fn in_members_list(
    counter: &Counter,
    codes: &Codes<'_>,
    on_file: &Amendments,
) -> Result<HashMap<Vec<u8>, String>> {
    let mut late = Vec::new();
    if codes.has_late_members() {
        members::scan(&counter.plan, counter.map.id(), |chunk| {
            late.extend(chunk.ids().into_iter().filter(|id| !counter.map.has(id)).map(Vec::from));
            Ok(true)
        })?;
    }
    among(counter, codes, on_file, late).await
}

/// Whether this desk knows an id neither from the roll nor from an addition on file. A changed address vouches for nobody.
fn is_stranger(counter: &Counter, on_file: &Amendments, id: &[u8]) -> bool {
    let filed = on_file.0.get(&*String::from_utf8_lossy(id));
    !counter.map.has(id) && !filed.is_some_and(Amendment::is_of_addition)
}

/// The suspect rows that have an earlier namesake with a vote, or of which that is not known.
async fn setbacks(
    counter: &Counter,
    on_file: &Amendments,
    list: &List,
    is_suspect: &[bool],
) -> Vec<(usize, Setback)> {
    if !is_suspect.contains(&true) {
        return Vec::new();
    }
    let Counter { plan, map, .. } = counter;
    let mut newcomers = Newcomers::beside(on_file, plan, map, list, &Destination::default());
    let namesakes = newcomers.compare_with_board(counter, list).await;
    let mut setbacks = Vec::new();
    for (row, id) in list.ids().into_iter().enumerate() {
        let Some(true) = is_suspect.get(row) else { continue };
        match &namesakes {
            Err(error) => setbacks.push((row, Setback::Unknown(format!(" ({error})")))),
            Ok(namesakes) => {
                // If two ids share a key, the board has seen to it that somebody was asked.
                if let Some((_, other)) = namesakes.iter().find(|(at, _)| *at == row)
                    && spelling::key(other) != spelling::key(id)
                {
                    let setback = match counter.standing(other).await {
                        Ok(Done::Found { turnout: Turnout::Revoked, .. }) => continue,
                        Ok(_) => Setback::Refused(Refusal::AddedAfter(other.clone())),
                        Err(setback) => setback,
                    };
                    setbacks.push((row, setback));
                }
            }
        }
    }
    setbacks
}
