"""P231: the list is saved again with the same old addresses, spelt otherwise. In the control it is saved again unchanged."""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import Console, change, import_list, set_up_mail
from rig.office import addresses
from rig.smtp import Smtp

LIST = "id,name,email,address,postcode\n" + "".join(f"{n},Member {n},M{n}@Old.test,{n} High Street,01067\n" for n in range(1, 21))

with Cluster() as cluster:
    cluster.open_round("annual", members=LIST, more="reissues = 20")
    folder, smtp, found = cluster.dir / "annual", Smtp(), []
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "revoke", "9")
    console = Console(cluster)
    clerk = console.add("clerk")
    for id, cells in ("3", {"email": "three@new.test"}), ("4", {"address": "9 New Road", "postcode": "80331"}):
        assert console.settle(clerk, "annual", kind="address", id=id, cells=cells) == {"kind": "done"}
    cluster.ok("mail", cwd="annual")

    def save(old, new):
        (folder / "members.csv").write_text(LIST if CONTROL else LIST.replace(old, new))
        import_list(cluster, "annual")

    def new_code_goes_to():
        change(cluster, "annual", "reissue", "3")
        smtp.mails.clear()
        print(cluster.run("mail", "--again", "3", cwd="annual"))
        return [mail.to for mail in smtp.mails]

    save(",01067", ",1067")  # What Excel does to a CSV that is opened and saved.
    said = cluster.run("issuer", "reissue", "4", "--out", "new", cwd="annual")
    letters = addresses(folder / "new")
    found.append((all("80331" in it for it in letters), f"after a save in Excel, the letter has the new street and the OLD postcode: {letters}"))

    save("email", "E-mail")
    if not CONTROL:
        cluster.edit("annual", "reissues", 'email_column = "E-mail"\nreissues')  # As `parmix mail` then advises.
    to = new_code_goes_to()
    found.append((set(to) == {"three@new.test"}, f"after the heading became E-mail, the new code went to the replaced mailbox {to}"))
    if not CONTROL:
        cluster.edit("annual", 'email_column = "E-mail"\n', "")

    save("@Old.test", "@old.test")
    to = new_code_goes_to()
    found.append((set(to) == {"three@new.test"}, f"after an export with domains in lower case, the new code went to the replaced mailbox {to}"))
    promises(*found)
