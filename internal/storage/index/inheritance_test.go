package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

func encodeInheritableDescriptor(users ...string) []byte {
	descriptor := security.Descriptor{Control: security.ControlDACLPresent, Owner: security.Administrators, Group: security.Users, DACL: &security.ACL{}}
	for _, user := range users {
		entry := security.ACE{Flags: security.ACEObjectInherit | security.ACEContainerInherit, Mask: security.FileAllAccess, SID: security.DeriveUserSID(user)}
		descriptor.DACL.Entries = append(descriptor.DACL.Entries, entry)
	}
	return descriptor.Encode()
}

// One site builds a tree. Another, which has received a prefix of that, revokes on its top directory at any later position.
// With an odd seed, it undoes that at the end.
func TestRevocationReachesExactlyTheUnseenCreations(t *testing.T) {
	const topID, creationCount = 100, 12
	for seed := range uint64(100) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		top := newMake(topID, namespace.RootID, "project")
		opened := &record.Metadata{FileId: topID, SecurityDescriptor: encodeInheritableDescriptor("alice", "bob")}
		top.GetDirectoryOperation().Metadata = opened
		f.applyRecords(&record.Record{Kind: &record.Record_FormatVersion{FormatVersion: namespace.FormatVersion5}}, top)

		seenCount := random.IntN(creationCount)
		revocationIndex := seenCount + random.IntN(creationCount-seenCount)
		revoked := merge.Derive(&record.Metadata{FileId: topID, SecurityDescriptor: encodeInheritableDescriptor("alice")}, opened, 1000)
		revoked.AccessChanges[0].Site, revoked.AccessChanges[0].SeenSequence = "london", uint64(1+seenCount)
		revocation := wrapOperation(&record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_SET_METADATA, DirectoryId: topID, Metadata: revoked})

		directoryIDs, isRestricted, keys := []uint64{topID}, map[uint64]bool{topID: true}, map[uint64]namespace.Key{}
		var batches []*record.Batch
		for index := range creationCount {
			id, parentID, name := uint64(1000+index), directoryIDs[random.IntN(len(directoryIDs))], fmt.Sprint("name", index)
			isDirectory := random.IntN(2) == 0
			descriptor, err := merge.InheritDescriptor(opened.SecurityDescriptor, nil, isDirectory)
			require.NoError(t, err)
			metadata := &record.Metadata{FileId: id, SecurityDescriptor: descriptor, Inheritance: &record.Inheritance{}}
			creation := newSave(parentID, name, 1, id)
			creation.GetOutcome().Version.Metadata, creation.GetOutcome().Version.Site = metadata, "oslo"
			if isDirectory {
				creation, directoryIDs = newMake(id, parentID, name), append(directoryIDs, id)
				creation.GetDirectoryOperation().Metadata = metadata
			}
			keys[id], isRestricted[id] = namespace.NewKey(parentID, name), index >= seenCount && isRestricted[parentID]
			batches = append(batches, newBatch(uint64(2+len(batches)), creation))
			if index == revocationIndex {
				batches = append(batches, newBatch(uint64(2+len(batches)), revocation))
				batches[len(batches)-1].Submissions[0].Site = "london"
			}
		}
		if seed%2 == 1 {
			granted := merge.Derive(opened, revoked, 2000)
			granted.AccessChanges[1].Site, granted.AccessChanges[1].SeenSequence = "london", uint64(1+seenCount)
			batches = append(batches, newBatch(uint64(2+len(batches)), wrapOperation(&record.DirectoryOperation{
				Kind: record.DirectoryOperation_KIND_SET_METADATA, DirectoryId: topID, Metadata: granted,
			})))
			batches[len(batches)-1].Submissions[0].Site = "london"
			clear(isRestricted)
		}
		for len(batches) > 0 {
			count := 1 + random.IntN(len(batches))
			f.applyBatches(batches[:count]...)
			batches = batches[count:]
		}
		for id, key := range keys {
			metadata := f.getEntry(key.DirectoryID, key.Name).GetVersion().GetMetadata()
			if metadata == nil {
				directory, err := f.GetSubdirectory(key)
				require.NoError(t, err)
				metadata = directory.Metadata
			}
			descriptor, err := security.ParseDescriptor(metadata.SecurityDescriptor)
			require.NoError(t, err)
			for user, expected := range map[string]bool{"alice": true, "bob": !isRestricted[id]} {
				access := security.ComputeMaximalAccess(descriptor, security.NewToken(user, security.DeriveUserSID(user), security.Users), false)
				require.Equal(t, expected, access&security.FileReadData != 0, "seed %d: access of %s to %s", seed, user, key.Name)
			}
		}
	}
}
