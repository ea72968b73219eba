package files

import (
	"testing"

	"sitefs/internal/filesystem/security"
)

func asUnleasedLinux(genericAccess, disposition uint32) createOptions {
	return createOptions{access: genericAccess | security.FileReadAttributes, disposition: disposition}.withContext(contextDiskID, nil)
}

func TestUnleasedReaderFollowsOnlySavesOfItsMachine(t *testing.T) {
	for name, isWriterFirst := range map[string]bool{"reader first": false, "writer first": true} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
				var writer testFile
				if isWriterFirst {
					writer = alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOpen))
				}
				reader, colleague := alice.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen)), bob.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen))
				reader.requireRead("v1")
				for _, content := range []string{"v2", "v3"} {
					if content != "v2" || !isWriterFirst {
						writer = alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOverwriteIf))
					}
					writer.write(content)
					writer.close()
					reader.requireRead(content)
					colleague.requireRead("v1")
				}
				bob.requireContent("plan.dwg", "v3")
				bob.save("plan.dwg", "v4")
				reader.requireRead("v3")
			})
		})
	}
}

func TestUnleasedReaderGetsSaveThatItsMachineHasBegun(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, _ *testClient) {
		writer := alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOpen))
		writer.write("v2")
		reader := alice.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen))
		writer.close()
		reader.requireRead("v2")
	})
}
