package settings

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/server/config"
)

const airportVolume = "volumes = [{name = 'Airport', store = {bucket = 'airport'}}]"

func TestFirmDecidesItsNamesAndFileTheOthers(t *testing.T) {
	f := newFirm(t)
	london := f.startGateway(memdisk.New(), airportVolume)
	paris := f.startGateway(memdisk.New(), `smb.administrators = ['ana']
smb.shares = [{name = 'Plans', path = 'old'}, {name = 'scans'}, {name = 'files'}]
directories = [{path = 'CAD', copy_ambiguous_saves = true}, {path = 'git', copy_ambiguous_saves = true}]`)
	london.commit(
		Entry{Kind: KindShare, Name: " plans ", Volume: "MAIN", Path: `\projects\2027\`, ReadOnly: true},
		Entry{Kind: KindShare, Name: "site", Volume: "airport"},
		Entry{Kind: KindShare, Name: "FILES", IsRemoved: true},
		Entry{Kind: KindUser, Name: "Ana", IsRemoved: true},
		Entry{Kind: KindUser, Name: "bob", NTHash: strings.ToUpper(hashPassword("bob")), Groups: []string{" staff", ""}},
		Entry{Kind: KindBackupOperator, Name: "Staff"},
		Entry{Kind: KindDirectory, Name: "cad/", ShareModesBetweenOffices: true},
		Entry{Kind: KindDirectory, Name: "cad", Volume: "airport", CopyAmbiguousSaves: true},
	)
	smb := paris.requireSynchronized(1)
	require.Equal(t, []config.Share{{Name: "plans", Volume: "main", Path: "projects/2027", ReadOnly: true}, {Name: "scans", Volume: "main"}}, smb.Shares)
	require.Equal(t, []config.User{{Name: "bob", NTHash: hashPassword("bob"), Groups: []string{"staff"}}}, smb.Users)
	require.Empty(t, smb.Administrators)
	require.Equal(t, []string{"Staff"}, smb.BackupOperators)
	require.Equal(t, config.Directories{{Path: "/cad", ShareModesBetweenOffices: true}, {Path: "/git", CopyAmbiguousSaves: true}}, paris.combined.Load().Directories)
	airport := london.combined.Load().ListVolumes()[1]
	require.Equal(t, []config.Share{{Name: "Airport", Volume: "Airport"}, {Name: "site", Volume: "Airport"}}, airport.SMB.Shares)
	require.Equal(t, config.Directories{{Path: "/cad", CopyAmbiguousSaves: true}}, airport.Directories)

	paris.commit(Entry{Kind: KindUser, Name: "BOB"})
	require.Equal(t, []config.User{{Name: "bob", NTHash: hashPassword("bob")}}, london.requireSynchronized(2).Users)
	require.Contains(t, london.combined.Load().SMB.Shares, config.Share{Name: "site", Volume: "Airport"})
}

func TestNewUserInheritsNoPrivilegeOrPasswordOfARemovedOne(t *testing.T) {
	g := newFirm(t).addGateway()
	g.commit(grant)
	g.commit(Entry{Kind: KindUser, Name: "ana", IsRemoved: true})
	require.ErrorContains(t, g.tryCommit(Entry{Kind: KindUser, Name: "ana"}), "needs a password")
	g.commit(Entry{Kind: KindUser, Name: "ana", NTHash: hashPassword("other")})
	require.Empty(t, g.requireSynchronized(3).Administrators)
}

func TestInvalidChangesReachNoBucket(t *testing.T) {
	f, hash := newFirm(t), hashPassword("secret")
	g := f.addGateway()
	for expected, entries := range map[string][]Entry{
		"has 0 entries":            nil,
		"has 10001 entries":        make([]Entry, maxEntryCount+1),
		`kind is "printer"`:        {{Kind: "printer", Name: "a"}},
		"directory is empty":       {{Kind: KindDirectory, Name: " "}},
		`name is "IPC$"`:           {{Kind: KindShare, Name: "IPC$"}},
		`path is "a/../b"`:         {{Kind: KindShare, Name: "a", Path: "a/../b"}},
		`path is "/a//b"`:          {{Kind: KindDirectory, Name: "a//b"}},
		`volume is "harbor"`:       {{Kind: KindShare, Name: "a", Volume: "harbor"}},
		"occurs twice":             {{Kind: KindShare, Name: "a"}, {Kind: KindShare, Name: "A", ReadOnly: true}},
		"control characters":       {{Kind: KindUser, Name: "a\nb", NTHash: hash}},
		"at most 256 bytes":        {{Kind: KindUser, Name: strings.Repeat("a", 257), NTHash: hash}},
		"65 groups":                {{Kind: KindUser, Name: "ana", Groups: strings.Fields(strings.Repeat("a ", 65))}},
		"contains one of":          {{Kind: KindUser, Name: `CORP\bob`, NTHash: hash}},
		"needs a password":         {{Kind: KindUser, Name: "bob"}},
		"has no password":          {{Kind: KindUser, Name: "bob", NTHash: hashPassword("")}},
		"hexadecimal":              {{Kind: KindUser, Name: "bob", NTHash: "secret"}},
		"more than one user":       {{Kind: KindUser, Name: "bob", NTHash: hash, Groups: []string{"ANA"}}},
		`"nobody" is not a local`:  {{Kind: KindAdministrator, Name: "nobody"}},
		`"ana" is not a local`:     {{Kind: KindUser, Name: "ana", IsRemoved: true}, grant},
		`file has the user "anna"`: {{Kind: KindUser, Name: "anna", IsRemoved: true}},
	} {
		err := g.tryCommit(entries...)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), hash)
	}
	require.Empty(t, f.readObjects())
}

// Apply in the fixture validates each combination.
func TestVersionThatOneOfficeAcceptsIsValidInAll(t *testing.T) {
	names := rapid.SampledFrom([]string{"ana", "Bob", "bob", "staff", "é", "e\u0301", "S-1-5-21-1-2-3-512"})
	files := []string{"", airportVolume}
	for _, user := range []string{"name = 'bob'\ngroups = ['staff', 'é']", "name = 'staff'\ngroups = ['bob']"} {
		files = append(files, fmt.Sprintf("smb.administrators = ['staff', 'Bob']\n[[smb.users]]\nnt_hash = %q\n%s", hashPassword("file"), user))
	}
	rapid.Check(t, func(r *rapid.T) {
		f := newFirm(t)
		var gateways []*gateway
		for _, file := range files {
			gateways = append(gateways, f.startGateway(memdisk.New(), file))
		}
		for range 12 {
			err := rapid.SampledFrom(gateways).Draw(r, "office").tryCommit(Entry{
				Kind: rapid.SampledFrom(append(kinds, KindUser, KindUser)).Draw(r, "kind"), Name: names.Draw(r, "name"), IsRemoved: rapid.IntRange(0, 3).Draw(r, "removal") == 3,
				Volume: rapid.SampledFrom([]string{"", "", "airport"}).Draw(r, "volume"), NTHash: hashPassword("firm"), Groups: rapid.SliceOfN(names, 0, 2).Draw(r, "groups"),
			})
			require.True(r, err == nil || errors.Is(err, config.ErrInvalid) && !strings.Contains(err.Error(), "failed to") || errors.Is(err, ErrNotFound), err)
			for _, g := range gateways {
				require.NoError(r, g.Synchronize(t.Context()))
			}
		}
	})
}
