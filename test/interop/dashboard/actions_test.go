//go:build interop

package dashboard

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const confirmButton = ".confirm button"

// fixture is two sites with the directory p, and a browser that is logged in at the first.
type fixture struct {
	*browser
	cluster       *clustertest.Cluster
	local, remote *smbclient.Client
}

func newFixture(t *testing.T, gatewayConfig ...string) *fixture {
	t.Parallel()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 2, StoreNodeCount: 1, GatewayConfig: gatewayConfig})
	site := running.Description().Sites[0]
	f := &fixture{startBrowser(t, site), running, running.NewClient(0), running.NewClient(1)}
	f.logIn(readToken(t, site))
	for _, client := range []*smbclient.Client{f.local, f.remote} {
		require.NoError(t, workload.CreateDirectories(t.Context(), client, "p"))
	}
	return f
}

func (f *fixture) save(client *smbclient.Client, path, content string) {
	require.NoError(f.t, workload.Write(f.t.Context(), client, path, workload.StyleInPlace, []byte(content)))
}

func (f *fixture) remove(path string) {
	require.NoError(f.t, f.local.Run(f.t.Context(), timeout, func(share *smb2.Share) error { return share.Remove(path) }))
}

func (f *fixture) waitForContent(path, expected string) {
	f.t.Helper()
	require.NoError(f.t, workload.WaitForContent(f.t.Context(), f.local, path, []byte(expected), timeout))
}

func (f *fixture) runCommand(arguments ...string) {
	output, err := f.cluster.NewProductCommand(f.t.Context(), append(arguments, "--config", f.cluster.Description().Sites[0].ConfigFile)...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// createConflicts gives each of the files p/0, p/1... the content "remote" and a conflict copy with "local".
func (f *fixture) createConflicts(count int) {
	f.cluster.Apply(cluster.Partition, "site01")
	for index := range count {
		f.save(f.local, fmt.Sprint("p/", index), "local")
		f.save(f.remote, fmt.Sprint("p/", index), "remote")
	}
	f.cluster.Apply(cluster.Heal, "site01")
	f.runCommand("drain")
	require.NoError(f.t, workload.WaitUntil(f.t.Context(), timeout, func() error {
		f.visit("/conflicts")
		if actual := evaluate[int](f.browser, `Number(document.querySelector("nav .badge")?.innerText ?? 0)`); actual != count {
			return fmt.Errorf("%d conflicts, expected %d", actual, count)
		}
		return nil
	}))
}

func (b *browser) countElements(selector string) int {
	return evaluate[int](b, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// confirm clicks the button of a row, and then the one that confirms it.
func (b *browser) confirm(selector string) string {
	b.load(chromedp.Click(selector))
	return b.load(chromedp.Click(confirmButton))
}

// doubleClick is a double click whose second click arrives after the page of the first has loaded.
func (b *browser) doubleClick(selector string) {
	center := evaluate[[]float64](b, fmt.Sprintf("(box => [box.x + box.width / 2, box.y + box.height / 2])(document.querySelector(%q).getBoundingClientRect())", selector))
	b.load(chromedp.MouseClickXY(center[0], center[1]))
	if evaluate[bool](b, fmt.Sprintf(`!!document.elementFromPoint(%f, %f).closest("a, button")`, center[0], center[1])) {
		b.load(chromedp.MouseClickXY(center[0], center[1]))
	}
}

func TestDoubleClickActsOnOneRow(t *testing.T) {
	f := newFixture(t)
	f.createConflicts(4)
	for index := range 4 {
		require.NoError(t, f.local.Run(t.Context(), timeout, func(share *smb2.Share) error {
			file, err := share.WithContext(t.Context()).Create(fmt.Sprintf("p/open %d.docx", index))
			t.Cleanup(func() { _ = file.Close() })
			return err
		}))
	}
	for _, text := range []string{`p\open 1.docx`, "/p/OPEN 1.docx", `"\\gateway\files\p\open 1.docx"`, `Z:\p\open 1.docx`} {
		f.visit("/open-files")
		f.load(chromedp.SendKeys(".search input", text), chromedp.Click(".search button"))
		require.Equal(t, 1, f.countElements("#open-files tbody tr"), text)
		require.Equal(t, 1, f.countElements("#editors tbody tr"), text)
	}
	for page, button := range map[string]string{"/conflicts": "button[value=copy]", "/open-files": "button"} {
		f.visit(page)
		rows := "#" + page[1:] + " tbody tr"
		f.doubleClick(rows + ":nth-child(2) " + button)
		f.doubleClick(confirmButton)
		f.visit(page)
		require.Equal(t, 3, f.countElements(rows), page)
	}

	// A fast double click submits one confirmation twice.
	const tokenValue = `document.querySelector(".confirm button").value`
	var token string
	for range 2 {
		f.visit("/open-files")
		f.load(chromedp.Click("tbody tr:first-child button"))
		token = evaluate[string](f.browser, fmt.Sprintf("%s = %q || %[1]s", tokenValue, token))
		require.Contains(t, f.load(chromedp.Click(confirmButton)), "Closed p/open 0.docx")
		require.Equal(t, 2, f.countElements("#open-files tbody tr"))
	}
}

func TestResolutionNeedsTheOriginalThatWasShown(t *testing.T) {
	f := newFixture(t)
	f.createConflicts(1)
	f.save(f.remote, "p/0", "after the list")
	f.waitForContent("p/0", "after the list")
	require.Contains(t, f.load(chromedp.Click("button[value=copy]")), "has changed since")
	require.Zero(t, f.countElements(confirmButton))

	f.visit("/conflicts")
	f.load(chromedp.Click("button[value=copy]"))
	f.save(f.remote, "p/0", "after the confirmation page")
	f.waitForContent("p/0", "after the confirmation page")
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "has changed since")
	f.waitForContent("p/0", "after the confirmation page")

	f.load(chromedp.Click("button[value=original]"))
	f.remove("p/0")
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "has changed since")
	require.Equal(t, 1, f.countElements("button[value=original]:disabled"))
	require.Contains(t, f.confirm("button[value=copy]"), "now has the content of")
	f.waitForContent("p/0", "local")
}

func TestEveryConflictCanBeReached(t *testing.T) {
	f := newFixture(t)
	f.createConflicts(502)
	require.Equal(t, 500, f.countElements("tbody tr"))
	require.Contains(t, f.load(chromedp.Click("a[rel=next]")), "501 to 502 of 502")
	require.Contains(t, f.confirm("tbody tr:last-child button[value=copy]"), "501 to 501 of 501")
	f.waitForContent("p/0", "local")
	f.visit("/conflicts?path=" + url.QueryEscape(`\p\501`))
	require.Equal(t, 1, f.countElements("tbody tr"))
}

func TestVersionsAreRestored(t *testing.T) {
	f := newFixture(t)
	const path = "p/a b.docx"
	for _, content := range []string{"1", "22", "333"} {
		f.save(f.local, path, content)
		f.runCommand("drain")
	}
	for _, text := range []string{`"\\gateway\files\p\a b.docx"`, "smb://gateway/files/p/a%20b.docx", `Z:\p\a b.docx `, "/Volumes/files/p/a b.docx"} {
		f.visit("/file?path=" + url.QueryEscape(text))
		require.Equal(t, 3, f.countElements("#versions tbody tr"), text)
	}
	f.runCommand("restore", path, "--at", evaluate[string](f.browser, `document.querySelector("tbody tr:nth-child(2) time").innerText`))
	f.waitForContent(path, "22")
	require.Contains(t, f.confirm("tbody tr:last-child button"), "was not restored", "the page did not show the newest version")
	f.waitForContent(path, "22")
	require.Contains(t, f.confirm("tbody tr:last-child button"), "Restored")
	f.waitForContent(path, "1")

	f.remove(path)
	f.runCommand("drain")
	require.Contains(t, f.visit("/file?path="+url.QueryEscape(path)), "removal stored")
	require.Equal(t, "deleted", evaluate[string](f.browser, `document.querySelector("#path-status .bad").innerText`))
	require.Zero(t, f.countElements("#path-status .good"))
	require.Contains(t, f.confirm("tbody tr:nth-last-child(3) button"), "Restored")
	require.NoError(t, workload.WaitForContent(t.Context(), f.remote, path, []byte("333"), timeout))
}

func TestASilentSiteIsShownAsUnknown(t *testing.T) {
	f := newFixture(t)
	f.save(f.remote, "p/plan", "remote")
	f.waitForContent("p/plan", "remote")
	f.cluster.Apply(cluster.Kill, "site02", "site01")
	f.cluster.Apply(cluster.Start, "site01")
	f.logIn(readToken(t, f.cluster.Description().Sites[0]))
	row := evaluate[string](f.browser, `document.querySelector("#sites tbody tr:last-child").innerText`)
	require.Regexp(t, `(?s)site02.*unknown\s+last reported at`, row)
	require.NotContains(t, row, "none")
	require.Contains(t, f.visit("/file?path=p/plan"), "may hold later saves")

	require.NoError(t, f.cluster.NewClient(0).Run(t.Context(), timeout, func(share *smb2.Share) error { return share.Rename("p", "q") }))
	f.runCommand("drain")
	require.Contains(t, f.visit("/file?path=q/plan"), "not yet confirmed by site02")
}

func TestOldPathOfAMovedDirectoryShowsNoCurrentFile(t *testing.T) {
	f := newFixture(t)
	f.save(f.local, "p/plan", "plan")
	f.runCommand("drain")
	require.NoError(t, f.local.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.Rename("p", "q") }))
	f.runCommand("drain")
	require.Contains(t, f.visit("/file?path=p/plan"), "No file has this path now")
	require.Equal(t, 1, f.countElements("#versions button"))
}
