"""Which of its two pools of connections deploy/nginx.conf gives to a register's requests."""

import re

from rig import ROOT, promise

patterns = re.findall(r'"~(.*)" parmix_members;', (ROOT / "deploy/nginx.conf").read_text())
for method, path, is_urgent in ("POST", "acts", True), ("POST", "changes", True), ("GET", "opening?after=2", True), ("GET", "status", False):
    request = f"{method} /registers/0123456789abcdef/v1/{path}"
    promise(any(re.search(pattern, request) for pattern in patterns) == is_urgent, f"{request} is in the wrong pool")
