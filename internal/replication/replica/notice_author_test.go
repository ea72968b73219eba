package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestParseReplacedSaveReversesDescribeReplaced(t *testing.T) {
	saveTime := time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	for _, user := range []string{"alice", `CORP\zoë`, `a" saved at "b`} {
		detail := "this save may not include " + describeReplaced(&record.Version{User: user, Site: "New York", SaveTime: saveTime.UnixNano() + 7}) + ", which"
		require.Equal(t, ReplacedSave{user, "New York", saveTime}, ParseReplacedSave(detail))
	}
	require.Zero(t, ParseReplacedSave("another text"))
}
