# Bug 217: a taken board port panicked, and a host name meant IPv4 only

2027-01-08. In force. Fixed.

The board's port made its runtime first and bound its socket second. When the bind failed, the runtime was dropped inside the host's own, which tokio forbids. So the clear error that existed was never seen. It now binds first.

`init` wrote `0.0.0.0` for a host name, so a name with an AAAA record led members to a closed port. It now writes `[::]`. All three ports and `preflight` open their sockets through one function, `board/port/listen.rs`, for which `[::]`
takes both families whatever `bindv6only` says, and falls back to IPv4 where the kernel has no IPv6. That is decided at each start and not by `init`, since a folder may be restored on another machine.

An existing `node.toml` is left as it is: `0.0.0.0` may be its operator's choice.
