package smb

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopEndsConnectionWithUnreadInputWithoutReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = client.Write([]byte("unread"))
	require.NoError(t, err)

	newConnection(startServer(t, Config{}).Server, 1, accepted).abortWithoutReset()
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
