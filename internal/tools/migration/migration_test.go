package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/filesystem/security"
)

func TestConvertedDescriptorGrantsNoMoreThanAUnixPath(t *testing.T) {
	user, owner := security.DeriveUserSID("user"), security.DeriveUserSID("owner")
	groups := []security.SID{security.DeriveGroupSID("first"), security.DeriveGroupSID("second")}
	entries := rapid.Custom(func(t *rapid.T) security.ACE {
		return security.ACE{
			Type:  rapid.SampledFrom([]uint8{security.ACEAllow, security.ACEAllow, security.ACEDeny}).Draw(t, "type"),
			Flags: rapid.SampledFrom([]uint8{0, 0, security.ACEInheritOnly | security.ACEObjectInherit}).Draw(t, "flags"),
			Mask:  rapid.SampledFrom([]uint32{0, security.FileGenericRead, security.FileGenericExecute, security.GenericAll}).Draw(t, "mask"),
			SID:   rapid.SampledFrom(append([]security.SID{user, owner, security.Everyone}, groups...)).Draw(t, "SID"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		token := security.NewToken("user", user, security.Users, rapid.SliceOfN(rapid.SampledFrom(groups), 0, 2).Draw(t, "groups")...)
		var converted *security.Descriptor
		var traversal *security.ACL
		isReachable := true
		for range 4 {
			source := &security.Descriptor{Control: security.ControlDACLPresent, Owner: owner}
			if list := rapid.SliceOfN(entries, 0, 4).Draw(t, "entries"); len(list) > 0 {
				source.DACL = &security.ACL{Entries: list}
			}
			var expectedLimit uint32
			if isReachable {
				expectedLimit = security.ComputeMaximalAccess(normalizeDescriptor(source), token, false)
			}
			converted, traversal = convertUnixDescriptor(source, true, traversal, lookUpTestAccount)
			require.Zero(t, security.ComputeMaximalAccess(converted, token, false)&^expectedLimit)
			isReachable = expectedLimit&security.FileExecute != 0
		}
	})
}

func TestMembersOfAClosedDirectoryKeepTheAccessOfEveryone(t *testing.T) {
	staff := security.DeriveGroupSID("staff")
	directory := &security.Descriptor{DACL: &security.ACL{Entries: []security.ACE{{Mask: security.FileModify, SID: staff}}}}
	file := &security.Descriptor{DACL: &security.ACL{Entries: []security.ACE{{Mask: security.FileGenericRead, SID: security.Everyone}}}}
	converted, _ := convertUnixDescriptor(file, false, directory.DACL, lookUpTestAccount)
	require.Equal(t, []security.ACE{{Mask: security.FileGenericRead, SID: staff}}, converted.DACL.Entries)
}

func TestParseLocation(t *testing.T) {
	for text, expected := range map[string]string{
		"//old/files": "//old:445/files", `\\OLD\Files\Job 1\`: "//old:445/files/Job 1", "smb://old:4450/files//a/b": "//old:4450/files/a/b",
		"//[::1]/files": "//[::1]:445/files",
	} {
		location, err := ParseLocation(text, `CORP\backup`)
		require.NoError(t, err)
		require.Equal(t, []string{expected, "CORP", "backup"}, []string{location.String(), location.Domain, location.User})
	}
	for _, text := range []string{"", "//old", "/mnt/files", `C:\files`, "//old/files/../other"} {
		_, err := ParseLocation(text, "backup")
		require.ErrorContains(t, err, "expected //HOST", text)
	}
}
