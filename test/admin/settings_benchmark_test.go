package admin

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

// BenchmarkSettings times `settings set user` at sites 20, 100 and 250 ms from the store in turn, until all three
// have confirmed it, beside a number of existing users. Run it with -benchtime 12x.
func BenchmarkSettings(b *testing.B) {
	for _, userCount := range []int{10, 5000} {
		b.Run(fmt.Sprint(userCount), func(b *testing.B) {
			const siteCount, distantSite = 3, 2
			f := launchFixture(b, cluster.Options{Profile: "trio", SiteCount: siteCount, GatewayConfig: []string{settingsSecret}})
			f.waitForSiteCount(distantSite, siteCount)
			var text []byte
			for index := range userCount {
				text = fmt.Appendf(text, "[[smb.users]]\nname = 'user%d'\nnt_hash = '%x'\ngroups = ['staff']\n", index, auth.HashPassword(fmt.Sprint(index)))
			}
			path := filepath.Join(b.TempDir(), "users.toml")
			require.NoError(b, os.WriteFile(path, text, 0o600))
			f.changeSettings(distantSite, "import", path)
			var seconds []float64
			for b.Loop() {
				time.Sleep(rand.N(2 * time.Second)) // Varies the phase of the gateways' polls.
				user, startTime := fmt.Sprint("new", len(seconds)), time.Now()
				f.changeSettings(len(seconds)%siteCount, "set", "user", user)
				seconds = append(seconds, time.Since(startTime).Seconds())
				for siteIndex := range siteCount {
					require.Equal(b, wire.StatusSuccess, f.tryMount(siteIndex, user, cluster.ShareName))
				}
			}
			slices.Sort(seconds)
			b.ReportMetric(seconds[len(seconds)/2], "median-s")
			b.ReportMetric(seconds[len(seconds)-1], "max-s")
		})
	}
}
