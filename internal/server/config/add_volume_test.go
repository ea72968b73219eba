package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

const firmFile = `site = "london"
store = {bucket = "firm", region = "eu-west-2", access_key_id = "firm-key", secret_access_key = "firm-secret", upload_limit = "100 Mbit/s"}
[[volumes]]
name = "Airport"
store = {bucket = "airport", region = "eu-west-2", access_key_id = "airport-key", secret_access_key = "airport-secret"}
[[volumes]]
name = "harbour"
store = {bucket = "harbour", region = "eu-west-2", access_key_id = "harbour-key", secret_access_key = "harbour-secret"}
[settings]
secret = "0123456789abcdef0123456789abcdef0123456789abcdef"
[smb]
keytab = "/etc/sitefs/keytab"
shares = [{name = "payroll"}, {name = "terminal", volume = "airport", path = "terminal"}, {name = "docks", volume = "harbour"}]
`

func readOnlyVolume(t *testing.T, name string) Settings {
	settings := Settings{}
	require.NoError(t, toml.Unmarshal([]byte(firmFile), &settings))
	require.NoError(t, settings.KeepOnlyVolume(name))
	return settings
}

func TestKeepOnlyVolumeDropsOtherCredentialsAndShares(t *testing.T) {
	for name, expected := range map[string]struct{ secret, share string }{"main": {"firm-secret", "payroll"}, "AIRPORT": {"airport-secret", "terminal"}} {
		content, err := toml.Marshal(readOnlyVolume(t, name))
		require.NoError(t, err)
		require.NotContains(t, string(content), "harbour")
		configuration, err := parse(content, "/")
		require.NoError(t, err)
		views := configuration.ListVolumes()
		require.Len(t, views, 1)
		require.Equal(t, name == MainVolumeName, configuration.FirmSettings.Secret != "")
		require.Equal(t, expected.secret, views[0].Store.SecretAccessKey)
		require.Len(t, configuration.SMB.Shares, 1)
		require.Equal(t, expected.share, views[0].SMB.Shares[0].Name)
		require.NotZero(t, views[0].Store.UploadLimit)
	}
}

func TestAddVolumeKeepsTheFileUnlessTheCheckPasses(t *testing.T) {
	const original = "# Paris\r\nsite = 'paris'\r\n[store]\r\nbucket = 'firm'\r\nregion = 'eu-west-2'\r\n[smb]\r\nkeytab = 'keytab' # no line feed"
	path := filepath.Join(t.TempDir(), "sitefs.toml")
	require.NoError(t, os.WriteFile(path, []byte(original), 0o640))
	settings, denied := readOnlyVolume(t, "airport"), errors.New("denied")
	require.ErrorIs(t, settings.AddVolume(path, "airport", func(*Config) error { return denied }), denied)
	require.NoError(t, settings.AddVolume(path, "airport", func(view *Config) error {
		require.Equal(t, "airport", view.Store.Bucket)
		return nil
	}))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, original, string(content[:len(original)]))
	configuration, err := Load(path)
	require.NoError(t, err)
	require.ElementsMatch(t, []Share{{Name: "files", Volume: "main"}, {Name: "terminal", Volume: "Airport", Path: "terminal"}}, configuration.SMB.Shares)
}
