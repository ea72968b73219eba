package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossOfAllLargePacketsBreaksThePath(t *testing.T) {
	for _, dropsLargePackets := range []bool{false, true} {
		var run lossRun
		isBroken := false
		for index := range 100 {
			sendTime := time.Duration(index) * 100 * time.Millisecond
			isBroken = run.addOutcome(&sentPacket{departure: departure{sendTime: sendTime}, sizeBytes: 1400}, !dropsLargePackets && index%3 == 0, time.Second) || isBroken
			for range 5 {
				require.False(t, run.addOutcome(&sentPacket{departure: departure{sendTime: sendTime}, sizeBytes: 100}, true, time.Second))
			}
		}
		require.Equal(t, dropsLargePackets, isBroken)
	}
}
