"""The files of a record (4.1)."""

import mmap
import os
import re

from .errors import Flaw, require
from .hashing import digest

FILES = {"manifest.json", "roll.bin", "board.log", "result.json"}
INDEX = re.compile(r"(tip|signatures)\.json|board\.[0-9]+|[0-9a-f]{64}")
LITTER = {".ds_store", "thumbs.db", "desktop.ini", ".directory"}


def _is_litter(path: str) -> bool:
    """Whether a file manager makes such a file by itself, in a folder that someone has looked at."""
    name = os.path.basename(path).lower()
    return name in LITTER or name.startswith("._")


class Folder:
    def __init__(self, path):
        self.path = path
        self.names = set(os.listdir(path))
        inner = [name for name in self.names if os.path.exists(path / name / "board.log")]
        if inner and "board.log" not in self.names:
            raise FileNotFoundError(f"it is no record, but its folder {min(inner)!a} is; name that")

    def _file(self, name):
        # Reading a pipe or a device in a hostile record might never end.
        if not (self.path / name).is_file():
            raise Flaw("files", f"{name} is missing")
        return self.path / name

    def read(self, name: str, most: int) -> bytes:
        """Refuses a file of more than `most` bytes, without reading it."""
        path = self._file(name)
        require(path.stat().st_size <= most, "it is too long")
        return path.read_bytes()

    def map(self, name: str) -> mmap.mmap | bytes:
        """A file whose length has no limit. Only the parts that are used are read."""
        path = self._file(name)
        if path.stat().st_size == 0:
            return b""
        with path.open("rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def blob(self, blob):
        """Checks the bytes on every read, so that what is used is what was named."""
        name = f"blobs/{blob.digest.hex()}"
        if self._file(name).stat().st_size != blob.length:
            raise Flaw("files", f"{name} does not have the length that its offer gives")
        data = self.read(name, blob.length)
        if digest(data) != blob.digest:
            raise Flaw("files", f"{name} does not have the digest that is its name")
        return data

    def check_holds_exactly(self, blobs, papers):
        found, wanted = set(self.names), FILES | papers | {f"blobs/{blob.digest.hex()}" for blob in blobs}
        if (self.path / "blobs").is_dir():
            found = found - {"blobs"} | {f"blobs/{name}" for name in os.listdir(self.path / "blobs")}
        if (self.path / "index").is_dir():
            strays = (name for name in os.listdir(self.path / "index") if not INDEX.fullmatch(name))
            found = found - {"index"} | {f"index/{name}" for name in strays}
        if extra := {name for name in found - wanted if not _is_litter(name)}:
            raise Flaw("files", f"{min(extra)!a} does not belong in the record")
        for name in sorted(wanted):
            self._file(name)
