package admin

import (
	"path/filepath"
	"testing"

	"sitefs/testbed/cluster"
)

func TestPairUpgradesOneMemberAtATime(t *testing.T) {
	t.Parallel()
	link := filepath.Join(t.TempDir(), "sitefs")
	installBinary(t, buildRelease(t, format3Release), link)
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, HasPairs: true, NoSequencer: true, GatewayBinary: link})
	editor := f.startEditorInShare(cluster.ShareName, slowSaveInterval)
	installBinary(t, filepath.Join(binaryDirectory, "sitefs"), link)
	f.Apply(cluster.Stop, memberB)
	f.Apply(cluster.Start, memberB)
	// Each release is once the standby of the other.
	for _, member := range []string{memberB, memberA} {
		f.waitUntilProtected()
		f.requireMemberExit(0, member, "pair", "takeover")
		editor.waitForSaves()
	}
	f.waitUntilProtected()
	f.Apply(cluster.Stop, memberA)
	f.waitUntilServing(memberB)
	f.Apply(cluster.Start, memberA)
	f.waitUntilProtected()
	editor.requireNothingLost()
}
