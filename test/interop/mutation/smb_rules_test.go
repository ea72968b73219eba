//go:build interop

package mutation

import (
	"testing"

	"sitefs/testbed/simulation"
)

// Each check of the simulation's SMB clients has one mutation.
var smbMutations = map[string]mutation{
	"a write ends handle caching": {"closed save .* is lost", []edit{
		{"server/smb/files/read_write.go", "defer s.endHandleCaching(ctx, o, kind)", ""},
		{"server/smb/files/create.go", "c.announcesSave(o)", "false"},
	}},
	"a read-only handle keeps its version": {"read a mix", []edit{
		{"server/smb/files/create.go", "o.isPinned = !o.hasWriterInCache()", "o.isPinned = false"},
	}},
	"a handle that nobody reclaims saves nothing": {"a version of .* is a mix", []edit{
		{"server/smb/files/durable.go", "s.closeOpen(o, true)", "s.closeOpen(o, false)"},
	}},
	"a cache with an older version has no lease": {"holds pages of the saves", []edit{
		{"server/smb/files/lease.go", "else if other.isSuperseded {", "else if false {"},
		{"server/smb/files/remote_change.go", "s.revokeLease(o.lease)", ""},
	}},
	"another office's save breaks leases": {"after it was replaced in the store", []edit{
		{"server/smb/files/remote_change.go", "s.revokeLease(o.lease)", ""},
	}},
	"a write breaks the leases of colleagues": {"after its office saved", []edit{
		{"server/smb/files/read_write.go", "s.breakReadCaching(o)", ""},
		{"server/smb/files/lease_break.go", "&& l.mayReusePinnedOpen():", "&& false:"},
	}},
	"a handle with lost writes is not reopened": {"without its answered write", []edit{
		{"server/smb/files/lost_handle.go", "case s.unflushedWrites.isReconnectRefused(", "case false && s.unflushedWrites.isReconnectRefused("},
	}},
}

func TestSimulationFailsWithoutEachSMBRule(t *testing.T) {
	checkMutations(t, smbMutations, simulation.Options{HasSMBClients: true})
}
