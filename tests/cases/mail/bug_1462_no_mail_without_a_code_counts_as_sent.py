"""docs/mail.md: a mail must print `code`, and not-mailed.csv lists everyone who was not reached. No member is missed.

The organiser's own mail.txt has a branch for each language of the list. Two members' cells say "EN" and nothing.
In the control every cell says "en" or "fr".
"""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import rows, set_up_mail
from rig.smtp import Smtp

TEMPLATE = """Subject: {{ title }}

{{ name }},
{% if language == "en" %}Go to {{ page }} and paste {{ code }}
{% elif language == "fr" %}Allez sur {{ page }} et collez {{ code }}
{% endif %}
"""
LANGUAGES = ["en", "fr", "en" if CONTROL else "EN", "fr" if CONTROL else "", "en", "fr"]

with Cluster() as cluster:
    server, vote = Smtp(), cluster.dir / "vote"
    listed = "".join(f"{n},Member {n},m{n}@members.test,{language}\n" for n, language in enumerate(LANGUAGES, 1))
    cluster.open_round("vote", members="id,name,email,language\n" + listed)
    set_up_mail(cluster, "vote")
    (vote / "mail.txt").write_text(TEMPLATE)
    print(cluster.run("mail", "--sample", "officer@union.test", cwd="vote"))
    print(first := cluster.run("mail", cwd="vote"))
    named = {row["id"] for row in rows(vote / "not-mailed.csv")}

    # The organiser mends the template, and sends again.
    (vote / "mail.txt").write_text(TEMPLATE.replace('elif language == "fr"', "else"))
    print(second := cluster.run("mail", cwd="vote"))
    letters = rows(vote / "letters/credentials.csv")
    missed = [row["id"] for row in letters if row["id"] not in named and not any(row["code"] in mail.body for mail in server.to(row["email"]))]
    promise(not missed, f"members {missed} have no code and are in no list, after mailings that exited with {first.code} and {second.code}")
