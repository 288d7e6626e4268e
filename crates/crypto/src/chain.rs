//! A ciphertext's digest, as a chain of hashes from its last point to its first.

use crate::{Digest, Domain};

/// Hashes `points` onto `link`, from the last to the first.
///
/// From the zero digest, a ciphertext's points give its digest. So do its first points, from the link that the
/// others give.
pub fn chain(points: &[[u8; 32]], mut link: Digest) -> Digest {
    for &point in points.iter().rev() {
        link = Digest::of([point, link.0].as_flattened());
    }
    link
}

/// [`chain`] for each of `all`. Neighbours of one length share the processor's vector lanes, which is several times
/// as fast. A node that restarts hashes every input.
pub fn chain_all(all: &[(&[[u8; 32]], Digest)]) -> Vec<Digest> {
    let mut digests = Vec::with_capacity(all.len());
    for alike in all.chunk_by(|a, b| a.0.len() == b.0.len()) {
        let mut links = Vec::from_iter(alike.iter().map(|&(_, link)| link));
        let len = alike.first().map_or(0, |(points, _)| points.len());
        for position in (0..len).rev() {
            let points = alike.iter().filter_map(|(points, _)| points.get(position));
            let pairs = Vec::from_iter(points.zip(&links).map(|(&point, link)| [point, link.0]));
            links =
                Domain::PLAIN.hash_each(pairs.as_flattened().as_flattened().as_chunks::<64>().0);
        }
        digests.extend(links);
    }
    digests
}

#[test]
fn many_chains_together_are_those_that_each_gives_alone() {
    let points = Vec::from_iter((0..=99).map(|byte| Digest::of(&[byte]).0));
    // Runs that fill 16, 8 and 4 lanes and leave some over, and short runs of other lengths.
    let lens = [[7; 31].as_slice(), &[0, 1, 2, 2], &[3; 5]].concat();
    let start = |(at, len): (usize, usize)| (&points[at..at + len], Digest(points[99 - at]));
    let all = Vec::from_iter(lens.into_iter().enumerate().map(start));
    let each = Vec::from_iter(all.iter().map(|&(points, link)| chain(points, link)));
    assert_eq!(chain_all(&all), each);
}
