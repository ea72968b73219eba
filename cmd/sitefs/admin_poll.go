package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// pollGateway calls endpoint until isDone accepts a response, and returns the last response. The
// error matches errProblems if timeout, unless it is 0, passes first.
func pollGateway[Response any](command *cobra.Command, endpoint api.Endpoint[api.Empty, Response], timeout time.Duration, isDone func(Response) (bool, error)) (response Response, err error) {
	client, err := newAdminClient(command)
	if err != nil {
		return response, err
	}
	ctx, cancel := withOptionalTimeout(command.Context(), timeout)
	defer cancel()
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		startTime := time.Now()
		if response, err = endpoint.Call(command.Context(), client, api.Empty{}); err != nil {
			return response, err
		}
		if hasEnded, err := isDone(response); hasEnded || err != nil {
			return response, err
		}
		// A slow query, such as the walk of a large pin, is repeated less often.
		if platform.Sleep(ctx, platform.System{}, max(interval, 4*time.Since(startTime))) != nil {
			return response, fmt.Errorf("%w: not finished after %s", errProblems, timeout)
		}
	}
}

// withOptionalTimeout is context.WithTimeout, except that a timeout of 0 is unlimited.
func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}

func getMessageType(isDone bool) string {
	if isDone {
		return api.MessageSummary
	}
	return api.MessageProgress
}
