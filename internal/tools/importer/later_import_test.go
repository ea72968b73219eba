package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/tools/stored"
)

// restrictPath leaves only the Administrators' entry in the DACL of path.
func (v *gatewayVolume) restrictPath(path string, isDirectory bool) {
	descriptor := security.NewDefaultDescriptor(isDirectory)
	descriptor.DACL.Entries = descriptor.DACL.Entries[:1]
	handle := v.Open(path, vfs.OpenOptions{})
	require.NoError(v.t, handle.SetMetadata(v.t.Context(), vfs.MetadataChange{SecurityDescriptor: descriptor.Encode()}))
	v.Close(handle)
}

func TestWrittenKeyKeepsThePermissionsOfItsMovedFile(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		importObjects := func(content string) {
			v.putObject("inherited.csv", content)
			v.putObject("reused.csv", content)
			v.runImport(v.newConfig())
		}
		importObjects("January")
		time.Sleep(time.Minute)
		v.MakeDirectory("hr")
		v.restrictPath("hr", true)
		v.RenamePath("inherited.csv", "hr/inherited.csv")
		v.RenamePath("reused.csv", "hr/reused.csv")
		v.SaveFile("reused.csv", []byte("public"))
		importObjects("February")
		for _, name := range []string{"inherited.csv", "reused (conflict import).csv"} {
			descriptor, err := security.ParseDescriptor(v.GetEntry(name).Version.Metadata.SecurityDescriptor)
			require.NoError(t, err, name)
			require.Len(t, descriptor.DACL.Entries, 1, name)
		}
	})
}

func TestKeysOfARemovedDirectoryGoToItsReplacement(t *testing.T) {
	runWithGateway(t, func(_ *testing.T, v *gatewayVolume) {
		for _, key := range []string{"tower/plan", "tower/a/sheet", "tower/b/sheet"} {
			v.putObject(key, "first")
		}
		v.runImport(v.newConfig())
		time.Sleep(time.Minute) // Deleting an unread file that has just arrived makes a conflict copy.
		for _, path := range []string{"tower/plan", "tower/a/sheet", "tower/b/sheet", "tower/a", "tower/b", "tower"} {
			v.RemovePath(path)
		}
		v.MakeDirectory("tower")
		for _, content := range []string{"second", "third"} {
			v.putObject("tower/plan", content)
			v.putObject("tower/a/sheet", content)
			v.runImport(v.newConfig())
			v.requireTree(map[string]string{"tower/": "", "tower/plan": content, "tower/a/": "", "tower/a/sheet": content})
		}
	})
}

func TestWrittenKeyDoesNotDisplaceADirectory(t *testing.T) {
	runWithGateway(t, func(_ *testing.T, v *gatewayVolume) {
		v.putObject("survey", "first")
		v.runImport(v.newConfig())
		time.Sleep(time.Minute)
		v.RemovePath("survey")
		v.MakeDirectory("survey")
		v.putObject("survey", "second")
		v.runImport(v.newConfig())
		v.requireTree(map[string]string{"survey/": "", "survey (conflict import)": "second"})
	})
}

func TestResumedImportFindsLaterWrites(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		v.putObject("plan", "first")
		config := v.newConfig()
		_, err := New(config).listBucket(t.Context())
		require.NoError(t, err)
		v.putObject("plan", "second")
		v.putObject("survey", "new")
		v.runImport(config)
		v.requireTree(map[string]string{"plan": "second", "survey": "new"})
	})
}

func TestHistoryDatesAnUpdateByItsImport(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		v.putObject("plan", "intact")
		v.runImport(v.newConfig())
		v.putObject("plan", "damaged")
		time.Sleep(time.Minute)
		expected, instant := v.GetEntry("plan").Version.SaveId, time.Now()
		time.Sleep(time.Minute)
		v.runImport(v.newConfig())
		version, err := v.History.FindVersion(t.Context(), v.GetEntry("plan"), instant)
		require.NoError(t, err)
		require.Equal(t, expected, version.SaveId)
	})
}

func TestWrittenKeyOfARemovedFileRespectsLaterRestrictions(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		v.Close(v.Open("hr", vfs.OpenOptions{Create: true, Directory: true, SecurityDescriptor: security.NewDefaultDescriptor(true).Encode()}))
		keys := []string{"hr/pay.csv", "hr/payroll/2026.csv", "scan.pdf"}
		importObjects := func(content string) {
			for _, key := range keys {
				v.putObject(key, content)
			}
			v.runImport(v.newConfig())
			time.Sleep(time.Minute)
		}
		importObjects("January")
		for _, path := range []string{"hr/pay.csv", "hr/payroll/2026.csv", "hr/payroll"} {
			v.RemovePath(path)
		}
		v.RenamePath("scan.pdf", "review.pdf")
		v.RenamePath("review.pdf", "hr/scan.pdf")
		time.Sleep(time.Hour)
		v.SaveFile("review.pdf", []byte("public"))
		v.restrictPath("hr", true)
		importObjects("February")
		for _, key := range keys {
			node, err := (&stored.Volume{Index: v.Index}).FindNode(key)
			require.NoError(t, err)
			descriptor, err := security.ParseDescriptor(node.Entry.Version.Metadata.SecurityDescriptor)
			if assert.NoError(t, err, key) {
				assert.Len(t, descriptor.DACL.Entries, 1, key)
			}
		}
	})
}
