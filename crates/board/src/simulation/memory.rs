//! What a node holds in memory as the blocks go by. The store has a test of its own, for six hours' blocks.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use rayon::prelude::*;

use super::world::simulate;

thread_local! {
    /// What this thread has freed, less what it has allocated. A simulation runs on one thread.
    static FREED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: all allocation is left to `System`.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        FREED_BYTES.set(FREED_BYTES.get() - layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get() + layout.size() as isize);
        unsafe { System.dealloc(at, layout) }
    }

    unsafe fn realloc(&self, at: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        FREED_BYTES.set(FREED_BYTES.get() + layout.size() as isize - size as isize);
        unsafe { System.realloc(at, layout, size) }
    }
}

/// What the end of a node frees after so many blocks, apart from its store, its disks and its app.
fn bytes_held_after(blocks: usize) -> isize {
    simulate(0, 4, async |world| {
        world
            .machines
            .iter_mut()
            .for_each(|it| it.config.timeouts.block_gap = Duration::from_millis(1));
        world.start_all();
        world.running().for_each(|it| it.app.imagines_work.store(true, SeqCst));
        while world.referee.board.len() < blocks {
            world.offer(1);
            world.pass(Duration::from_millis(10)).await;
        }
        world.running().for_each(|it| it.app.imagines_work.store(false, SeqCst));
        world.pass(Duration::from_secs(5)).await;
        let _kept = Vec::from_iter(
            world.running().map(|it| (it.app.clone(), it.node.blocks.store.clone())),
        );
        let before = FREED_BYTES.get();
        world.machines.iter_mut().for_each(|machine| machine.end_process());
        world.pass(Duration::from_secs(1)).await;
        (FREED_BYTES.get() - before) / 4
    })
}

/// Six hours make 216,000 blocks, which at this limit would add under 2 MB.
#[test]
fn a_node_grows_by_under_eight_bytes_for_each_block() {
    let held: Vec<_> = [500, 3000].into_par_iter().map(bytes_held_after).collect();
    println!("bytes held: {held:?}");
    assert!(held[0] > 100_000, "the nodes have not ended: {held:?}");
    assert!(held[1] - held[0] < 8 * 2500, "{held:?}");
}
