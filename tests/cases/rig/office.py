"""What the cases about lists, letters and motions share."""

import csv
import re
from html import unescape


def members(count=40):
    """A clean list. The ids are 1000, 1007, 1014 and so on."""
    rows = (f"{1000 + 7 * n},Name {n},{n} High Street,Town,{'North' if n % 2 else 'South'}\n" for n in range(count))
    return "id,name,address,town,region\n" + "".join(rows)


def shown(cluster, folder):
    """What `propose` says, and whether it got as far as asking for a yes."""
    said = cluster.run("propose", cwd=folder, say="no\n")
    return said, re.search(r"^Round \w{64}", said.out, re.M) is not None


def merge_rows(folder):
    with open(folder / "credentials.csv", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def addresses(folder):
    """Those of the printed letters."""
    html = "".join(path.read_text() for path in sorted(folder.glob("letters-*.html")))
    return [unescape(it).strip() for it in re.findall(r"<address>(.*?)</address>", html, re.S)]


def words_of(path):
    """The text of a letter or a report."""
    return " ".join(re.sub(r"<[^>]*>", " ", path.read_text().split("</style>")[1]).split())
