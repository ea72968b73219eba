//go:build interop

// Package dashboard tests the dashboard in headless Chromium.
package dashboard

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/smb/auth"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	timeout     = time.Minute
	hostileUser = "o'brien &lt {{.}}"
	// A name cannot hold angle brackets or double quotes, but a search can.
	hostileSearch = `"><img src=x onerror=alert(1)><script>alert(1)</script>`
)

var (
	binaryDirectory     string
	screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page to this `directory`")
	hostileNames        = []string{
		"' autofocus onfocus='alert(1)' x='.txt", "&lt;script&gt;alert(1)&lt;&#47;script&gt;", "{{.}} ${x} %00 #a&path=b;c+d",
		"invoice\u202egpj.exe", "設計図 😀.dwg", strings.Repeat("W", 200),
	}
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

type browser struct {
	t       *testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, site cluster.Site) *browser {
	ctx, cancel := context.WithTimeout(context.Background(), 3*timeout)
	t.Cleanup(cancel)
	// No host name resolves, so the browser reaches only the gateway.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.NoSandbox, chromedp.WindowSize(1400, 800), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return &browser{t, ctx, "http://" + site.AdminAddress}
}

func evaluate[T any](b *browser, expression string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	require.NoError(b.t, err)
	return result
}

// load runs steps that load a page, checks that the page is inert and fits, and returns its text.
func (b *browser) load(steps ...chromedp.Action[chromedp.Void]) string {
	b.t.Helper()
	_, err := chromedp.RunResponse(b.ctx, steps...)
	require.NoError(b.t, err)
	require.Zero(b.t, evaluate[int](b, `document.querySelectorAll("script, main img, [onfocus], [onerror], [style]").length`))
	require.True(b.t, evaluate[bool](b, `performance.getEntriesByType("resource").every(entry => entry.name.startsWith(location.origin))`))
	require.Equal(b.t, "flex", evaluate[string](b, `getComputedStyle(document.querySelector("header")).display`), "the style sheet did not load")
	require.True(b.t, evaluate[bool](b, `[...document.querySelectorAll("html, .card")].every(box => box.scrollWidth <= box.clientWidth)`), "the page overflows")
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		name := "page" + strings.ReplaceAll(evaluate[string](b, "location.pathname"), "/", "-") + ".png"
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name), image, 0o600))
	}
	return evaluate[string](b, "document.body.innerText")
}

func (b *browser) visit(path string) string { return b.load(chromedp.Navigate(b.baseURL + path)) }

func (b *browser) logIn(token string) string {
	b.visit("/")
	return b.load(chromedp.SendKeys("#token", token), chromedp.Click("button.primary"))
}

func readToken(t *testing.T, site cluster.Site) string {
	token, err := api.ReadToken(filepath.Join(filepath.Dir(site.ConfigFile), "data", api.AdminTokenFileName))
	require.NoError(t, err)
	return token
}

func TestHostileNamesStayTextAndFormsWork(t *testing.T) {
	running := clustertest.Launch(t, cluster.Options{
		BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 2, StoreNodeCount: 1,
		GatewayConfig: []string{fmt.Sprintf("smb.users = [{name = %q, nt_hash = '%x'}]", hostileUser, auth.HashPassword("password"))},
	})
	site, endpoint := running.Description().Sites[0], running.Description().GetEndpoint(0)
	endpoint.User, endpoint.Password = hostileUser, "password"
	hostile, other := smbclient.New(endpoint), running.NewClient(1)
	defer hostile.Close()
	b := startBrowser(t, site)
	require.Contains(t, b.logIn("wrong"), "not this gateway's token")
	require.Contains(t, b.logIn(readToken(t, site)), "site01")
	requireNames := func(text string) {
		t.Helper()
		require.Contains(t, text, hostileUser)
		for _, name := range hostileNames {
			require.Contains(t, text, display.Escape(name))
		}
	}

	running.Apply(cluster.Partition, site.Name)
	for _, name := range hostileNames {
		require.NoError(t, hostile.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.WriteFile(name, []byte("first"), 0o644) }))
		require.NoError(t, other.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.WriteFile(name, []byte("the second"), 0o644) }))
	}
	requireNames(b.visit("/"))
	running.Apply(cluster.Heal, site.Name)
	require.NoError(t, workload.WaitUntil(t.Context(), timeout, func() error {
		if b.visit("/conflicts"); evaluate[int](b, `document.querySelectorAll("button[value=copy]").length`) != len(hostileNames) {
			return os.ErrNotExist
		}
		return nil
	}))
	requireNames(b.visit("/conflicts"))
	require.Contains(t, b.confirm("#conflicts tbody tr:first-child button[value=copy]"), "now has the content of")
	require.NoError(t, workload.WaitForContent(t.Context(), other, hostileNames[len(hostileNames)-1], []byte("first"), timeout))

	for _, name := range hostileNames {
		require.NoError(t, hostile.Run(t.Context(), timeout, func(share *smb2.Share) error {
			file, err := share.WithContext(t.Context()).Open(name)
			t.Cleanup(func() { _ = file.Close() })
			return err
		}))
	}
	requireNames(b.visit("/open-files"))
	for index, name := range hostileNames {
		b.visit("/open-files")
		text := b.load(chromedp.Click(fmt.Sprintf("#open-files tbody tr:nth-child(%d) a", index+1)))
		require.Contains(t, text, "Versions")
		require.Equal(t, "/"+name, evaluate[string](b, `document.querySelector("input[name=path]").value`))
	}
	require.Contains(t, b.visit("/file?path="+url.QueryEscape(hostileSearch)), "<script>alert(1)")
	require.Contains(t, b.visit("/open-files?path="+url.QueryEscape(hostileUser)), hostileUser)
	require.Contains(t, b.confirm("#open-files tbody tr:first-child button"), "Closed "+hostileNames[0])
	require.Equal(t, len(hostileNames)-1, evaluate[int](b, `document.querySelectorAll("#open-files tbody tr").length`))

	require.False(t, evaluate[bool](b, `document.body.append(Object.assign(document.createElement("script"), {text: "window.hasRun = true"})), !!window.hasRun`))
	require.Empty(t, evaluate[string](b, "document.cookie"))
	b.load(chromedp.Click("header button"))
	require.Contains(t, b.visit("/file"), "Admin token")
}
