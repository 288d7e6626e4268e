"""Damages each file of one node in each way, and holds what the node then does against docs/operator.md."""

import re
from collections.abc import Callable
from pathlib import Path

from rig import promise, until, within
from rig.operator import AT_ONCE, Bodies

NODE = "n0"
# Root then obeys the modes of its own files.
OBEYING = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
PATIENCE_S = 25
REGISTER, ROUND = "registers/*/", "rounds/*/"
# The guide's remedies, for damage that the node does not mend by itself.
RESTORED_IN_PLACE = {"node.toml", "federation.json", "public.json", "secrets/signing.key", ROUND + "secrets/round.secret"}
DELETED = {REGISTER + "register.json", ROUND + "manifest.json"}
RESTORED_ANEW = {ROUND + "journal/" + name for name in ("extensions", "shuffles/*")}
# The node mends these, or does without them.
MENDED = {
    *"backups/*.backup backups/identity.backup format joined/* peers-keys.json secrets/box-keys/*".split(),
    *(REGISTER + name for name in "acts/* approved begun known lost-journal proposal.json roll.bin roll.sums".split()),
    *(REGISTER + "data/" + name for name in "board/blocks board/probe board/synced chains/* chains/checkpoint chains/sections".split()),
    *(REGISTER + "journal/board/" + name for name in ".hold mark probe votes/log".split()),
    *(ROUND + name for name in "approved begun key-retired proposal.json retired sealed".split()),
    *(ROUND + "data/" + name for name in "blobs/* signatures.json verdict.json".split()),
    *(ROUND + "data/inputs/" + name for name in "ballots keys notes places".split()),
}
KINDS = RESTORED_IN_PLACE | DELETED | RESTORED_ANEW | MENDED
# What the true reason says, if it need not name the file.
REASONS = {"signing.key": "signing.key|holds no keys", "round.secret": "round.secret|lacks the round's secret", "log": "votes/log"}
# No damage to one file may cost a byte of these.
PRECIOUS = re.compile(r"roll\.bin|board/blocks$|/blobs/|signing\.key|round\.secret|manifest\.json|register\.json|proposal\.json")
# What is set aside, or is being written.
PASSING = re.compile(r"damaged|draft|\.unfinished")


def used(data: bytes) -> int:
    return len(data.rstrip(b"\0"))


def flip(file: Path) -> None:
    data = bytearray(file.read_bytes())
    data[used(data) // 2] ^= 1
    file.write_bytes(data)


def zero_end(file: Path) -> None:
    data = file.read_bytes()
    file.write_bytes(data[: used(data) // 2].ljust(len(data), b"\0"))


def cut(file: Path) -> None:
    data = file.read_bytes()
    file.write_bytes(data[: used(data) // 2])


def lock(file: Path) -> None:
    file.chmod(0)


DAMAGES: dict[str, Callable[[Path], None]] = {"flip": flip, "zero": zero_end, "cut": cut, "remove": Path.unlink, "lock": lock}


class Swept(Bodies):
    def begin(self, has_ended: bool) -> None:
        """Holds a vote as far as three ballots, or to the end."""
        self.home, self.has_ended = self.dir / NODE, has_ended
        self.round, self.links = self.open_round("vote", more=AT_ONCE, cutoff="in 5h")
        self.cast("vote", [self.links[id] for id in "123"])
        if has_ended:
            self.close("vote", 6 * 3600)
            self.await_retirement(self.round)
            for name in self.names:
                until("each verdict", (self.dir / name / "rounds" / self.round / "data/verdict.json").exists)
        until("the node to serve", self.serves)

    def serves(self) -> bool:
        """Whether the node is ready, and gives what its peers give."""
        if not self.has_ended:
            status = self.status(NODE, "vote")
            return bool(self.get(NODE, "/readyz") and status.get("inputs") == 3 and status["ready"])
        result, record = (self.path("vote") + path for path in ("/v1/result", "/v1/record.tar"))
        is_same = self.get(NODE, result) == (self.get("n1", result) or "none")
        return bool(is_same and self.get(NODE, record) and self.get(NODE, "/readyz"))

    def files(self) -> dict[str, Path]:
        """One file of each kind."""
        files = sorted(file for file in self.home.rglob("*") if file.is_file() and not PASSING.search(str(file)))
        return {re.sub(r"(\d+-)?[0-9a-f]{32,}|batch-.*", "*", str(file.relative_to(self.home))): file for file in files}

    def complaint(self, logged: int) -> str | None:
        """Why the node has not started, or says that it is not ready."""
        if self.running[NODE].poll() is not None:
            return self.log(NODE)[logged:]
        code, body = self.ask(NODE, "/readyz")
        return body.decode() if code == 503 else None

    def restart(self) -> None:
        self.stop(NODE)
        self.launch(NODE, OBEYING)

    def try_damage(self, kind: str, how: str) -> str | None:
        """Returns what went wrong, if anything."""
        self.stop(NODE)
        file, logged = self.files().get(kind), len(self.log(NODE))
        if not file or (how in ("flip", "zero", "cut") and not used(file.read_bytes())):
            return self.launch(NODE, OBEYING)
        sound, mode = file.read_bytes(), file.stat().st_mode
        others = {it: it.read_bytes() for it in self.home.rglob("*") if it.is_file() and it != file and PRECIOUS.search(str(it))}
        reason = REASONS.get(file.name, re.escape(file.name))
        DAMAGES[how](file)
        damaged = file.read_bytes() if file.exists() else None
        self.launch(NODE, OBEYING)
        within(PATIENCE_S, lambda: self.serves() or re.search(reason, self.complaint(logged) or ""), 0.1)
        complaint, fault = self.complaint(logged), None
        lost = [str(it) for it, data in others.items() if not (it.exists() and it.read_bytes().startswith(data))]
        if not self.serves():
            if not complaint:
                fault = "the node says that it is ready, and does not serve"
            elif not re.search(reason, complaint):
                fault = f"the reason does not name the file: {complaint}"
            if not self.mend(kind, how, file, mode):
                fault = f"the guide's remedy does not work: {self.complaint(logged)}"
        is_left = (file.read_bytes() if file.exists() else None) == damaged and how != "lock"
        print(kind, how, (complaint or "")[-200:].strip(), fault or "", flush=True)
        # Each damage is tried alone.
        if (is_left and file.parent.exists()) or fault:
            file.write_bytes(sound)
        if file.exists():
            file.chmod(mode)
        if fault:
            self.restart()
            until("the node to serve again", self.serves, 60)
        return fault or (f"it deleted sound bytes of {lost}" if lost else None)

    def mend(self, kind: str, how: str, file: Path, mode: int) -> bool:
        backup = "identity" if self.has_ended else self.round
        self.stop(NODE)
        if how == "lock":
            file.chmod(mode)
        elif kind in RESTORED_IN_PLACE:
            self.restore(NODE, backup)
        elif kind in RESTORED_ANEW:
            self.wipe([NODE], backup)
        elif kind in DELETED:
            file.unlink()
        self.launch(NODE, OBEYING)
        return bool(within(PATIENCE_S, self.serves, 0.1))

    def sweep(self, *hows: str, only: str = "") -> None:
        """Tries these damages on each kind of file that has `only` in its path."""
        # A restore leaves the journals empty, so those come last.
        kinds = sorted(self.files(), key=lambda kind: kind in RESTORED_ANEW)
        promise(set(kinds) <= KINDS, f"the sweep does not know what must become of {set(kinds) - KINDS}")
        kinds = [kind for kind in kinds if only in kind]
        faults = [f"{kind}, {how}: {fault}" for kind in kinds for how in hows if (fault := self.try_damage(kind, how))]
        promise(not faults, "\n".join(faults))
