package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

func TestTemporaryFileKeepsADACLThatTheDocumentNeverHad(t *testing.T) {
	inherited, private := setGrants(nil, 0, security.Everyone), setGrants(nil, 0, alice)
	inSteps := setGrants(setGrants(inherited, 1, security.Everyone, alice), 2, security.Everyone, alice, bob)
	for _, previous := range []*record.Metadata{inherited, inSteps} {
		document := setGrants(previous, 3, alice, bob)
		require.Equal(t, []security.SID{alice}, listTrustees(Continue(private, document)))
		require.Equal(t, []security.SID{alice, bob}, listTrustees(Continue(previous, document)))
	}
}
