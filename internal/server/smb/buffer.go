package smb

import (
	"math/bits"
	"sync"
)

const (
	minBufferShift = 12
	maxBufferShift = 24
	// bufferSlack is added to every size class, so that a power-of-two payload and its headers fit.
	bufferSlack = 1024
)

// bufferPool recycles frame buffers in power-of-two size classes. Buffers are not cleared.
type bufferPool struct {
	classes [maxBufferShift - minBufferShift + 1]sync.Pool
}

func computeSizeClass(size int) int {
	return max(bits.Len(uint(max(size-bufferSlack, 1)-1)), minBufferShift) - minBufferShift
}

// computeBufferSize returns the length of the buffer that get returns for size.
func computeBufferSize(size int) int { return 1<<(computeSizeClass(size)+minBufferShift) + bufferSlack }

// get returns a buffer whose length is at least size, which is at most 1<<maxBufferShift.
func (p *bufferPool) get(size int) *[]byte {
	class := computeSizeClass(size)
	if buffer, ok := p.classes[class].Get().(*[]byte); ok {
		return buffer
	}
	buffer := make([]byte, computeBufferSize(size))
	return &buffer
}

// put recycles a buffer that get returned. It ignores nil.
func (p *bufferPool) put(buffer *[]byte) {
	if buffer != nil {
		p.classes[computeSizeClass(len(*buffer))].Put(buffer)
	}
}
