package fscc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

func TestRepeatedAttributeNameIsSelectedOnce(t *testing.T) {
	expected := []ExtendedAttribute{{Name: "A", Value: []byte("value")}}
	selected, status := SelectExtendedAttributes(expected, []byte{0: 8, 4: 1, 5: 'A', 12: 1, 13: 'a', 14: 0})
	require.Equal(t, wire.StatusSuccess, status)
	require.Equal(t, expected, selected)
}
