package scenarios

import (
	"testing"
	"testing/synctest"

	"sitefs/internal/server/site"
)

// The gateway is configured like the member of a pair that starts from its own disk, with no peer that has later records.
func TestPairMemberThatStartsFromAnImageReviewsFirstEdits(t *testing.T) {
	for restart, expected := range map[string]string{"B restore": "1", "B kill": "0"} {
		t.Run(restart, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.gateways[1].adjustConfig = func(config *site.Config) { config.Membership.MayLackPeerState = func() bool { return false } }
				c.runScript("B kill; A write f a*400+b*400+c*400; sync; B.viewer read f; B partition; B back-up")
				if expected == "1" {
					c.runScript("B read f")
				}
				c.runScript(restart + "; B heal; A write f a*400+t*400+c*400; wait 1m")
				c.runScript("B read f; B write f a*400+b*400+e*400; wait 1m; conflicts => " + expected)
			})
		})
	}
}
