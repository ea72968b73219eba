//go:build interop

package mutation

// pairMutations run in the simulation with pairs.
var pairMutations = map[string]mutation{
	"a save waits for the standby": {lostEdit + "|" + wrongOrder + "|forced takeover", []edit{
		{"replication/pair/mirror.go", "s.request.wait(s.timeout) == nil", "true"},
	}},
	"a standby syncs before it confirms": {lostEdit + "|damaged|dropped", []edit{
		{"replication/pair/receiver.go", "errors.Join(file.Sync(), file.Close())", "file.Close()"},
	}},
	"a primary records the loss of its standby before it acknowledges": {wrongOrder, []edit{
		{"replication/pair/session.go", "if !isRequired {", "if !isRequired || true {"},
	}},
	"a primary answers only under a lease": {wrongOrder, []edit{
		{"replication/pair/term.go", "for !hasLease() {", "for false {"},
	}},
	"only a recorded standby takes over": {wrongOrder, []edit{
		{"replication/pair/election.go", "case !hasRecordedStandby && !f.isSessionUnrecorded():", "case false:"},
	}},
	"a deposed primary uploads the saves that only it has": {lostEdit, []edit{
		{"replication/pair/lineage.go", " && !c.HasServedAlone", ""},
	}},
	"a standby's index follows its primary's": {wrongOrder + "|forced takeover", []edit{
		{"replication/pair/term.go", "config.Membership.ReplicateFeed = a.mirror.replicateFeed", ""},
	}},
	"a standby has the load records": {lostEdit + "|" + needlessCopy, []edit{
		{"replication/pair/mirror.go", "err == nil && current != nil", "false"},
	}},
	"a primary drops a slow standby": {"wait for the slow disk", []edit{
		{"replication/pair/election.go", "return actionDropStandby", "return actionNone"},
	}},
	"a slow primary hands over": {"wait for the slow disk", []edit{
		{"replication/pair/election.go", "case f.isStandbyFaster():", "case false:"},
	}},
	"a slow primary abandons a long close": {"wait for the slow disk", []edit{
		{"replication/pair/election.go", " || f.isSlowStopOverdue()", ""},
	}},
	"a slow member gets no session": {"slow disk", []edit{
		{"replication/pair/election.go", " && !f.isSlowPeerExcluded()", ""},
	}},
	"a standby has the cached content": {"forced takeover", []edit{
		{"replication/pair/term.go", "config.Cache.Observer = a.itemSender", ""},
	}},
}
