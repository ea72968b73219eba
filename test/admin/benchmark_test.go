package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

// BenchmarkCommands times the commands at a site 250 ms from the store, which has cached none of the
// 4 KiB files. Run it with -benchtime 1x.
func BenchmarkCommands(b *testing.B) {
	for _, fileCount := range []int{100, 20_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) { timeCommands(b, fileCount) })
	}
}

func timeCommands(b *testing.B, fileCount int) {
	const filesPerDirectory, writerSite, adminSite = 100, 0, 1
	f := launchFixture(b, cluster.Options{Profile: "trio", SiteCount: 2})
	root := "p"
	forEachDirectory := func(user string, change func(share *smb2.Share, directory string) error) {
		var group errgroup.Group
		group.SetLimit(16)
		for index := range fileCount / filesPerDirectory {
			group.Go(func() error {
				return f.connect(writerSite, user).client.Run(b.Context(), 10*timeout, func(share *smb2.Share) error { return change(share, fmt.Sprint(root, "/", index)) })
			})
		}
		require.NoError(b, group.Wait())
		f.requireExit(0, writerSite, "drain")
		marker := generateContent(8)
		f.connect(writerSite, "alice").save("marker", marker)
		f.connect(adminSite, "alice").waitForContent("marker", marker)
	}
	content := generateContent(4096)
	writeFiles := func(suffix string) func(*smb2.Share, string) error {
		return func(share *smb2.Share, directory string) error {
			err := share.MkdirAll(directory, 0o755)
			for index := 0; err == nil && index < filesPerDirectory; index++ {
				name := fmt.Sprint(directory, "/", index)
				err = share.WriteFile(name, []byte(name+suffix+content), 0o644)
			}
			return err
		}
	}
	timeCommand := func(unit string, arguments ...string) {
		startTime := time.Now()
		f.requireExit(0, adminSite, arguments...)
		b.ReportMetric(time.Since(startTime).Seconds(), unit+"-s")
	}
	timeRestore := func(unit string, arguments ...string) {
		startTime := time.Now()
		require.EqualValues(b, fileCount, query[api.RestoreCounts](f, adminSite, append([]string{"restore", root}, arguments...)...).RestoredCount)
		b.ReportMetric(time.Since(startTime).Seconds(), unit+"-s")
		f.requireExit(0, adminSite, "drain")
		b.ReportMetric(time.Since(startTime).Seconds(), unit+"-stored-s")
	}
	f.connect(writerSite, "alice").save("p/first", "")
	forEachDirectory("alice", writeFiles("first"))
	at := formatNow()
	timeCommand("status", "status")
	timeCommand("unchanged", "restore", "p", "--at", at)
	forEachDirectory("mallory", writeFiles("encrypted"))
	timeCommand("versions", "versions", "p/0/0")
	timeCommand("pin", "pin", "p")
	timeCommand("unpin", "unpin", "p")
	timeRestore("overwritten", "--at", at, "--user", "mallory")
	f.connect(writerSite, "alice").waitForContent("p/0/0", "p/0/0first"+content)
	root = "q"
	f.connect(writerSite, "alice").save("q/first", "")
	forEachDirectory("alice", writeFiles("second"))
	at = formatNow()
	forEachDirectory("mallory", func(share *smb2.Share, directory string) error { return share.RemoveAll(directory) })
	timeRestore("deleted", "--at", at)
	f.connect(writerSite, "alice").waitForContent("q/0/99", "q/0/99second"+content)
}
