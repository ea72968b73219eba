package workload

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"
)

// GigabitBytesPerSecond is the payload rate of a desktop's gigabit network.
const GigabitBytesPerSecond = 110 << 20

// lanLimiter holds one transfer to a client's rate on the LAN. Its transfer of n bytes takes at least n / bytesPerSecond.
type lanLimiter struct {
	ctx     context.Context
	limiter *rate.Limiter
}

// newLANLimiter does not limit if bytesPerSecond is 0.
func newLANLimiter(ctx context.Context, bytesPerSecond int64) lanLimiter {
	if bytesPerSecond == 0 {
		return lanLimiter{ctx, rate.NewLimiter(rate.Inf, 0)}
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), blockBytes)
	limiter.AllowN(time.Now(), blockBytes)
	return lanLimiter{ctx, limiter}
}

func (l lanLimiter) waitForBytes(byteCount int) error { return l.limiter.WaitN(l.ctx, byteCount) }

// ComputeLANTime returns the duration of a transfer, or 0 if bytesPerSecond is 0.
func ComputeLANTime(sizeBytes, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(sizeBytes) / float64(bytesPerSecond) * float64(time.Second))
}

// PacedContent writes Content, whose blocks have at most blockBytes, at up to BytesPerSecond unless that is 0.
type PacedContent struct {
	Context        context.Context
	Content        io.WriterTo
	BytesPerSecond int64
}

// WriteTo delays each block until it has crossed the LAN.
func (c PacedContent) WriteTo(output io.Writer) (int64, error) {
	return c.Content.WriteTo(pacedWriter{output, newLANLimiter(c.Context, c.BytesPerSecond)})
}

type pacedWriter struct {
	output io.Writer
	lan    lanLimiter
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if err := w.lan.waitForBytes(len(data)); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// IdentifyPacedStream reads input to its end at up to bytesPerSecond, unless that is 0, checks every byte and returns its version.
func IdentifyPacedStream(ctx context.Context, input io.Reader, bytesPerSecond int64) (Version, error) {
	return identifyStream(&pacedReader{input: input, lan: newLANLimiter(ctx, bytesPerSecond)})
}

// pacedReader delays each response until it has crossed the LAN, and notes when the first one began.
type pacedReader struct {
	input         io.Reader
	lan           lanLimiter
	firstByteTime time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	if r.firstByteTime.IsZero() {
		r.firstByteTime = time.Now()
	}
	if err == nil {
		err = r.lan.waitForBytes(byteCount)
	}
	return byteCount, err
}
