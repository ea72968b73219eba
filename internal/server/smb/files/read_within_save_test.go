package files

import "testing"

// These are the requests of seeds 73, 1014, 1311 and 3348 of `simulate --smb` at 5586ea88.
func TestReadOfOwnUnfinishedSaveIsNoLoadOfReplacedVersion(t *testing.T) {
	for _, style := range []string{"overwrite", "empty", "in place"} {
		for _, author := range []string{"local", "remote"} {
			t.Run(style+"/"+author, func(t *testing.T) {
				runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
					colleague, options := map[string]*testClient{"local": bob, "remote": remote}[author], forUpdating
					alice.requireContent("plan.dwg", "v1")
					colleague.requireContent("plan.dwg", "v1")
					colleague.save("plan.dwg", "BBBB")
					if waitForSynchronization(); style == "overwrite" {
						options = forOverwriting
					}
					file := alice.open("plan.dwg", options.withLease(1))
					if style == "empty" {
						file.setSize(0)
					}
					reader := alice.open("plan.dwg", forReading.withLease(1))
					file.write("AAAA")
					reader.requireRead("AAAA")
					reader.close()
					file.close()
					remote.requireFiles("plan.dwg", "AAAA", "BBBB")
				})
			})
		}
	}
}
