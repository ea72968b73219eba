package merge

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// A user who has been a member since endTime keeps a past version, and one who was none then lacks it, after any number of changes.
func TestPastDescriptorSurvivesTrimmedChanges(t *testing.T) {
	const userCount, changeCount = 6, 120
	getSID := func(user int) security.SID { return security.DeriveUserSID(fmt.Sprint("user", user)) }
	encodeMembers := func(members uint) []byte {
		dacl := &security.ACL{Entries: []security.ACE{{Flags: inheritFlags, Mask: security.FileAllAccess, SID: security.Administrators}}}
		for user := range userCount {
			if members&(1<<user) != 0 {
				dacl.Entries = append(dacl.Entries, security.ACE{Flags: inheritFlags, Mask: security.FileAllAccess, SID: getSID(user)})
			}
		}
		return (&security.Descriptor{Control: security.ControlDACLPresent, Owner: security.Administrators, DACL: dacl}).Encode()
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := []uint{random.UintN(1 << userCount)} // The members at each stamp.
		metadata := &record.Metadata{SecurityDescriptor: encodeMembers(history[0])}
		for stamp := 1; stamp <= changeCount; stamp++ {
			user := 0
			if random.IntN(10) == 0 {
				user = random.IntN(userCount)
			}
			history = append(history, history[stamp-1]^(1<<user))
			metadata = CopyForIndex(Derive(&record.Metadata{SecurityDescriptor: encodeMembers(history[stamp])}, metadata, int64(stamp)))
			endTime := random.IntN(stamp)
			permanentMembers := history[endTime]
			for _, members := range history[endTime:] {
				permanentMembers &= members
			}
			past, err := InheritPastDescriptor([]*record.Directory{{Metadata: metadata}}, int64(endTime))
			require.NoError(t, err)
			for user := range userCount {
				canRead := computeTrusteeAccess(parseDescriptor(past), getSID(user))&security.FileReadData != 0
				if isPermanent := permanentMembers&(1<<user) != 0; isPermanent || history[endTime]&(1<<user) == 0 {
					require.Equal(t, isPermanent, canRead, "seed %d, stamp %d, endTime %d, user %d", seed, stamp, endTime, user)
				}
			}
		}
	}
}
