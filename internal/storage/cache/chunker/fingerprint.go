package chunker

import "math"

// ComputeFingerprint returns the least rolling hash of any 64 bytes of data. Two inputs have the same result about
// as often as such a window of one is also in the other. It is not part of the format.
func ComputeFingerprint(data []byte) uint64 {
	hash, least := uint64(0), uint64(math.MaxUint64)
	for index, value := range data {
		if hash = hash<<1 + gear[value]; hash < least && index >= 63 {
			least = hash
		}
	}
	return least
}
