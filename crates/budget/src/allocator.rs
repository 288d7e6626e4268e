//! An allocator that keeps large blocks when they are freed, for the next job.
//!
//! Every job of the mix takes a few buffers of a batch's size. The system's allocator gives those back to the kernel,
//! which must then find, zero and map each page again: a tenth of a server's CPU on a virtual machine.
//!
//! Blocks are kept only within the most that was ever in use at once, so they add nothing to a node's peak.

use std::{
    alloc::{GlobalAlloc, Layout},
    sync::{Mutex, MutexGuard, PoisonError},
};

use crate::thread_cache::Cached;

/// Shorter blocks are left to the system's heaps.
pub(crate) const MIN_KEPT_BYTES: usize = 1 << 20;
/// Sizes are rounded up to this many significant bits, so that batches of about one size share their blocks.
const SIZE_BITS: u32 = 5;
const MAX_KEPT_BLOCKS: usize = 128;

/// The system's allocator, with a store of large free blocks. It keeps none until a [`Budget`](crate::memory::Budget) is applied.
pub struct Recycling;

static STORE: Store = Store::new();

/// Sets how much may be kept.
pub(crate) fn keep_up_to(bytes: usize) {
    STORE.lock().max_kept_bytes = bytes;
}

/// Frees what is kept.
pub(crate) fn release() {
    STORE.release();
}

#[expect(unsafe_code, reason = "an allocator cannot be written without")]
// SAFETY: each block comes from `Cached` with the layout that `rounded` gives, which is as aligned and no shorter than
// the caller's. It goes back with that same layout, or to one later caller whose layout rounds to it.
unsafe impl GlobalAlloc for Recycling {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding leaves the size above zero.
        STORE.take(rounded(layout)).unwrap_or_else(|| unsafe { Cached.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: a kept block is no shorter than `layout`, and now belongs to this caller alone.
        let zeroed = STORE
            .take(rounded(layout))
            .inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        // SAFETY: as in `alloc`.
        zeroed.unwrap_or_else(|| unsafe { Cached.alloc_zeroed(rounded(layout)) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that it got for `layout`.
        unsafe { STORE.put(block, rounded(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let Ok(new) = Layout::from_size_align(new_size, layout.align()) else {
            return std::ptr::null_mut();
        };
        let (old, new) = (rounded(layout), rounded(new));
        // SAFETY: `Cached` made the block with `old`, and `new` is a valid layout of the same alignment.
        let moved = unsafe { Cached.realloc(block, old, new.size()) };
        if !moved.is_null() && is_large(old) | is_large(new) {
            let counted = |layout| if is_large(layout) { Layout::size(&layout) } else { 0 };
            STORE.count(counted(new), counted(old));
        }
        moved
    }
}

fn is_large(layout: Layout) -> bool {
    layout.size() >= MIN_KEPT_BYTES
}

fn rounded(layout: Layout) -> Layout {
    if !is_large(layout) {
        return layout;
    }
    let size = layout.size().next_multiple_of(1 << (layout.size().ilog2() + 1 - SIZE_BITS));
    Layout::from_size_align(size, layout.align()).unwrap_or(layout)
}

/// Nothing may allocate while its lock is held.
struct Store(Mutex<Blocks>);

struct Blocks {
    /// The address and the layout of each, oldest first.
    kept: [Option<(usize, Layout)>; MAX_KEPT_BLOCKS],
    kept_bytes: usize,
    max_kept_bytes: usize,
    used_bytes: usize,
    peak_used_bytes: usize,
}

#[expect(unsafe_code, reason = "it holds free blocks")]
impl Store {
    const fn new() -> Self {
        Self(Mutex::new(Blocks {
            kept: [None; MAX_KEPT_BLOCKS],
            kept_bytes: 0,
            max_kept_bytes: 0,
            used_bytes: 0,
            peak_used_bytes: 0,
        }))
    }

    fn lock(&self) -> MutexGuard<'_, Blocks> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The newest block of this very layout. With `None`, the caller gets one from the system.
    #[inline]
    fn take(&self, layout: Layout) -> Option<*mut u8> {
        if !is_large(layout) {
            return None;
        }
        let found = {
            let mut blocks = self.lock();
            let place = blocks.kept.iter().rposition(|it| it.is_some_and(|it| it.1 == layout));
            place.and_then(|place| blocks.remove(place))
        };
        self.count(layout.size(), 0);
        found.map(|(block, _)| block)
    }

    /// # Safety
    /// `Cached` must have made `block` with `layout`, and nobody may use it again.
    #[inline]
    unsafe fn put(&self, block: *mut u8, layout: Layout) {
        let is_kept = is_large(layout) && self.lock().keep(block, layout);
        if is_kept {
            self.free_surplus();
        } else {
            // SAFETY: the caller's promise.
            unsafe { Cached.dealloc(block, layout) }
        }
    }

    fn count(&self, more_bytes: usize, fewer_bytes: usize) {
        let mut blocks = self.lock();
        blocks.used_bytes = (blocks.used_bytes + more_bytes).saturating_sub(fewer_bytes);
        blocks.peak_used_bytes = blocks.peak_used_bytes.max(blocks.used_bytes);
        drop(blocks);
        self.free_surplus();
    }

    fn release(&self) {
        let mut blocks = self.lock();
        blocks.peak_used_bytes = blocks.used_bytes;
        drop(blocks);
        self.free_surplus();
    }

    /// Unmapping is slow, so it is done outside the lock.
    fn free_surplus(&self) {
        for (block, layout) in std::iter::from_fn(|| self.lock().surplus()) {
            // SAFETY: `put` got it with this layout, and it is no longer listed.
            unsafe { Cached.dealloc(block, layout) }
        }
    }
}

impl Blocks {
    /// Counts a block as free, and lists it if there is room.
    fn keep(&mut self, block: *mut u8, layout: Layout) -> bool {
        self.used_bytes = self.used_bytes.saturating_sub(layout.size());
        // One vast block must not push all others out.
        let place = self.kept.iter_mut().find(|place| place.is_none());
        let Some(place) = place.filter(|_| layout.size() <= self.max_kept_bytes / 2) else {
            return false;
        };
        *place = Some((block.expose_provenance(), layout));
        self.kept_bytes += layout.size();
        true
    }

    /// Takes out the oldest block, if too much is kept.
    fn surplus(&mut self) -> Option<(*mut u8, Layout)> {
        let room = self.max_kept_bytes.min(self.peak_used_bytes - self.used_bytes);
        let is_full = self.kept.last().is_some_and(Option::is_some);
        if self.kept_bytes > room || is_full { self.remove(0) } else { None }
    }

    fn remove(&mut self, place: usize) -> Option<(*mut u8, Layout)> {
        let later = self.kept.get_mut(place..)?;
        let (address, layout) = later.first_mut()?.take()?;
        later.rotate_left(1);
        self.kept_bytes -= layout.size();
        Some((std::ptr::with_exposed_provenance_mut(address), layout))
    }
}
