package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/testbed/cluster"
)

func TestLostDiskIsReportedByPathAndUser(t *testing.T) {
	f := newFixture(t, 2, `store.upload_limit = "1 Mbit/s"`, `admin.max_backlog_age = "5s"`)
	f.connect(0, "mallory").save("stored.txt", "stored")
	f.connect(1, "mallory").waitForContent("stored.txt", "stored")
	const path = "tower/model.rvt"
	f.connect(0, "alice").save(path, generateContent(30<<20))
	var unstored api.UnstoredFiles
	f.waitUntil("the bucket and the webhook have the list", func() bool {
		unstored = query[api.UnstoredFiles](f, 1, "unstored", "site01")
		return len(unstored.Files) > 0 && len(f.listEvents(webhook.TypeBacklog)) > 0
	})
	require.Len(t, unstored.Files, 1)
	require.Equal(t, path, f.listEvents(webhook.TypeBacklog)[0].Unstored.Files[0].Path)

	f.Apply(cluster.Kill, "site01")
	require.Regexp(t, "save +30 MiB +alice +"+path, f.requireExit(0, 1, "unstored", "site01"))
	requireReport := func() api.Conflict {
		report := f.waitForConflicts(1, 1)[0]
		require.Equal(t, []string{api.KindLostChange, path, "alice"}, []string{report.Kind, report.Path, report.User})
		return report
	}
	f.requireExit(0, 1, "retire", "site01", "--force")
	f.requireExit(0, 1, "conflicts", "dismiss", requireReport().ID)
	f.waitForConflicts(1, 0)
	f.requireExit(0, 1, "reinstate", "site01")
	f.Apply(cluster.EmptyDisk, "site01")
	requireReport()
}
