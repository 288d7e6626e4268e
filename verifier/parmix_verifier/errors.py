"""How a value is refused, and how a record is found wrong (4.3)."""

from contextlib import contextmanager


class Refused(Exception):
    """A value is invalid. The message says why."""


class Flaw(Exception):
    """The first thing wrong with a record: the check that failed, and who signed it."""

    def __init__(self, check, message, signers=()):
        super().__init__(check, message, signers)
        self.check, self.message, self.signers = check, message, list(signers)


class OtherVersion(Exception):
    """The record claims this other protocol version, so nothing is decided."""


def require(condition, otherwise):
    if not condition:
        raise Refused(otherwise)


def refusal(check, *arguments):
    """Why `check` refuses these arguments, or None if it accepts them."""
    try:
        check(*arguments)
    except Refused as refused:
        return str(refused)
    return None


@contextmanager
def checking(check, subject):
    """Turns a refusal into a failure of the named check."""
    try:
        yield
    except Refused as refused:
        raise Flaw(check, f"{subject}: {refused}") from None
