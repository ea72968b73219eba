package smb

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

func encodeSMB1Negotiate(dialects string) []byte {
	return smbtest.Encode([]byte("\xffSMB\x72"), [28]byte{}, uint16(len(dialects)), []byte(dialects))
}

func TestSMB1NegotiateLeadsToSMB311(t *testing.T) {
	client := smbtest.Dial(t, startServer(t, Config{}).address)
	client.SendFrame(encodeSMB1Negotiate("\x02NT LM 0.12\x00\x02SMB 2.002\x00\x02SMB 2.???\x00"))
	require.EqualValues(t, wire.DialectWildcard, wire.Uint16(client.Receive()[0].Body(), 4))
	client.NextMessageID = 1
	client.Negotiate()
	require.Equal(t, wire.StatusSuccess, client.LogOn(alice, smbtest.LogonOptions{}))
}

func TestProtocolViolationEndsOnlyItsConnection(t *testing.T) {
	server := startServer(t, Config{})
	bystander := server.connect()
	sendFrameHeader := func(client *smbtest.Client, size uint32) *smbtest.Client {
		require.NoError(t, binary.Write(client.Socket, binary.BigEndian, size))
		return client
	}
	sendFrame := func(client *smbtest.Client, encode func(*smbtest.Client) []byte) *smbtest.Client {
		client.SendFrame(encode(client))
		return client
	}
	violators := []*smbtest.Client{
		sendFrameHeader(server.negotiate(), maxLogonFrameSize+1),
		sendFrameHeader(server.connect(), maxFrameSize+1),
		sendFrame(smbtest.Dial(t, server.address), func(*smbtest.Client) []byte { return encodeSMB1Negotiate("\x02NT LM 0.12\x00") }),
		sendFrame(smbtest.Dial(t, server.address), func(c *smbtest.Client) []byte { return c.Encode(echo) }),
		sendFrame(server.connect(), func(c *smbtest.Client) []byte { return c.Encode(smbtest.NewNegotiate(smbcrypto.SigningGMAC)) }),
		sendFrame(server.connect(), func(c *smbtest.Client) []byte { return c.Encode(echo, echo)[:100] }),
		sendFrame(server.connect(), func(c *smbtest.Client) []byte {
			return c.Encode(slices.Repeat([]smbtest.Request{echo}, maxCompoundLength+1)...)
		}),
		sendFrame(server.connect(), func(*smbtest.Client) []byte { return append([]byte("\xfdSMB"), make([]byte, 200)...) }),
		sendFrame(server.connect(), func(c *smbtest.Client) []byte { c.NextMessageID--; return c.Encode(echo) }),
		sendFrame(server.connect(), func(c *smbtest.Client) []byte { c.NextMessageID += maxCredits; return c.Encode(echo) }),
	}
	for _, client := range violators {
		client.RequireDisconnect()
	}
	require.EqualValues(t, len(violators), server.GetStatistics().ProtocolErrors)
	callSuccessfully(t, bystander, newOpen("a"))
}

func TestConnectionWithoutASessionTimesOut(t *testing.T) {
	smbtest.Dial(t, startServer(t, Config{LogonTimeout: 10 * time.Millisecond}).address).RequireDisconnect()
}

func TestConnectionLimit(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 1})
	client := server.connect()
	smbtest.Dial(t, server.address).RequireDisconnect()
	require.NoError(t, client.Socket.Close())
	server.waitUntil(func(statistics Statistics) bool { return statistics.ConnectionCount == 0 })
	server.connect()
}

func TestCreditWindowAcceptsEachIDOnceInAnyOrder(t *testing.T) {
	var window creditWindow
	for round := range uint64(3) {
		first := round * maxCredits
		require.EqualValues(t, maxCredits, window.grant(65535))
		require.False(t, window.consume(first+1, maxCredits))
		require.True(t, window.consume(first+1, maxCredits-1))
		require.Zero(t, window.grant(1))
		require.False(t, window.consume(first+5, 1))
		require.True(t, window.consume(first, 1))
	}
}

func TestPayloadMustBePaidForWithCredits(t *testing.T) {
	client := startServer(t, Config{}).connect()
	write := smbtest.NewWrite(callSuccessfully(t, client, newOpen("a")).FileID(), 0, make([]byte, creditSize+1))
	write.CreditCharge = 1
	require.Equal(t, wire.StatusInvalidParameter, client.Call(write).Status)
}

func TestRelatedCompoundIsAnsweredInOneFrame(t *testing.T) {
	client := startServer(t, Config{}).connect()
	read, closeFile := smbtest.NewRead(smbtest.PreviousFile, 0, 10).Related(), smbtest.NewClose(smbtest.PreviousFile).Related()
	client.Send(newOpen("a"), read, smbtest.NewWrite(smbtest.PreviousFile, 0, []byte("abc")).Related(), read, closeFile)
	replies := client.Receive()
	require.Equal(t, []wire.Status{0, wire.StatusEndOfFile, 0, 0, 0}, listStatuses(replies))
	require.Equal(t, "abc", string(replies[3].ReadData()))

	replies = client.CallCompound(newOpen(`absent\a`), read, closeFile, newOpen("a"))
	notFound := wire.StatusObjectPathNotFound
	require.Equal(t, []wire.Status{notFound, notFound, notFound, 0}, listStatuses(replies))
}

func TestCompoundRepliesBeyondOneFrameAreSplit(t *testing.T) {
	client := startServer(t, Config{}).connect()
	content := make([]byte, maxTransferSize)
	rand.Read(content)
	file := callSuccessfully(t, client, newOpen("a")).FileID()
	callSuccessfully(t, client, smbtest.NewWrite(file, 0, content))
	read := smbtest.NewRead(file, 0, len(content))
	related := slices.Repeat([]smbtest.Request{read.Related()}, 2*maxFrameSize/maxTransferSize)
	for _, reply := range client.CallCompound(append([]smbtest.Request{read}, related...)...) {
		require.True(t, bytes.Equal(content, reply.ReadData()))
	}
}

func TestPipelinedCloseDoesNotOvertakeLargeWrites(t *testing.T) {
	client := startServer(t, Config{}).connect()
	for range 5 {
		file := callSuccessfully(t, client, newOpen("a")).FileID()
		client.Send(smbtest.NewWrite(file, 0, make([]byte, maxTransferSize)))
		client.Send(smbtest.NewWrite(file, maxTransferSize, []byte("end")))
		client.Send(smbtest.NewClose(file))
		for _, reply := range client.ReceiveFinal(3) {
			require.Equal(t, wire.StatusSuccess, reply.Status, reply.Command)
		}
	}
}

func TestSlowReadDoesNotBlockTheConnection(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connect()
	file := callSuccessfully(t, client, newOpen(coldName)).FileID()
	callSuccessfully(t, client, smbtest.NewWrite(file, 0, []byte("content")))
	client.Send(smbtest.NewRead(file, 0, 10))
	interim := client.Receive()[0]
	require.Equal(t, wire.StatusPending, interim.Status)
	require.NotZero(t, interim.Credits)
	callSuccessfully(t, client, newOpen("other"))

	server.releaseColdReads()
	final := client.Receive()[0]
	require.Equal(t, "content", string(final.ReadData()))
	require.Equal(t, interim.AsyncID, final.AsyncID)
	require.Zero(t, final.Credits)
}

func TestWaitingRequestsAreLimitedAndCancellable(t *testing.T) {
	client := startServer(t, Config{}).connect()
	notify := smbtest.NewChangeNotify(callSuccessfully(t, client, newRootOpen()).FileID())
	var interim smbtest.Reply
	for range maxAsyncBytes / creditSize {
		client.Send(notify)
		interim = client.Receive()[0]
		require.Equal(t, wire.StatusPending, interim.Status)
	}
	require.Equal(t, wire.StatusInsufficientResources, client.Call(notify).Status)
	client.Cancel(interim)
	final := client.Receive()[0]
	require.Equal(t, wire.StatusCancelled, final.Status)
	require.Equal(t, interim.MessageID, final.MessageID)
}

func TestBreakFollowsTheReplyThatGrantsTheOplock(t *testing.T) {
	const oplockBatch = 9
	server := startServer(t, Config{})
	holder, other := server.connect(), server.connect()
	create := smbtest.Create{Name: coldName, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, OplockLevel: oplockBatch}
	holder.Send(smbtest.NewCreate(create), smbtest.NewRead(smbtest.PreviousFile, 0, 1).Related())
	server.waitUntil(func(statistics Statistics) bool { return statistics.Requests["READ"] == 1 })
	other.Send(newOpen(coldName))
	require.Equal(t, wire.StatusPending, other.Receive()[0].Status)
	server.releaseColdReads()
	require.Equal(t, wire.CommandCreate, holder.Receive()[0].Command)
	require.Equal(t, wire.CommandOplockBreak, holder.Receive()[0].Command)
}

// The second user's open of one client cache queues a break before its CREATE handler returns.
func TestBreakQueuedDuringCreateFollowsItsReply(t *testing.T) {
	const oplockLease, cachingAll = 0xFF, 7
	server := startServer(t, Config{})
	client := server.connect()
	create := smbtest.NewCreate(smbtest.Create{
		Name: "a", Access: security.FileGenericRead, Disposition: smbtest.DispositionOpen, OplockLevel: oplockLease,
		Contexts: []smbtest.CreateContext{{Name: "RqLs", Data: []byte{0: 1, 16: cachingAll, 31: 0}}},
	})
	callSuccessfully(t, client, smbtest.NewClose(callSuccessfully(t, client, newOpen("a")).FileID()))
	callSuccessfully(t, client, create)
	client.SessionID, client.Signer = 0, nil
	require.Equal(t, wire.StatusSuccess, client.LogOn(bob, smbtest.LogonOptions{}))
	require.Equal(t, wire.StatusSuccess, client.ConnectTree(shareName))
	client.Send(create)
	require.Equal(t, wire.CommandCreate, client.Receive()[0].Command)
	require.Equal(t, wire.CommandOplockBreak, client.Receive()[0].Command)
}

func TestTraceHasNamesAndUnknownRequestsButNoContent(t *testing.T) {
	const content = "confidential content"
	server := startServer(t, Config{TraceRequests: true})
	client := server.connect()
	file := callSuccessfully(t, client, newOpen("plan.dwg")).FileID()
	callSuccessfully(t, client, smbtest.NewWrite(file, 0, []byte(content)))
	callSuccessfully(t, client, smbtest.NewRead(file, 0, 100))
	require.True(t, client.Call(smbtest.NewIoctl(file, 0x00099999, []byte(content), 0)).Status.IsError())
	require.Equal(t, wire.StatusInvalidParameter, client.Call(smbtest.NewEmpty(0x77)).Status)
	require.Equal(t, wire.StatusSuccess, client.ConnectTree(pipeShareName))
	require.Equal(t, wire.StatusObjectNameNotFound, client.Call(newOpen("spoolss")).Status)

	require.Equal(t, map[string]uint64{"fsctl 0x00099999": 1, "command 0x0077": 1, `pipe "spoolss"`: 1}, server.GetStatistics().UnknownRequests)
	require.Contains(t, server.log.String(), "name=plan.dwg")
	require.Contains(t, server.log.String(), "code=0x99999")
	require.NotContains(t, server.log.String(), content[:8])
	require.NotContains(t, server.log.String(), hex.EncodeToString([]byte(content[:4])))
}

func TestInvalidSharesAreRefused(t *testing.T) {
	fileSystem := sitetest.Start(t, 1)[0].Volume
	for _, shares := range [][]Share{
		{{Name: ""}}, {{Name: "ipc$"}}, {{Name: `a\b`}}, {{Name: "a"}, {Name: "A"}}, {{Name: "a", Path: "x/../y"}}, {{Name: "a", Path: "/x"}},
	} {
		_, err := NewServer(Config{FileSystem: fileSystem, ServerGUID: [16]byte{1}, Shares: shares})
		require.ErrorContains(t, err, "share", "%v", shares)
	}
}
