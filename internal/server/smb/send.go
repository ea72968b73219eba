package smb

import (
	"encoding/binary"
	"slices"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

const (
	// framePrefixSize is the space before a frame's first message, for the transport and transform headers.
	framePrefixSize = transportHeaderSize + smbcrypto.TransformHeaderSize
)

// breakNotification is a queued lease or oplock break.
type breakNotification struct {
	frame  []byte
	cipher *smbcrypto.Cipher
	// blockers are the exchanges whose replies must be sent first: a client ignores the break of a
	// lease that it has not been granted yet.
	blockers []*exchange
}

// encodeFrame returns a frame of one message, with the space that send needs.
func encodeFrame(header wire.Header, body []byte) []byte {
	frame := make([]byte, framePrefixSize+wire.HeaderSize, framePrefixSize+wire.HeaderSize+len(body)+smbcrypto.TransformSlack)
	header.Encode(frame[framePrefixSize:])
	return append(frame, body...)
}

// sealFrame fills in the prefix of frame, encrypting it if cipher is not nil, and returns the bytes to write.
func sealFrame(frame []byte, cipher *smbcrypto.Cipher) []byte {
	if cipher != nil {
		cipher.Encrypt(frame[transportHeaderSize:])
	} else {
		frame = frame[smbcrypto.TransformHeaderSize:]
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-transportHeaderSize))
	return frame
}

// send writes the breaks that are due and then frame, whose messages start at framePrefixSize. A
// failure aborts the connection. It releases permit.
func (c *connection) send(frame []byte, cipher *smbcrypto.Cipher, permit bulkPermit) {
	frame = sealFrame(frame, cipher)
	defer permit.release()
	if !c.writeMu.TryLock() {
		permit.release() // The client is slower than the gateway.
		c.writeMu.Lock()
	}
	defer c.writeMu.Unlock()
	c.writeBreaks()
	c.write(frame)
}

func (c *connection) write(frame []byte) {
	if err := c.writeProgress.transfer(frame, c.socket.Write); err != nil {
		c.abort()
		return
	}
	c.server.counters.sentBytes.Add(uint64(len(frame)))
}

// queueBreak never blocks. It reports false if the connection is closed.
func (c *connection) queueBreak(sessionID uint64, body []byte, cipher *smbcrypto.Cipher) bool {
	header := wire.Header{Command: wire.CommandOplockBreak, Flags: wire.FlagResponse, MessageID: ^uint64(0), SessionID: sessionID}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return false
	}
	c.breaks = append(c.breaks, &breakNotification{encodeFrame(header, body), cipher, slices.Clone(c.granting)})
	if len(c.breaks) == 1 { // Whatever writes an earlier break continues with this one.
		c.server.goroutines.Go(c.flushBreaks)
	}
	return true
}

func (c *connection) flushBreaks() {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.writeBreaks()
}

// writeBreaks writes queued breaks in order, up to the first blocked one. The caller holds c.writeMu.
func (c *connection) writeBreaks() {
	c.mu.Lock()
	count := 0
	for count < len(c.breaks) && len(c.breaks[count].blockers) == 0 {
		count++
	}
	due := c.breaks[:count]
	c.breaks = c.breaks[count:]
	c.mu.Unlock()
	for _, notification := range due {
		c.write(sealFrame(notification.frame, notification.cipher))
	}
}

// HoldBreaks implements files.Exchange. It needs no x.mu. callFiles then sets isGranting, so that
// releaseBreaks ends the hold.
func (x *exchange) HoldBreaks() {
	c := x.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.granting, x) {
		c.granting = append(c.granting, x)
	}
}

func (x *exchange) releaseBreaks() {
	if !x.isGranting {
		return
	}
	x.isGranting = false
	c, isThisExchange := x.connection, func(other *exchange) bool { return other == x }
	c.mu.Lock()
	c.granting = slices.DeleteFunc(c.granting, isThisExchange)
	for _, notification := range c.breaks {
		notification.blockers = slices.DeleteFunc(notification.blockers, isThisExchange)
	}
	hasBreaks := len(c.breaks) > 0
	c.mu.Unlock()
	if hasBreaks {
		c.flushBreaks()
	}
}

// Disconnect implements files.Exchange.
func (x *exchange) Disconnect() { x.connection.abort() }
