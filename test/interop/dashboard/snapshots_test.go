//go:build interop

package dashboard

import (
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func (b *browser) submitSnapshot(directory, name string) string {
	b.visit("/snapshots")
	return b.load(chromedp.SendKeys("input[name=directory]", directory), chromedp.SendKeys("input[name=name]", name), chromedp.Click("#new-snapshot button"))
}

func TestNamedSnapshotIsMadeAndReleased(t *testing.T) {
	f := newFixture(t)
	const name = "' autofocus onfocus='alert(1)' {{.}} &lt;b&gt; 設計"
	f.save(f.local, "p/plan", "issued")
	require.Contains(t, f.submitSnapshot("absent", name), `there is no file or directory "absent"`)
	f.submitSnapshot("p", hostileSearch)
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "invalid name")
	require.Contains(t, f.submitSnapshot(`\p`, name), name)
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "Made snapshot")
	require.Contains(t, evaluate[string](f.browser, `document.querySelector("#snapshots tbody").innerText`), "/p/.sitefs-snapshots/"+name)
	f.save(f.local, "p/plan", "revised")
	f.waitForContent("p/.sitefs-snapshots/"+name+"/plan", "issued")

	require.Contains(t, f.visit("/snapshots?path="+url.QueryEscape(hostileSearch)), "No snapshot matches")
	f.visit("/snapshots")
	require.Contains(t, f.load(chromedp.Click("#snapshots button")), "cannot be undone")
	f.waitForContent("p/.sitefs-snapshots/"+name+"/plan", "issued")
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "Released snapshot")
	require.Zero(t, f.countElements("#snapshots"))
}
