"""A disk that a case can fill."""

import os
import shutil
import subprocess


class Disk:
    """Puts a folder, with what it holds, on a small file system of its own. The case runs in its own mount namespace."""

    def __init__(self, *folders):
        self.root = folders[0].parent / f".disk-{folders[0].name}"
        self.root.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", self.root], check=True)
        for folder in folders:
            folder.mkdir(exist_ok=True)
            shutil.copytree(folder, self.root / folder.name)
            subprocess.run(["mount", "--bind", self.root / folder.name, folder], check=True)

    def fill(self, but_pages=0):
        self.free()
        room = os.statvfs(self.root)
        (self.root / "filler").write_bytes(bytes(max(0, room.f_bavail - but_pages) * room.f_frsize))

    def free(self):
        (self.root / "filler").unlink(missing_ok=True)
