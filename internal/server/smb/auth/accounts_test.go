package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
)

func TestRefreshedTokensFollowTheAccounts(t *testing.T) {
	hash, domainGroup := HashPassword("secret"), security.NewSID(5, 21, 1, 2, 3, 512)
	authenticator, err := NewAuthenticator(Config{
		Users: []User{{"Ana", hash, []string{"staff"}}, {"bob", hash, nil}}, Administrators: []string{"STAFF", domainGroup.String()},
	})
	require.NoError(t, err)
	ana, err := authenticator.VerifyPassword("host", "ana", "secret")
	require.NoError(t, err)
	bob, err := authenticator.VerifyPassword("host", "bob", "secret")
	require.NoError(t, err)
	domainBob := authenticator.accounts.Load().newToken(`CORP\bob`, security.NewSID(5, 21, 1, 2, 3, 1001), security.NewSID(5, 21, 1, 2, 3, 513), []security.SID{domainGroup})
	require.True(t, ana.Token.Contains(security.Administrators) && domainBob.Contains(security.Administrators))

	require.Error(t, authenticator.SetAccounts(nil, []string{"nobody"}, nil))
	require.Equal(t, bob.Token, authenticator.RefreshToken(bob.Token))
	require.Equal(t, domainBob, authenticator.RefreshToken(domainBob))

	require.NoError(t, authenticator.SetAccounts([]User{{"ana", hash, nil}}, nil, []string{domainGroup.String()}))
	require.Nil(t, authenticator.RefreshToken(bob.Token))
	require.Zero(t, authenticator.RefreshToken(ana.Token).Privileges)
	require.False(t, authenticator.RefreshToken(ana.Token).Contains(security.DeriveGroupSID("staff")))
	refreshed := authenticator.RefreshToken(domainBob)
	require.False(t, refreshed.Contains(security.Administrators))
	require.True(t, refreshed.Contains(security.BackupOperators) && refreshed.Contains(domainGroup))
	_, err = authenticator.VerifyPassword("host", "bob", "secret")
	require.ErrorIs(t, err, ErrLogonFailed)
}
