package smb

import (
	"fmt"
	"time"

	"sitefs/internal/server/smb/wire"
)

// tracedField is a little-endian integer in the fixed part of a request. Only these fields and names
// are traced, so the trace holds no file content and no credentials.
type tracedField struct {
	name         string
	offset, size int
}

var tracedFields = [wire.CommandCount][]tracedField{
	wire.CommandNegotiate:      {{"security_mode", 4, 2}, {"capabilities", 8, 4}},
	wire.CommandSessionSetup:   {{"setup_flags", 2, 1}, {"security_mode", 3, 1}, {"previous_session", 16, 8}},
	wire.CommandCreate:         {{"oplock", 3, 1}, {"access", 24, 4}, {"attributes", 28, 4}, {"share_access", 32, 4}, {"disposition", 36, 4}, {"options", 40, 4}},
	wire.CommandRead:           {{"length", 4, 4}, {"offset", 8, 8}},
	wire.CommandWrite:          {{"length", 4, 4}, {"offset", 8, 8}, {"write_flags", 44, 4}},
	wire.CommandLock:           {{"lock_count", 2, 2}, {"offset", 24, 8}, {"length", 32, 8}, {"lock_flags", 40, 4}},
	wire.CommandIoctl:          {{"code", 4, 4}, {"input_length", 28, 4}, {"max_output", 44, 4}},
	wire.CommandQueryDirectory: {{"class", 2, 1}, {"query_flags", 3, 1}, {"max_output", 28, 4}},
	wire.CommandChangeNotify:   {{"notify_flags", 2, 2}, {"max_output", 4, 4}, {"filter", 24, 4}},
	wire.CommandQueryInfo:      {{"type", 2, 1}, {"class", 3, 1}, {"max_output", 4, 4}, {"selector", 16, 4}},
	wire.CommandSetInfo:        {{"type", 2, 1}, {"class", 3, 1}, {"length", 4, 4}, {"selector", 12, 4}},
	wire.CommandOplockBreak:    {{"oplock", 2, 1}},
}

func (x *exchange) traceRequest(status wire.Status, duration time.Duration) {
	header := &x.current.header
	attributes := []any{
		"command", header.Command.String(), "status", status.String(), "duration", duration, "message_id", header.MessageID,
		"session", formatHex(x.sessionID), "tree", x.treeID, "flags", formatHex(uint64(header.Flags)),
		"encrypted", x.cipher != nil, "async", x.isAsync, "reply_bytes", len(x.request.Reply),
	}
	if id := x.request.FileID.Volatile; id != 0 {
		attributes = append(attributes, "file", formatHex(id))
	}
	if header.Command < wire.CommandCount && hasValidStructure(header.Command, x.getBody()) {
		attributes = append(attributes, x.describeParameters()...)
	}
	x.connection.logger.Info("SMB request", attributes...)
}

func (x *exchange) describeParameters() (attributes []any) {
	command, message, body := x.current.header.Command, x.current.message, x.getBody()
	for _, field := range tracedFields[command] {
		var value [8]byte
		copy(value[:], body[field.offset:field.offset+field.size])
		attributes = append(attributes, field.name, formatHex(wire.Uint64(value[:], 0)))
	}
	switch command {
	case wire.CommandNegotiate:
		if n := x.connection.negotiated; n != nil {
			return append(attributes, "dialect", n.dialect.String(), "signing", n.signing.String(), "cipher", n.cipher.String())
		}
	case wire.CommandTreeConnect:
		name, _ := x.parseShareName()
		return append(attributes, "share", name)
	case wire.CommandCreate:
		name, _ := parseCreateName(message)
		return append(attributes, "name", name, "contexts", listCreateContexts(message))
	case wire.CommandQueryDirectory:
		encoded, _ := wire.Slice(message, wire.Uint16(body, 24), wire.Uint16(body, 26))
		pattern, _ := wire.DecodeUTF16(encoded)
		return append(attributes, "pattern", pattern)
	}
	return attributes
}

// listCreateContexts returns the first four bytes of each create context's name.
func listCreateContexts(message []byte) (names []string) {
	const contextHeaderSize, maxNameCount = 16, 32
	contexts, _ := wire.Slice(message, wire.Uint32(message, wire.HeaderSize+48), wire.Uint32(message, wire.HeaderSize+52))
	for len(contexts) >= contextHeaderSize && len(names) < maxNameCount {
		name, _ := wire.Slice(contexts, wire.Uint16(contexts, 4), min(wire.Uint16(contexts, 6), 4))
		names = append(names, string(name))
		next := wire.Uint32(contexts, 0)
		if next == 0 || uint64(next) > uint64(len(contexts)) {
			break
		}
		contexts = contexts[next:]
	}
	return names
}

func formatHex(value uint64) string { return fmt.Sprintf("0x%X", value) }
