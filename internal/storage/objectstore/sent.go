package objectstore

import "context"

type sentObserverKey struct{}

// WithSentObserver returns a context whose puts may call observe, any number of times, once their whole body
// has left for a relay. That says nothing about their result.
func WithSentObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, sentObserverKey{}, observe)
}

// ReportSent calls the observer of ctx, if it has one.
func ReportSent(ctx context.Context) {
	if observe, ok := ctx.Value(sentObserverKey{}).(func()); ok {
		observe()
	}
}
