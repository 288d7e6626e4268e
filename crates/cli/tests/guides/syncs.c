// Loaded into a command, this prints each sync, and whether the folder `again` was there by then.
// With FAILING_SYNC=n, the nth sync fails. With KILLING_SYNC=n, the command is killed there.

#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    static _Atomic int count;
    const char *failing = getenv("FAILING_SYNC"), *killing = getenv("KILLING_SYNC");
    if (killing && ++count == atoi(killing)) {
        kill(getpid(), SIGKILL);
    }
    if (failing && ++count == atoi(failing)) {
        errno = EIO;
        return -1;
    }
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) {
        dprintf(1, "synced %s %s again\n", path, access("again", F_OK) ? "without" : "with");
    }
    return syscall(SYS_fsync, file);
}
