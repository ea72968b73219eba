package config

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const airportTable = `
[[volumes]]
name = "Zürich Airport"
[volumes.store]
bucket = "firm"
prefix = "airport"
ca_file = "ca.pem"
[volumes.feed]
sequencers = ["127.0.0.1:7445"]
secret = "the secret of the airport"
[[volumes.directories]]
path = "cad"
`

func TestViewHasOnlyItsVolume(t *testing.T) {
	text := strings.Replace(validFile, `"firm"`, "'firm'\naccess_key_id = 'id'\nsecret_access_key = 'key'", 1)
	config, err := loadGateway(t, text+airportTable)
	require.NoError(t, err)
	main, err := config.SelectVolume("")
	require.NoError(t, err)
	require.Equal(t, []any{"main", config.Store, config.StateDirectory}, []any{main.VolumeName, main.Store, main.StateDirectory})
	require.Equal(t, []Share{{Name: "Projects", Volume: "main", Path: "projects/2027"}}, main.SMB.Shares)

	airport, err := config.SelectVolume(" ZÜRICH airport")
	require.NoError(t, err)
	expected := Store{Bucket: "firm", Prefix: "airport/", CAFile: filepath.Join(filepath.Dir(config.Path), "ca.pem"), UploadLimit: config.Store.UploadLimit}
	require.Equal(t, expected, airport.Store)
	require.Equal(t, Sequencer{Listen: ":7445", Secret: "the secret of the airport"}, airport.Sequencer)
	require.Equal(t, Directories{{Path: "cad"}}, airport.Directories)
	require.Equal(t, []Share{{Name: "Zürich Airport", Volume: "Zürich Airport"}}, airport.SMB.Shares)
	require.Equal(t, filepath.Join(config.StateDirectory, "volumes"), filepath.Dir(airport.StateDirectory))
	require.Equal(t, config.StateDirectory, airport.GetGatewayDirectory())
	require.Equal(t, []*Config{airport}, airport.ListVolumes())
	require.NoError(t, airport.ValidateGateway())

	_, err = config.SelectVolume("harbor")
	require.ErrorContains(t, err, `"harbor", expected one of ["main" "Zürich Airport"]`)
}

func TestFileMayOmitMainVolume(t *testing.T) {
	content := strings.Replace(validFile, `bucket = "firm"`, "", 1) + airportTable
	_, err := loadGateway(t, content)
	require.ErrorContains(t, err, `smb.shares.volume is "main"`, "a share of the removed volume")

	config, err := loadGateway(t, strings.Replace(content, `name = "Projects"`, "name = 'Projects'\nvolume = 'zürich airport'", 1))
	require.NoError(t, err)
	views := config.ListVolumes()
	require.Len(t, views, 1)
	require.NotEqual(t, config.StateDirectory, views[0].StateDirectory)
	require.EqualValues(t, 25_000_000, views[0].Store.UploadLimit.BytesPerSecond)
	require.Equal(t, []Share{{Name: "Projects", Volume: "Zürich Airport", Path: "projects/2027"}}, views[0].SMB.Shares)
}

func TestInvalidVolumesAreRefused(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"Zürich Airport", "Main", `volumes.name is "Main"`},
		{"Zürich Airport", "../other", `volumes.name is "../other"`},
		{"Zürich Airport", "projects", `smb.shares.name is "projects"`},
		{`path = "cad"`, strings.ReplaceAll(airportTable, "irport\"", "IRPORT\""), `volumes.name is "Zürich AIRPORT"`},
		{`path = "cad"`, strings.Repeat(airportTable, MaxVolumeCount), "at most 63"},
		{`"airport"`, `".sitefs/airport"`, `volume "Zürich Airport": store.prefix is ".sitefs/airport/"`},
		{`ca_file = "ca.pem"`, `upload_limit = "1 Mbit/s"`, "all volumes together"},
		{`ca_file = "ca.pem"`, `endpoints = ["http://127.0.0.1:9"]`, `volume "Zürich Airport": store.endpoints`},
		{"127.0.0.1:7445", "sequencer", `volume "Zürich Airport": feed.sequencers`},
		{"[cache]", "[feed]\nsecret = 'the secret of the airport'\n[cache]", `feed.secret is that of volume "main"`},
		{`bucket = "firm"`, `region = "eu-west-1"`, "inherits none"},
		{`name = "Projects"`, "name = 'Projects'\nvolume = 'harbor'", `smb.shares.volume is "harbor"`},
	} {
		_, err := loadGateway(t, strings.Replace(validFile+airportTable, test.original, test.replacement, 1))
		require.ErrorIs(t, err, ErrInvalid, test.replacement)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "the secret of")
	}
}
