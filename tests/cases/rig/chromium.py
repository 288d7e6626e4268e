"""Chromium, from the path or the variable CHROMIUM, driven by Playwright."""

import os
import shutil
from contextlib import contextmanager

from playwright.sync_api import sync_playwright


def launch(playwright, *args):
    return playwright.chromium.launch(executable_path=os.environ.get("CHROMIUM") or installed(), args=args)


def installed():
    return next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])))


@contextmanager
def open_chromium(*args):
    with sync_playwright() as playwright, launch(playwright, *args) as chromium:
        yield chromium
