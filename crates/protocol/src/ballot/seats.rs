//! Who may fill an election's seats: some can be reserved for a category, and a candidate can withdraw (spec 4.5).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Form, Question, constituency::ConstituencyId};

/// One option of one election.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Candidate {
    /// The constituency whose local question it is. A common question has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constituency: Option<ConstituencyId>,
    /// The question's position among the common questions, or among that constituency's.
    pub question: u32,
    /// The option's position in the question.
    pub option: u16,
}

impl Candidate {
    /// The election, if the form has one in that place, and with this option.
    pub fn election(self, form: &Form) -> Option<&Question> {
        let question = form.questions_of(self.constituency).get(self.question as usize)?;
        let stands =
            question.seats().is_some() && usize::from(self.option) < question.options.len();
        stands.then_some(question)
    }
}

/// An election's seats, with some options counted in. Each takes a seat of its category, or else an open one.
#[derive(Clone, Debug)]
pub struct Seating {
    /// Each option's position in `groups`.
    group_of: Vec<usize>,
    /// The options of no category, and then each category.
    groups: Vec<Group>,
    open_seats: usize,
    /// How many of the options counted in have no reserved seat.
    unreserved: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Group {
    reserved: usize,
    counted: usize,
}

impl Seating {
    /// Nobody is counted in yet. A category keeps no more seats than it has options that `may_win`: the rest are open.
    pub fn new(question: &Question, may_win: impl Fn(usize) -> bool) -> Self {
        let mut seating = Self {
            group_of: vec![0; question.options.len()],
            groups: vec![Group::default()],
            open_seats: question.seats().unwrap_or(0),
            unreserved: 0,
        };
        for category in question.rule.iter().flat_map(|rule| &rule.reserved) {
            let options = category.options.iter().map(|&option| usize::from(option));
            let reserved =
                options.clone().filter(|&it| may_win(it)).count().min(category.seats.into());
            for option in options {
                if let Some(group) = seating.group_of.get_mut(option) {
                    *group = seating.groups.len();
                }
            }
            seating.groups.push(Group { reserved, counted: 0 });
            seating.open_seats = seating.open_seats.saturating_sub(reserved);
        }
        seating
    }

    /// Whether those counted in leave a seat for this other option.
    pub fn has_room_for(&self, option: usize) -> bool {
        let group = self.group(option);
        group.counted < group.reserved || self.unreserved < self.open_seats
    }

    /// Whether those counted in would fill fewer seats without this one of them.
    pub fn needs(&self, option: usize) -> bool {
        let group = self.group(option);
        group.counted <= group.reserved || self.unreserved <= self.open_seats
    }

    /// Counts an option in, whether or not there is room for it.
    pub fn add(&mut self, option: usize) {
        let Some(group) = self.group_mut(option) else { return };
        group.counted += 1;
        self.unreserved += usize::from(group.counted > group.reserved);
    }

    /// Undoes [`Self::add`].
    pub fn remove(&mut self, option: usize) {
        let Some(group) = self.group_mut(option) else { return };
        group.counted -= 1;
        self.unreserved -= usize::from(group.counted >= group.reserved);
    }

    fn group(&self, option: usize) -> Group {
        self.group_of.get(option).and_then(|&at| self.groups.get(at)).copied().unwrap_or_default()
    }

    fn group_mut(&mut self, option: usize) -> Option<&mut Group> {
        self.groups.get_mut(*self.group_of.get(option)?)
    }
}
