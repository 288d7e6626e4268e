//! A library for `LD_PRELOAD`, which makes each sync longer by the milliseconds in the file that `PARMIX_SYNC_DELAY_FILE`
//! names. `build.rs` compiles it, and the lab carries it within itself.

use std::{
    env,
    ffi::{CStr, c_char, c_int, c_void},
    fs, thread,
    time::Duration,
};

const RTLD_NEXT: isize = -1;
/// `RWF_DSYNC | RWF_SYNC`.
const SYNCED_WRITE: c_int = 2 | 4;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
}

/// The C library's own function of that name. `F` must be its type.
unsafe fn real<F>(name: &CStr) -> F {
    unsafe { std::mem::transmute_copy(&dlsym(RTLD_NEXT, name.as_ptr())) }
}

/// It comes before the real call, so that `errno` is that call's.
fn wait() {
    let text = env::var_os("PARMIX_SYNC_DELAY_FILE").and_then(|file| fs::read_to_string(file).ok());
    thread::sleep(Duration::from_millis(text.and_then(|ms| ms.parse().ok()).unwrap_or(0)));
}

fn sync(file: c_int, name: &CStr) -> c_int {
    let real: extern "C" fn(c_int) -> c_int = unsafe { real(name) };
    wait();
    real(file)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(file, c"fsync")
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(file, c"fdatasync")
}

/// The vote journal writes and syncs in this one call.
#[unsafe(no_mangle)]
extern "C" fn pwritev2(file: c_int, parts: *const c_void, count: c_int, at: i64, flags: c_int) -> isize {
    let real: extern "C" fn(c_int, *const c_void, c_int, i64, c_int) -> isize =
        unsafe { real(c"pwritev2") };
    if flags & SYNCED_WRITE != 0 {
        wait();
    }
    real(file, parts, count, at, flags)
}
