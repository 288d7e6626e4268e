//! Ballot pages, which sign their presence until their members cast or leave (`docs/spec-clients.md`).

use parmix_core::closing::timers::SAVE_PRESENCE_MS;
use parmix_crypto::{MemberId, sign::SigningKey};
use parmix_protocol::{Attendance, Presence, presence::RENEW_MS};

use super::{World, setup::EPOCH_MS};
use crate::scenario::CLOSING_MS;

/// How soon a page tries another server.
const RETRY_MS: u64 = 2000;

#[derive(Clone, Copy)]
struct Page {
    member: MemberId,
    server: usize,
    /// When its member casts, or it leaves since the close has come.
    ends_ms: u64,
}

impl World {
    pub(super) fn plan_pages(&mut self) {
        let (pages, close_ms) = (self.scenario.pages.clone(), self.scenario.told_close_ms);
        let first = self.setup.members.len() as u32 - pages.count;
        for number in 0..pages.count {
            let arrives_ms = self.dice.between(pages.arrive_ms.start, pages.arrive_ms.end - 1);
            let casts_ms = arrives_ms + self.dice.between(pages.dwell_ms, 2 * pages.dwell_ms);
            let leaves_ms = close_ms + self.dice.between(1, CLOSING_MS / 4);
            let page = Page {
                member: MemberId(first + number),
                server: self.dice.below(self.scenario.servers),
                ends_ms: if casts_ms <= close_ms { casts_ms } else { leaves_ms },
            };
            if pages.abandoned_one_in > 0 && number.is_multiple_of(pages.abandoned_one_in) {
                self.after(arrives_ms, move |world| _ = world.say(page, Attendance::Here));
            } else {
                self.after(arrives_ms, move |world| world.attend(page));
            }
        }
    }

    fn attend(&mut self, mut page: Page) {
        let attendance = if self.now_ms < page.ends_ms {
            Attendance::Here
        } else if page.ends_ms <= self.scenario.told_close_ms {
            return self.cast_from_page(page.member, page.server);
        } else {
            Attendance::Left
        };
        let is_answered = self.say(page, attendance);
        if !is_answered {
            page.server = (page.server + 1) % self.scenario.servers;
        }
        let pause_ms = if is_answered { RENEW_MS } else { RETRY_MS };
        if attendance == Attendance::Here {
            self.after(pause_ms.min(page.ends_ms - self.now_ms), move |world| world.attend(page));
        } else if !is_answered && !self.watch.is_sealed() {
            self.after(RENEW_MS, move |world| world.attend(page));
        }
    }

    /// Returns whether any server answers.
    fn say(&mut self, page: Page, attendance: Attendance) -> bool {
        let (pages, round) = (self.scenario.pages.clone(), self.setup.round.clone());
        let key = if pages.are_forged {
            SigningKey::from_seed(&self.dice.bytes())
        } else {
            self.setup.members[page.member.index()].clone()
        };
        let at_ms = EPOCH_MS + self.now_ms;
        let bytes = Presence::sign(round.id(), page.member, &[(0, key)], at_ms, attendance);
        let presence = Presence::parse(&round, bytes).unwrap();
        let told =
            if pages.tell_one && attendance == Attendance::Here { 1 } else { round.threshold() };
        let mut is_answered = false;
        for turn in 0..told {
            let server = (page.server + turn) % self.scenario.servers;
            if !self.speaks(server) || self.keeps_members_out(server) {
                continue;
            }
            is_answered = true;
            let (delay_ms, presence) = (self.latency(), presence.clone());
            self.in_process(server, delay_ms, move |world| {
                let now = world.now(server);
                let taken = world.process(server).core.attend(&presence, now);
                world.count(if taken.is_ok() { "presence taken" } else { "presence refused" });
            });
        }
        is_answered
    }

    pub(super) fn keep_saving_presence(&mut self, node: usize) {
        self.in_process(node, SAVE_PRESENCE_MS, move |world| world.keep_saving_presence(node));
        let unsaved = self.process(node).core.save_presence();
        self.save(node, unsaved);
    }
}
