//go:build interop

// Package portal tests the page for staff in headless Chromium.
package portal

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/portaltest"
	"sitefs/testbed/workload"
)

const (
	timeout                = time.Minute
	password               = "test password"
	wideWidth, narrowWidth = 1200, 360
)

var (
	binaryDirectory     string
	screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page to this `directory`")
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// browser is one user's Chromium, at the portal of one site.
type browser struct {
	t                          *testing.T
	ctx                        context.Context
	baseURL, downloadDirectory string
	width                      int
}

func startBrowser(t *testing.T, site cluster.Site, width int) *browser {
	require.Eventually(t, func() bool { return portaltest.FindURL(site) != "" }, timeout, 20*time.Millisecond)
	b := &browser{t: t, baseURL: portaltest.FindURL(site), downloadDirectory: t.TempDir(), width: width}
	ctx, cancel := context.WithTimeout(context.Background(), 5*timeout)
	t.Cleanup(cancel)
	// No host name resolves, so the browser reaches only the gateway, whose certificate the test has made.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	b.ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b.run(chromedp.EmulateViewport(int64(width), 700))
	_, err := chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: b.downloadDirectory})
	require.NoError(t, err)
	return b
}

func (b *browser) run(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	_, err := chromedp.Run(b.ctx, action)
	require.NoError(b.t, err)
}

func evaluate[T any](b *browser, expression string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	require.NoError(b.t, err)
	return result
}

// load runs steps that load a page, checks that the page is inert and fits its window, and returns its text.
func (b *browser) load(steps ...chromedp.Action[chromedp.Void]) string {
	b.t.Helper()
	_, err := chromedp.RunResponse(b.ctx, steps...)
	require.NoError(b.t, err)
	state := evaluate[[]string](b, `[
		[...document.querySelectorAll("script, main img, [onfocus], [onerror], [style]")].map(element => element.outerHTML).join(),
		[...document.querySelectorAll("html, .card, .side")].filter(box => box.scrollWidth > box.clientWidth)
			.concat([...document.querySelectorAll(".name, .detail")].filter(box => box.clientWidth < 100)).map(box => box.outerHTML).join(),
		getComputedStyle(document.querySelector("header")).display, document.body.innerText]`)
	require.Empty(b.t, state[0], "the page has active content")
	require.Empty(b.t, state[1], "the page overflows, or a column is too narrow")
	require.Equal(b.t, "flex", state[2], "the style sheet did not load")
	return strings.Join(strings.Fields(state[3]), " ")
}

func (b *browser) visit(path string) string {
	b.t.Helper()
	return b.load(chromedp.Navigate(b.baseURL + path))
}

func (b *browser) click(selector string) string {
	b.t.Helper()
	return b.load(chromedp.Click(selector))
}

// follow clicks the first link in the main part whose text is text.
func (b *browser) follow(text string) string {
	b.t.Helper()
	require.True(b.t, evaluate[bool](b, fmt.Sprintf(`(link => !!link && !!(link.id = "followed"))([...document.querySelectorAll("main a")].find(link => link.innerText == %q))`, text)), text)
	return b.click("#followed")
}

func (b *browser) search(text string) string {
	b.t.Helper()
	return b.load(chromedp.SendKeys(".search input[placeholder]", text), chromedp.Click(".search button"))
}

func (b *browser) logOn(user, password string) string {
	b.t.Helper()
	return b.load(chromedp.SendKeys("#user", user), chromedp.SendKeys("#password", password), chromedp.Click("button.primary"))
}

func (b *browser) waitForText(path, expected string) {
	b.t.Helper()
	require.NoError(b.t, workload.WaitUntil(b.t.Context(), timeout, func() error {
		if text := b.visit(path); !strings.Contains(text, expected) {
			return fmt.Errorf("%s shows %q, expected %q", path, text, expected)
		}
		return nil
	}))
}

// download clicks a link, and returns the name and content of the file that Chromium saves.
func (b *browser) download(selector string) (name, content string) {
	b.t.Helper()
	b.run(chromedp.Click(selector))
	require.NoError(b.t, workload.WaitUntil(b.t.Context(), timeout, func() error {
		entries, err := os.ReadDir(b.downloadDirectory)
		if err != nil || len(entries) != 1 || strings.HasSuffix(entries[0].Name(), ".crdownload") || strings.HasPrefix(entries[0].Name(), ".") {
			return fmt.Errorf("the download directory has %v, expected one complete file: %w", entries, err)
		}
		name = entries[0].Name()
		return nil
	}))
	data, err := os.ReadFile(filepath.Join(b.downloadDirectory, name))
	require.NoError(b.t, err)
	require.NoError(b.t, os.Remove(filepath.Join(b.downloadDirectory, name)))
	return name, string(data)
}

func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, b.width)), image, 0o600))
	}
}
