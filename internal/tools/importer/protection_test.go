package importer

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

func TestRestrictedImportKeepsProtectionFromInheritance(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		setDescriptor := func(path string, encoded []byte) {
			handle := v.Open(path, vfs.OpenOptions{})
			require.NoError(t, handle.SetMetadata(t.Context(), vfs.MetadataChange{SecurityDescriptor: encoded}))
			v.Close(handle)
		}
		setDescriptor("", security.NewDefaultDescriptor(true).Encode())
		restricted := security.NewDefaultDescriptor(false)
		restricted.DACL.Entries = restricted.DACL.Entries[:1] // Administrators only.
		v.SaveFile("salaries.csv", []byte("user"))
		setDescriptor("salaries.csv", merge.Protect(restricted.Encode()))
		v.putObject("salaries.csv", "tool")
		v.runImport(v.newConfig())
		assert.True(t, merge.IsProtected(v.GetEntry("salaries (conflict import).csv").Version.Metadata.SecurityDescriptor))
	})
}
