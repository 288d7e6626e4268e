//! What the kernel knows of a TCP socket.

use std::{
    io, mem,
    os::fd::{AsFd, AsRawFd},
};

#[expect(unsafe_code, reason = "rustix, socket2 and nix do not read this option")]
pub(super) fn tcp_info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as _);
    // SAFETY: the struct holds only integers, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = mem::zeroed();
        let to = (&raw mut info).cast();
        match libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, to, &raw mut len) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
