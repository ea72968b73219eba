//go:build interop

package dashboard

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// clickSetting clicks a button in the row of the setting that has name.
func (f *fixture) clickSetting(name, button string) string {
	f.t.Helper()
	return f.load(chromedp.Click(fmt.Sprintf(`//tr[td/strong/bdi = %q]//button[. = %q]`, name, button)))
}

// addSetting fills the fields with the given IDs, which alternate with their text.
func (f *fixture) addSetting(kind string, fields ...string) string {
	f.t.Helper()
	f.visit("/settings")
	f.load(chromedp.Click(fmt.Sprintf("#add-setting [value=%s]", kind)))
	var steps []chromedp.Action[chromedp.Void]
	for index := 0; index < len(fields); index += 2 {
		steps = append(steps, chromedp.SendKeys("#"+fields[index], fields[index+1]))
	}
	return f.load(append(steps, chromedp.Click(confirmButton))...)
}

func TestSettingsForms(t *testing.T) {
	f := newFixture(t, "settings.secret = 'the secret of the test firm'")
	f.save(f.local, "p/plan", "drawing")
	require.Contains(t, f.visit("/settings"), "no settings yet")
	require.Contains(t, f.addSetting("share", "name", "設計 & co", "share_path", "q", "comment", hostileSearch), "expected an existing directory")
	require.Equal(t, hostileSearch, evaluate[string](f.browser, `document.querySelector("#comment").value`), "the refused form has lost its input")
	evaluate[string](f.browser, `document.querySelector("#share_path").value = "p"`)
	require.Contains(t, f.load(chromedp.Click(confirmButton)), hostileSearch)
	require.Contains(t, f.addSetting("share", "name", "FILES"), "exists")
	require.Contains(t, f.addSetting("user", "name", hostileUser, "password", "pässword", "groups", "a b, c"), "groups a b, c")
	require.Contains(t, f.addSetting("administrator", "name", "a b"), "Version 3")

	require.Contains(t, f.clickSetting(hostileUser, "Edit"), "Groups")
	f.load(chromedp.SendKeys("#comment", "keeps the password"), chromedp.SendKeys("#groups", "d,"), chromedp.Click(confirmButton))
	endpoint := f.cluster.Description().GetEndpoint(1)
	endpoint.User, endpoint.Password, endpoint.Share = hostileUser, "pässword", "設計 & co"
	client := smbclient.New(endpoint)
	defer client.Close()
	f.runCommand("settings", "set", "directory", "p", "--copy-ambiguous-saves", "--timeout", timeout.String())
	require.NoError(t, workload.WaitForContent(t.Context(), client, "plan", []byte("drawing"), timeout))

	f.cluster.Apply(cluster.Partition, "site02")
	f.visit("/settings")
	f.clickSetting("設計 & co", "Edit")
	_ = f.cluster.NewProductCommand(t.Context(), "settings", "set", "share", "設計 & co", "--require-encryption", "--timeout", "1ms", "--config", f.cluster.Description().Sites[0].ConfigFile).Run()
	text := f.load(chromedp.Click("[name=read_only]"), chromedp.Click(confirmButton))
	require.Contains(t, text, "version 6 has changed the share")
	require.NotContains(t, text, "read_only")
	require.Contains(t, text, "site02 applies version 5, and this office version 6")

	require.Contains(t, f.clickSetting(hostileUser, "Remove"), "cut-off saves")
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "remove user")
	require.Contains(t, f.load(chromedp.Click(`[name=restore][value="1"]`)), `leave administrator "a b" to the configuration files`)
	require.Contains(t, f.load(chromedp.Click(confirmButton)), "Version 8 of the firm's settings applies here")
	require.Contains(t, f.visit("/settings?version=3"), "groups a b, c")
	require.Contains(t, f.visit("/"), "settings differ")
}
