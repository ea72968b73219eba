package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func TestSetUserKeepsOtherUsersAndGroups(t *testing.T) {
	var actual, expected Settings
	require.NoError(t, toml.Unmarshal([]byte("[[smb.users]]\nname = 'Ana'\nnt_hash = '1'\ngroups = ['staff']"), &actual))
	require.NoError(t, toml.Unmarshal([]byte("smb.users = [{name = 'Ana', nt_hash = '3', groups = ['staff']}, {name = 'ben', nt_hash = '2'}]"), &expected))
	actual.SetUser("ben", "2")
	actual.SetUser("ana", "3")
	require.Equal(t, expected, actual)
}
