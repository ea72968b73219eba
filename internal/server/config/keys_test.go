package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/enrollment"
)

func TestTLSKeyIsNotTakenForTheGatewayKey(t *testing.T) {
	directory := t.TempDir()
	c := &Config{Path: filepath.Join(directory, "sitefs.toml"), Site: "paris", StateDirectory: directory}
	tlsKeyPath := filepath.Join(directory, "sitefs.key")
	require.NoError(t, os.WriteFile(tlsKeyPath, []byte("another key"), 0o600))
	_, err := c.LoadGatewayKey()
	require.ErrorIs(t, err, ErrInvalid)

	c.Portal.KeyFile = tlsKeyPath
	key, err := c.LoadGatewayKey()
	require.NoError(t, err)
	require.Nil(t, key)

	enrolled, err := enrollment.GenerateAdministrator().Enroll(enrollment.Holder{Site: "paris"})
	require.NoError(t, err)
	require.NoError(t, WriteKeyFile(filepath.Join(directory, "sitefs.gateway.key"), enrolled.Encode(), true))
	key, err = c.LoadGatewayKey()
	require.NoError(t, err)
	require.Equal(t, enrolled.Encode(), key.Encode())
}
