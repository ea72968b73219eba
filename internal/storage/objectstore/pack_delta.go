package objectstore

import "context"

type packDeltaKey struct{}

// WithPackDelta returns a context whose puts may send encoded to a relay in place of their body. The relay then stores
// exactly that body, or nothing. encoded may be nil.
func WithPackDelta(ctx context.Context, encoded []byte) context.Context {
	return context.WithValue(ctx, packDeltaKey{}, encoded)
}

// GetPackDelta returns the argument of WithPackDelta, or nil.
func GetPackDelta(ctx context.Context) []byte {
	encoded, _ := ctx.Value(packDeltaKey{}).([]byte)
	return encoded
}
