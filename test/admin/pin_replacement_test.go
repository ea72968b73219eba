package admin

import (
	"testing"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/server/admin/api"
)

func TestPinCoversADirectoryThatIsMadeAgain(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	alice.save("tower/plan.dwg", "plan")
	f.connect(1, "alice").waitForContent("tower/plan.dwg", "plan")
	for siteIndex := range 2 {
		f.requireExit(0, siteIndex, "pin", "tower")
	}
	alice.run(func(share *smb2.Share) error { return share.RemoveAll("tower") })
	f.requireExit(0, 0, "drain")
	alice.save("tower/model.rvt", generateContent(3<<20))
	for siteIndex := range 2 {
		f.waitUntil("the pin has the new file", func() bool {
			pins := query[[]api.Pin](f, siteIndex, "pin")
			return len(pins) == 1 && pins[0].CachedBytes == 3<<20
		})
	}
}

func TestPinStaysWithAFileThatIsRenamedAsideAndCreatedAgain(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	alice.save("plan.dwg", "plan")
	f.connect(1, "alice").waitForContent("plan.dwg", "plan")
	for siteIndex := range 2 {
		f.requireExit(0, siteIndex, "pin", "plan.dwg")
	}
	alice.run(func(share *smb2.Share) error { return share.Rename("plan.dwg", "plan.dwg.old") })
	alice.save("plan.dwg", generateContent(3<<20))
	for siteIndex := range 2 {
		f.waitUntil("the pin has the new file", func() bool {
			pins := query[[]api.Pin](f, siteIndex, "pin")
			return len(pins) == 1 && pins[0].CachedBytes == 3<<20
		})
	}
}
