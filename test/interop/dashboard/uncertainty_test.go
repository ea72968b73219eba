//go:build interop

package dashboard

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

func (f *fixture) waitForText(page, expected string) {
	f.t.Helper()
	require.NoError(f.t, workload.WaitUntil(f.t.Context(), timeout, func() error {
		if text := f.visit(page); !strings.Contains(text, expected) {
			return fmt.Errorf("page %s is %q, expected %q in it", page, text, expected)
		}
		return nil
	}))
}

func (f *fixture) readCommandOutput(arguments ...string) string {
	output, _ := f.cluster.NewProductCommand(f.t.Context(), append(arguments, "--config", f.cluster.Description().Sites[0].ConfigFile)...).CombinedOutput()
	return string(output)
}

func TestBacklogOfAnotherSiteIsShownWithAFile(t *testing.T) {
	f := newFixture(t, `store.upload_limit = "1Mbit/s"`)
	f.save(f.remote, "p/model", "first")
	f.waitForContent("p/model", "first")
	content := make([]byte, 24<<20)
	rand.Read(content)
	f.save(f.remote, "p/model", string(content))
	const expected = "unstored change"
	f.waitForText("/file?path=p/model", expected)
	f.waitForText("/file?path=p/new", expected)
	require.Contains(t, f.readCommandOutput("status", "p/model"), "site02 has")
}

func TestEditorsOfASilentSiteAreShownAsUnknown(t *testing.T) {
	f := newFixture(t)
	f.waitForText("/", "site02")
	f.waitForText("/open-files", "Open for editing in all offices\n\nNone.")
	f.cluster.Apply(cluster.Partition, "site02")
	f.waitForText("/open-files", "so its editors are unknown")
	require.Contains(t, f.visit("/open-files"), "None known.")
	require.Contains(t, f.readCommandOutput("open-files"), "so its editors are unknown")
}

func TestCurrentVersionAfterADirectorySwap(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, workload.CreateDirectories(t.Context(), f.local, "copy"))
	for _, save := range [][2]string{{"p/plan", "monday"}, {"copy/plan", "copy"}, {"p/plan", "all of tuesday's work"}} {
		f.save(f.local, save[0], save[1])
		f.runCommand("drain")
	}
	f.visit("/file?path=p/plan")
	f.load(chromedp.Click("tbody tr:last-child button"))
	for _, rename := range [][2]string{{"p", "old"}, {"copy", "p"}} {
		require.NoError(t, f.local.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.Rename(rename[0], rename[1]) }))
	}
	f.runCommand("drain")
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "was not restored")
	f.waitForContent("p/plan", "copy")
	require.Contains(t, evaluate[string](f.browser, `document.querySelector("#versions tbody tr").innerText`), "4 B")
	require.Zero(t, f.countElements("#versions tbody tr:first-child button"))
	require.Contains(t, f.confirm("#versions tbody tr:nth-child(2) button"), "Restored")
	f.waitForContent("p/plan", "all of tuesday's work")
}
