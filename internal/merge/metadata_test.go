package merge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/record"
	"sitefs/internal/security"
)

var (
	alice, bob, carol = security.DeriveUserSID("alice"), security.DeriveUserSID("bob"), security.DeriveUserSID("carol")
	staff             = security.DeriveGroupSID("staff")
)

func encodeGrants(trustees ...security.SID) []byte {
	descriptor := security.Descriptor{Owner: alice, DACL: &security.ACL{}}
	for _, trustee := range trustees {
		descriptor.DACL.Entries = append(descriptor.DACL.Entries, security.ACE{Mask: security.FileAllAccess, SID: trustee})
	}
	return descriptor.Encode()
}

func TestDescriptors(t *testing.T) {
	for name, test := range map[string]struct {
		base, local, remote, expected []byte
		isExact                       bool
	}{
		"two revocations":          {encodeGrants(alice, bob, carol), encodeGrants(alice, bob), encodeGrants(alice, carol), encodeGrants(alice), true},
		"two grants":               {encodeGrants(alice), encodeGrants(alice, carol), encodeGrants(alice, bob), encodeGrants(alice, bob, carol), true},
		"revocation and grant":     {encodeGrants(alice, bob), encodeGrants(alice), encodeGrants(alice, bob, carol), encodeGrants(alice, carol), true},
		"revocation and Everyone":  {encodeGrants(alice, bob), encodeGrants(alice), encodeGrants(security.Everyone), encodeGrants(alice), false},
		"private file and a grant": {encodeGrants(security.Users), encodeGrants(alice), encodeGrants(security.Users, bob), encodeGrants(alice), false},
		"imported file":            {nil, encodeGrants(alice, bob), encodeGrants(alice, carol), encodeGrants(alice), false},
	} {
		merged, isExact := Descriptors(test.base, test.local, test.remote)
		require.Equal(t, parseDescriptor(test.expected), parseDescriptor(merged), name)
		require.Equal(t, test.isExact, isExact, name)
	}
}

func drawDescriptor(t *rapid.T, trustees []security.SID, owners ...security.SID) []byte {
	entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) security.ACE {
		return security.ACE{
			Type:  rapid.SampledFrom([]uint8{security.ACEAllow, security.ACEAllow, security.ACEDeny}).Draw(t, "type"),
			Flags: rapid.SampledFrom([]uint8{0, security.ACEInherited, inheritFlags, inheritFlags | security.ACEInheritOnly}).Draw(t, "flags"),
			Mask:  rapid.SampledFrom([]uint32{security.FileReadData, security.FileWriteData, security.GenericAll}).Draw(t, "mask"),
			SID:   rapid.SampledFrom(append(trustees, alice, bob, staff, security.Everyone)).Draw(t, "trustee"),
		}
	}), 0, 4).Draw(t, "entries")
	if rapid.Bool().Draw(t, "is canonical") {
		slices.SortStableFunc(entries, compareCanonically)
	}
	return (&security.Descriptor{Owner: rapid.SampledFrom(owners).Draw(t, "owner"), DACL: &security.ACL{Entries: entries}}).Encode()
}

func computeAccess(descriptor []byte, user, group security.SID) uint32 {
	return security.ComputeMaximalAccess(parseDescriptor(descriptor), security.NewToken("", user, group), false)
}

func TestRestrictGrantsOnlyWhatBothGrant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owner := []security.SID{security.OwnerRights}
		descriptor, limit := drawDescriptor(t, owner, alice, bob), drawDescriptor(t, owner, alice, bob)
		for _, user := range []security.SID{alice, bob, carol} {
			for _, group := range []security.SID{"", staff} {
				allowed := computeAccess(descriptor, user, group) & computeAccess(limit, user, group)
				require.Zero(t, computeAccess(Restrict(descriptor, limit), user, group)&^allowed)
			}
		}
	})
}

func TestDescriptorsLoseNoRevocation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, local, remote := drawDescriptor(t, nil, carol), drawDescriptor(t, nil, carol), drawDescriptor(t, nil, carol)
		merged, _ := Descriptors(base, local, remote)
		for _, user := range []security.SID{alice, bob, carol} {
			revoked := computeAccess(base, user, "") &^ (computeAccess(local, user, "") & computeAccess(remote, user, ""))
			require.Zero(t, computeAccess(merged, user, "")&revoked)
		}
	})
}

func setGrants(previous *record.Metadata, now int64, trustees ...security.SID) *record.Metadata {
	return Derive(&record.Metadata{SecurityDescriptor: encodeGrants(trustees...)}, previous, now)
}

func TestMetadata(t *testing.T) {
	base := setGrants(nil, 0, alice, bob)
	granted, revoked := setGrants(base, 20, alice, bob, carol), setGrants(base, 10, alice)
	withdrawn := setGrants(granted, 30, alice, bob)
	stored, _ := Metadata(granted, revoked, false)
	for name, test := range map[string]struct {
		local, remote *record.Metadata
		mayBeRepeated bool
		expected      []security.SID
	}{
		"only remote changed":                   {base, revoked, false, []security.SID{alice}},
		"an earlier revocation":                 {granted, revoked, false, []security.SID{alice, carol}},
		"the withdrawn grant was stored":        {withdrawn, granted, false, []security.SID{alice, bob}},
		"the withdrawn grant was merged":        {withdrawn, stored, false, []security.SID{alice}},
		"a repeated grant that was withdrawn":   {granted, withdrawn, true, []security.SID{alice, bob}},
		"a temporary file with an earlier DACL": {Derive(Continue(base, revoked), revoked, 40), revoked, false, []security.SID{alice}},
		"a temporary file with a new DACL":      {Derive(Continue(granted, revoked), revoked, 40), revoked, false, []security.SID{alice, bob, carol}},
	} {
		merged, _ := Metadata(test.local, test.remote, test.mayBeRepeated)
		require.Equal(t, parseDescriptor(encodeGrants(test.expected...)), parseDescriptor(merged.SecurityDescriptor), name)
		require.GreaterOrEqual(t, merged.SecurityStamp, max(test.local.SecurityStamp, test.remote.SecurityStamp), name)
	}
}

func TestAttributesMergeByBit(t *testing.T) {
	base := &record.Metadata{Attributes: 0b0011}
	local := Derive(&record.Metadata{Attributes: 0b0110}, base, 1)
	remote := Derive(&record.Metadata{Attributes: 0b1011, ExtendedAttributes: []byte("remote")}, base, 2)
	merged, _ := Metadata(local, remote, false)
	require.EqualValues(t, 0b1110, merged.Attributes)
	require.Equal(t, "remote", string(merged.ExtendedAttributes))
}
