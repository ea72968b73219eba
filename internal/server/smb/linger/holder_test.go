package linger

import (
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const holderArgument = "hold-sockets"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == holderArgument {
		if ServeHolder(os.Stdin) != nil {
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func startTestHolder(t *testing.T) *Holder {
	holder, err := StartHolder(exec.Command(os.Args[0], holderArgument), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { holder.channel.Close() })
	return holder
}

func openConnection(t *testing.T) (client, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err = listener.Accept()
	require.NoError(t, err)
	return client, accepted
}

func requireEndOfFile(t *testing.T, client net.Conn) {
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestEndOfParentDoesNotResetConnectionWithUnreadInput(t *testing.T) {
	holder := startTestHolder(t)
	client, accepted := openConnection(t)
	holder.HoldSocket(accepted)
	_, err := client.Write([]byte("unread"))
	require.NoError(t, err)
	// The end of a process closes all its descriptors.
	accepted.Close()
	holder.channel.Close()
	requireEndOfFile(t, client)
}

func TestReleaseEndsOnlyItsConnectionWithoutReset(t *testing.T) {
	holder := startTestHolder(t)
	otherClient, otherAccepted := openConnection(t)
	defer otherAccepted.Close()
	client, accepted := openConnection(t)
	holder.HoldSocket(otherAccepted)
	release := holder.HoldSocket(accepted)
	_, err := client.Write([]byte("unread"))
	require.NoError(t, err)
	accepted.Close()
	release()
	requireEndOfFile(t, client)
	_, err = otherAccepted.Write([]byte("x"))
	require.NoError(t, err)
	_, err = otherClient.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestConnectionsEndAfterHolderHasExited(t *testing.T) {
	holder := startTestHolder(t)
	require.NoError(t, holder.process.Kill())
	client, accepted := openConnection(t)
	release := holder.HoldSocket(accepted)
	accepted.Close()
	release()
	requireEndOfFile(t, client)
}
