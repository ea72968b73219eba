package bandwidth

import "sync/atomic"

// Traffic counts payload as connections carry it, so a request that fails to connect adds nothing. A nil Traffic counts nothing.
type Traffic struct{ sentBytes, receivedBytes atomic.Int64 }

// AddSent counts byteCount bytes that were passed to a connection.
func (t *Traffic) AddSent(byteCount int) {
	if t != nil {
		t.sentBytes.Add(int64(byteCount))
	}
}

// AddReceived counts byteCount bytes that were read from a connection.
func (t *Traffic) AddReceived(byteCount int) {
	if t != nil {
		t.receivedBytes.Add(int64(byteCount))
	}
}

// GetTotals returns the bytes since the start.
func (t *Traffic) GetTotals() (sentBytes, receivedBytes int64) {
	return t.sentBytes.Load(), t.receivedBytes.Load()
}
