package statecodec

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type testNode struct {
	name     string
	isSet    bool
	ranges   [][2]int64
	counts   map[uint64]int
	children []*testNode
}

func (n *testNode) visit(c *Codec) {
	c.String(&n.name)
	c.Bool(&n.isSet)
	Ranges(c, &n.ranges, func(r *[2]int64) (start, end *int64) { return &r[0], &r[1] })
	Map(c, &n.counts, cmp.Compare, func(key *uint64, count *int) {
		Integer(c, key)
		Integer(c, count)
	})
	Slice(c, &n.children, func(child **testNode, _ *Codec) { Pointer(c, child, (*testNode).visit) })
}

// changeGraph changes a random one of nodes, and may close a cycle.
func changeGraph(random *rand.Rand, nodes []*testNode) {
	switch n := nodes[random.IntN(len(nodes))]; random.IntN(6) {
	case 0:
		n.name, n.isSet = string(rune('a'+random.IntN(26))), !n.isSet
	case 1:
		n.counts = map[uint64]int{random.Uint64(): -1, random.Uint64(): 1}
	case 2:
		n.children = append(n.children, nodes[random.IntN(len(nodes))], nil)
	default:
		n.ranges = append(n.ranges, [2]int64{int64(len(n.ranges)) << 40, int64(len(n.ranges))<<40 + random.Int64N(1<<40)})
	}
}

func TestChangesReproduceEachState(t *testing.T) {
	for seed := range uint64(10) {
		random, nodes := rand.New(rand.NewPCG(seed, 0)), []*testNode{{}, {}, {}}
		var stored [][]byte
		for range 200 {
			changeGraph(random, nodes)
			sections, _, err := Encode(nil, nodes[0].visit)
			require.NoError(t, err)
			stored, err = ApplyChanges(stored, len(sections), ListChanges(stored, sections))
			require.NoError(t, err)
			decoded := &testNode{}
			require.NoError(t, Decode(stored, decoded.visit), "seed %d", seed)
			require.Equal(t, nodes[0], decoded, "seed %d", seed)
		}
		for index, section := range stored {
			for length := range len(section) {
				truncated := slices.Clone(stored)
				truncated[index] = section[:length]
				require.Error(t, Decode(truncated, new(testNode).visit), "seed %d, %d bytes of section %d", seed, length, index)
			}
		}
	}
}
