package merge_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

func generateEntries(random *rand.Rand, entryCount, userCount int) (entries []security.ACE) {
	flagMask := []uint8{0, 0x13, 0xff}[random.IntN(3)]
	for range entryCount {
		entry := security.ACE{Flags: uint8(random.Uint32()) & flagMask, Mask: random.Uint32() & 0x8000000f, SID: security.NewSID(5, 21, uint32(random.IntN(userCount)))}
		if special := []security.SID{security.Everyone, security.Users, security.OwnerRights}; random.IntN(4) == 0 {
			entry.SID = special[random.IntN(len(special))]
		}
		if random.IntN(8) == 0 {
			entry.Type = uint8(random.IntN(3))
		}
		entries = append(entries, entry)
	}
	return entries
}

func deriveWithEntries(base *record.Metadata, owner uint32, entries []security.ACE, now int64) *record.Metadata {
	descriptor := security.Descriptor{Owner: security.NewSID(5, 21, owner), DACL: &security.ACL{Entries: entries}}
	return merge.Derive(&record.Metadata{FileId: 1, SecurityDescriptor: descriptor.Encode()}, base, now)
}

// The apply function merges descriptors, so gateways of all releases must compute the same bytes.
func TestMergedDescriptorsEqualThoseOfFormat2(t *testing.T) {
	const releasedDigest = "3ccdf45a992a2ce94df6eee4f575733acbcb98dd70a098a68c8b072b3e3f110d" // This test's result at commit 3c69b17.
	random, digest := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for index := range 20000 {
		maxEntryCount, userCount := 5, 3
		if index%2000 == 0 { // The intersection exceeds the size limit.
			maxEntryCount, userCount = 1200, 200
		}
		baseEntries := generateEntries(random, random.IntN(maxEntryCount), userCount)
		base := deriveWithEntries(nil, 0, baseEntries, 0)
		changeBase := func(now int64) *record.Metadata {
			kept := baseEntries[random.IntN(2)*random.IntN(len(baseEntries)+1):]
			return deriveWithEntries(base, uint32(random.IntN(5)/4), slices.Concat(kept, generateEntries(random, random.IntN(3), userCount)), now)
		}
		local, remote := changeBase(1), changeBase(2)
		merged, isExact := merge.Metadata(local, remote, false)
		_, _ = fmt.Fprintf(digest, "%x %t %x\n", merged.SecurityDescriptor, isExact, merge.Restrict(local.SecurityDescriptor, remote.SecurityDescriptor))
	}
	require.Equal(t, releasedDigest, fmt.Sprintf("%x", digest.Sum(nil)))
}

func TestLargestDACLsMergeQuickly(t *testing.T) {
	const entryCount, timeout = 3200, 20 * time.Second
	for _, flagCount := range []int{1, 256} {
		var distinct, universal []security.ACE
		for index := range entryCount {
			distinct = append(distinct, security.ACE{Flags: 0xf3, Mask: security.FileAllAccess, SID: security.NewSID(5, uint32(1000+index))})
			universal = append(universal, security.ACE{Flags: uint8(index % flagCount), Mask: 1 << (index / 400), SID: security.Everyone})
		}
		base := deriveWithEntries(nil, 0, universal[entryCount-1:], 0)
		local, remote := deriveWithEntries(base, 0, universal, 1), deriveWithEntries(base, 0, distinct, 2)
		done := make(chan []byte, 1)
		go func() {
			merge.Metadata(local, remote, false)
			done <- merge.Restrict(local.SecurityDescriptor, remote.SecurityDescriptor)
		}()
		select {
		case restricted := <-done:
			descriptor, err := security.ParseDescriptor(restricted)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(descriptor.DACL.Entries), entryCount)
		case <-time.After(timeout):
			t.Fatalf("two lists of %d entries with %d flag values were not merged after %s", entryCount, flagCount, timeout)
		}
	}
}
