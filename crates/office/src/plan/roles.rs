//! What each option of a motion counts as. The manifest says so by their order: for, against, and abstaining.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::ballot::Choice;
use serde::Deserialize;

use super::naming::option_called;
use crate::names::{skeleton, tidy};

/// Words by which a title points at the voter or the motion, as [skeletons](skeleton).
const FILLERS: &str =
    "i we am are vote the this of to with from motion resolution je la cette den antrag stimme ich";

/// The setting `roles`.
#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "expected the titles of options under for, against and perhaps abstain"
)]
pub enum Roles {
    /// Each option's, in their order. A new vote takes this only [if the titles bear it out](Self::refuse_if_unsure).
    InOrder(Vec<Role>),
    ByTitle(BTreeMap<Role, String>),
}

impl Roles {
    /// A list by position fits every motion, and so reverses one whose options are in another order. It is sure only
    /// if each title states its role. No role may contradict a title, since the console makes roles by title from the
    /// options' order. A vote that was proposed with other roles must still be read.
    pub fn refuse_if_unsure(&self, options: &[Choice]) -> Result<()> {
        let roles = match self {
            Self::InOrder(roles) => roles,
            Self::ByTitle(titles) => return refuse_contradictions(options, titles),
        };
        ensure!(
            !options.is_empty(),
            "name each option by its title, as roles.for and roles.against"
        );
        check_titles(options, roles, true)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    For,
    Against,
    Abstain,
}

impl Role {
    /// In the order of a motion's options.
    pub const ALL: [Self; 3] = [Self::For, Self::Against, Self::Abstain];

    pub fn in_words(self) -> &'static str {
        match self {
            Self::For => "a vote for",
            Self::Against => "a vote against",
            Self::Abstain => "an abstention",
        }
    }

    /// The usual titles of such an option, as [skeletons](skeleton).
    fn titles(self) -> &'static str {
        match self {
            Self::For => {
                "yes for aye yea infavour infavor agree accept approve oui pour ja dafur voor si sim afavor \
                 favorevole kylla tak za ano igen evet да за ναι υπερ 賛成 赞成"
            }
            Self::Against => {
                "no against nay oppose opposed disagree reject non contre nein dagegen nee tegen nei nej mot imot \
                 imod nao contra encontra contrario ei nie przeciw ne nem hayır нет против οχι κατα 反対 反对"
            }
            Self::Abstain => {
                "abstain abstention abstentions abstaining blank neither neutral noopinion dontknow undecided blanc \
                 abstiens enthaltung onthouding blanco avsta avstar avholdende abstencion abstencao astenuto \
                 astensione tyhja nopreference nosabe neseprononcepas"
            }
        }
    }

    /// The role that a whole title states. A part of one states nothing: "No view" is no vote against.
    fn stated_by(title: &str) -> Option<Self> {
        let words = tidy(title);
        let words = words.trim_end_matches(['.', '!']);
        // A skeleton drops signs, and a sign may change what a word means.
        let is_plain = words.chars().all(|it| it.is_alphabetic() || " '’".contains(it));
        let word = is_plain.then(|| skeleton(words))?;
        Self::ALL.into_iter().find(|role| role.titles().split(' ').any(|it| it == word))
    }

    /// The role that a title states but for its number and for words that only point at the motion. That is too loose to
    /// give an option a role, and enough to refuse another.
    fn implied_by(title: &str) -> Option<Self> {
        let words = title.trim_start_matches(|it: char| !it.is_alphabetic()).split_whitespace();
        let is_filler = |word: &str| FILLERS.split(' ').any(|it| it == skeleton(word));
        let kept = Vec::from_iter(words.filter(|word| !is_filler(word))).join(" ");
        Self::stated_by(title).or_else(|| Self::stated_by(kept.trim_end_matches(',')))
    }
}

/// A motion's options in the manifest's order. Without `roles` they must be in that order already, and each whole
/// title must say so, in every language.
pub fn in_order(options: Vec<Choice>, roles: Option<&Roles>) -> Result<Vec<Choice>> {
    let own = match roles {
        None => {
            check_titles(&options, &Role::ALL, true)?;
            return Ok(options);
        }
        Some(Roles::InOrder(roles)) => {
            ensure!(roles.len() == options.len(), "roles must give one role for each option");
            check_titles(&options, roles, false)?;
            roles.clone()
        }
        Some(Roles::ByTitle(titles)) => by_title(&options, titles)?,
    };
    let mut paired = Vec::from_iter(own.into_iter().zip(options));
    paired.sort_by_key(|&(role, _)| role);
    ensure!(
        paired.iter().map(|&(role, _)| role).eq(Role::ALL.into_iter().take(paired.len())),
        "roles must have \"for\" and \"against\" once each, and may have \"abstain\""
    );
    Ok(Vec::from_iter(paired.into_iter().map(|(_, option)| option)))
}

fn refuse_contradictions(options: &[Choice], titles: &BTreeMap<Role, String>) -> Result<()> {
    for (&role, title) in titles {
        let option = option_called(options, title).ok().and_then(|at| options.get(usize::from(at)));
        for (_, title) in option.iter().flat_map(|option| option.title.wordings()) {
            ensure!(
                Role::implied_by(title).is_none_or(|stated| stated == role),
                "{title:?} would count as {}, which is not what it says. Mend roles, or give the option a title that \
                 says what it does",
                role.in_words()
            );
        }
    }
    Ok(())
}

/// Each option's role.
fn by_title(options: &[Choice], titles: &BTreeMap<Role, String>) -> Result<Vec<Role>> {
    let mut roles = BTreeMap::new();
    for (&role, title) in titles {
        let option = option_called(options, title).context("in roles")?;
        ensure!(roles.insert(option, role).is_none(), "roles names {title:?} twice");
    }
    let role_of = |(number, option): (u16, &Choice)| {
        let role = roles.get(&number).copied();
        role.with_context(|| format!("roles does not say what {:?} counts as", &*option.title))
    };
    (0..).zip(options).map(role_of).collect()
}

/// Refuses a title that states another role than its place gives it, or one that states none but `must`.
fn check_titles(options: &[Choice], roles: &[Role], must: bool) -> Result<()> {
    let mut unstated = None;
    for (option, &role) in options.iter().zip(roles) {
        for (_, title) in option.title.wordings() {
            match Role::stated_by(title) {
                Some(stated) if stated == role => {}
                Some(_) => bail!(
                    "in its place, {title:?} would count as {}. {}",
                    role.in_words(),
                    ask_for_roles(options)
                ),
                None => unstated = unstated.or(Some((title, role))),
            }
        }
    }
    if let Some((title, role)) = unstated.filter(|_| must) {
        bail!(
            "it is not certain that {title:?} is {}. {}",
            role.in_words(),
            ask_for_roles(options)
        );
    }
    Ok(())
}

/// It gives no example: one that fitted any motion could be pasted, and would reverse half of them.
fn ask_for_roles(options: &[Choice]) -> String {
    let titles = Vec::from_iter(options.iter().map(|option| format!("{:?}", &*option.title)));
    let abstaining =
        if options.len() > 2 { ", and roles.abstain to that of the third" } else { "" };
    format!(
        "Which of {} carries the motion, and which defeats it? In this question, set roles.for to the title of the one, \
         and roles.against to that of the other{abstaining}",
        titles.join(", ")
    )
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{Role::*, *};

    fn ordered(titles: &str, roles: Option<&str>) -> Result<String> {
        let roles = roles
            .map(|text| text.parse::<toml::Value>().unwrap().try_into::<Roles>())
            .transpose()?;
        let options =
            titles.split('/').map(|title| Choice { title: title.into(), description: None });
        let options = in_order(options.collect(), roles.as_ref())?;
        Ok(Vec::from_iter(options.iter().map(|it| &*it.title)).join("/"))
    }

    #[test]
    fn an_order_that_the_titles_contradict_or_leave_in_doubt_is_refused() {
        for titles in [
            "Yes/Abstain/No",
            "No/Yes",
            "Yes/I abstain",
            "Merge/Wait/No, stay",
            "Igen/Tartózkodom/Nem",
            "Against the motion/For the motion",
            "1. No/2. Yes",
            "لا/نعم",
            "No confidence/Confidence",
            "Stay/Merge/Abstain",
            "Accept/No view/Decline",
            "Yes/No/Not in favour",
            "Pour/Ne sais pas/Refus",
            "Yes/No, I have no view",
            "For staying apart/Against staying apart",
            "I accept the offer/I reject it",
        ] {
            assert!(
                ordered(titles, None).unwrap_err().to_string().contains("roles.for"),
                "{titles}"
            );
        }
        for titles in [
            "Yes/No/Abstain",
            "Oui/Non/Ne se prononce pas",
            "Yes/No/No opinion",
            "Ναι/Όχι",
            "In favour/AGAINST!/Don’t know",
        ] {
            assert_eq!(ordered(titles, None).unwrap(), titles);
        }
    }

    fn known(role: Role) -> impl Strategy<Value = &'static str> {
        proptest::sample::select(Vec::from_iter(role.titles().split(' ')))
    }

    proptest! {
        #[test]
        fn no_option_gets_a_role_that_its_whole_title_does_not_state(
            words in (known(For), known(Against), known(Abstain)),
            place in 0..3_usize,
            gap in "( |, |: | - | \\()",
            more in "[b-dгд反]{3,8}|[0-9?¬👎]",
            form in 0..3_usize,
        ) {
            let mut titles = <[&str; 3]>::from(words).map(str::to_owned);
            prop_assert!(ordered(&titles.join("/"), None).is_ok());
            let word = &titles[place];
            let forms = [format!("{word}{gap}{more}"), format!("{more}{gap}{word}"), more];
            titles[place] = forms[form].clone();
            prop_assert!(ordered(&titles.join("/"), None).is_err());
        }
    }

    #[test]
    fn roles_put_the_options_in_the_manifests_order() {
        for roles in [
            "['for', 'abstain', 'against']",
            "{ against = 'no', for = 'Yes', abstain = 'Abstain' }",
        ] {
            assert_eq!(ordered("Yes/Abstain/No", Some(roles)).unwrap(), "Yes/No/Abstain");
        }
        for roles in [
            "['for', 'abstain']",
            "['for', 'for']",
            "['for']",
            "{ for = 'A' }",
            "{ for = 'A', against = 'A' }",
            "{ for = 'A', abstain = 'B' }",
            "{ for = 'Yes', against = 'No' }",
        ] {
            assert!(ordered("A/B", Some(roles)).is_err(), "{roles}");
        }
    }

    #[test]
    fn a_refusal_asks_for_each_option_by_its_title_and_has_nothing_to_paste() {
        for titles in ["Accept the offer/Reject the offer", "Reject/Accept"] {
            let refusal = ordered(titles, None).unwrap_err().to_string();
            assert!(titles.split('/').all(|title| refusal.contains(title)), "{refusal}");
            assert!(!refusal.contains(['=', '[', '{']), "{refusal}");
        }
    }

    #[test]
    fn a_list_by_position_is_sure_only_if_each_title_states_its_role() {
        let is_sure = |titles: &[&str], roles: &[Role]| {
            let options = titles.iter().map(|&it| Choice { title: it.into(), description: None });
            Roles::InOrder(roles.into()).refuse_if_unsure(&Vec::from_iter(options)).is_ok()
        };
        assert!(is_sure(&["No", "Yes"], &[Against, For]));
        assert!(!is_sure(&["Merge", "Stay apart"], &[Against, For]));
        assert!(!is_sure(&["Merge", "Stay apart"], &[For, Against]));
        assert!(!is_sure(&["Yes", "No", "Later"], &[For, Against, Abstain]));
        assert!(!is_sure(&[], &[For, Against]));
    }

    #[test]
    fn no_new_vote_gives_an_option_a_role_that_its_title_contradicts() {
        let is_sure = |titles: [&str; 2]| {
            let options = titles.map(|it| Choice { title: it.into(), description: None });
            let roles = [For, Against].into_iter().zip(titles.map(String::from));
            Roles::ByTitle(roles.collect()).refuse_if_unsure(&options).is_ok()
        };
        assert!(is_sure(["Merge", "No"]) && is_sure(["Reject the offer", "Accept the offer"]));
        assert!(!is_sure(["Against", "For"]) && !is_sure(["Merge", "Yes"]));
        for [against, carrying] in [
            ["Against the motion", "For the motion"],
            ["I vote against this resolution.", "I am in favour of the resolution"],
            ["1. No", "2) Yes"],
            ["No to the motion", "Yes, to the motion"],
            ["Contre la résolution", "Je vote pour"],
        ] {
            assert!(is_sure([carrying, against]), "{carrying}");
            assert!(!is_sure([against, "Stay"]) && !is_sure(["Merge", carrying]), "{against}");
        }
        assert!(is_sure(["No. 1", "No. 2"]) && is_sure(["Against staying", "For staying"]));
    }

    #[test]
    fn only_roles_by_title_can_overrule_what_a_title_states() {
        let refusal = ordered("Accept/Reject", Some("['against', 'for']")).unwrap_err();
        assert!(refusal.to_string().contains("\"Accept\" would count as a vote against"));
        let roles = Some("{ for = 'Reject', against = 'Accept' }");
        assert_eq!(ordered("Accept/Reject", roles).unwrap(), "Reject/Accept");
    }
}
