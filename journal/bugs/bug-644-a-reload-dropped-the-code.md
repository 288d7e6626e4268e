# Bug 644: a reload without a network drops the code

2027-01-09. In force. Open.

A tester of the members' pages reloaded while offline, and again once the network was back. The page asked for the code, in the middle of a short vote.

**A wrong guess.** We first thought that the browser's error page clears `window.name`, where the tab keeps the code. A page of one line showed that the name survives.

**The cause.** The page erases it itself. It forgets its member at each visit that is not a reload, for the sake of shared phones. Chromium reports the reload of its own error page as a new navigation.

**A fix that we undid.** That navigation replaces the page's own entry in the history, and has lost the entry's state. So the page marked its entry, and took a replacement with no mark for a reload.
A tester showed that the same holds after any failed visit. The next user of a device, who entered the address once without a network and once with, got the last member's code and answers.
We found nothing that tells the two apart. Erasing the answers still hands over the code, which is worse than typing one's own again.

A page that knew it was left by a reload could keep the code, as it does when the reload works. We logged `pageswap`, `navigate` and `pagehide`, and on arrival the navigation's type, its activation, the entry's key, id and state, and the length of the history.
In Chromium 156 the first two never fire on the way to an error page, and all the rest is alike for a reload and for the next user's visit. A cure must keep the reload from failing, which takes a service worker, and so a second file at the page's host.

**The tests.** `bug_644_a_reload_without_a_network_keeps_the_code.py` is expected to fail. `tests/cases/pages/bug_644_*` has the shared device, and any fix must pass it too.
