package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// The second version has the data of "a" and the user "b".
func TestColleaguesStreamWriteIsRetained(t *testing.T) {
	for text, isRetained := range map[string]bool{"a b< a": true, "a b< ax": true, "a b<+a": true, "a b<": false} {
		_, exists := FindRetained(parseObjects(text), Policy{})[2]
		require.Equal(t, isRetained, exists, text)
	}
	objects := parseObjects("a b< a")
	objects[1].Head().MovedFrom = &record.FileName{Name: "draft"}
	require.NotContains(t, FindRetained(objects, Policy{}), uint64(2), "a rename has no bytes of its user")
}
