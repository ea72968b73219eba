package rpc

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

const (
	wholePDU    = flagFirstFragment | flagLastFragment
	syntaxNDR64 = "\x33\x05\x71\x71\xba\xbe\x37\x49\x83\x19\xb5\xdb\xef\x9c\xcc\x36\x01\x00\x00\x00"
	// ndrContextID is the position of NDR 2.0 in encodeWindowsBind.
	ndrContextID = 1
	shareCount   = 100
)

func encodePDU(pduType, flags byte, fields ...any) []byte {
	body := smbtest.Encode(fields...)
	return smbtest.Encode([]byte{5, 0, pduType, flags, littleEndianASCII, 0, 0, 0}, []uint32{uint32(headerSize + len(body)), 7}, body)
}

// encodeWindowsBind offers NDR64, NDR 2.0 and feature negotiation.
func encodeWindowsBind(pduType byte, target *endpoint) []byte {
	fields := []any{[]uint16{maxFragmentSize, maxFragmentSize}, []uint32{0, 3}}
	for id, syntax := range []string{syntaxNDR64, syntaxNDR, syntaxFeaturePrefix + "\x03\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00"} {
		fields = append(fields, []uint16{uint16(id), 1}, []byte(target.uuid), uint32(3), []byte(syntax))
	}
	return encodePDU(pduType, wholePDU, fields...)
}

func encodeRequest(flags byte, number uint16, stub []byte) []byte {
	return encodePDU(pduRequest, flags, uint32(0), []uint16{ndrContextID, number}, stub)
}

func newTestService(unknown *[]string) *Service {
	config := Config{
		ServerName: "GATEWAY", Accounts: []security.Account{{Name: "alice", SID: security.DeriveUserSID("alice"), Kind: security.AccountUser}},
		GetDomain:    func() security.Domain { return security.Domain{} },
		CountUnknown: func(key string) { *unknown = append(*unknown, key) },
	}
	for index := range shareCount {
		config.Shares = append(config.Shares, Share{Name: fmt.Sprint("share", index)})
	}
	return NewService(config)
}

func openBoundPipe(t testing.TB, service *Service, target *endpoint) (pipe *Pipe, acknowledgement []byte) {
	pipe = service.OpenPipe(target.name, security.NewToken(`CORP\bob`, security.NewSID(5, 21, 1, 2, 3, 1105), security.Users))
	require.True(t, pipe.Write(encodeWindowsBind(pduBind, target)))
	acknowledgement, _ = pipe.Read(maxFragmentSize)
	return pipe, acknowledgement
}

func TestBindAnswersEveryContext(t *testing.T) {
	pipe, reply := openBoundPipe(t, newTestService(new([]string)), &serverEndpoint)
	expected := smbtest.Encode(uint32(3), []uint16{2, 2}, [syntaxSize]byte{}, uint32(0), []byte(syntaxNDR), uint32(3), [syntaxSize]byte{})
	require.Equal(t, expected, reply[40:])
	require.True(t, pipe.Write(encodeWindowsBind(pduAlterContext, &serverEndpoint)))
	reply, _ = pipe.Read(maxFragmentSize)
	require.EqualValues(t, pduAlterContextResponse, reply[2])
	require.Equal(t, expected, reply[28:])
}

func TestLongRequestsAndRepliesAreFragmented(t *testing.T) {
	pipe, _ := openBoundPipe(t, newTestService(new([]string)), &serverEndpoint)
	parameters := smbtest.Encode([]uint32{0, 1, 1, 4, 0, 0, 0xFFFFFFFF, 0})
	for piece := range slices.Chunk(slices.Concat(encodeRequest(flagFirstFragment, 15, parameters[:8]), encodeRequest(flagLastFragment, 15, parameters[8:])), 5) {
		require.True(t, pipe.Write(piece))
	}
	var stub []byte
	for flags := byte(0); flags&flagLastFragment == 0; {
		header, hasMore := pipe.Read(requestHeaderSize)
		require.True(t, hasMore)
		require.Equal(t, stub == nil, header[3]&flagFirstFragment != 0)
		remainder, hasMore := pipe.Read(maxFragmentSize - requestHeaderSize)
		require.False(t, hasMore)
		stub, flags = append(stub, remainder...), header[3]
	}
	require.Greater(t, len(stub), maxFragmentSize)
	require.True(t, bytes.Contains(stub, wire.AppendUTF16(nil, "share99\x00")))
	require.Equal(t, smbtest.Encode([]uint32{shareCount, 0, 0}), stub[len(stub)-12:])
}

func encodeSIDLookup(sids ...security.SID) []byte {
	count := uint32(len(sids))
	stub := smbtest.Encode([policyHandleSize]byte{}, []uint32{count, 1, count}, slices.Repeat([]uint32{1}, len(sids)))
	for _, sid := range sids {
		stub = append(wire.AppendUint32(stub, uint32(sid[1])), sid...)
	}
	return encodeRequest(wholePDU, 57, stub)
}

func TestSIDLookupReportsPartialSuccess(t *testing.T) {
	pipe, _ := openBoundPipe(t, newTestService(new([]string)), &lsaEndpoint)
	require.True(t, pipe.Write(encodeSIDLookup(security.DeriveUserSID("alice"), security.DeriveUserSID("unknown"), pipe.token.User)))
	reply, _ := pipe.Read(maxFragmentSize)
	for _, name := range []string{"GATEWAY", "alice", "CORP", "bob"} {
		require.True(t, bytes.Contains(reply, wire.AppendUTF16(nil, name)), name)
	}
	require.Equal(t, smbtest.Encode(uint32(2), wire.StatusSomeNotMapped), reply[len(reply)-8:])
}

func TestInvalidCallsGetFaults(t *testing.T) {
	var unknown []string
	service := newTestService(&unknown)
	require.Nil(t, service.OpenPipe("spoolss", nil))
	pipe, _ := openBoundPipe(t, service, &serverEndpoint)
	for number, expected := range map[uint16]uint32{99: faultOperationRange, 16: faultBadStubData} {
		require.True(t, pipe.Write(encodeRequest(wholePDU, number, []byte{1, 0, 0, 0})))
		reply, _ := pipe.Read(maxFragmentSize)
		require.EqualValues(t, pduFault, reply[2])
		require.Equal(t, expected, wire.Uint32(reply, requestHeaderSize))
	}
	require.Equal(t, []string{`pipe "spoolss"`, "srvsvc operation 99"}, unknown)
}

func TestUnboundedInputBreaksThePipe(t *testing.T) {
	for _, pdu := range [][]byte{encodeRequest(0, 15, make([]byte, 1000)), encodeRequest(wholePDU, 15, make([]byte, 32))} {
		pipe, _ := openBoundPipe(t, newTestService(new([]string)), &serverEndpoint)
		for count := 0; pipe.Write(pdu); count++ {
			require.Less(t, count, maxRequestSize/1000)
		}
	}
}

func FuzzPipe(f *testing.F) {
	f.Add(false, encodeWindowsBind(pduAlterContext, &serverEndpoint))
	f.Add(true, encodeSIDLookup(security.Everyone, security.Administrators))
	for _, target := range []*endpoint{&serverEndpoint, &lsaEndpoint} {
		for number := range target.operations {
			f.Add(target == &lsaEndpoint, encodeRequest(wholePDU, number, make([]byte, 64)))
		}
	}
	f.Fuzz(func(t *testing.T, isLSA bool, input []byte) {
		target := &serverEndpoint
		if isLSA {
			target = &lsaEndpoint
		}
		pipe, _ := openBoundPipe(t, newTestService(new([]string)), target)
		pipe.Write(input)
		for reply, _ := pipe.Read(1 << 16); reply != nil; reply, _ = pipe.Read(1 << 16) {
			require.EqualValues(t, len(reply), wire.Uint16(reply, 8))
		}
	})
}
