package security

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	alice, bob = DeriveUserSID("alice"), DeriveUserSID("bob")
	staff      = DeriveGroupSID("staff")
	aliceToken = NewToken("alice", alice, Users, staff)
)

const inheritBoth = ACEObjectInherit | ACEContainerInherit

func newDescriptor(owner SID, entries ...ACE) *Descriptor {
	return &Descriptor{Control: ControlDACLPresent, Owner: owner, Group: Users, DACL: &ACL{Entries: entries}}
}

func TestSIDText(t *testing.T) {
	sid, err := ParseSID("s-1-5-32-544")
	require.NoError(t, err)
	require.Equal(t, Administrators, sid)
	require.Equal(t, "S-1-5-32-544", sid.String())
	require.Equal(t, sid, BuiltinDomain.Join(544))
	for _, text := range []string{"", "5-32", "S-1-", "S-2-5", "S-1-5-4294967296", "S-1-5-1-1-1-1-1-1-1-1-1-1-1-1-1-1-1-1"} {
		_, err := ParseSID(text)
		require.Error(t, err, text)
	}
}

// Stored descriptors contain these values, so they must never change.
func TestDerivedSIDsAreStable(t *testing.T) {
	require.Equal(t, "S-1-5-21-570389607-40583966-1029035002-1000", DeriveUserSID("Alice").String())
	require.Equal(t, "S-1-5-21-2235321842-3474724822-2942582417-1000", DeriveGroupSID("STAFF").String())
}

func TestComputeMaximalAccess(t *testing.T) {
	allowStaff, denyAlice := ACE{Mask: FileModify, SID: staff}, ACE{Type: ACEDeny, Mask: FileWriteData, SID: alice}
	for name, test := range map[string]struct {
		descriptor *Descriptor
		expected   uint32
	}{
		"group allows":      {newDescriptor(bob, allowStaff), FileModify},
		"deny first":        {newDescriptor(bob, denyAlice, allowStaff), FileModify &^ FileWriteData},
		"allow first":       {newDescriptor(bob, allowStaff, denyAlice), FileModify},
		"empty DACL":        {newDescriptor(bob), 0},
		"null DACL":         {&Descriptor{}, FileAllAccess},
		"owner":             {newDescriptor(alice), ReadControl | WriteDAC},
		"owner rights":      {newDescriptor(alice, ACE{Mask: FileReadData, SID: OwnerRights}), FileReadData},
		"inherit only":      {newDescriptor(bob, ACE{Flags: ACEInheritOnly, Mask: GenericAll, SID: alice}), 0},
		"conditional allow": {newDescriptor(bob, ACE{Type: 0x09, Mask: GenericAll, SID: alice}), 0},
		"conditional deny":  {newDescriptor(bob, ACE{Type: ACEDenyCallback, Mask: GenericAll, SID: alice}, allowStaff), 0},
	} {
		require.Equal(t, test.expected, ComputeMaximalAccess(test.descriptor, aliceToken, false), name)
	}
}

func TestBackupAccessNeedsPrivilegeAndIntent(t *testing.T) {
	operator := NewToken("operator", bob, Users, BackupOperators)
	require.EqualValues(t, FileGenericRead, ComputeMaximalAccess(newDescriptor(alice), operator, true)&FileGenericRead)
	require.Zero(t, ComputeMaximalAccess(newDescriptor(alice), operator, false))
	require.Zero(t, ComputeMaximalAccess(newDescriptor(bob), aliceToken, true))
}

func TestInherit(t *testing.T) {
	parent := newDescriptor(bob,
		ACE{Flags: inheritBoth, Mask: FileModify, SID: staff},
		ACE{Flags: inheritBoth | ACEInheritOnly, Mask: GenericAll, SID: CreatorOwner},
		ACE{Flags: ACEObjectInherit, Mask: FileReadData, SID: Everyone},
		ACE{Flags: ACEContainerInherit | ACENoPropagate, Mask: FileExecute, SID: bob},
		ACE{Mask: FileAllAccess, SID: bob})
	parent.Control |= ControlDACLAutoInherited
	file, err := Inherit(parent, nil, false, aliceToken)
	require.NoError(t, err)
	require.Equal(t, alice, file.Owner)
	require.Equal(t, []ACE{
		{Flags: ACEInherited, Mask: FileModify, SID: staff},
		{Flags: ACEInherited, Mask: FileAllAccess, SID: alice},
		{Flags: ACEInherited, Mask: FileReadData, SID: Everyone},
	}, file.DACL.Entries)
	directory, err := Inherit(parent, nil, true, aliceToken)
	require.NoError(t, err)
	require.Equal(t, []ACE{
		{Flags: ACEInherited | inheritBoth, Mask: FileModify, SID: staff},
		{Flags: ACEInherited, Mask: FileAllAccess, SID: alice},
		{Flags: ACEInherited | inheritBoth | ACEInheritOnly, Mask: GenericAll, SID: CreatorOwner},
		{Flags: ACEInherited | ACEObjectInherit | ACEInheritOnly, Mask: FileReadData, SID: Everyone},
		{Flags: ACEInherited, Mask: FileExecute, SID: bob},
	}, directory.DACL.Entries)
}

func TestOnlyRestorePrivilegeAssignsAnotherOwner(t *testing.T) {
	current, change := newDescriptor(alice, ACE{Mask: FileModify, SID: staff}), newDescriptor(bob)
	_, err := Merge(current, change, InformationOwner, aliceToken)
	require.ErrorIs(t, err, ErrInvalidOwner)
	_, err = Inherit(current, change, false, aliceToken)
	require.ErrorIs(t, err, ErrInvalidOwner)
	merged, err := Merge(current, change, InformationOwner, NewToken("alice", alice, Users, BackupOperators))
	require.NoError(t, err)
	require.Equal(t, newDescriptor(bob, current.DACL.Entries...), merged)
}

func TestUnixModeDoesNotReplaceTheDACL(t *testing.T) {
	current := newDescriptor(alice, ACE{Mask: FileModify, SID: staff})
	merged, err := Merge(current, newDescriptor("", ACE{Type: ACEDeny, SID: NewSID(5, 88, 3, 0o100644)}), InformationDACL, aliceToken)
	require.NoError(t, err)
	require.Equal(t, current, merged)
}

func FuzzParseDescriptor(f *testing.F) {
	f.Add(NewDefaultDescriptor(true).Encode())
	f.Add((&Descriptor{SACL: &ACL{Entries: []ACE{{Type: 0x11, SID: Everyone}, {Type: 0x07, Opaque: "\x00\x00\x00\x00"}}}}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		descriptor, err := ParseDescriptor(input)
		if err != nil {
			return
		}
		encoded := descriptor.Encode()
		decoded, err := ParseDescriptor(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, decoded.Encode())
		require.Equal(t, ComputeMaximalAccess(descriptor, aliceToken, false), ComputeMaximalAccess(decoded, aliceToken, false))
		if child, err := Inherit(descriptor, nil, true, aliceToken); err == nil {
			_, err = ParseDescriptor(child.Encode())
			require.NoError(t, err)
		}
	})
}
