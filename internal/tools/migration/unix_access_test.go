package migration

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/tools/migration/remote"
)

var (
	testUser, testOwner = security.DeriveUserSID("user"), security.DeriveUserSID("owner")
	testGroups          = []security.SID{security.DeriveGroupSID("first"), security.DeriveGroupSID("second")}
)

func lookUpTestAccount(sid security.SID) remote.AccountKind {
	if sid == testUser || sid == testOwner {
		return remote.AccountUser
	}
	return remote.AccountGroup
}

// posixACL maps trustees other than the owner to their permission bits. Everyone stands for "other".
type posixACL map[security.SID]int

func drawPOSIXACL(t *rapid.T) posixACL {
	bits := rapid.SampledFrom([]int{0, 1, 4, 5, 5, 6, 7, 7})
	acl := posixACL{testGroups[0]: bits.Draw(t, "group"), security.Everyone: bits.Draw(t, "other")}
	for _, sid := range []security.SID{testUser, testGroups[1]} {
		if rapid.Bool().Draw(t, "is named") {
			acl[sid] = bits.Draw(t, "named")
		}
	}
	return acl
}

// getBits applies the access check of acl(5) to testUser.
func (a posixACL) getBits(memberships []security.SID) (bits int) {
	if bits, isNamed := a[testUser]; isNamed {
		return bits
	}
	if !slices.ContainsFunc(memberships, func(group security.SID) bool { _, isNamed := a[group]; return isNamed }) {
		return a[security.Everyone]
	}
	for _, group := range memberships {
		bits |= a[group]
	}
	return bits
}

func convertBits(bits int) (mask uint32) {
	if bits == 7 {
		return security.FileAllAccess
	}
	for bit, rights := range map[int]uint32{4: security.FileGenericRead, 2: security.FileGenericWrite, 1: security.FileGenericExecute} {
		if bits&bit != 0 {
			mask |= rights
		}
	}
	return mask
}

// listEntries returns the entries that Samba reports.
func (a posixACL) listEntries(flags uint8) (entries []security.ACE) {
	for _, sid := range []security.SID{testUser, testGroups[0], testGroups[1], security.Everyone} {
		if bits, isNamed := a[sid]; isNamed {
			entries = append(entries, security.ACE{Flags: flags, Mask: convertBits(bits), SID: sid})
		}
	}
	return entries
}

func TestConvertedACLsAndNewFilesGrantNoMoreThanPOSIX(t *testing.T) {
	const checkedRights = security.FileReadData | security.FileWriteData | security.FileAppendData | security.FileExecute
	creator := security.NewToken("owner", testOwner, security.Users)
	rapid.Check(t, func(t *rapid.T) {
		memberships := rapid.SliceOfN(rapid.SampledFrom(testGroups), 0, 2).Draw(t, "groups")
		token := security.NewToken("user", testUser, security.Users, memberships...)
		requireWithin := func(descriptor *security.Descriptor, bits int) {
			access := security.ComputeMaximalAccess(descriptor, token, false)
			require.Zero(t, access&checkedRights&^convertBits(bits))
			require.False(t, bits == 0 && access&security.WriteDAC != 0)
		}
		var traversal *security.ACL
		reachableBits := 7
		for range 3 {
			acl, newFileBits := drawPOSIXACL(t), 7
			entries := append([]security.ACE{{Mask: security.FileAllAccess, SID: testOwner}}, acl.listEntries(0)...)
			if rapid.Bool().Draw(t, "has a default ACL") {
				defaultACL := drawPOSIXACL(t)
				entries, newFileBits = append(entries, defaultACL.listEntries(newEntryFlags)...), defaultACL.getBits(memberships)
			}
			source := &security.Descriptor{Control: security.ControlDACLPresent, Owner: testOwner, Group: testGroups[0], DACL: &security.ACL{Entries: entries}}
			var converted *security.Descriptor
			converted, traversal = convertUnixDescriptor(source, true, traversal, lookUpTestAccount)
			requireWithin(converted, acl.getBits(memberships)&reachableBits)
			if acl.getBits(memberships)&1 == 0 {
				reachableBits = 0
			}
			created, err := security.Inherit(converted, nil, rapid.Bool().Draw(t, "is directory"), creator)
			require.NoError(t, err)
			requireWithin(created, newFileBits&reachableBits)
		}
	})
}

func TestLesserEntryOfAGroupDoesNotLimitAnotherGroup(t *testing.T) {
	entries := posixACL{testGroups[0]: 7, testGroups[1]: 4, security.Everyone: 0}.listEntries(0)
	converted, _ := convertUnixDescriptor(&security.Descriptor{Owner: testOwner, Group: testGroups[0], DACL: &security.ACL{Entries: entries}}, false, nil, lookUpTestAccount)
	require.Equal(t, entries, converted.DACL.Entries)
}

func TestNarrowingGrantsNothingNew(t *testing.T) {
	descriptors := rapid.Custom(func(t *rapid.T) *security.Descriptor {
		entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) security.ACE {
			return security.ACE{
				Type: rapid.SampledFrom([]uint8{security.ACEAllow, security.ACEDeny}).Draw(t, "type"), Mask: rapid.Uint32Range(1, 3).Draw(t, "mask"),
				SID: rapid.SampledFrom([]security.SID{testUser, testGroups[0], security.Everyone}).Draw(t, "SID"),
			}
		}), 0, 4).Draw(t, "entries")
		return &security.Descriptor{Control: security.ControlDACLPresent, Owner: testOwner, DACL: &security.ACL{Entries: entries}}
	})
	rapid.Check(t, func(t *rapid.T) {
		original, changed := descriptors.Draw(t, "original"), descriptors.Draw(t, "changed")
		require.True(t, isNarrowing(original, original))
		token := security.NewToken("user", testUser, security.Users, testGroups[:rapid.IntRange(0, 1).Draw(t, "group count")]...)
		if isNarrowing(original, changed) {
			require.Zero(t, security.ComputeMaximalAccess(changed, token, false)&^security.ComputeMaximalAccess(original, token, false))
		}
	})
}
