package admin

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
	"sitefs/testbed/portaltest"
)

func TestPortalServesEachVolumeWithOneLogon(t *testing.T) {
	const root = "/volumes/North%20Pier"
	certificate := portaltest.NewCertificate(t)
	f := &portalFixture{newVolumeFixture(t, cluster.Options{
		SiteCount: 1, NoSequencer: true, GatewayConfig: []string{certificate.FormatConfig()}, Volumes: []cluster.VolumeOptions{{Name: "North Pier", UsesMainBucket: true}},
	}), certificate}
	f.connect(0, "alice").save("p/plan", "firm")
	f.connectToShare(0, "alice", "North Pier").save("p/plan", "pier")
	alice := f.logOn(0, "alice")
	require.Equal(t, "firm", alice.Get("/download", "path", "p/plan").Body)
	require.Equal(t, "pier", alice.Get(root+"/download", "path", "p/plan").Body)
	require.Contains(t, alice.Get("/").Body, `href="`+root+`/"`)
	require.Equal(t, http.StatusServiceUnavailable, alice.Get("/volumes/absent/files").Status)

	// A link or form that left the volume would act on the file of that name in another.
	for _, page := range []string{"/", "/notices", "/files", "/files?path=p", "/files?path=p/plan", "/search?query=plan", "/deleted", "/pins"} {
		body := regexp.MustCompile(`<nav class="volumes".*</nav>`).ReplaceAllString(alice.Get(root+page).Body, "")
		targets := regexp.MustCompile(`(?:href|action|src)="(/[^"]*)"`).FindAllStringSubmatch(body, -1)
		require.NotEmpty(t, targets)
		for _, target := range targets {
			require.Regexp(t, "^"+root+"/", target[1], page)
		}
	}
	require.Contains(t, alice.Post(root+"/pins", "path", "p", "days", "1", "return", "/pins").Body, `action="`+root+`/pins/end"`)
	require.Empty(t, query[[]api.Pin](f.fixture, 0, "pin", "--volume", "main"))

	f.requireExit(0, 0, "block", "alice", "--volume", "main")
	require.Contains(t, alice.Get("/download", "path", "p/plan").GetText(), "has blocked this account")
	require.Equal(t, "pier", alice.Get(root+"/download", "path", "p/plan").Body)
	require.Contains(t, alice.Post(root+"/logoff").GetText(), "User name")
	require.Equal(t, http.StatusForbidden, alice.Get(root+"/").Status)
}
