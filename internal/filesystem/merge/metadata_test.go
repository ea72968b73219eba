package merge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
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

// mergeChanges merges two changes of the descriptor base.
func mergeChanges(base, local, remote []byte) (descriptor []byte, isExact bool) {
	previous := &record.Metadata{SecurityDescriptor: base}
	merged, isExact := Metadata(Derive(&record.Metadata{SecurityDescriptor: local}, previous, 1), Derive(&record.Metadata{SecurityDescriptor: remote}, previous, 2), false)
	return merged.SecurityDescriptor, isExact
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
		merged, isExact := mergeChanges(test.base, test.local, test.remote)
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
		merged, _ := mergeChanges(base, local, remote)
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

func listTrustees(metadata *record.Metadata) (trustees []security.SID) {
	for _, entry := range parseDACL(metadata.SecurityDescriptor).Entries {
		trustees = append(trustees, entry.SID)
	}
	return trustees
}

// Any state can be changed, or merged with any other, however stale. Each trustee is granted once.
func TestMergesInAnyOrderKeepEveryChange(t *testing.T) {
	type state struct {
		metadata         *record.Metadata
		granted, revoked []security.SID
	}
	rapid.Check(t, func(t *rapid.T) {
		states := []state{{metadata: setGrants(nil, 0, alice, bob, carol), granted: []security.SID{alice, bob, carol}}}
		for step := range uint32(30) {
			next := rapid.SampledFrom(states).Draw(t, "state")
			trustees, now := listTrustees(next.metadata), rapid.Int64Range(0, 5).Draw(t, "time")
			switch kind := rapid.IntRange(0, 3).Draw(t, "kind"); {
			case kind == 0:
				added := security.NewSID(5, 21, step)
				next.metadata = setGrants(next.metadata, now, append(trustees, added)...)
				next.granted = append(slices.Clip(next.granted), added)
			case kind == 1 && len(trustees) > 0:
				index := rapid.IntRange(0, len(trustees)-1).Draw(t, "revoked")
				next.revoked = append(slices.Clip(next.revoked), trustees[index])
				next.metadata = setGrants(next.metadata, now, slices.Delete(trustees, index, index+1)...)
			default:
				other := rapid.SampledFrom(states).Draw(t, "other")
				merged, isExact := Metadata(next.metadata, CopyForIndex(other.metadata), false)
				require.True(t, isExact)
				require.ElementsMatch(t, listTrustees(merged), listTrustees(Continue(other.metadata, merged)))
				next = state{merged, slices.Concat(next.granted, other.granted), slices.Concat(next.revoked, other.revoked)}
			}
			expected := slices.Compact(slices.Sorted(slices.Values(next.granted)))
			expected = slices.DeleteFunc(expected, func(trustee security.SID) bool { return slices.Contains(next.revoked, trustee) })
			require.ElementsMatch(t, expected, listTrustees(next.metadata))
			states = append(states, next)
		}
	})
}

func TestMergeAfterChangesHaveLeftTheList(t *testing.T) {
	base := setGrants(nil, 0, alice, bob)
	granted := setGrants(base, 1, alice, bob, carol)
	latest, trustees := setGrants(granted, 2, alice), []security.SID{alice}
	for index := range uint32(2 * maxStoredAccessChangeCount) {
		trustees = append(trustees, security.NewSID(5, 21, index))
		latest = setGrants(latest, 3, trustees...)
	}
	stored := CopyForIndex(latest)
	require.Len(t, stored.AccessChanges, maxStoredAccessChangeCount)
	for name, test := range map[string]struct {
		local, remote *record.Metadata
		expected      []security.SID
		isExact       bool
	}{
		"many unstored changes": {latest, CopyForIndex(granted), trustees, true},
		"a repeated change":     {latest, stored, trustees, true},
		"the next change":       {setGrants(stored, 4, trustees[1:]...), stored, trustees[1:], true},
		"a stale save":          {CopyForIndex(granted), stored, trustees, true},
		"a stale grant":         {granted, stored, []security.SID{alice}, false},
		"a stale revocation":    {setGrants(base, 1, bob), stored, nil, false},
	} {
		merged, isExact := Metadata(test.local, test.remote, false)
		require.Equal(t, test.expected, listTrustees(merged), name)
		require.Equal(t, test.isExact, isExact, name)
	}
}

func TestApplyRevocationsGrantsNothing(t *testing.T) {
	base := setGrants(nil, 0, alice, bob)
	require.Equal(t, []security.SID{alice}, listTrustees(RevocationRule{}.Apply(base, setGrants(base, 1, alice, carol))))
	require.Same(t, base, RevocationRule{}.Apply(base, setGrants(base, 1, alice, bob, carol)))
}

func TestAttributesMergeByBit(t *testing.T) {
	base := &record.Metadata{Attributes: 0b0011}
	local := Derive(&record.Metadata{Attributes: 0b0110}, base, 1)
	remote := Derive(&record.Metadata{Attributes: 0b1011, ExtendedAttributes: []byte("remote")}, base, 2)
	merged, _ := Metadata(local, remote, false)
	require.EqualValues(t, 0b1110, merged.Attributes)
	require.Equal(t, "remote", string(merged.ExtendedAttributes))
}
