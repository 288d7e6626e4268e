//! Records in which nodes said that they held an earlier record. The small round has seven servers, a witness and T = 2, so
//! six nodes retire its key.

use parmix_protocol::Statement;

use super::{Case, after};
use crate::{Plan, Play};

pub(super) fn honest() -> Vec<Case> {
    let archived_and_remixed = |plan, times| {
        let mut play = Play::new(plan);
        for attempt in 0..times {
            let end = play.finish().height();
            play.archive(0..5, end).remix(3 * attempt);
        }
        play.finish().files()
    };
    let mut witnessed = Play::new(Plan::SMALL);
    let end = witnessed.finish().height();
    vec![
        Case::valid(
            "archived-by-a-witness",
            witnessed.archive(3..8, end).remix(0).finish().files(),
        ),
        Case::valid("archived-and-remixed-twice", archived_and_remixed(Plan::SMALL, 2)),
        Case::valid("archived-and-remixed-with-comments", archived_and_remixed(Plan::APART, 1)),
    ]
}

pub(super) fn forged() -> Vec<Case> {
    let mut ended = Play::new(Plan::SMALL);
    let end = ended.finish().height();
    let entry = after("entry", &ended);
    let alone = |check, name, says, play: &mut Play| Case::refused(check, name, says, play.files());
    let mut apart = Play::new(Plan::APART);
    let answers_end = apart.finish_track().height();
    vec![
        entry("remix-after-the-key-is-retired", "is retired", &|p| p.archive(2..8, end).remix(0))
            .by(1),
        entry("archived-after-the-key-is-retired", "is retired", &|p| {
            p.archive(0..7, end).remix(0)
        })
        .by(6),
        entry("archived-by-no-node", "signature", &|p| p.archive([8], end).remix(0)),
        entry("remix-by-a-witness", "signature", &|p| {
            p.say(7, Statement::Remix(p.parties.remix(0..4, p.loss(0), 0)))
        }),
        entry("archived-twice", "said before", &|p| p.archive([3, 3], end).remix(0)).by(3),
        entry("archived-during-a-remix", "not at the stage", &|p| p.remix(0).archive([3], end))
            .by(3),
        entry("archived-an-earlier-record", "not the latest", &|p| {
            p.remix(0).finish().archive([3], end).remix(3)
        })
        .by(3),
        entry("archived-in-the-block-of-the-result", "has ended", &|p| {
            p.add_to_last_block(p.says(3, Statement::Archived { end_height: end })).remix(0)
        })
        .by(3),
        alone(
            "entry",
            "archived-the-answers-alone",
            "not at the stage",
            apart.archive([3], answers_end).finish(),
        )
        .by(3),
        alone(
            "ending",
            "archived-in-its-own-record",
            "goes on after",
            ended.clone().archive([3], end),
        ),
    ]
}
