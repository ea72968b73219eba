package smb

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// runUntilDisconnect sends frames over an in-memory connection that prepare has set up, and returns
// when the server has released it.
func runUntilDisconnect(t *testing.T, server *testServer, prepare func(*smbtest.Client) (frames [][]byte)) {
	clientSide, serverSide := net.Pipe()
	server.startConnection(serverSide)
	frames := prepare(smbtest.NewClient(t, clientSide))
	require.NoError(t, clientSide.SetDeadline(time.Time{}))
	go io.Copy(io.Discard, clientSide) //nolint:errcheck // It ends when the connection closes.
	for _, frame := range frames {
		size := len(frame)
		_, _ = clientSide.Write(append([]byte{0, byte(size >> 16), byte(size >> 8), byte(size)}, frame...)) // The server may have disconnected.
	}
	_, _ = clientSide.Write([]byte{0}) // Returns when the server has read everything before it.
	require.NoError(t, clientSide.Close())
	server.goroutines.Wait()
	require.NotContains(t, server.log.String(), "panicked")
}

func FuzzUnauthenticatedFrames(f *testing.F) {
	var encoder smbtest.Client
	negotiate := encoder.Encode(smbtest.NewNegotiate(smbcrypto.SigningGMAC))
	f.Add(negotiate, encoder.Encode(smbtest.NewSessionSetup([]byte(smbtest.NTLMNegotiate), smbtest.LogonOptions{})))
	f.Add(encodeSMB1Negotiate("\x02SMB 2.???\x00"), negotiate)
	server := startServer(f, Config{TraceRequests: true})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		server.log.buffer.Reset()
		runUntilDisconnect(t, server, func(*smbtest.Client) [][]byte { return [][]byte{first, second} })
	})
}

// FuzzCommand sends one command with an arbitrary body, related to the open of a file, a directory or a pipe.
func FuzzCommand(f *testing.F) {
	file, descriptor := smbtest.PreviousFile, security.NewDefaultDescriptor(false).Encode()
	contexts := []smbtest.CreateContext{{Name: "RqLs", Data: make([]byte, 52)}, {Name: "DH2Q", Data: make([]byte, 32)}, {Name: "SecD", Data: descriptor}, {Name: "AAPL", Data: make([]byte, 24)}, {Name: "MxAc"}}
	for _, request := range []smbtest.Request{
		smbtest.NewCreate(smbtest.Create{Name: "a:b", Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, OplockLevel: 0xFF, Contexts: contexts}),
		smbtest.NewClose(file), smbtest.NewFlush(file), smbtest.NewRead(file, 0, 10), smbtest.NewWrite(file, 0, make([]byte, 32)),
		smbtest.NewIoctl(file, fsctlValidateNegotiateInfo, make([]byte, 26), 24), smbtest.NewIoctl(file, fsctlPipeTransceive, make([]byte, 26), 24),
		smbtest.NewIoctl(file, 0x001480F2, make([]byte, 56), 12), smbtest.NewIoctl(file, 0x000940CF, make([]byte, 16), 64),
		smbtest.NewQueryDirectory(file, 37, "*"), smbtest.NewChangeNotify(file), smbtest.NewTreeConnect(shareName),
		smbtest.NewQueryInfo(file, 1, 18, 0, 200), smbtest.NewQueryInfo(file, 2, 5, 0, 200), smbtest.NewQueryInfo(file, 3, 0, 7, 200),
		smbtest.NewSetInfo(file, 1, 10, 0, smbtest.Encode([16]byte{}, uint32(2), uint16('b'))), smbtest.NewSetInfo(file, 3, 0, 4, descriptor),
		smbtest.NewSetInfo(file, 1, 15, 0, []byte("\x00\x00\x00\x00\x00\x01\x01\x00a\x00b")),
		smbtest.NewSessionSetup([]byte(smbtest.NTLMNegotiate), smbtest.LogonOptions{}),
		{Command: wire.CommandLock, Body: smbtest.Encode([]uint16{48, 1, 0, 0}, file, []uint64{0, 1, 2})},
		{Command: wire.CommandOplockBreak, Body: smbtest.Encode(uint16(36), [34]byte{})},
	} {
		for target := range uint8(3) {
			f.Add(target, uint16(request.Command), request.Body)
		}
	}
	f.Fuzz(func(t *testing.T, target uint8, command uint16, body []byte) {
		runUntilDisconnect(t, startServer(t, Config{TraceRequests: true}), func(client *smbtest.Client) [][]byte {
			share, open := shareName, smbtest.Create{Name: "a", Access: security.FileAllAccess, Disposition: smbtest.DispositionOpenIf}
			switch target % 3 {
			case 1:
				open.Options = smbtest.OptionDirectory
			case 2:
				share, open.Name = pipeShareName, "srvsvc"
			}
			client.Negotiate()
			require.Equal(t, wire.StatusSuccess, client.LogOn(alice, smbtest.LogonOptions{}))
			require.Equal(t, wire.StatusSuccess, client.ConnectTree(share))
			return [][]byte{client.Encode(smbtest.NewCreate(open), smbtest.Request{Command: wire.Command(command), Body: body}.Related())}
		})
	})
}
