"""A lost letter is replaced while a meeting's first motion is open. In the control that is done before the first call."""

from rig import CONTROL, promise, until
from rig.member import Hall
from rig.office import words_of

with Hall() as hall:
    hall.meeting()
    if not CONTROL:
        hall.call("Amendment 4")
        until("the opening", lambda: "has not voted" in hall.run("issuer", "look-up", 1, cwd="vote").text)
    hall.desk("reissue", "3", "--out", "again")
    print(letter := words_of(hall.dir / "vote/again/letters-00001.html"))
    promise(
        "Annual congress" in letter and "Amendment 4" not in letter,
        "a letter for the whole meeting names one motion, and says that voting ends in five minutes",
    )
