package ransomware

import (
	"bytes"
	"math"
	"net/http"
	"slices"
)

const (
	// headBytes is how much of a file's start is examined. A format's signature and header are there.
	headBytes    = 512
	minHeadBytes = 64
	// maxDeviation is how many standard deviations the equal byte pairs of ciphertext may exceed their mean by.
	maxDeviation   = 5
	signatureBytes = 4
)

// compressedSignatures start the compressed formats that http.DetectContentType does not know: zlib at its four
// levels, as in Git's objects, then Zstandard, XZ, bzip2, 7-Zip, LZ4, cabinets and Git's packs.
var compressedSignatures = []string{"\x78\x01", "\x78\x5e", "\x78\x9c", "\x78\xda", "\x28\xb5\x2f\xfd", "\xfd7zXZ", "BZh", "7z\xbc\xaf", "\x04\x22\x4d\x18", "MSCF", "PACK"}

// isCiphertext reports whether head has uniformly distributed bytes and the signature of no known format.
func isCiphertext(head []byte) bool {
	if len(head) < minHeadBytes {
		return false
	}
	var counts [256]int
	equalPairCount := 0
	for _, value := range head {
		equalPairCount += counts[value]
		counts[value]++
	}
	mean := float64(len(head)*(len(head)-1)/2) / float64(len(counts))
	return float64(equalPairCount) <= mean+maxDeviation*math.Sqrt(mean) && http.DetectContentType(head) == "application/octet-stream" &&
		!slices.ContainsFunc(compressedSignatures, func(signature string) bool { return bytes.HasPrefix(head, []byte(signature)) })
}

// isBlank reports whether head is that of a file whose size was set before it was written.
func isBlank(head []byte) bool { return len(head) > 0 && len(bytes.Trim(head, "\x00")) == 0 }

// isPlaintext reports whether head is known, and has a structure that encryption would destroy.
func isPlaintext(head []byte) bool {
	return len(head) >= minHeadBytes && !isBlank(head) && !isCiphertext(head)
}

// haveSameSignature is true for two versions of a file in a format that has a few fixed bytes before its compressed data.
func haveSameSignature(first, second []byte) bool {
	return min(len(first), len(second)) >= signatureBytes && bytes.Equal(first[:signatureBytes], second[:signatureBytes])
}
