//go:build interop

package dashboard

import (
	"errors"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/display"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

func TestAuditPageShowsTheChangesOfAnotherOffice(t *testing.T) {
	f := newFixture(t)
	for _, name := range hostileNames {
		f.save(f.remote, "p/"+name, "content")
	}
	require.NoError(t, f.remote.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.Rename("p/"+hostileNames[0], "moved") }))
	var text string
	require.NoError(t, workload.WaitUntil(t.Context(), timeout, func() error { // On a busy machine a site can miss the timeout of a search.
		if text = f.visit("/audit"); f.countElements("#gaps") > 0 {
			return errors.New(text)
		}
		return nil
	}))
	for _, name := range hostileNames {
		require.Contains(t, text, display.Escape(name))
	}
	f.load(chromedp.SendKeys("input[name=path]", "moved"), chromedp.Click("button[name=action]"))
	require.Equal(t, 1, f.countElements("#audit tbody tr"))
	require.Regexp(t, `(?s)site02.*rename.*→ moved`, evaluate[string](f.browser, `document.querySelector("#audit tbody").innerText`))
	require.Contains(t, f.visit("/audit?user="+url.QueryEscape(hostileSearch)), "No record matches")

	f.cluster.Apply(cluster.EmptyDisk, "site02")
	require.Contains(t, f.visit("/audit?path=moved"), "rename")
	require.Contains(t, evaluate[string](f.browser, `document.querySelector("#gaps").innerText`), "site02")
}
