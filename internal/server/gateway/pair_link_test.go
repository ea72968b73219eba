package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/pair"
)

func TestPairLinkAcceptsOnlyItsSecretAndVersion(t *testing.T) {
	newLink := func(secret string) *pairLink {
		link, err := newPairLink(secret, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return link
	}
	const secret = "0123456789abcdef"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	go newLink(secret).serve(t.Context(), listener, func(_ context.Context, conn pair.Conn) {
		defer conn.Close()
		for message, err := conn.Receive(); err == nil; message, err = conn.Receive() {
			_ = conn.Send([][]byte{message})
		}
	})

	_, err = newLink(secret+"x").dial(t.Context(), address)
	require.ErrorContains(t, err, "another pair.secret")
	newer := newLink(secret)
	newer.config.NextProtos = []string{"sitefs-pair/2"}
	_, err = newer.dial(t.Context(), address)
	require.ErrorContains(t, err, "no application protocol")

	conn, err := newLink(secret).dial(t.Context(), address)
	require.NoError(t, err)
	defer conn.Close()
	messages := [][]byte{[]byte("first"), bytes.Repeat([]byte("large"), 100_000)}
	require.NoError(t, conn.Send(messages))
	for _, expected := range messages {
		actual, err := conn.Receive()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
