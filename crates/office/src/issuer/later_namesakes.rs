//! The slot that is left when two desks add one person in two spellings, and the later gets no answer.
//!
//! The board shows which came later, but not whether a clerk has said that it is another person's. Only the desk that
//! finished such an addition knows that, since it has the member on file. No other may put the slot to use.

use parmix_desk::{Done, Refusal, Request, Turnout};

use super::{
    add::Destination,
    amendments::Amendments,
    desk::{Counter, Setback, each},
    newcomers::Newcomers,
    spelling,
};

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
        if !is_late(request) || on_file.0.contains_key(&*String::from_utf8_lossy(&request.id)) {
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
    if !is_suspect.contains(&true) {
        return;
    }

    let Counter { plan, map, list, .. } = counter;
    let mut newcomers = Newcomers::beside(&on_file, plan, map, list, &Destination::default());
    let namesakes = newcomers.compare_with_board(counter).await;
    for (row, entry) in requests.iter_mut().enumerate() {
        let (Ok(request), Some(true)) = (&*entry, is_suspect.get(row)) else { continue };
        match &namesakes {
            Err(error) => *entry = Err(Setback::Unknown(format!(" ({error})"))),
            Ok(namesakes) => {
                // If two ids share a key, the board has seen to it that somebody was asked.
                if let Some((_, other)) = namesakes.iter().find(|(at, _)| *at == row)
                    && spelling::key(other) != spelling::key(&request.id)
                {
                    match counter.standing(other).await {
                        Ok(Done::Found { turnout: Turnout::Revoked, .. }) => {}
                        Ok(_) => *entry = Err(Setback::Refused(Refusal::AddedAfter(other.clone()))),
                        Err(setback) => *entry = Err(setback),
                    }
                }
            }
        }
    }
}
