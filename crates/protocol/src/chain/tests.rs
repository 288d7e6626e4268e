use bytes::Bytes;
use parmix_crypto::{Digest, RoundId, sign::SigningKey};
use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;

fn keys() -> Vec<SigningKey> {
    (0..4).map(|node| SigningKey::from_seed(&[node; 32])).collect()
}

fn committee(round: &[u8]) -> Committee {
    Committee::new(RoundId(Digest::of(round)), keys().iter().map(SigningKey::public).collect(), 3)
}

fn certify(header: &Header, nodes: &[u16]) -> Certificate {
    let keys = keys();
    let signers: Vec<_> = nodes.iter().map(|&n| (NodeId(n), &keys[usize::from(n) % 4])).collect();
    Certificate::sign(&committee(b"round"), header, &signers)
}

fn block_of(count: u8) -> Block {
    let entries = (0..count).map(|n| Bytes::from(vec![n; usize::from(n) + 1])).collect();
    Block::new(1, committee(b"round").genesis(), 1_800_000_000_000, entries).in_view(300)
}

fn inclusion(block: &Block, index: u32) -> Inclusion {
    let certificate = certify(block.header(), &[0, 1, 3]);
    let finality = Finality { anchor: None, descendants: vec![], certificate };
    Inclusion { header: *block.header(), index, path: block.tree().path(index), finality }
}

#[test]
fn quorums_are_those_of_the_specification() {
    assert_eq!([11, 10, 9, 5, 4, 1].map(quorum_for), [8, 7, 7, 4, 3, 1]);
}

#[test]
fn every_entry_is_included_at_its_own_place_and_at_no_other() {
    for count in 1..=18 {
        let block = block_of(count);
        for (index, entry) in (0..).zip(block.entries()) {
            let mut proof = inclusion(&block, index);
            assert_eq!(proof.verify(&committee(b"round"), entry), Ok(()));
            assert_eq!(proof.verify_path(b"another entry"), Err(ChainError::NotIncluded));
            for other in (0..40).filter(|other| *other != index) {
                proof.index = other;
                assert_eq!(proof.verify_path(entry), Err(ChainError::NotIncluded));
            }
            proof.index = index;
            proof.path.push(Digest::default());
            assert_eq!(proof.verify_path(entry), Err(ChainError::NotIncluded));
        }
    }
}

#[test]
fn a_certificate_needs_a_quorum_of_distinct_known_nodes() {
    let block = block_of(1);
    let check =
        |nodes| certify(block.header(), nodes).verify(&committee(b"round"), &block.digest());
    assert_eq!(check(&[0, 1, 2]), Ok(()));
    assert_eq!(check(&[0, 1]), Err(ChainError::NoQuorum { signers: 2, quorum: 3 }));
    assert_eq!(check(&[0, 1, 1]), Err(ChainError::SignerOrder));
    assert_eq!(check(&[0, 1, 4]), Err(ChainError::UnknownSigner(NodeId(4))));
}

#[test]
fn a_certificate_holds_for_one_block_view_and_round() {
    let block = block_of(1);
    let mut certificate = certify(block.header(), &[0, 1, 2]);
    let forged = Err(ChainError::BadSignature(NodeId(0)));
    assert_eq!(certificate.verify(&committee(b"other"), &block.digest()), forged);
    assert_eq!(certificate.verify(&committee(b"round"), &block_of(2).digest()), forged);
    certificate.view += 1;
    assert_eq!(certificate.verify(&committee(b"round"), &block.digest()), forged);
}

#[test]
fn a_descendants_certificate_makes_only_its_own_ancestors_final() {
    let (parent, stranger) = (block_of(1), block_of(2));
    let child = *Block::new(2, parent.digest(), 0, vec![]).header();
    let finality = Finality {
        anchor: None,
        descendants: vec![child],
        certificate: certify(&child, &[1, 2, 3]),
    };
    let check = |block: &Block| finality.verify(&committee(b"round"), block.header());
    assert_eq!(check(&parent), Ok(()));
    assert_eq!(check(&stranger), Err(ChainError::BrokenChain(2)));
}

#[test]
fn a_block_may_have_65_536_entries_and_4_mib() {
    let block = Block::new(1, Digest::default(), 0, vec![vec![0; 60].into(); 65_536]);
    assert_eq!(block.encoded_len(), Header::LEN + 4_194_304);
    assert_eq!(Block::from_bytes(&borsh::to_vec(&block).unwrap().into()), Ok(block));
}

#[test]
fn oversized_blocks_do_not_decode() {
    let longest = Bytes::from(vec![0; MAX_ENTRY_BYTES]);
    let too_long = Bytes::from(vec![0; MAX_ENTRY_BYTES + 1]);
    for entries in [vec![too_long], vec![longest; 16], vec![Bytes::new(); MAX_BLOCK_ENTRIES + 1]] {
        let block = Block::new(1, Digest::default(), 0, entries);
        assert_eq!(block.check_size(), Err(ChainError::TooLarge));
        let bytes = borsh::to_vec(&block).unwrap().into();
        assert_eq!(Block::from_bytes(&bytes), Err(ChainError::TooLarge));
    }
}

proptest! {
    #[test]
    fn blocks_round_trip(entries: Vec<Vec<u8>>, height: u64, view: u64, time_ms: u64) {
        let entries = entries.into_iter().map(Bytes::from).collect();
        let block = Block::new(height, Digest::of(b"parent"), time_ms, entries).in_view(view);
        let bytes = Bytes::from(borsh::to_vec(&block).unwrap());
        prop_assert_eq!(bytes.len(), block.encoded_len());
        prop_assert_eq!(block.digest(), Digest::tagged("parmix v3 header", &[&bytes[..Header::LEN]]));
        prop_assert_eq!(&borsh::from_slice::<Block>(&bytes).unwrap(), &block);
        prop_assert_eq!(Block::from_bytes(&bytes), Ok(block));
    }

    #[test]
    fn a_changed_block_is_refused_or_has_another_name(at: prop::sample::Index, flip in 1..=255u8) {
        let block = block_of(7);
        let mut bytes = borsh::to_vec(&block).unwrap();
        *at.get_mut(&mut bytes) ^= flip;
        prop_assert_ne!(Block::from_bytes(&bytes.into()).map(|b| b.digest()), Ok(block.digest()));
    }

    #[test]
    fn a_changed_inclusion_proves_nothing(at: prop::sample::Index, flip in 1..=255u8) {
        let block = block_of(7);
        let mut bytes = borsh::to_vec(&inclusion(&block, 2)).unwrap();
        *at.get_mut(&mut bytes) ^= flip;
        if let Ok(changed) = borsh::from_slice::<Inclusion>(&bytes) {
            prop_assert!(changed.verify(&committee(b"round"), &block.entries()[2]).is_err());
        }
    }
}

/// `UPDATE_VECTORS=1 cargo test vectors` writes the file anew.
#[test]
fn vectors_of_the_board_are_unchanged() {
    let (committee, block) = (committee(b"round"), block_of(5));
    let encoded = |block: &Block| borsh::to_vec(block).unwrap();
    let with_extra_byte = [encoded(&block), vec![0]].concat();
    let with_other_entry = [encoded(&block).split_last().unwrap().1, &[9]].concat();
    let blocks = [encoded(&block), encoded(&block_of(0)), with_extra_byte, with_other_entry];
    let blocks = blocks.map(|bytes| {
        let name = Block::from_bytes(&bytes.clone().into()).ok().map(|block| block.digest());
        json!({ "block": hex::encode(bytes), "valid": name.is_some(), "name": name })
    });

    let child = |height, parent| *Block::new(height, parent, 0, vec![]).in_view(20_000).header();
    let through = |child: Header| Finality {
        anchor: None,
        descendants: vec![child],
        certificate: certify(&child, &[0, 1, 2, 3]),
    };
    let signed_by = |nodes| certify(block.header(), nodes);
    let case = |about: &str, index: u32, change: &dyn Fn(&mut Inclusion)| {
        let (mut proof, entry) = (inclusion(&block, index), &block.entries()[index as usize]);
        change(&mut proof);
        json!({
            "about": about,
            "entry": hex::encode(entry),
            "inclusion": hex::encode(borsh::to_vec(&proof).unwrap()),
            "valid": proof.verify(&committee, entry).is_ok(),
        })
    };
    let inclusions = [
        case("an entry with a full path", 2, &|_| ()),
        case("an entry that moves up without a sibling", 4, &|_| ()),
        case("final by a descendant", 1, &|p| p.finality = through(child(2, block.digest()))),
        case("a descendant of another block", 1, &|p| {
            p.finality = through(child(2, p.header.root))
        }),
        case("a descendant that skips a height", 1, &|p| {
            p.finality = through(child(3, block.digest()))
        }),
        case("another index", 2, &|p| p.index = 3),
        case("an index beyond the count", 3, &|p| p.index = 11),
        case("a path that is too long", 2, &|p| p.path.push(Digest::default())),
        case("one signer too few", 2, &|p| p.finality.certificate = signed_by(&[0, 1])),
        case("a signer twice", 2, &|p| p.finality.certificate = signed_by(&[0, 1, 1])),
        case("an unknown signer", 2, &|p| p.finality.certificate = signed_by(&[0, 1, 4])),
        case("signers out of order", 2, &|p| p.finality.certificate.votes.reverse()),
        case("another view", 2, &|p| p.finality.certificate.parent_view -= 1),
        case("a quorum and one false signature", 2, &|p| {
            p.finality.certificate = signed_by(&[0, 1, 2, 3]);
            p.finality.certificate.votes[3].1 = p.finality.certificate.votes[2].1;
        }),
    ];

    let vectors = json!({
        "round": committee.round(),
        "keys": committee.keys(),
        "genesis": committee.genesis(),
        "blocks": blocks,
        "message": hex::encode(signed_by(&[]).message(&committee, &block.digest())),
        "inclusions": inclusions,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/board.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(stored == vectors, "the format behind {path} has changed");
}

#[test]
fn a_fork_is_two_final_blocks_that_no_chain_can_hold() {
    let proved = |block: &Block, nodes: &[u16]| FinalHeader {
        header: *block.header(),
        finality: Finality {
            anchor: None,
            descendants: vec![],
            certificate: certify(block.header(), nodes),
        },
    };
    let check = |first: FinalHeader, second: FinalHeader| {
        Fork::parse(&committee(b"round"), &Fork { first, second }.to_bytes()).map(drop)
    };
    let child = |of: &Block| Block::new(of.header().height + 1, of.digest(), 0, vec![]);
    let (ours, theirs) = (block_of(1), block_of(2));
    let against_ours = |block: &Block| check(proved(&ours, &[0, 1, 2]), proved(block, &[1, 2, 3]));
    assert_eq!(against_ours(&theirs), Ok(()));
    assert_eq!(against_ours(&child(&theirs)), Ok(()));
    for on_our_chain in [&ours, &child(&ours), &child(&child(&ours))] {
        assert_eq!(against_ours(on_our_chain), Err(ChainError::NoConflict));
    }
    let too_few = Err(ChainError::NoQuorum { signers: 2, quorum: 3 });
    assert_eq!(check(proved(&ours, &[0, 1, 2]), proved(&theirs, &[2, 3])), too_few);
    assert_eq!(check(proved(&ours, &[0, 1]), proved(&theirs, &[1, 2, 3])), too_few);
}
