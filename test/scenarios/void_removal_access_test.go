package scenarios

import (
	"fmt"
	"path"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

// encodeInheritedGrants returns a descriptor that admits the users with userNumbers, as the command grantees names them.
func encodeInheritedGrants(isDirectory bool, userNumbers ...uint32) []byte {
	descriptor := security.Descriptor{Owner: security.NewSID(5, 21, 1), Group: security.Users, DACL: &security.ACL{}}
	for _, number := range userNumbers {
		entry := security.ACE{Flags: security.ACEInherited, Mask: security.FileModify, SID: security.NewSID(5, 21, number)}
		if isDirectory {
			entry.Flags |= security.ACEObjectInherit | security.ACEContainerInherit
		}
		descriptor.DACL.Entries = append(descriptor.DACL.Entries, entry)
	}
	return descriptor.Encode()
}

// A deletes a part of p, and then removes user 3 from what it still shows. A change of B keeps a file there.
func TestFileThatOutlivesADeleteGetsItsDirectoryRevocation(t *testing.T) {
	races := map[string]string{"B write p/d/e/f v2": "p/d/e/f", "B rename p/d/e/f p/d/e/g": "p/d/e/g", "B write p/d/e/f v2; B rename p/d/e/f p/d/g": "p/d/g"}
	paths := []string{"p", "p/d", "p/d/e", "p/d/e/f"}
	for race, survivor := range races {
		for keptCount := 1; keptCount < len(paths); keptCount++ {
			for _, ownChange := range []string{"wait 1s", "A write p/d/e/f own", "A write p/d/e/f own; A crash"} {
				for _, fault := range []string{"A partition", "B partition"} {
					for _, isRevoked := range []bool{true, false} {
						t.Run(fmt.Sprint(race, ", ", keptCount, ", ", ownChange, ", ", fault, ", ", isRevoked), func(t *testing.T) {
							t.Parallel()
							synctest.Test(t, func(t *testing.T) {
								c := startCluster(t, keptCount%2 == 0)
								setGrants := func(paths []string, userNumbers ...uint32) {
									for _, name := range paths {
										change := vfs.MetadataChange{SecurityDescriptor: encodeInheritedGrants(name != "p/d/e/f", userNumbers...)}
										require.NoError(t, c.gateways[0].getClient("user").setMetadata(name, change))
									}
								}
								c.runScript("A mkdir p; A mkdir p/d; A mkdir p/d/e; A write p/d/e/f v1")
								setGrants(paths, 1, 2, 3)
								c.runScript("sync; B read p/d/e/f => v1; wait 2m; " + fault + "; " + ownChange + "; A delete p/d/e/f")
								for index := len(paths) - 2; index >= keptCount; index-- {
									c.runScript("A delete " + paths[index])
								}
								expected := "1,2,3"
								if c.runScript("wait 1s"); isRevoked {
									setGrants(paths[:keptCount], 1, 2)
									expected = "1,2"
								}
								c.runScript("A crash; wait 20s; " + race + "; wait 20s; A heal; B heal; sync; wait 20s; sync")
								for _, site := range []string{"A", "B", "C"} {
									c.runScript(site + " grantees " + survivor + " => " + expected + "; " + site + " grantees " + path.Dir(survivor) + " => " + expected)
								}
								// A later grant holds.
								c.runScript("A grant " + survivor + " 1,2,3; sync; B write " + survivor + " v3; sync; C grantees " + survivor + " => 1,2,3")
							})
						})
					}
				}
			}
		}
	}
}

func TestRevocationAfterADeleteAffectsNoOtherFile(t *testing.T) {
	for script, expectation := range map[string]string{
		"A delete-tree p/d; B delete p/d/f":      "A exists p/d => false; C exists p/d => false",
		"A delete-tree p/d; B delete-tree p/d":   "A exists p/d => false; C exists p/d => false",
		"A rename p/d/f p/d/g; A write p/d/f v2": "C grantees p/d/g => 1,2,3",
		"A write p/d/f.tmp v2; A grant p/d/f.tmp 1,2,3; A rename p/d/f p/d/g; A rename p/d/f.tmp p/d/f; A delete p/d/g": "C grantees p/d/f => 1,2,3",
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				setGrants := func(name string, userNumbers ...uint32) {
					change := vfs.MetadataChange{SecurityDescriptor: encodeInheritedGrants(name != "p/d/f", userNumbers...)}
					require.NoError(t, c.gateways[0].getClient("user").setMetadata(name, change))
				}
				c.runScript("A mkdir p; A mkdir p/d; A write p/d/f v1")
				for _, name := range []string{"p", "p/d", "p/d/f"} {
					setGrants(name, 1, 2, 3)
				}
				c.runScript("sync; B read p/d/f => v1; wait 2m; A partition; " + script + "; wait 20s")
				setGrants("p", 1, 2)
				if _, err := c.gateways[0].site.Volume.Stat(c.gateways[0].getClient("user").identity, "p/d"); err == nil {
					setGrants("p/d", 1, 2)
				}
				c.runScript("A heal; sync; wait 20s; sync; " + expectation + "; reports =>")
			})
		})
	}
}
