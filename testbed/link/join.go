package link

import (
	"context"
	"io"
	"net"
)

// JoinConnections copies in both directions until either one or ctx ends. The caller closes the connections.
func JoinConnections(ctx context.Context, first, second net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		cancel()
	}
	go copyBytes(first, second)
	go copyBytes(second, first)
	<-ctx.Done()
}
