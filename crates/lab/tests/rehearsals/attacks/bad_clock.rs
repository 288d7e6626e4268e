//! A library for `LD_PRELOAD`, which makes the time of day half an hour fast while the file `fast` is in the working
//! folder. The monotonic clock runs on, as it does when NTP steps the time. `clocks.rs` compiles it.
//! `FAST_FILE` names another file, for a node with a clock of its own.

use std::ffi::{c_char, c_int, c_long, c_void};

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: isize = -1;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    fn access(path: *const c_char, mode: c_int) -> c_int;
    fn getenv(name: *const c_char) -> *const c_char;
    fn __errno_location() -> *mut c_int;
}

/// The seconds come first in a `timespec`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, seconds: *mut c_long) -> c_int {
    type Real = unsafe extern "C" fn(c_int, *mut c_long) -> c_int;
    static REAL: std::sync::OnceLock<Real> = std::sync::OnceLock::new();
    unsafe {
        let real =
            REAL.get_or_init(|| std::mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())));
        let (result, errno) = (real(clock, seconds), *__errno_location());
        let file = getenv(c"FAST_FILE".as_ptr());
        let file = if file.is_null() { c"fast".as_ptr() } else { file };
        if clock == CLOCK_REALTIME && access(file, 0) == 0 {
            *seconds += 1800;
        }
        *__errno_location() = errno;
        result
    }
}
