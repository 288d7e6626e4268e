//! A vote's own electorate, its proxies, its weights and its colleges, in words for whoever must approve them.

use std::fmt;

use parmix_client::printable;
use parmix_protocol::{Round, manifest::Manifest, weighting::Bloc};

use super::crowds::SMALL_CROWD;
use crate::{
    output::{count, some_of},
    result::declare::names,
};

/// An electorate that takes more than this to list is a noticeable download on a phone.
const LONG_LIST_BYTES: usize = 100_000;

/// Who may vote, if not all members may, and for whom.
pub fn write_voters(f: &mut fmt::Formatter<'_>, manifest: &Manifest) -> fmt::Result {
    if let Some(electors) = &manifest.electors {
        writeln!(
            f,
            "  Electorate      ONLY {} OF THEM MAY VOTE: {}",
            electors.members,
            printable(&electors.who)
        )?;
    }
    let Some(proxies) = &manifest.proxies else { return Ok(()) };
    writeln!(
        f,
        "  Proxies         {} can cast the ballots of {}, up to {} each.\n                  \
         The organiser lists them, and the record cannot show that a member asked for it.",
        count(proxies.counts().len(), "holder"),
        count(proxies.held.len(), "member"),
        proxies.most_each
    )
}

/// A table of the blocs, and the colleges' shares.
pub fn write_weighting(f: &mut fmt::Formatter<'_>, round: &Round) -> fmt::Result {
    let Some(weighting) = &round.manifest().form.weighting else { return Ok(()) };
    let entitled = round.manifest().entitled_by_constituency();
    writeln!(
        f,
        "\nHow the ballots count\n  may vote   weight  short under  least crowd  constituencies"
    )?;
    for bloc @ Bloc { constituencies, weight, min_inputs, .. } in &weighting.blocs {
        let members = members_of(bloc, &entitled);
        let crowd = if bloc.open { "NOT SECRET".into() } else { crowd(bloc).to_string() };
        let college = bloc.college.and_then(|at| weighting.colleges.get(usize::from(at)));
        let college =
            college.map(|it| format!(", in the college {}", &*it.name)).unwrap_or_default();
        let names = printable(&(names(round, constituencies) + &college));
        writeln!(f, "  {members:>8} {weight:>8} {min_inputs:>12} {crowd:>12}  {names}")?;
    }
    for college in &weighting.colleges {
        if let Some(share) = college.share {
            writeln!(
                f,
                "  {} has {share} of the vote, however many vote there.",
                printable(&college.name)
            )?;
        }
    }
    writeln!(
        f,
        "  Each line is counted by itself, so a member is hidden only within it. If a secret one has a ballot but is\n  \
         short, THE WHOLE VOTE ABORTS undecrypted. A quorum counts members, whatever their weight."
    )
}

pub fn warnings(round: &Round) -> Vec<String> {
    let (manifest, mut warnings) = (round.manifest(), Vec::new());
    let blocs = || manifest.form.weighting.iter().flat_map(|weighting| &weighting.blocs);
    let name = |bloc: &Bloc| printable(&names(round, &bloc.constituencies));
    let open = Vec::from_iter(blocs().filter(|bloc| bloc.open).map(name));
    if !open.is_empty() {
        warnings
            .push(format!("The ballots of {} are NOT SECRET. Their pages say so.", some_of(&open)));
    }
    let entitled = manifest.entitled_by_constituency();
    let small = blocs()
        .filter(|bloc| !bloc.open && crowd(bloc) < SMALL_CROWD && members_of(bloc, &entitled) > 0);
    let small = Vec::from_iter(small.map(|bloc| format!("{} ({})", name(bloc), crowd(bloc))));
    if !small.is_empty() {
        warnings.push(format!(
            "For their weight or college, a member may be hidden in a crowd of under {SMALL_CROWD} in {}.",
            some_of(&small)
        ));
    }
    let Some(electors) = &manifest.electors else {
        let late = Vec::from_iter(manifest.form.constituencies.iter().map(|it| it.late_members));
        let outnumbered = blocs()
            .filter(|bloc| bloc.open && members_of(bloc, &late) > members_of(bloc, &entitled));
        let outnumbered = Vec::from_iter(outnumbered.map(|bloc| {
            format!("{} ({} of weight {})", name(bloc), members_of(bloc, &late), bloc.weight)
        }));
        if !outnumbered.is_empty() {
            warnings.push(format!(
                "The help desk can add more members than there are to {}. For a block vote, set late_members = 1 under \
                 its [constituency.NAME], before the letters are made.",
                some_of(&outnumbered)
            ));
        }
        return warnings;
    };
    if manifest.issuing.reissues > electors.members / 2 {
        warnings.push(format!(
            "An issuer may replace {} codes, which is set for the whole roll, and so most of this electorate's. Only the \
             first {} ballots with such a code count towards the least crowd. Compare the result's number of them with \
             the desk's requests.",
            manifest.issuing.reissues,
            manifest.new_codes_in_crowd().unwrap_or_default()
        ));
    }
    if electors.slots.len() > LONG_LIST_BYTES {
        warnings.push(format!(
            "Each member's page must fetch the list of this electorate, which takes {} kB.",
            electors.slots.len() / 1000
        ));
    }
    warnings
}

/// The sum over its constituencies, of so many members in `each`.
fn members_of(bloc: &Bloc, each: &[u32]) -> u32 {
    bloc.constituencies.iter().filter_map(|id| each.get(id.index())).sum()
}

fn crowd(bloc: &Bloc) -> u32 {
    bloc.min_inputs - bloc.assumed_known
}
