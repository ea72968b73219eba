//go:build interop

package dashboard

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/ransomware"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

func TestRansomwareAlertOfAnotherOffice(t *testing.T) {
	f := newFixture(t)
	require.Contains(t, f.visit("/ransomware"), "None.")
	for index := range ransomware.Threshold + 5 {
		path, ciphertext := fmt.Sprint("p/", hostileNames[0], index), make([]byte, 1024)
		_, _ = rand.Read(ciphertext)
		f.save(f.remote, path, strings.Repeat("text", 256))
		f.save(f.remote, path, string(ciphertext))
	}
	require.NoError(t, workload.WaitUntil(t.Context(), timeout, func() error {
		if text := f.visit("/ransomware"); !strings.Contains(text, "not blocked") {
			return fmt.Errorf("the page has no alert: %s", text)
		}
		return nil
	}))
	require.Contains(t, f.visit("/"), fmt.Sprintf("%q at site02", cluster.UserName))
	require.Contains(t, f.visit("/ransomware"), hostileNames[0])
	for _, step := range [][2]string{{"block", "Blocked "}, {"unblock", "Unblocked "}, {"dismiss", "None."}} {
		f.load(chromedp.Click(fmt.Sprintf("#ransomware [value=%s]", step[0])))
		require.Contains(t, f.load(chromedp.Click(confirmButton)), step[1])
	}
}
