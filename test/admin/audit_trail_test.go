package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

// listDepartures returns the site, user, action and subject of the deletes and moves that concern path, and the site of each gap.
// On a busy machine a site can miss the timeout of a search, so it repeats that until only silentSite has not answered.
func (f *fixture) listDepartures(siteIndex int, silentSite, path string, arguments ...string) (summaries []string) {
	var records []api.AuditRecord
	f.waitUntil("the sites answer", func() bool {
		records = query[[]api.AuditRecord](f, siteIndex, slices.Concat([]string{"audit", path, "--action", "delete,rename"}, arguments)...)
		return !slices.ContainsFunc(records, func(record api.AuditRecord) bool {
			return record.Site != silentSite && strings.Contains(record.Detail, "has not answered")
		})
	})
	for _, record := range records {
		if record.IsGap() {
			summaries = append(summaries, record.Site+" gap")
		} else {
			summaries = append(summaries, strings.Join([]string{record.Site, record.User, record.Action, record.DescribeSubject()}, " "))
		}
	}
	return summaries
}

func TestAuditTrailAnswersForEveryOfficeAndNamesMissingOnes(t *testing.T) {
	f := newFixture(t, 3)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("tower/sub/plan", "plan", "tower/old/note", "note", "archive/other", "other", "offline", "offline")
	mallory.waitForContent("tower/sub/plan", "plan", "tower/old/note", "note", "archive/other", "other", "offline", "offline")
	mallory.run(func(share *smb2.Share) error { return share.RemoveAll("tower/old") })
	alice.waitForNames("tower", "sub")
	alice.rename("tower", "archive/tower")
	const move = "site01 alice rename tower -> archive/tower"
	require.Equal(t, []string{move}, f.listDepartures(2, "", `\TOWER\sub\plan`))
	deletes := []string{"site02 mallory delete tower/old/note", "site02 mallory delete tower/old"}
	require.Equal(t, append(deletes, move), f.listDepartures(2, "", "tower/old"))
	require.Equal(t, deletes, f.listDepartures(0, "", "tower", "--site", "site02"))
	require.Empty(t, f.listDepartures(0, "", "tower", "--until", "1h"))
	f.requireExit(5, 0, "audit", "--site", "absent")
	f.requireExit(2, 0, "audit", "--until", "yesterday")
	require.Contains(t, f.requireExit(2, 0, "audit", "tower", "--action", "delete,move"), `action is "move"`)

	f.Apply(cluster.Partition, "site02")
	mallory.remove("offline")
	isolated := make(chan string)
	go func() {
		output, _, _ := f.runCommand(1, "audit", "offline")
		isolated <- output
	}()
	require.Equal(t, slices.Concat(deletes, []string{move, "site02 gap"}), f.listDepartures(2, "site02", "/"))
	require.Regexp(t, `(?s)mallory.*delete.*offline.*Missing records.*only the log of this gateway.*site01.*site03`, <-isolated)
	f.Apply(cluster.Heal, "site02")
	f.requireExit(0, 1, "drain")
	require.Equal(t, []string{"site02 mallory delete offline"}, f.listDepartures(2, "", "offline"))

	// The records outlive their gateway's disk, and a collection.
	f.Apply(cluster.EmptyDisk, "site02")
	f.requireExit(0, 0, "gc", "--timeout", "1s")
	f.waitUntil("the new gateway answers", func() bool {
		return slices.Equal([]string{"site02 mallory delete offline", "site02 gap"}, f.listDepartures(1, "", "offline"))
	})
	require.Equal(t, deletes, f.listDepartures(0, "", "tower/old/note", "--user", "mallory")[:2])
}
