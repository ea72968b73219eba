package smb

import (
	"fmt"
	"sync"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/rpc"
	"sitefs/internal/server/smb/wire"
)

const (
	pipeAllocationSize  = 4096
	fileAttributeNormal = 0x80
)

// pipeTable holds the open named pipes of one IPC$ tree.
type pipeTable struct {
	mu     sync.Mutex
	pipes  map[uint64]*rpc.Pipe
	lastID uint64
	memory *quota.Reservation
}

func newPipeTable(memory *quota.Reservation) *pipeTable {
	return &pipeTable{pipes: map[uint64]*rpc.Pipe{}, memory: memory}
}

// updateReservation accounts for what a command has added to pipe or taken from it.
func (t *pipeTable) updateReservation(pipe *rpc.Pipe, previousBytes int) {
	if !t.memory.Add(pipe.GetBufferedBytes() - previousBytes) {
		pipe.Disconnect()
		t.memory.Add(-previousBytes)
	}
}

func (s *Server) newPipeService() *rpc.Service {
	config := rpc.Config{
		ServerName: auth.DeriveNetBIOSName(s.config.ServerName), Accounts: s.authenticator.ListAccounts(), CountUnknown: s.counters.countUnknown,
		GetDomain: s.authenticator.GetDomain,
	}
	for _, share := range s.config.Shares {
		config.Shares = append(config.Shares, rpc.Share{Name: share.Name, Comment: share.Comment})
	}
	config.Shares = append(config.Shares, rpc.Share{Name: pipeShareName, Comment: "Remote IPC", IsPipe: true})
	return rpc.NewService(config)
}

// pipeFileIDOffsets holds the offset of the FileId in each request that a pipe accepts.
var pipeFileIDOffsets = map[wire.Command]int{
	wire.CommandClose: 8, wire.CommandFlush: 8, wire.CommandRead: 16, wire.CommandWrite: 16, wire.CommandIoctl: 8,
	wire.CommandQueryInfo: 24, wire.CommandSetInfo: 16,
}

// executePipeCommand never waits: a pipe's reply is complete when the write of its request returns.
func (x *exchange) executePipeCommand(table *pipeTable) wire.Status {
	table.mu.Lock()
	defer table.mu.Unlock()
	command, body := x.request.Command, x.getBody()
	offset, isSupported := pipeFileIDOffsets[command]
	switch {
	case command == wire.CommandCreate:
		return x.openPipe(table)
	case !isSupported:
		return wire.StatusNotSupported
	case command == wire.CommandIoctl && wire.Uint32(body, 4) == fsctlPipeWait:
		request, _ := x.parseIoctl()
		return x.replyIoctl(request, nil) // An instance is always available.
	case !x.request.IsRelated:
		x.request.FileID = wire.ParseFileID(body, offset)
	}
	pipe := table.pipes[x.request.FileID.Volatile]
	if pipe == nil {
		return wire.StatusFileClosed
	}
	defer table.updateReservation(pipe, pipe.GetBufferedBytes())
	switch command {
	case wire.CommandClose:
		pipe.Disconnect()
		table.memory.Add(-pipeBytes)
		delete(table.pipes, x.request.FileID.Volatile)
		x.request.Reply = wire.AppendZeros(wire.AppendUint16(x.request.Reply, 60), 58)
	case wire.CommandFlush:
		return x.replyEmpty()
	case wire.CommandRead:
		return x.readPipe(pipe)
	case wire.CommandWrite:
		return x.writePipe(pipe)
	case wire.CommandIoctl:
		return x.transceivePipe(pipe)
	case wire.CommandQueryInfo:
		return x.queryPipe()
	case wire.CommandSetInfo:
		const classPipeInformation = 23 // Clients select message mode, which is the only mode.
		if body[3] != classPipeInformation {
			return wire.StatusNotSupported
		}
		x.request.Reply = wire.AppendUint16(x.request.Reply, 2)
	}
	return wire.StatusSuccess
}

func (x *exchange) openPipe(table *pipeTable) wire.Status {
	const fixedPartSize, actionOpened = 88, 1
	name, ok := parseCreateName(x.current.message)
	if !ok {
		return wire.StatusInvalidParameter
	}
	pipe := x.connection.server.pipes.OpenPipe(name, x.request.Token)
	if pipe == nil {
		return wire.StatusObjectNameNotFound
	}
	if len(table.pipes) >= maxPipesPerTree || !table.memory.Add(pipeBytes) {
		return wire.StatusInsufficientResources
	}
	table.lastID++
	table.pipes[table.lastID] = pipe
	x.request.FileID = wire.FileID{Persistent: table.lastID, Volatile: table.lastID}
	reply := wire.AppendZeros(x.request.Reply, fixedPartSize)
	wire.PutUint16(reply, 0, fixedPartSize+1)
	wire.PutUint32(reply, 4, actionOpened)
	wire.PutUint64(reply, 40, pipeAllocationSize)
	wire.PutUint32(reply, 56, fileAttributeNormal)
	wire.PutUint64(reply, 64, table.lastID)
	wire.PutUint64(reply, 72, table.lastID)
	x.request.Reply = reply
	return wire.StatusSuccess
}

// parseCreateName returns the name in a CREATE request whose fixed part is complete.
func parseCreateName(message []byte) (string, bool) {
	encoded, isInRange := wire.Slice(message, wire.Uint16(message, wire.HeaderSize+44), wire.Uint16(message, wire.HeaderSize+46))
	name, isText := wire.DecodeUTF16(encoded)
	return name, isInRange && isText
}

// takePipeOutput returns BUFFER_OVERFLOW with the data if the message has more than limit bytes left.
func takePipeOutput(pipe *rpc.Pipe, limit int) ([]byte, wire.Status) {
	switch data, hasMore := pipe.Read(limit); {
	case hasMore:
		return data, wire.StatusBufferOverflow
	case len(data) == 0:
		return nil, wire.StatusPipeEmpty
	default:
		return data, wire.StatusSuccess
	}
}

func (x *exchange) readPipe(pipe *rpc.Pipe) wire.Status {
	const fixedPartSize = 16
	data, status := takePipeOutput(pipe, int(min(wire.Uint32(x.getBody(), 4), maxPayloadSize)))
	if !status.IsError() {
		reply := wire.AppendUint16(wire.AppendUint16(x.request.Reply, fixedPartSize+1), wire.HeaderSize+fixedPartSize)
		x.request.Reply = append(wire.AppendUint64(wire.AppendUint32(reply, uint32(len(data))), 0), data...)
	}
	return status
}

func (x *exchange) writePipe(pipe *rpc.Pipe) wire.Status {
	body := x.getBody()
	data, ok := wire.Slice(x.current.message, uint32(wire.Uint16(body, 2)), wire.Uint32(body, 4))
	if !ok {
		return wire.StatusInvalidParameter
	}
	if !pipe.Write(data) {
		return wire.StatusPipeDisconnected
	}
	x.request.Reply = wire.AppendUint64(wire.AppendUint32(wire.AppendUint32(x.request.Reply, 17), uint32(len(data))), 0)
	return wire.StatusSuccess
}

func (x *exchange) transceivePipe(pipe *rpc.Pipe) wire.Status {
	request, status := x.parseIoctl()
	if status != wire.StatusSuccess {
		return status
	}
	if request.code != fsctlPipeTransceive {
		x.connection.server.counters.countUnknown(fmt.Sprintf("fsctl 0x%08X", request.code))
		return wire.StatusInvalidDeviceRequest
	}
	if !pipe.Write(request.input) {
		return wire.StatusPipeDisconnected
	}
	data, status := takePipeOutput(pipe, request.maxOutputSize)
	if !status.IsError() {
		request.fileID = x.request.FileID
		x.replyIoctl(request, data)
	}
	return status
}

// queryPipe answers FileStandardInformation, which Windows asks of every pipe.
func (x *exchange) queryPipe() wire.Status {
	const infoTypeFile, classStandard, outputSize, fixedPartSize = 1, 5, 24, 8
	body := x.getBody()
	if body[2] != infoTypeFile || body[3] != classStandard {
		x.connection.server.counters.countUnknown(fmt.Sprintf("pipe information type %d class %d", body[2], body[3]))
		return wire.StatusNotSupported
	}
	if wire.Uint32(body, 4) < outputSize {
		return wire.StatusInfoLengthMismatch
	}
	reply := wire.AppendUint16(wire.AppendUint16(x.request.Reply, fixedPartSize+1), wire.HeaderSize+fixedPartSize)
	reply = wire.AppendUint64(wire.AppendUint64(wire.AppendUint32(reply, outputSize), pipeAllocationSize), 0)
	x.request.Reply = wire.AppendUint32(wire.AppendUint32(reply, 1), 1) // One link, and delete pending as on Windows.
	return wire.StatusSuccess
}
