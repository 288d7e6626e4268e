//! The allocator is the process's own, so its tests have a process to themselves.

use std::{hint::black_box, sync::mpsc, thread};

use parmix_budget::{allocator::Recycling, thread_cache};

#[global_allocator]
static ALLOCATOR: Recycling = Recycling;

#[test]
fn a_thread_takes_its_freed_blocks_again_and_zeroes_them_if_asked() {
    thread_cache::start();
    let blocks = Vec::from_iter((0..50).map(|_| black_box(vec![7u8; 8192])));
    let mut addresses = Vec::from_iter(blocks.iter().map(|block| block.as_ptr().addr()));
    drop(blocks);
    let blocks = Vec::from_iter((0..50).map(|_| black_box(vec![0u8; 8190])));
    addresses.reverse();
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.as_ptr().addr())), addresses);
    assert!(blocks.iter().flatten().all(|&byte| byte == 0));
    thread_cache::stop();
}

#[test]
fn blocks_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
    #[derive(Clone, Copy)]
    #[repr(align(64))]
    struct Aligned(u8);

    let (send, sent) = mpsc::sync_channel::<(u8, Vec<u8>)>(100);
    thread::spawn(move || {
        for number in 0..20_000usize {
            let len = 1 + number * 7919 % if number % 2 == 0 { 200 } else { 45_000 };
            send.send((number as u8, vec![number as u8; len])).unwrap();
        }
    });
    thread_cache::start();
    let mut held = vec![(0, Vec::new()); 97];
    for (number, (byte, mut block)) in sent.into_iter().enumerate() {
        block.resize(if number % 3 == 0 { block.len() / 3 } else { 2 * block.len() }, byte);
        block.shrink_to_fit();
        let aligned = black_box(vec![Aligned(byte); 1 + number % 5]);
        assert!(aligned.as_ptr().is_aligned() && aligned.iter().all(|it| it.0 == byte));
        let (byte, block) = std::mem::replace(&mut held[number % 97], (byte, block));
        assert!(block.iter().all(|&it| it == byte));
    }
    thread_cache::stop();
}
