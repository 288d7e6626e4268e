//! The allocator is the process's own, so its test has a process to itself.

use parmix_budget::{
    allocator::Recycling,
    memory::{Budget, release_unused},
};

#[global_allocator]
static ALLOCATOR: Recycling = Recycling;

const MIB: usize = 1 << 20;

fn status(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    value.and_then(|kib| kib.trim().parse::<usize>().ok()).expect("Linux has it") / 1024
}

fn filled(len: usize, byte: u8) -> Vec<u8> {
    std::hint::black_box(vec![byte; len])
}

#[test]
fn large_blocks_are_used_again_and_add_nothing_to_the_peak() {
    Budget::new(Some(4096)).apply();
    let (resident_mib, before) = (|| status("RssAnon:"), status("RssAnon:"));

    let sevens = filled(100 * MIB, 7);
    let address = sevens.as_ptr().addr();
    drop(sevens);
    assert!(resident_mib() >= before + 99, "it is kept");
    let zeros = filled(100 * MIB - 5000, 0);
    assert_eq!(zeros.as_ptr().addr(), address);
    assert!(zeros.iter().all(|byte| *byte == 0));
    drop(zeros);

    for mib in [90, 70, 50, 30, 20, 60] {
        let _block = filled(mib * MIB, 1);
        assert!(resident_mib() <= before + 110, "the old blocks make way for {mib} MiB");
    }
    release_unused();
    assert!(resident_mib() <= before + 10);

    std::thread::scope(|scope| (1..=4).for_each(|byte| _ = scope.spawn(move || churn(byte))));
}

/// Blocks grow and shrink across the limit for keeping, and none is lent twice.
fn churn(byte: u8) {
    for round in 0..200 {
        let mut block = filled(MIB / 2 + round % 5 * MIB / 2, byte);
        block.resize(block.len() + round % 3 * MIB, byte);
        block.truncate(block.len() / (1 + round % 4));
        block.shrink_to_fit();
        assert!(block.iter().all(|it| *it == byte));
    }
}
