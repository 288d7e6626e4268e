"""docs/operator.md: hiding "takes effect at once". docs/promises.md P62: a node "hides those on the list".

A reader has the first 8 of 16 comments on the page. The operator hides three of those, and the reader presses
"Show more" until it is gone. In the control nothing is hidden.
"""

from rig import CONTROL, promises
from rig.results import Votes, browser, shows

COMMENTS = [f"Comment {n}" for n in range(16)]

with Votes() as cluster, browser() as page:
    round, _ = cluster.hold("vote", [["Yes"]] * len(COMMENTS), COMMENTS, more="comment_bytes = 40")
    cluster.wait_verified("vote")
    cluster.ok("comments", "n0", "--round", round, "--show")
    page.goto(cluster.public_page("vote"))
    assert shows(page, "Showing 8 of 16")
    hidden = [] if CONTROL else page.locator(".comment").all_inner_texts()[:3]
    if hidden:
        (cluster.dir / "hide.csv").write_text("\n".join(["comment", *hidden]) + "\n")
        cluster.ok("comments", "n0", "--round", round, "--show", "--hide", "hide.csv", "--record", "vote/record")
    more = page.get_by_role("button", name="Show more")
    for _ in range(5):
        page.wait_for_timeout(1500)
        if more.is_visible():
            more.click()
    shown = page.locator(".comment").all_inner_texts()
    status = page.inner_text("#comments [role=status]")
    skipped = sorted(set(COMMENTS) - set(hidden) - set(shown))
    promises(
        (not skipped, f"the page says {status!r}, and never showed {skipped}"),
        (not set(hidden) & set(shown), "the hidden comments are counted among those shown"),
    )
