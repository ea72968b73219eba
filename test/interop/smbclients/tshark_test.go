//go:build interop

package smbclients

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// recording is one connection's traffic in the input format of text2pcap.
type recording struct {
	mu   sync.Mutex
	text strings.Builder
}

// relay copies source to destination and records it. direction is "I" or "O".
func (r *recording) relay(direction string, destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 16<<10)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		r.mu.Lock()
		fmt.Fprintf(&r.text, "%s 000000 % x\n", direction, buffer[:size])
		r.mu.Unlock()
		if _, err := destination.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// recordTraffic passes runClients a proxy for address. It needs no capture privilege and loses no packet.
func recordTraffic(t *testing.T, address string, runClients func(proxyAddress string)) (recordings []*recording) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var relays sync.WaitGroup
	relays.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", address)
			if err != nil {
				client.Close()
				continue
			}
			recorded := &recording{}
			recordings = append(recordings, recorded)
			relays.Go(func() { recorded.relay("I", server, client) })
			relays.Go(func() { recorded.relay("O", client, server) })
		}
	})
	runClients(listener.Addr().String())
	listener.Close()
	relays.Wait()
	return recordings
}

// requireWellFormedReplies fails if tshark flags a reply, or if no reply matches one of expectedFilters.
func requireWellFormedReplies(t *testing.T, address string, expectedFilters []string, runClients func(proxyAddress string)) {
	directory := t.TempDir()
	capturePath := filepath.Join(directory, "all.pcapng")
	mergeArguments := []string{"-a", "-w", capturePath}
	for index, recorded := range recordTraffic(t, address, runClients) {
		path := writeFile(t, directory, fmt.Sprint(index), recorded.text.String())
		requireCommand(t, nil, "text2pcap", "-D", "-T", fmt.Sprintf("%d,445", 50000+index), path, path+".pcapng")
		mergeArguments = append(mergeArguments, path+".pcapng")
	}
	requireCommand(t, nil, "mergecap", mergeArguments...)
	listReplies := func(filter string) (summaries []string) {
		output := requireCommand(t, nil, "tshark", "-n", "-r", capturePath, "-Y", "tcp.srcport == 445 && ("+filter+")")
		for line := range strings.Lines(output) {
			if strings.Contains(line, "→") {
				summaries = append(summaries, line)
			}
		}
		return summaries
	}
	require.Empty(t, listReplies(`_ws.malformed || _ws.expert.severity >= "Warning"`))
	for _, filter := range expectedFilters {
		require.NotEmpty(t, listReplies(filter), filter)
	}
}

// requestEveryClass sends what Explorer and Finder send and smbclient does not.
func requestEveryClass(t *testing.T, client *smbtest.Client) {
	const oplockLease, leaseReadHandle = 0xFF, 3
	file, closeFile := smbtest.PreviousFile, smbtest.NewClose(smbtest.PreviousFile).Related()
	call := func(name string, request smbtest.Request) {
		create := smbtest.NewCreate(smbtest.Create{
			Name: name, Access: security.MaximumAllowed, Disposition: smbtest.DispositionOpenIf, OplockLevel: oplockLease,
			Contexts: []smbtest.CreateContext{
				{Name: "MxAc"}, {Name: "QFid"}, {Name: "DH2Q", Data: smbtest.Encode([16]byte{}, client.NextMessageID, uint64(1))},
				{Name: "RqLs", Data: smbtest.Encode(client.NextMessageID, uint64(1), uint32(leaseReadHandle), [32]byte{})},
				{Name: "AAPL", Data: smbtest.Encode([]uint64{1, 7, 0xF})},
			},
		})
		require.Equal(t, []wire.Status{0, 0, 0}, listStatuses(client.CallCompound(create, request.Related(), closeFile)), "%s %x", request.Command, request.Body)
	}
	call("classes", smbtest.NewWrite(file, 0, []byte("content")))
	call("classes:stream", smbtest.NewWrite(file, 0, []byte("content")))
	for infoType, classes := range map[uint8][]uint8{1: {4, 5, 6, 7, 8, 14, 16, 17, 18, 22, 28, 34, 35, 48, 59}, 2: {1, 3, 4, 5, 7, 8, 11}, 3: {0}} {
		for _, class := range classes {
			call("classes", smbtest.NewQueryInfo(file, infoType, class, 7, 4096))
		}
	}
	for _, class := range []uint8{1, 2, 3, 12, 37, 38} {
		call("", smbtest.NewQueryDirectory(file, class, "*"))
	}
	for _, code := range []uint32{0x000900C0, 0x00140078, 0x00144064} { // Object ID, resume key, snapshots.
		call("classes", smbtest.NewIoctl(file, code, nil, 4096))
	}
	require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewIoctl(file, 0x001401FC, nil, 4096)).Status) // Network interfaces.
}

func listStatuses(replies []smbtest.Reply) (statuses []wire.Status) {
	for _, reply := range replies {
		statuses = append(statuses, reply.Status)
	}
	return statuses
}

func TestTsharkFindsNoMalformedReply(t *testing.T) {
	t.Parallel()
	sites := launchSites(t, 1)
	expectedFilters := []string{"smb2.dialect == 0x02ff", "spnego.mechListMIC", "smb2.cmd == 8", "srvsvc", "lsarpc", "smb2.lease.lease_key", "nt.sec_desc.revision"}
	requireWellFormedReplies(t, sites.Description().Sites[0].SMBAddress, expectedFilters, func(address string) {
		client := newDefaultClient(sites, address)
		for _, dialect := range []string{"SMB2_10", "SMB3_02", "SMB3_11"} {
			client.withOptions("--max-protocol", dialect, "--option=client min protocol=NT1").requireRoundTrip(t, "files", 100_000)
		}
		client.requireRoundTrip(t, "secret", 100)
		client.requireStatus(t, "files", "volume; mkdir d; allinfo d; du; rmdir d; get absent", "OBJECT_NAME_NOT_FOUND")
		output, err := client.run(t, "rpcclient", serverName, "srvinfo; netshareenumall 1; netshareenumall 502; netsharegetinfo files 2; lsaquery; getusername; lookupnames Everyone; lookupsids S-1-5-32-544")
		require.NoError(t, err, output)
		rawClient := connectRawClient(t, sites, address)
		defer rawClient.Socket.Close()
		requestEveryClass(t, rawClient)
	})
}
