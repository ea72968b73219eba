package conflict

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// computeDistance is the textbook algorithm for the result of measureDistance.
func computeDistance(a, b []byte) int {
	previous := make([]int, len(b)+1)
	for _, element := range a {
		lengths := make([]int, len(b)+1)
		for index := range b {
			if lengths[index+1] = max(lengths[index], previous[index+1]); element == b[index] {
				lengths[index+1] = previous[index] + 1
			}
		}
		previous = lengths
	}
	return len(a) + len(b) - 2*previous[len(b)]
}

func drawBytes(random *rand.Rand, size, valueCount int) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(random.IntN(valueCount))
	}
	return content
}

func TestMeasureDistanceIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		a, b := drawBytes(random, random.IntN(40), 1+random.IntN(4)), drawBytes(random, random.IntN(40), 1+random.IntN(4))
		distance, isMeasured := measureDistance(a, b)
		require.True(t, isMeasured)
		require.Equal(t, computeDistance(a, b), distance, "%v and %v", a, b)
	}
}

func TestMeasureDistanceBoundsItsWork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	content, inserted := drawBytes(random, 1<<20, 256), drawBytes(random, 1<<20, 256)
	distance, isMeasured := measureDistance(content, bytes.Join([][]byte{content[:1000], content[1000:]}, inserted))
	require.Equal(t, []any{len(inserted), true}, []any{distance, isMeasured})
	_, isMeasured = measureDistance(content, inserted)
	require.False(t, isMeasured)
}
