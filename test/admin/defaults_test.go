package admin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

func TestOnlyAnAdministratorCanTakeOverANewRoot(t *testing.T) {
	f := newFixture(t, 1, "smb.administrators = ['alice']")
	openRoot := func(user string, access uint32) wire.Status {
		return f.connectRaw(0, user).Call(smbtest.NewCreate(smbtest.Create{Access: access, Disposition: smbtest.DispositionOpen})).Status
	}
	for _, access := range []uint32{security.WriteDAC, security.WriteOwner, security.FileDeleteChild} {
		require.Equal(t, wire.StatusAccessDenied, openRoot("mallory", access))
		require.Equal(t, wire.StatusSuccess, openRoot("alice", access))
	}
	f.connect(0, "alice").save("project/plan", "by alice")
	mallory := f.connect(0, "mallory")
	mallory.waitForContent("project/plan", "by alice")
	mallory.save("project/plan", "by mallory", "other/notes", "by mallory", "notes", "by mallory")
}

// listInitArguments returns the command line that creates a volume in a second bucket of the fixture's store.
func (f *fixture) listInitArguments(configFile string) []string {
	return []string{"init", "--config", configFile, "--site", "london", "--bucket", "second", "--region", "us-east-1",
		"--endpoint", "http://" + f.Store().Addresses[0], "--path-style", "--allow-http", "--user", "ana"}
}

func TestInitWaitsForVersioningAndMakesItsUserAnAdministrator(t *testing.T) {
	f := newFixture(t, 1)
	runInit := func() (configFile, output string) {
		configFile = filepath.Join(t.TempDir(), "sitefs.toml")
		command := f.NewProductCommand(t.Context(), append(f.listInitArguments(configFile), "--versioning-delay", "1ms")...)
		command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+f.Store().AccessKey, "AWS_SECRET_ACCESS_KEY="+f.Store().SecretKey, "AWS_EC2_METADATA_DISABLED=true")
		command.Stdin = strings.NewReader(password + "\n")
		combined, err := command.CombinedOutput()
		require.NoError(t, err, "%s", combined)
		return configFile, string(combined)
	}
	configFile, output := runInit()
	require.Contains(t, output, "Waiting 1ms for versioning")
	configuration, err := config.Load(configFile)
	require.NoError(t, err)
	require.Equal(t, []string{"ana"}, configuration.SMB.Administrators)
	_, output = runInit()
	require.NotContains(t, output, "Waiting", "the volume exists")
}

func TestExportDropsNoStreamWithExitCodeZero(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("font:AFP_Resource", "glyphs")
	f.requireExit(0, 0, "drain")
	f.requireExit(3, 0, "export", "--omit-streams", t.TempDir())
	outputDirectory := t.TempDir()
	f.requireExit(0, 0, "export", outputDirectory)
	content, err := os.ReadFile(filepath.Join(outputDirectory, "font:AFP_Resource"))
	require.NoError(t, err)
	require.Equal(t, "glyphs", string(content))
}
