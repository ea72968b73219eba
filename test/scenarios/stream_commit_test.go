package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
)

// commitModel is one stream of a file, and whether it has a handle.
type commitModel struct {
	name, written, committed string
	isOpen                   bool
}

// chooseStep updates m and returns the script that does the same.
func (m *commitModel) chooseStep(random *rand.Rand) string {
	if !m.isOpen {
		m.isOpen, m.written = true, m.committed
		return fmt.Sprintf("A %s %[2]s %[2]s write", []string{"open", "open-exclusive"}[random.IntN(2)], m.name)
	}
	switch random.IntN(7) {
	case 0:
		m.committed = m.written
		return "A flush " + m.name
	case 1:
		m.isOpen, m.committed = false, m.written
		return "A close " + m.name
	case 2:
		m.isOpen = false
		return "A abort " + m.name
	case 3:
		return fmt.Sprintf("wait %ds; A read-handle %s => %s", random.IntN(8), m.name, m.written)
	}
	offset, data := random.IntN(len(m.written)+1), strings.Repeat(string(rune('a'+random.IntN(26))), 1+random.IntN(3))
	if offset > 50 { // The script prints only short content.
		offset = 0
	}
	m.written = m.written[:offset] + data + m.written[min(len(m.written), offset+len(data)):]
	return fmt.Sprintf("A write-at %s %d %s", m.name, offset, data)
}

func TestEachStreamCommitsByItself(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
			streams := []*commitModel{{name: "f"}, {name: "f:a"}, {name: "f:b"}}
			for _, stream := range streams {
				stream.committed = "0"
				c.runScript("A write " + stream.name + " 0")
			}
			for range 60 {
				c.runScript(streams[random.IntN(len(streams))].chooseStep(random))
			}
			c.runScript("A crash; wait 10s; A recover-cut-off-saves; wait 30s; conflicts => 0; A stored-drafts =>; A journal-below 1 => true")
			for _, stream := range streams {
				c.runScript("B read " + stream.name + " => " + stream.committed)
			}
		})
	}
}
