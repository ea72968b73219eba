package transport

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// A datagram starts with its session ID and packet number. The encrypted frame follows.
	datagramHeaderBytes = 16
	maxDatagramBytes    = 1452
	tagBytes            = chacha20poly1305.Overhead
	// datagramOverheadBytes is what a frame costs on the link: IPv4 and UDP headers, ours, and the tag.
	datagramOverheadBytes = 28 + datagramHeaderBytes + tagBytes
	windowPackets         = 1024
)

// sessionKeys protect the datagrams of one session.
type sessionKeys struct {
	sessionID     uint64
	send, receive cipher.AEAD
}

// exportKeys derives the keys and the ID of a session from its first connection (RFC 8446, 7.5).
func exportKeys(conn *tls.Conn, isClient bool) (sessionKeys, error) {
	const keyBytes = chacha20poly1305.KeySize
	state := conn.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPORTER-sitefs/2", nil, 2*keyBytes+8)
	if err != nil {
		return sessionKeys{}, err
	}
	client, clientErr := chacha20poly1305.New(material[:keyBytes])
	server, serverErr := chacha20poly1305.New(material[keyBytes : 2*keyBytes])
	keys := sessionKeys{binary.BigEndian.Uint64(material[2*keyBytes:]) | 1, client, server}
	if !isClient {
		keys.send, keys.receive = server, client
	}
	return keys, errors.Join(clientErr, serverErr)
}

func (k *sessionKeys) appendHeader(buffer []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, k.sessionID), number)
}

// getNonce returns the end of the header. It holds the packet number, which never repeats under one key.
func getNonce(header []byte) []byte { return header[datagramHeaderBytes-chacha20poly1305.NonceSize:] }

// seal encrypts, in place, a header that is followed by a frame.
func (k *sessionKeys) seal(datagram []byte) []byte {
	header, body := datagram[:datagramHeaderBytes], datagram[datagramHeaderBytes:]
	return k.send.Seal(header, getNonce(header), body, header)
}

// open decrypts datagram in place. It reports whether the peer sealed it.
func (k *sessionKeys) open(datagram []byte) (number uint64, body []byte, isAuthentic bool) {
	if len(datagram) < datagramHeaderBytes {
		return 0, nil, false
	}
	header, sealed := datagram[:datagramHeaderBytes], datagram[datagramHeaderBytes:]
	body, err := k.receive.Open(sealed[:0], getNonce(header), sealed, header)
	return binary.BigEndian.Uint64(header[8:]), body, err == nil
}

// packetWindow says which of the windowPackets packet numbers up to highest were received. Numbers start at 1.
type packetWindow struct {
	highest uint64
	// bits is indexed by packet number modulo windowPackets.
	bits [windowPackets / 8]byte
}

func (w *packetWindow) contains(number uint64) bool {
	return number <= w.highest && w.highest-number < windowPackets && w.bits[number%windowPackets/8]&(1<<(number%8)) != 0
}

// add reports false for a duplicate, and for a packet that is too old to tell.
func (w *packetWindow) add(number uint64) bool {
	if w.contains(number) || number < w.highest && w.highest-number >= windowPackets {
		return false
	}
	for skipped := w.highest + 1; skipped < number && skipped <= w.highest+windowPackets; skipped++ {
		w.bits[skipped%windowPackets/8] &^= 1 << (skipped % 8)
	}
	w.highest = max(w.highest, number)
	w.bits[number%windowPackets/8] |= 1 << (number % 8)
	return true
}
