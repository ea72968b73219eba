package auth

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/md4" //nolint:staticcheck // NTLM defines the NT hash as MD4.

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// User is a local account.
type User struct {
	Name string
	// NTHash is HashPassword of the password. It is sufficient to log on, so it is a secret.
	NTHash [16]byte
	Groups []string
}

// HashPassword returns the NT hash of password.
func HashPassword(password string) [16]byte {
	digest := md4.New()
	digest.Write(wire.AppendUTF16(nil, password))
	return [16]byte(digest.Sum(nil))
}

// reservedCharacters may not occur in a Windows account name.
const reservedCharacters = `"/\[]:;|=,+*?<>@`

type localUser struct {
	ntHash [16]byte
	token  *security.Token
}

// accounts holds the local users and the members of the privileged built-in groups. It is immutable.
type accounts struct {
	users map[string]localUser // By lower-case name.
	list  []security.Account
	// aliases maps a SID to the built-in groups that it is a member of.
	aliases map[security.SID][]security.SID
}

func newAccounts(config Config) (*accounts, error) {
	a := &accounts{users: map[string]localUser{}, aliases: map[security.SID][]security.SID{}}
	for _, user := range config.Users {
		if err := a.addAccount(security.Account{Name: user.Name, SID: security.DeriveUserSID(user.Name), Kind: security.AccountUser}); err != nil {
			return nil, err
		}
		for _, group := range user.Groups {
			if err := a.addAccount(security.Account{Name: group, SID: security.DeriveGroupSID(group), Kind: security.AccountAlias}); err != nil {
				return nil, err
			}
		}
	}
	if err := a.addAlias(security.Administrators, config.Administrators); err != nil {
		return nil, fmt.Errorf("administrators: %w", err)
	}
	if err := a.addAlias(security.BackupOperators, config.BackupOperators); err != nil {
		return nil, fmt.Errorf("backup_operators: %w", err)
	}
	for _, user := range config.Users {
		if user.NTHash == [16]byte{} || user.NTHash == HashPassword("") {
			return nil, fmt.Errorf("user %q has no password", user.Name)
		}
		var groups []security.SID
		for _, group := range user.Groups {
			groups = append(groups, security.DeriveGroupSID(group))
		}
		token := a.newToken(user.Name, security.DeriveUserSID(user.Name), security.Users, groups)
		a.users[strings.ToLower(user.Name)] = localUser{ntHash: user.NTHash, token: token}
	}
	return a, nil
}

func (a *accounts) findAccount(name string) (security.Account, bool) {
	index := slices.IndexFunc(a.list, func(account security.Account) bool { return strings.EqualFold(account.Name, name) })
	if index < 0 {
		return security.Account{}, false
	}
	return a.list[index], true
}

func (a *accounts) addAccount(account security.Account) error {
	if account.Name == "" || strings.ContainsAny(account.Name, reservedCharacters) {
		return fmt.Errorf("account name %q is empty or contains one of %s", account.Name, reservedCharacters)
	}
	existing, exists := a.findAccount(account.Name)
	if !exists {
		a.list = append(a.list, account)
	} else if existing.Kind == security.AccountUser || account.Kind == security.AccountUser {
		return fmt.Errorf("account name %q belongs to more than one user or group", account.Name)
	}
	return nil
}

func (a *accounts) addAlias(alias security.SID, members []string) error {
	for _, member := range members {
		sid, err := security.ParseSID(member)
		if err != nil {
			account, exists := a.findAccount(member)
			if !exists {
				return fmt.Errorf("%q is not a local user, a local group or a SID", member)
			}
			sid = account.SID
		}
		a.aliases[sid] = append(a.aliases[sid], alias)
	}
	return nil
}

// newToken adds the configured built-in groups of user and groups.
func (a *accounts) newToken(name string, user, primaryGroup security.SID, groups []security.SID) *security.Token {
	members := slices.Concat(groups, a.aliases[user], a.aliases[primaryGroup])
	for _, group := range groups {
		members = append(members, a.aliases[group]...)
	}
	return security.NewToken(name, user, primaryGroup, members...)
}
