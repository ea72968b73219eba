package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadFailsEarlyOnlyOnASilentLinkWithoutContent(t *testing.T) {
	for name, test := range map[string]struct {
		isLinkSilent     bool
		idleTime         time.Duration
		expectedWaitTime time.Duration
	}{
		"silent link":            {true, stallSilence, stallTimeout},
		"slow store":             {false, stallTimeout, time.Minute},
		"silent relays, content": {true, stallSilence - reachabilityInterval, time.Minute},
	} {
		ctx, waitTime := WithLinkCheck(t.Context(), func() bool { return test.isLinkSilent }), reachabilityInterval
		for waitTime < time.Minute && !isLinkDown(ctx, test.idleTime) {
			waitTime += reachabilityInterval
		}
		require.Equal(t, test.expectedWaitTime, waitTime, name)
	}
}
