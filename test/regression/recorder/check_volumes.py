#!/usr/bin/python3
"""Checks a record of record_volumes.py, and exits with 1 on a violation, or 3 if all are known findings.

Usage: check_volumes.py DIRECTORY [--self-test]
--self-test corrupts the record once for each rule, and exits with 1 if that rule finds nothing new.
"""
import collections, copy, json, re, sys

FRESHNESS_SECONDS, TAKEOVER_SECONDS, PRESENCE_SECONDS, PRESENCE_EXPIRY_SECONDS = 30, 5, 10, 35
STORES, MISSING = {"main": "store1", "airport": "airport-store"}, "STATUS_OBJECT_NAME_NOT_FOUND"
# Two findings that journal/independent-check.md explains. They are still reported, with their own exit status.
KNOWN_GAP, KNOWN_STALE_LIST = "an open document is shown as both sequencers fail", "a closed document is forgotten after a former primary resumes"


class Checker:
    def __init__(self, events):
        self.events, self.violations, self.counts = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
        self.saves = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["start"]):
            self.events[event["op"]].append(event)
        for save in self.events["save"]:
            self.saves[save["volume"], save["path"]].append(save)
        self.deletes = {(event["volume"], event["path"]): event for event in self.events["delete"]}
        for check in (self.check_reads, self.check_availability, self.check_reclaims, self.check_final_state, self.check_snapshots, self.check_presence, self.check_commands):
            check()

    def expect(self, rule, condition, *details):
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(details)

    def has_fault(self, volume, site, start, end, includes_outages=True):
        """Faults of sequencers, of other sites and of the other volume's store excuse nothing. A member's fault excuses TAKEOVER_SECONDS."""
        for fault in self.events["fault"]:
            is_member = fault["node"][:-1] == site
            is_outage = fault["node"] == STORES[volume] or fault["node"] == site and fault["action"] == "partition"
            if (includes_outages if is_outage else is_member or fault["node"] == site) and fault["start"] - 1 < end and start < (fault["start"] + TAKEOVER_SECONDS if is_member else fault["end"]) + 1:
                return True
        return False

    def get_index(self, read):
        return next((index for index, save in enumerate(self.saves[read["volume"], read["path"]]) if save["digest"] == read["digest"] and save["start"] <= read["end"]), None)

    def get_acknowledged_index(self, event, time):
        return max((index for index, save in enumerate(self.saves[event["volume"], event["path"]]) if "error" not in save and save["end"] <= time), default=-1)

    def check_reads(self):
        earlier_reads = collections.defaultdict(list)
        for read in self.events["read"]:
            volume, site, saves = read["volume"], read["site"], self.saves[read["volume"], read["path"]]
            if "error" in read:
                continue
            index = self.get_index(read)
            self.expect("a read is one whole version of its volume", index is not None, read)
            self.counts["cold reads"] += read.get("kind") == "cold"
            if index is None:
                continue
            earlier = earlier_reads[volume, site, read["path"]]
            self.expect("versions never go backwards", all(other <= index for end, other in earlier if end <= read["start"]), read, index)
            earlier.append((read["end"], index))
            if saves[0]["site"] == site:
                self.expect("an office sees its own saves", index >= self.get_acknowledged_index(read, read["start"]), read, index)
            elif self.get_acknowledged_index(read, read["start"] - FRESHNESS_SECONDS) > 0 and not any(
                    self.has_fault(volume, each, read["start"] - FRESHNESS_SECONDS, read["end"]) for each in (site, saves[0]["site"])):
                self.expect("a read is at most 30 s stale", index >= self.get_acknowledged_index(read, read["start"] - FRESHNESS_SECONDS), read, index)

    def check_availability(self):
        for event in self.events["read"] + self.events["save"] + self.events["delete"]:
            self.counts[f"{event['op']} {event.get('kind', '')} {event.get('error', 'ok')}"] += 1
            needs_store = event["op"] == "read" or event.get("kind") == "server copy"
            if event["op"] == "read":
                self.expect("a name never vanishes", "NOT_FOUND" not in event.get("error", ""), event)
            # An idle client notices a lost connection only at its next request.
            if event.get("error") == "DISCONNECTED" and event["end"] - event["start"] < 1 and self.has_fault(event["volume"], event["site"], event["start"] - 15, event["end"]):
                continue
            if not self.has_fault(event["volume"], event["site"], event["start"], event["end"], needs_store):
                self.expect("requests succeed without a fault", "error" not in event, event)

    def check_reclaims(self):
        for reclaim in self.events["reclaim"]:
            self.counts[f"reclaims at {reclaim['site']}"] += 1
            self.expect("a durable handle is reclaimed", "error" not in reclaim, reclaim)
            if "error" not in reclaim:
                self.expect("a reclaimed handle has every answered write", reclaim["digest"] == reclaim["expected"], reclaim)

    def check_final_state(self):
        finals = collections.defaultdict(dict)
        for read in self.events["final"]:
            finals[read["volume"], read["path"]][read["site"]] = read
        for key in set(finals) | {key for key, saves in self.saves.items() if saves}:
            reads, saves = finals[key], self.saves[key]
            if not saves:
                self.expect("no file without a save, and no needless copy", False, key, list(reads.values())[:1])
                continue
            self.counts["no file without a save, and no needless copy"] += 1
            results = [reads[site].get("error") or reads[site]["digest"] if site in reads else None for site in ("site01", "site02", "site03")]
            self.expect("all offices end equal", len(set(results)) == 1, key, results)
            index, delete = self.get_acknowledged_index(saves[0], float("inf")), self.deletes.get(key)
            allowed = {save["digest"] for save in saves[max(index, 0):]} | ({None} if index < 0 or delete else set())
            if delete and "error" not in delete:
                allowed = {None}
            if index < 0 and saves[0]["kind"] == "server copy":
                allowed |= {read["digest"] for read in reads.values() if read.get("size") == 0}
            self.expect("the last acknowledged save or delete survives", set(results) <= allowed, key, results, saves[-2:], delete)

    def check_snapshots(self):
        snapshots = {(event["volume"], event["name"]): event for event in self.events["snapshot"]}
        for read in self.events["snapshot read"]:
            snapshot = snapshots[read["volume"], read["name"]]
            index = None if "error" in read else self.get_index({**read, "end": snapshot["end"]})
            self.expect("a snapshot has every earlier save", index is not None and index >= self.get_acknowledged_index(read, snapshot["start"]), read, index, snapshot)

    def lacked_sequencers(self, query):
        """Reports whether both sequencers of the query's volume had a fault at once, within PRESENCE_SECONDS before it."""
        prefix = "sequencer" if query["volume"] == "main" else "airport-sequencer"
        first, second = ([fault for fault in self.events["fault"] if fault["node"] == prefix + number] for number in "12")
        overlaps = [(max(one["start"], other["start"]), min(one["end"], other["end"])) for one in first for other in second]
        return any(start < end and query["start"] - PRESENCE_SECONDS < start < query["end"] for start, end in overlaps)

    def check_presence(self):
        for query in (event for event in self.events["presence"] if event["exit_code"] == 0):
            self.expect("presence stays in its volume", not any(f"presence/{volume}-" in query["output"] for volume in STORES if volume != query["volume"]), query)
            for hold in (event for event in self.events["hold"] if event["volume"] == query["volume"] and event["site"] != query["site"]):
                is_listed = hold["path"] in query["output"]
                is_connected = not any(self.has_fault(query["volume"], site, query["start"] - PRESENCE_SECONDS, query["end"]) for site in (query["site"], hold["site"]))
                if is_connected and "error" not in hold and hold["start"] + PRESENCE_SECONDS < query["start"] and query["end"] < hold["end"] - 0.5:
                    self.expect(KNOWN_GAP if self.lacked_sequencers(query) else "an open document is shown", is_listed, hold, {**query, "output": ""})
                elif hold["end"] + PRESENCE_EXPIRY_SECONDS < query["start"]:
                    was_resumed = any(fault["action"] == "pause" and fault["node"][:-1] == hold["site"] and fault["start"] < hold["end"] < fault["end"] + 1 and
                                      query["start"] < fault["end"] + PRESENCE_EXPIRY_SECONDS for fault in self.events["fault"])
                    self.expect(KNOWN_STALE_LIST if was_resumed else "a closed document is forgotten", not is_listed, hold, {**query, "output": ""})

    def check_commands(self):
        for event in self.events["verify"] + self.events["drain"]:
            self.expect("drain and verify succeed", event["exit_code"] == 0, event)
        for event in self.events["protection"]:
            self.expect("the pair is protected again within 60 s", event["is_protected"], event)
        for event in self.events["crash"] + self.events["harness error"]:
            self.expect("no " + event["op"], False, event)
        self.counts.update(f"fault {event['action']} {event['node'].rstrip('0123ab') if 'site' not in event['node'] else 'pair' if '01' in event['node'] else 'single'}" for event in self.events["fault"])
        self.counts.update(f"{event['op']} exit code {event['exit_code']}" for event in self.events["gc"] + self.events["snapshot"])
        for match in filter(None, (re.match(r"Deleted ([\d,]+) versions? and ([\d,]+) pack", event["output"]) for event in self.events["gc"])):
            self.counts.update({"gc deleted versions": int(match[1].replace(",", "")), "gc deleted packs": int(match[2].replace(",", ""))})


def run_self_test(events):
    baseline = Checker(events)
    get_first_digest = lambda event: baseline.saves[event["volume"], event["path"]][0]["digest"]
    get_other_volume_digest = lambda event: get_first_digest({**event, "volume": "airport" if event["volume"] == "main" else "main"})
    revert = lambda event: {"digest": get_first_digest(event)}
    mutations = [
        ("a read is one whole version of its volume", "read", lambda event: {"digest": get_other_volume_digest(event)}),
        ("versions never go backwards", "read", revert), ("an office sees its own saves", "read", revert), ("a read is at most 30 s stale", "read", revert),
        ("a name never vanishes", "read", lambda _: {"error": MISSING}), ("requests succeed without a fault", "read", lambda _: {"error": "STATUS_ACCESS_DENIED"}),
        ("a durable handle is reclaimed", "reclaim", lambda _: {"error": MISSING}), ("a reclaimed handle has every answered write", "reclaim", lambda _: {"digest": ""}),
        ("no file without a save, and no needless copy", "final", lambda event: {"path": event["path"] + " (conflict site01)"}),
        ("all offices end equal", "final", lambda event: {"digest": event["site"]}), ("the last acknowledged save or delete survives", "final", lambda event: revert(event) if baseline.saves[event["volume"], event["path"]] else {}),
        ("a snapshot has every earlier save", "snapshot read", revert), ("an open document is shown", "presence", lambda _: {"output": ""}),
        ("a closed document is forgotten", "presence", lambda event: {"output": f"presence/{event['volume']}-site01-0.dwg"}),
        ("presence stays in its volume", "presence", lambda _: {"output": "presence/main- presence/airport-"}),
        ("drain and verify succeed", "verify", lambda _: {"exit_code": 3}), ("the pair is protected again within 60 s", "protection", lambda _: {"is_protected": False})]
    is_complete = True
    for rule, operation, mutate in mutations:
        mutated = copy.copy(events)
        for index in [index for index, event in enumerate(events) if event["op"] == operation and "error" not in event][::-7 if operation == "read" else 1]:
            mutated[index] = {**events[index], **mutate(events[index])}
        is_caught = len(Checker(mutated).violations[rule]) > len(baseline.violations[rule])
        print("caught:" if is_caught else "MISSED:" if baseline.counts[rule] else "not exercised:", rule)
        is_complete &= is_caught or not baseline.counts[rule]
    return is_complete


history = json.load(open(f"{sys.argv[1]}/history.json"))
if "--self-test" in sys.argv:
    sys.exit(not run_self_test(history["events"]))
checker = Checker(history["events"])
print(f"load average {history['load_average']:.0f};", "; ".join(f"{name}: {count}" for name, count in sorted(checker.counts.items())))
for rule, violations in checker.violations.items():
    print(f"VIOLATION ({len(violations)}): {rule}", *(f"    {str(details)[:900]}" for details in violations[:6]), sep="\n")
sys.exit(1 if set(checker.violations) - {KNOWN_GAP, KNOWN_STALE_LIST} else 3 if checker.violations else 0)
