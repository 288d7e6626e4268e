//! Short blocks that a thread has freed, which it takes again without asking the system's allocator.
//!
//! A request makes dozens of short-lived blocks. The system's heaps are shared with a node's other threads, and search
//! for each among blocks that have long left the processor's caches. The block that this thread freed last is still in
//! them. See journal/what-a-member-costs-the-port.md.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr::null_mut,
};

/// It covers a connection's buffers.
const MAX_BLOCK_BYTES: usize = 20 << 10;
/// With more than this, all are given back. So sizes that are no longer used do not keep out those that are.
const MAX_CACHED_BYTES: usize = 2 << 20;
/// Sizes go up in steps of this, less the word that glibc puts before each block, so that rounding wastes nothing.
const STEP: usize = 16;
const HEADER_BYTES: usize = 8;
const CLASSES: usize = MAX_BLOCK_BYTES / STEP;

struct Cache {
    /// The latest free block of each class. A free block begins with a pointer to the one before it.
    latest: [Cell<*mut u8>; CLASSES],
    bytes: Cell<usize>,
}

thread_local! {
    // It has no destructor, since registering one would allocate.
    static CACHE: Cell<*mut Cache> = const { Cell::new(null_mut()) };
}

/// From now on this thread keeps what it frees. Call [`stop`] before it ends.
pub fn start() {
    if CACHE.get().is_null() {
        let latest = [const { Cell::new(null_mut()) }; CLASSES];
        CACHE.set(Box::into_raw(Box::new(Cache { latest, bytes: Cell::new(0) })));
    }
}

/// Gives back all that this thread has kept.
#[expect(unsafe_code, reason = "the cache cannot be owned by a thread-local with a destructor")]
pub fn stop() {
    let cache = CACHE.replace(null_mut());
    if !cache.is_null() {
        // SAFETY: `start` made it from a box, and only this thread had the pointer.
        unsafe { Box::from_raw(cache) }.clear();
    }
}

/// The system's allocator, behind the thread's cache if it has one.
pub(crate) struct Cached;

#[expect(unsafe_code, reason = "an allocator cannot be written without")]
// SAFETY: each block comes from `System` with the layout that `rounded` gives, which is as aligned and no shorter than
// the caller's. It goes back with that same layout, or to one later caller whose layout rounds to it.
unsafe impl GlobalAlloc for Cached {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        // SAFETY: rounding leaves the size above zero.
        with_cache(layout, |cache| cache.pop(layout.size()))
            .unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        // SAFETY: a cached block has this layout, and now belongs to this caller alone.
        let zeroed = with_cache(layout, |cache| cache.pop(layout.size()))
            .inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        // SAFETY: as in `alloc`.
        zeroed.unwrap_or_else(|| unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let layout = rounded(layout);
        // SAFETY: the caller gives up a block that `System` made with this layout.
        unsafe {
            if with_cache(layout, |cache| cache.push(block, layout.size())).is_none() {
                System.dealloc(block, layout);
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let Ok(new) = Layout::from_size_align(new_size, layout.align()) else { return null_mut() };
        // SAFETY: `System` made the block with its rounded layout, and the size does not change how an alignment is
        // rounded. A new block overlaps no live one, and both hold the bytes that are copied.
        unsafe {
            if with_cache(rounded(new), |_| Some(())).is_none() {
                return System.realloc(block, rounded(layout), rounded(new).size());
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// The layout that all blocks of its class have. Any thread may free a block, so every thread must round alike.
#[inline]
fn rounded(layout: Layout) -> Layout {
    let size = match layout.size() {
        size @ ..MAX_BLOCK_BYTES => {
            (size.max(STEP) + HEADER_BYTES).next_multiple_of(STEP) - HEADER_BYTES
        }
        size => size,
    };
    // That fails only for a size that no allocator could give.
    Layout::from_size_align(size, layout.align().max(STEP)).unwrap_or(layout)
}

/// Uses this thread's cache, if it has one and `layout`, which is rounded, belongs in it.
#[inline]
#[expect(unsafe_code, reason = "it holds free blocks")]
fn with_cache<T>(layout: Layout, action: impl FnOnce(&Cache) -> Option<T>) -> Option<T> {
    // SAFETY: only `stop` frees the cache, on this thread, and no `action` calls it.
    let cache = unsafe { CACHE.get().as_ref() }?;
    if layout.size() < MAX_BLOCK_BYTES && layout.align() == STEP { action(cache) } else { None }
}

#[expect(unsafe_code, reason = "it holds free blocks")]
impl Cache {
    #[inline]
    fn pop(&self, size: usize) -> Option<*mut u8> {
        let latest = self.latest.get(size / STEP)?;
        let block = Some(latest.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` wrote that pointer, and nobody else has had the block since.
        latest.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.update(|bytes| bytes - size);
        Some(block)
    }

    /// # Safety
    /// `System` must have made `block` with this rounded size, aligned to [`STEP`], and nobody may use it again.
    #[inline]
    unsafe fn push(&self, block: *mut u8, size: usize) -> Option<()> {
        if self.bytes.get() + size > MAX_CACHED_BYTES {
            self.clear();
        }
        let earlier = self.latest.get(size / STEP)?.replace(block);
        // SAFETY: the block is ours, and is aligned for a pointer and longer than one.
        unsafe { block.cast::<*mut u8>().write(earlier) };
        self.bytes.update(|bytes| bytes + size);
        Some(())
    }

    #[cold]
    fn clear(&self) {
        for size in (0..CLASSES).map(|class| class * STEP + STEP - HEADER_BYTES) {
            while let Some(block) = self.pop(size) {
                // SAFETY: every block of this class was made by `System` with this layout, which is valid.
                unsafe { System.dealloc(block, Layout::from_size_align_unchecked(size, STEP)) }
            }
        }
    }
}
