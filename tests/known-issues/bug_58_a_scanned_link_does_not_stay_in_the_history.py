"""A member opens their letter's link on a shared computer, and starts afresh. In the control they type the code."""

from rig import CONTROL, promise
from rig.chromium import installed
from rig.member import BALLOT, PHONE, Hall, Phone

with Hall() as hall:
    _, links = hall.single()
    profile, letter = hall.dir / "profile", hall.letters()[0]
    browser = hall.playwright.chromium.launch_persistent_context(profile, executable_path=installed(), **PHONE)
    phone = Phone(browser, BALLOT if CONTROL else letter["link"])
    if CONTROL:
        phone.page.get_by_role("textbox").fill(letter["code"])
        phone.wait(1.2)
        phone.page.keyboard.press("Enter")
    phone.sees("Review my ballot").press("Start afresh")
    browser.close()
    secret = letter["link"].split("#")[1].encode()
    kept = [file.name for file in profile.rglob("*") if file.is_file() and secret in file.read_bytes()]
    promise(not kept, f"the next user finds the link in {kept}")
