//go:build interop

package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
)

func TestPagesAndFormsStayInTheirVolume(t *testing.T) {
	const volumeName, basePath = "Süd 2", "/volumes/S%C3%BCd%202"
	running := clustertest.Launch(t, cluster.Options{
		BinaryDirectory: binaryDirectory, NoDelay: true, NoSequencer: true, SiteCount: 1, StoreNodeCount: 1,
		Volumes: []cluster.VolumeOptions{{Name: volumeName, UsesMainBucket: true}},
	})
	site, endpoint := running.Description().Sites[0], running.Description().GetEndpoint(0)
	endpoint.Share = volumeName
	client := smbclient.New(endpoint)
	defer client.Close()
	require.NoError(t, client.Run(t.Context(), timeout, func(share *smb2.Share) error {
		file, err := share.WithContext(t.Context()).Create("plan.dwg")
		t.Cleanup(func() { _ = file.Close() })
		return err
	}))
	b := startBrowser(t, site)
	require.NotContains(t, b.visit("/"), volumeName)
	require.Contains(t, b.logIn(readToken(t, site)), volumeName)
	require.Contains(t, b.visit("/conflicts"), "Volumes")
	require.NotContains(t, b.visit("/volumes/main/open-files"), "plan.dwg")

	b.load(chromedp.Click("a.volume"))
	require.Contains(t, b.load(chromedp.Click("tr:nth-child(3) a")), volumeName)
	requireLinksInVolume := func() {
		t.Helper()
		require.Empty(t, evaluate[[]string](b, `[...document.querySelectorAll("a:not(.volume), form")].map(element => new URL(element.href ?? element.getAttribute("action") ?? "", location).pathname)
			.filter(path => !path.startsWith("`+basePath+`/"))`))
	}
	for _, path := range append(evaluate[[]string](b, `[...document.querySelectorAll("nav a")].map(link => link.pathname)`), basePath+"/file?path=plan.dwg") {
		b.visit(path)
		requireLinksInVolume()
	}
	require.Contains(t, b.visit(basePath+"/open-files"), "plan.dwg")
	b.load(chromedp.Click("#open-files tbody tr:first-child button"))
	requireLinksInVolume()
	require.Contains(t, b.load(chromedp.Click("form.confirm button")), "Closed plan.dwg")
	require.Equal(t, basePath+"/open-files", evaluate[string](b, "location.pathname"))

	b.load(chromedp.Click("header button"))
	require.Contains(t, b.visit("/volumes/main/"), "Admin token")
}
