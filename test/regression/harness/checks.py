"""What every scenario uses: checks, labelled content and the exit status."""
import random, time, traceback
from impacket.nt_errors import ERROR_MESSAGES

failures = []


class SMBError(Exception):
    def __init__(self, status):
        self.name = ERROR_MESSAGES.get(status, (hex(status),))[0]
        super().__init__(self.name)


def make_content(label, size=4096):
    """Returns size incompressible bytes whose first line is label."""
    header = label.encode() + b"\n"
    return header + random.Random(label).randbytes(size - len(header))


def get_label(content):
    return None if content is None else content[:60].split(b"\n")[0].decode("latin-1")


def get_labels(tree):
    return {path: get_label(content) for path, content in tree.items()}


def to_filetime(unix_seconds):
    return (unix_seconds + 11644473600) * 10**7


def check(condition, description, actual=None):
    print(("ok:   " if condition else "FAIL: ") + description + ("" if actual is None else f"; got {actual}"), flush=True)
    if not condition:
        failures.append(description)
    return condition


def check_equal(actual, expected, description):
    return check(actual == expected, description + ("" if actual == expected else f"; expected {expected}"), None if actual == expected else actual)


def require(condition, description):
    """Ends the script with exit status 2 if a precondition is false."""
    if not condition:
        raise RuntimeError("precondition failed: " + description)


def wait_until(predicate, timeout=30, interval=0.1):
    deadline = time.monotonic() + timeout
    while True:
        try:
            if predicate():
                return True
        except SMBError:
            pass
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)


def compute_exit_status(scenario, create_cluster):
    """Runs scenario on a new cluster. Returns 0 if every check passes, 1 if one fails and 2 after a harness error."""
    try:
        cluster = create_cluster()
        try:
            scenario(cluster)
        finally:
            cluster.stop()  # An uncaught exception would exit with 1, which passes for an expected failure.
        exit_status = 1 if failures else 0
    except Exception:
        traceback.print_exc()
        exit_status = 2
    print(["RESULT: pass", "RESULT: FAIL", "RESULT: harness error"][exit_status], flush=True)
    return exit_status
