package platform

// reservedStackBytes makes the runtime allocate a stack of 32 KiB, which suffices for a transaction.
const reservedStackBytes = 20 << 10

// GrowStack enlarges the stack of a new goroutine while it is nearly empty. Growing on demand would walk and copy all
// its frames at each doubling.
//
//go:noinline
func GrowStack() {
	if isNeverSet { // The frame is allocated, but not cleared.
		var frame [reservedStackBytes]byte
		useFrame(&frame)
	}
}

var isNeverSet bool

//go:noinline
func useFrame(*[reservedStackBytes]byte) {}
