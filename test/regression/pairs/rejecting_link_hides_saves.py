#!/usr/bin/python3
"""history5-7: in a short outage, a pair's link rejects connections both ways. The standby then serves without its primary's saves.

--control has a link that drops them.
"""
from go_test import run_go_test

run_go_test("./internal/replication/pair", "TestStandbyBehindARejectingLinkNeverServesAfterItsPrimaryWentOnAlone", "the standby serves without")
