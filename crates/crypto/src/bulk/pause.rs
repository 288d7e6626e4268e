//! Lets a program hold up the arithmetic on some threads, in favour of more urgent work on others.

use std::cell::OnceCell;

thread_local! {
    static PAUSE: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() };
}

/// Has this thread call `pause` between chunks of work on a batch, where it holds no lock. `pause` may block.
///
/// Only a thread's first call has an effect.
pub fn pause_between_chunks(pause: impl Fn() + 'static) {
    PAUSE.with(|cell| _ = cell.set(Box::new(pause)));
}

pub(crate) fn here() {
    PAUSE.with(|cell| cell.get().map(|pause| pause()));
}
