"""Marks a test as expected to fail, while its bug is open. It is the twin of crates/known-bug."""

import functools
import os
import sys
import unittest


def known_bug(bug, *pieces, race=False):
    """The test passes only if it fails with one of the pieces in its message. A race's may pass too."""

    def mark(test):
        @functools.wraps(test)
        def marked(self):
            try:
                test(self)
            except unittest.SkipTest:
                raise
            except Exception as error:
                if not any(piece in str(error) for piece in pieces):
                    raise
                print(f"known bug {bug} has shown, as expected: {error}", file=sys.stderr)
                return
            if not race:
                self.fail(f"known bug {bug} did not show. If it is fixed, take off its mark")
            print(f"known bug {bug} is a race, and did not show this time", file=sys.stderr)

        return test if "BATON_SHOW_KNOWN_BUGS" in os.environ else marked

    return mark
