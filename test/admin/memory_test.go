package admin

import (
	"flag"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

const maxResidentBytes, minJournalRecords = 2 << 30, 100_000

var maxJournalRecords = flag.Int("max-records", minJournalRecords, "journal.max_records in the tests that fill the backlog")

func (f *fixture) readMetric(name string) float64 {
	_, metrics := f.sendRequest(0, "GET /metrics", "", "Authorization", "Bearer "+f.readToken(0, api.AdminTokenFileName))
	value, err := strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindStringSubmatch(metrics)[1], 64)
	require.NoError(f.t, err)
	return value
}

func (f *fixture) requireMemoryWithinLimit(description string) {
	residentBytes := int(f.readMetric("process_resident_memory_bytes"))
	f.t.Logf("%s: %d MiB resident", description, residentBytes>>20)
	require.Less(f.t, residentBytes, maxResidentBytes)
}

const readSize, classExtendedAttributes = 1 << 20, 15

// stallReaders has each client request its file repeatedly without receiving, until one is disconnected.
func (f *fixture) stallReaders(clients []*smbtest.Client, files []wire.FileID) (peakResidentBytes int) {
	for index, client := range clients {
		require.NoError(f.t, client.Socket.(*net.TCPConn).SetReadBuffer(64<<10))
		for range 32 {
			client.Send(smbtest.NewRead(files[index], 0, readSize))
		}
	}
	f.waitUntil("unresponsive clients are disconnected", func() bool {
		peakResidentBytes = max(peakResidentBytes, int(f.readMetric("process_resident_memory_bytes")))
		return f.readMetric("sitefs_smb_evicted_connections_total") > 0
	})
	return peakResidentBytes
}

// An office has about 150 workstations, of which up to 30 suspend during a copy.
func TestTenOfficesOfClientsFitOneGateway(t *testing.T) {
	const clientCount, stalledCount, handleCount, watcherCount = 1500, 300, 30, 4
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	for index := range handleCount {
		alice.save(fmt.Sprint("project/model", index), string(make([]byte, readSize)))
	}
	clients, files := make([]*smbtest.Client, clientCount), make([]wire.FileID, clientCount)
	for index := range clients {
		client := f.connectRaw(0, []string{"alice", "mallory"}[index%2])
		openForReading := func(name string) wire.FileID {
			reply := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileGenericRead, Disposition: smbtest.DispositionOpen}))
			require.Equal(t, wire.StatusSuccess, reply.Status)
			return reply.FileID()
		}
		for fileIndex := range handleCount {
			files[index] = openForReading(fmt.Sprint(`project\model`, fileIndex))
		}
		for range watcherCount {
			client.Send(smbtest.NewChangeNotify(openForReading("project")))
			require.Equal(t, wire.StatusPending, client.Receive()[0].Status)
		}
		clients[index] = client
	}
	f.requireMemoryWithinLimit("idle clients")
	f.stallReaders(clients[:stalledCount], files)
	f.requireMemoryWithinLimit("stalled readers")
	alice.save("project/plan", string(make([]byte, readSize)))
	require.Equal(t, wire.StatusSuccess, clients[clientCount-1].ReceiveFinal(1)[0].Status)
}

func TestBacklogOfNamespaceChangesIsBounded(t *testing.T) {
	const clientCount, optionDeleteOnClose, classRename = 16, 0x1000, 10
	newOpen := func(name string, options uint32) smbtest.Request {
		return smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, Options: options})
	}
	newSetInfo := func(class uint8, fields ...any) smbtest.Request {
		return smbtest.NewSetInfo(smbtest.PreviousFile, 1, class, 0, smbtest.Encode(fields...)).Related()
	}
	closeRequest := smbtest.NewClose(smbtest.PreviousFile).Related()
	setLargeAttribute := func(_, name string) []smbtest.Request {
		return []smbtest.Request{newOpen(name, smbtest.OptionDirectory), newSetInfo(classExtendedAttributes, []byte{5: 1}, uint16(60000), []byte{0: 'A', 60001: 0})}
	}
	for kind, buildChange := range map[string]func(previousName, name string) []smbtest.Request{
		"mkdir": func(_, name string) []smbtest.Request {
			return []smbtest.Request{newOpen(name, smbtest.OptionDirectory)}
		},
		"delete": func(_, name string) []smbtest.Request {
			return []smbtest.Request{newOpen(name, 0), closeRequest, newOpen(name, optionDeleteOnClose)}
		},
		"rename": func(previousName, name string) []smbtest.Request { // The renames of an unstored file would replace each other.
			return []smbtest.Request{newOpen(previousName, smbtest.OptionDirectory), newSetInfo(classRename, [16]byte{}, uint32(2*len(name)), wire.AppendUTF16(nil, name))}
		},
		"extended attributes": setLargeAttribute,
	} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t, 1, fmt.Sprint("journal.max_records = ", *maxJournalRecords))
			f.Apply(cluster.Partition, f.Description().Sites[0].Name)
			if *maxJournalRecords == minJournalRecords { // For speed, a few large changes take most of the user's share.
				client := f.connectRaw(0, "mallory")
				for index := range 850 {
					replies := client.CallCompound(append(setLargeAttribute("", fmt.Sprint("large", index)), closeRequest)...)
					require.Equal(t, wire.StatusSuccess, replies[1].Status)
				}
			}
			var acceptedCount atomic.Int64
			var group sync.WaitGroup
			for clientIndex := range clientCount {
				client := f.connectRaw(0, "mallory")
				group.Go(func() {
					for index := 0; acceptedCount.Add(1) < int64(*maxJournalRecords); index++ {
						for _, reply := range client.CallCompound(append(buildChange(fmt.Sprint(clientIndex, index), fmt.Sprint(clientIndex, index+1)), closeRequest)...) {
							if reply.Status != wire.StatusSuccess {
								assert.Equal(t, wire.StatusDiskFull, reply.Status)
								return
							}
						}
					}
				})
			}
			group.Wait()
			pendingCount := query[api.Transfers](f, 0, "transfers").PendingCount
			f.requireMemoryWithinLimit(fmt.Sprintf("%d operations, %d unstored changes", acceptedCount.Load(), pendingCount))
			require.Less(t, acceptedCount.Load(), int64(*maxJournalRecords), "no change was refused")
			require.Less(t, pendingCount, int64(*maxJournalRecords*2/5))
			f.connect(0, "alice").save("project/plan", "drawing")

			f.Apply(cluster.Heal, f.Description().Sites[0].Name)
			f.requireExit(0, 0, "drain")
			f.connect(0, "mallory").save("project/notes", "minutes")
			f.requireMemoryWithinLimit("stored")
		})
	}
}

// fillIndexCache stores more incompressible extended attributes than index.memory, and reads them.
func (f *fixture) fillIndexCache(client *smbtest.Client) {
	const directoryCount, attributeBytes = 6000, 60000
	for _, isWriting := range []bool{true, false} {
		for index := range directoryCount {
			create := smbtest.Create{Name: fmt.Sprint("indexed", index), Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, Options: smbtest.OptionDirectory}
			directory := client.RequireSuccess(smbtest.NewCreate(create)).FileID()
			if isWriting {
				attribute := smbtest.Encode([]byte{5: 1}, uint16(attributeBytes), []byte("A\x00"+generateContent(attributeBytes)))
				client.RequireSuccess(smbtest.NewSetInfo(directory, 1, classExtendedAttributes, 0, attribute))
			}
			client.RequireSuccess(smbtest.NewClose(directory))
		}
		f.requireExit(0, 0, "drain")
	}
}

// fragmentFile writes every other byte of a new file, until that is refused.
func fragmentFile(client *smbtest.Client, name string) {
	file := client.RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf})).FileID()
	writes := make([]smbtest.Request, 32)
	for offset, status := uint64(0), wire.StatusSuccess; status == wire.StatusSuccess; status = client.CallCompound(writes...)[0].Status {
		for index := range writes {
			offset += 2
			writes[index] = smbtest.NewWrite(file, offset, []byte{1})
		}
	}
}

func TestAllBudgetsFullAtOnce(t *testing.T) {
	const stalledCount, writerCount, watchersPerClient = 300, 16, 500
	f := newFixture(t, 1, fmt.Sprint("journal.max_records = ", *maxJournalRecords))
	f.connect(0, "alice").save("project/model", string(make([]byte, readSize)))
	newOpen := func(name string) smbtest.Request {
		return smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileGenericRead, Disposition: smbtest.DispositionOpen})
	}
	clients, files := make([]*smbtest.Client, stalledCount+1), make([]wire.FileID, stalledCount+1)
	for index := range clients {
		clients[index] = f.connectRaw(0, []string{"alice", "mallory"}[index%2])
		files[index] = clients[index].RequireSuccess(newOpen(`project\model`)).FileID()
	}

	var group sync.WaitGroup
	if *maxJournalRecords > minJournalRecords { // These take minutes.
		f.fillIndexCache(clients[0])
		for index, client := range clients[:writerCount] {
			group.Go(func() { fragmentFile(client, fmt.Sprint("fragmented", index)) })
		}
		group.Wait()
		f.requireMemoryWithinLimit("full index cache and extents")
	}
	f.Apply(cluster.Partition, f.Description().Sites[0].Name)
	for clientIndex, client := range clients[:writerCount] {
		group.Go(func() {
			status := wire.StatusSuccess
			for index := 0; status == wire.StatusSuccess && index < *maxJournalRecords; index++ {
				create := smbtest.Create{Name: fmt.Sprint(clientIndex, index), Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, Options: smbtest.OptionDirectory}
				status = client.CallCompound(smbtest.NewCreate(create), smbtest.NewClose(smbtest.PreviousFile).Related())[0].Status
			}
			assert.Equal(t, wire.StatusDiskFull, status)
		})
	}
	group.Wait()
	f.requireMemoryWithinLimit("full backlog")

	for _, client := range clients[:stalledCount] {
		group.Go(func() {
			for range watchersPerClient {
				reply := client.Call(newOpen("project"))
				if reply.Status != wire.StatusSuccess {
					return
				}
				client.Send(smbtest.NewChangeNotify(reply.FileID()))
				client.Receive()
			}
		})
	}
	group.Wait()
	require.Positive(t, f.readMetric("sitefs_smb_quota_refusals_total"))
	stateBytes := int(f.readMetric("sitefs_smb_state_bytes"))
	peakBytes := f.stallReaders(clients[:stalledCount], files)
	t.Logf("%d MiB of client state, peak of %d MiB resident", stateBytes>>20, peakBytes>>20)
	require.Less(t, peakBytes, maxResidentBytes)
	require.Len(t, clients[stalledCount].RequireSuccess(smbtest.NewRead(files[stalledCount], 0, 4096)).ReadData(), 4096)
}
