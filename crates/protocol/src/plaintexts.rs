//! A batch's plaintexts as a blob, without their padding.
//!
//! Most points of most ballots end in padding: bytes `FF`, and then the high byte of the counter, which is zero.
//! The blob gives each point as a length and that many of its first bytes. T+1 servers vouch for the blob by its
//! hash, so each batch has exactly one.

const POINT_LEN: usize = 32;

/// A point that is all padding.
const PADDING: [u8; POINT_LEN] = {
    let mut point = [0xff; POINT_LEN];
    point[POINT_LEN - 1] = 0;
    point
};

/// The longest blob of so many points.
pub fn limit(points: usize) -> usize {
    points * (1 + POINT_LEN)
}

/// The blob of these points.
pub fn pack(points: &[u8]) -> Vec<u8> {
    let mut blob = Vec::new();
    for point in points.as_chunks().0 {
        let len = len_before_padding(point);
        blob.push(len as u8);
        blob.extend_from_slice(point.split_at(len).0);
    }
    blob
}

/// The points of a blob, if it is what [`pack`] gives for `count` of them.
pub fn unpack(mut blob: &[u8], count: usize) -> Option<Vec<u8>> {
    let mut points = Vec::with_capacity(count * POINT_LEN);
    for _ in 0..count {
        let len = usize::from(*blob.split_off_first()?);
        let mut point = PADDING;
        point.get_mut(..len)?.copy_from_slice(blob.split_off(..len)?);
        // A second blob of the true plaintexts would be a true output that the verifier counts as false.
        if len != len_before_padding(&point) {
            return None;
        }
        points.extend_from_slice(&point);
    }
    blob.is_empty().then_some(points)
}

fn len_before_padding(point: &[u8; POINT_LEN]) -> usize {
    let last_other = point.iter().zip(&PADDING).rposition(|(byte, padding)| byte != padding);
    last_other.map_or(0, |position| position + 1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_batch_has_one_blob() {
        let point = [&[4, 0xff, 7][..], &PADDING[3..]].concat();
        assert_eq!(pack(&point), [3, 4, 0xff, 7]);
        assert_eq!(unpack(&[3, 4, 0xff, 7], 1), Some(point.clone()));
        let whole = [&[32][..], &point].concat();
        let too_long = [&[33][..], &[1; 33]].concat();
        for other in
            [&[4, 4, 0xff, 7, 0xff], &[3, 4, 0xff, 7, 0], &[3, 4, 0xff][..], &whole, &too_long]
        {
            assert_eq!(unpack(other, 1), None, "{other:?}");
        }
        assert_eq!(unpack(&[3, 4, 0xff, 7], 2), None);
    }

    proptest! {
        #[test]
        fn any_points_come_back(starts in prop::collection::vec((any::<[u8; 32]>(), 0..=32usize), 0..9)) {
            let padded = |&(bytes, len): &([u8; 32], usize)| [&bytes[..len], &PADDING[len..]].concat();
            let points = Vec::from_iter(starts.iter().flat_map(padded));
            let blob = pack(&points);
            prop_assert!(blob.len() <= limit(starts.len()));
            prop_assert_eq!(unpack(&blob, starts.len()), Some(points));
        }
    }
}
