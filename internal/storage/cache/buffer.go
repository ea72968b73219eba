package cache

import (
	"math/bits"
	"sync"
)

// bufferPool recycles byte slices by power-of-two capacity. The zero value is ready for use.
type bufferPool struct{ classes [32]sync.Pool }

// minPooledBytes is the size below which allocation is cheaper than the pool.
const minPooledBytes = 4 << 10

// get returns size bytes with arbitrary content.
func (p *bufferPool) get(size int64) []byte {
	if size < minPooledBytes {
		return make([]byte, size)
	}
	class := bits.Len64(uint64(size - 1))
	if buffer, isPooled := p.classes[class].Get().(*[]byte); isPooled {
		return (*buffer)[:size]
	}
	return make([]byte, size, 1<<class)
}

// put takes back a result of get, or nil.
func (p *bufferPool) put(buffer []byte) {
	if cap(buffer) >= minPooledBytes {
		p.classes[bits.Len(uint(cap(buffer)))-1].Put(&buffer)
	}
}
