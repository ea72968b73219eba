package transport

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
)

// BenchmarkProcessorTime sends packs over loopback, and reports the processor time of both ends.
func BenchmarkProcessorTime(b *testing.B) {
	for _, path := range []string{"udp", "tcp"} {
		b.Run(path, func(b *testing.B) {
			const packMebibytes = 4
			session := connect(b, startServer(b, func(context.Context, *Stream) error { return nil }), bandwidth.Limits{})
			if waitForUDP(b, session, true); path == "tcp" {
				session.mu.Lock()
				session.udp.peer = nil
				session.udp.fail(session.getTime())
				session.mu.Unlock()
			}
			getProcessorTime := func() time.Duration {
				var usage syscall.Rusage
				require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
				return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			}
			pack, startTime := make([]byte, packMebibytes<<20), getProcessorTime()
			b.SetBytes(int64(len(pack)))
			for b.Loop() {
				stream := session.OpenStream(0, false)
				require.NoError(b, errors.Join(stream.Send(b.Context(), pack), stream.Close()))
			}
			b.ReportMetric(float64((getProcessorTime()-startTime).Microseconds())/float64(b.N*packMebibytes), "CPU-µs/MiB")
		})
	}
}
