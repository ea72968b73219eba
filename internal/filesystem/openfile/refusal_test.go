package openfile

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/interleaving"
)

func TestRefusalEndsOnlyWhenTheSaveIsComplete(t *testing.T) {
	for name, test := range map[string]struct {
		steps    string
		expected error
	}{
		"later write":               {"A:refuse 10 20, A:write 20 30", ErrIncomplete},
		"partial retry":             {"A:refuse 10 20, A:write 10 15", ErrIncomplete},
		"retry in two writes":       {"A:refuse 10 20, A:write 15 20, A:write 10 15", nil},
		"truncate and give up":      {"A:refuse 10 20, A:resize 0", ErrIncomplete},
		"truncate and save new":     {"A:refuse 10 20, A:resize 0, A:write 0 5", nil},
		"truncate and write header": {"A:write 0 10, A:refuse 10 20, A:resize 10, A:write 0 1", ErrIncomplete},
		"undone append":             {"A:write 4 5, A:refuse 5 6, A:resize 4", ErrIncomplete},
		"undone append and update":  {"A:write 4 5, A:refuse 5 6, A:resize 4, A:write 0 1", nil},
	} {
		var err error
		file := newModelFile()
		for _, step := range interleaving.ParseCase("A:open, " + test.steps + ", A:flush") {
			_, err = file.Apply(step)
		}
		assert.Equal(t, test.expected, err, name)
	}
}

func TestRefusedResizeMustBeRepeated(t *testing.T) {
	for _, size := range []int64{0, 2, 8} {
		s, _ := NewStream(4).Open()
		s.RefuseResize(size)
		s.RecordWrite(Range{Start: 0, End: 1})
		assert.True(t, s.IsIncomplete(), size)
		s.RecordResize(size)
		assert.False(t, s.IsIncomplete(), size)
	}
}
