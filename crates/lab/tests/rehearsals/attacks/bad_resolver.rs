//! A library for `LD_PRELOAD`, which makes the look-ups of some names slow. `names.rs` compiles it.
//!
//! `ADDRESS.slow.test` takes four seconds, and gives that address. `dark.test` never answers, and adds a byte to
//! the file `dark` each time that it is asked for.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    fs::File,
    io::Write,
    thread,
    time::Duration,
};

const RTLD_NEXT: isize = -1;

type LookUp = extern "C" fn(*const c_char, *const c_char, *const c_void, *mut c_void) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> LookUp;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    host: *const c_char,
    service: *const c_char,
    hints: *const c_void,
    found: *mut c_void,
) -> c_int {
    let real = unsafe { dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr()) };
    let name = unsafe { CStr::from_ptr(host) }.to_string_lossy();
    if name == "dark.test" {
        File::options().create(true).append(true).open("dark").unwrap().write_all(b".").unwrap();
        thread::sleep(Duration::from_secs(3600));
    }
    let Some(address) = name.strip_suffix(".slow.test") else {
        return real(host, service, hints, found);
    };
    thread::sleep(Duration::from_secs(4));
    real(CString::new(address).unwrap().as_ptr(), service, hints, found)
}
