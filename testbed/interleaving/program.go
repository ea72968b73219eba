// Package interleaving checks every order in which the requests of a few programs can reach one file. It
// runs against models and against the real file system, through File. See journal/write-sessions.md.
//
// A content is a string with a letter for each block: 'o' is original, 'R' is from another office, '0' is
// a hole, and 'A' is from device 0.
package interleaving

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
)

// Original is the file's first content, which every device has loaded. Remote is what another office saves.
const (
	Original = "oooo"
	Remote   = "RRRR"
	Hole     = '0'
)

// MaxDeviceCount bounds the programs of a Case.
const MaxDeviceCount = 4

// Kind is a request of a device, or an event.
type Kind string

// The requests of a device.
const (
	Open      Kind = "open"
	Overwrite Kind = "overwrite" // Opens and empties the file.
	Load      Kind = "load"      // Reads the file through a read-only handle.
	Read      Kind = "read"      // Reads blocks [Start, End), or all if End is zero.
	QuerySize Kind = "size"
	Write     Kind = "write"  // Writes blocks [Start, End).
	Refuse    Kind = "refuse" // A Write that fails.
	Append    Kind = "append" // QuerySize, and a Write of one block there.
	Resize    Kind = "resize" // To Start blocks.
	Lock      Kind = "lock"
	Unlock    Kind = "unlock"
	Flush     Kind = "flush"
	Close     Kind = "close"
	Abort     Kind = "abort" // A disconnect without a reclaim.
)

// The events.
const (
	Timer      Kind = "timer"  // Every draft is published.
	RemoteSave Kind = "remote" // Remote arrives from another office.
	Crash      Kind = "crash"  // The gateway restarts, and programs with an open handle end.
	Tag        Kind = "tag"    // Another device saves another stream of the file.
)

// Operation is a step of a Program.
type Operation struct {
	Kind       Kind
	Start, End int
}

func (o Operation) String() string {
	switch {
	case o.End > 0:
		return fmt.Sprint(o.Kind, " ", o.Start, " ", o.End)
	case o.Kind == Resize:
		return fmt.Sprint(o.Kind, " ", o.Start)
	}
	return string(o.Kind)
}

// Program is what one device does, or a series of events.
type Program []Operation

// parseProgram parses operations such as "write 0 2", separated by commas.
func parseProgram(text string) (program Program) {
	for part := range strings.SplitSeq(text, ",") {
		var o Operation
		if count, _ := fmt.Sscan(part, &o.Kind, &o.Start, &o.End); count > 0 { // The numbers are optional.
			program = append(program, o)
		}
	}
	return program
}

// Step is an operation of a device.
type Step struct {
	Device int
	Operation
}

// GetLetter returns the letter of the blocks that device writes.
func GetLetter(device int) byte { return byte('A' + device) }

// Case is one interleaving.
type Case []Step

func (c Case) String() string {
	var texts []string
	for _, step := range c {
		texts = append(texts, fmt.Sprintf("%c:%s", GetLetter(step.Device), step.Operation))
	}
	return strings.Join(texts, ", ")
}

// ParseCase is the inverse of Case.String.
func ParseCase(text string) (c Case) {
	for part := range strings.SplitSeq(text, ",") {
		letter, operation, _ := strings.Cut(strings.TrimSpace(part), ":")
		c = append(c, Step{int(letter[0] - 'A'), parseProgram(operation)[0]})
	}
	return c
}

// interleave returns every order of the operations of programs.
func interleave(programs ...Program) iter.Seq[Case] {
	return func(yield func(Case) bool) {
		remaining := slices.Clone(programs)
		var extend func(prefix Case) bool
		extend = func(prefix Case) bool {
			isComplete := true
			for device, program := range remaining {
				if len(program) == 0 {
					continue
				}
				isComplete, remaining[device] = false, program[1:]
				if !extend(append(prefix, Step{device, program[0]})) {
					return false
				}
				remaining[device] = program
			}
			return !isComplete || yield(slices.Clone(prefix))
		}
		extend(nil)
	}
}

// interleaveRandomly returns one order of the operations of programs.
func interleaveRandomly(random *rand.Rand, programs ...Program) (c Case) {
	for device, program := range programs {
		c = append(c, slices.Repeat(Case{{Device: device}}, len(program))...)
	}
	random.Shuffle(len(c), func(i, j int) { c[i], c[j] = c[j], c[i] })
	var nextIndexes [MaxDeviceCount]int
	for index, step := range c {
		c[index].Operation = programs[step.Device][nextIndexes[step.Device]]
		nextIndexes[step.Device]++
	}
	return c
}
