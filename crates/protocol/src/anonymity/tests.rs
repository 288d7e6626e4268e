use std::collections::BTreeMap;

use super::*;

fn permutations(n: usize) -> Vec<Vec<usize>> {
    (0..n).fold(vec![vec![]], |shorter, item| {
        let insert = |order: &Vec<usize>, at| [&order[..at], &[item], &order[at..]].concat();
        shorter.iter().flat_map(|order| (0..=item).map(move |at| insert(order, at))).collect()
    })
}

/// Every way in which each batch can be shuffled once.
fn shuffles(batches: &[Vec<usize>]) -> Vec<Vec<Vec<usize>>> {
    batches.iter().fold(vec![vec![]], |earlier, batch| {
        let orders = permutations(batch.len());
        let extend = |earlier: &Vec<Vec<usize>>, order: &Vec<usize>| {
            [&earlier[..], &[order.iter().map(|&row| batch[row]).collect()]].concat()
        };
        earlier.iter().flat_map(|e| orders.iter().map(move |order| extend(e, order))).collect()
    })
}

/// The sender of each output, for every run of the mix. Senders are numbered batch by batch.
fn every_run(layout: Layout) -> Vec<Vec<usize>> {
    let mut senders = 0..;
    let inputs: Vec<Vec<_>> =
        layout.batch_ids().map(|b| senders.by_ref().take(layout.size(b)).collect()).collect();
    let distribute = |mixed: Vec<Vec<usize>>| {
        let mut dealt = vec![vec![]; mixed.len()];
        for (from, rows) in layout.batch_ids().zip(mixed) {
            let mut rows = rows.into_iter();
            for to in layout.batch_ids() {
                dealt[to.index()].extend(rows.by_ref().take(layout.dealt(from, to)));
            }
        }
        dealt
    };
    let runs = shuffles(&inputs).into_iter().flat_map(|mixed| shuffles(&distribute(mixed)));
    runs.map(|outputs| outputs.concat()).collect()
}

fn entropies(counts: impl Iterator<Item = usize> + Clone) -> (f64, f64) {
    let total = counts.clone().sum::<usize>() as f64;
    let shares = counts.filter(|&count| count > 0).map(|count| count as f64 / total);
    (shares.clone().map(|p| -p * p.log2()).sum(), -shares.fold(0.0, f64::max).log2())
}

fn assert_close(found: f64, expected: f64) {
    assert!((found - expected).abs() < 1e-9, "{found} is not {expected}");
}

#[test]
fn figures_match_the_enumeration_of_every_run_of_a_tiny_round() {
    for (inputs, batches, known) in
        [(7, 2, &[][..]), (7, 2, &[0, 1, 4]), (8, 2, &[0, 1, 2]), (8, 3, &[0, 3, 7]), (5, 3, &[4])]
    {
        let layout = Layout::new(inputs, batches);
        let batch_of: Vec<_> = layout.batch_ids().flat_map(|b| vec![b; layout.size(b)]).collect();
        let n = batch_of.len();

        // The attacker sees where its own inputs come out, and nothing else.
        let mut views = BTreeMap::<Vec<usize>, Vec<Vec<usize>>>::new();
        for run in every_run(layout) {
            let view = known.iter().map(|k| run.iter().position(|s| s == k).unwrap()).collect();
            let links = views.entry(view).or_insert_with(|| vec![vec![0; n]; n]);
            run.iter().enumerate().for_each(|(output, &sender)| links[sender][output] += 1);
        }

        for (view, links) in views {
            let pairs = known.iter().zip(&view).map(|(&s, &o)| (batch_of[s], batch_of[o]));
            let figures = exact(layout, pairs).unwrap();
            for output in (0..n).filter(|output| !view.contains(output)) {
                let (entropy, min_entropy) = entropies(links.iter().map(|row| row[output]));
                let batch = &figures.batches[batch_of[output].index()];
                assert_close(batch.entropy_bits, entropy);
                assert_close(batch.min_entropy_bits, min_entropy);
                assert_close(batch.effective_set, entropy.exp2());
            }
            let unknown = (0..n).filter(|sender| !known.contains(sender));
            let by_sender = unknown.map(|sender| entropies(links[sender].iter().copied()).0);
            assert_close(figures.worst_sender_entropy_bits, by_sender.fold(f64::MAX, f64::min));
        }
    }
}

#[test]
fn a_known_set_that_the_mix_cannot_produce_is_refused() {
    let layout = Layout::new(4, 2);
    let (from, to) = (BatchId(0), BatchId(1));
    assert!(exact(layout, [(from, to)]).is_ok());
    assert_eq!(exact(layout, [(from, to); 2]), Err(TooManyKnown { from, to }));
    assert!(exact(layout, [(from, BatchId(2))]).is_err());
}

#[test]
fn each_scenario_draws_exactly_its_share() {
    for (inputs, assumed, expected) in [
        (0, 5, [0, 0, 0, 0, 0]),
        (7, 9, [0, 0, 2, 6, 7]),
        (200_001, 123, [0, 20_000, 80_000, 180_000, 123]),
    ] {
        let report = report(Layout::new(inputs, 3), &[], &Digest::of(b"coin"), assumed);
        assert!(report.iter().map(|scenario| scenario.figures.known_inputs).eq(expected));
        assert!(!serde_json::to_string(&report).unwrap().contains("bits\":null"));
    }
}

#[test]
fn every_known_set_is_drawn_equally_often() {
    let mut drawn = BTreeMap::<_, u32>::new();
    for coin in 0..6000u32 {
        let mut unknown = Unknown::everything(Layout::new(4, 2));
        unknown.draw_known(&Digest::of(&coin.to_le_bytes()), 2);
        *drawn.entry(unknown.cells).or_default() += 1;
    }
    assert_eq!(drawn.len(), 6);
    assert!(drawn.values().all(|count| (880..1120).contains(count)), "{drawn:?}");
}

#[test]
fn a_large_round_loses_almost_nothing_to_parallel_mixing() {
    let report = report(Layout::new(200_000, 9), &[], &Digest::of(b"coin"), 0);
    let Figures { ideal_entropy_bits: ideal, worst_sender_entropy_bits: worst, .. } =
        report[2].figures;
    assert!((16.872..16.873).contains(&ideal));
    assert!(worst < ideal && ideal - worst < 0.001, "{worst} against {ideal}");
}
