package interleaving

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

// documentPrograms save one document, and do not expect another writer.
var documentPrograms = []string{
	"overwrite, write 0 2, write 2 4, close",
	"overwrite, write 0 2, flush, write 2 4, close",
	"overwrite, flush, write 0 4, close",
	"open, resize 0, write 0 2, write 2 4, close",
	"open, write 0 2, write 2 4, close",
	"open, write 0 2, flush, write 2 4, close",
	"open, write 0 1, flush, write 1 4, close",
	"open, write 2 4, flush, write 0 2, close",
	"open, write 0 3, resize 3, close",
	"open, write 1 5, flush, write 0 1, close",
	"open, write 1 5, flush, size, write 0 1, close",
	"open, write 4 5, flush, write 0 1, close",
	"open, write 1 2, close",
	"open, write 0 2, abort",
	"open, write 0 2, flush, write 2 4, abort",
	"overwrite, write 0 2, abort",
	"overwrite, write 0 2, refuse 2 4, close",
	"open, refuse 0 2, write 2 4, write 0 2, close",
	"load, overwrite, write 0 4, close",
	"open, read, write 0 2, write 2 4, resize 4, close",
	"open, read, write 0 2, flush, write 2 4, close",
	"open, read 0 1, write 0 2, write 2 4, resize 4, close",
	"open, write 0 2, read, write 2 4, close",
	"open, write 0 2, write 2 4, read, close",
	"open, write 0 2, flush, read 2 3, write 2 4, close",
	"overwrite, write 1 4, flush, read, write 0 1, close",
	"open, lock, write 0 4, close",
	"overwrite, write 0 2, flush, lock, write 2 4, close",
}

// Suite is a set of cases with one requirement.
type Suite struct {
	Name  string
	Cases iter.Seq[Case]
	// Event, if not empty, happens once in each case.
	Event Kind
	// IsCooperative requires the reads and the content of a plain file, with no copy. Otherwise no
	// closed save may be lost, and the name may not end with a mix.
	IsCooperative bool
}

// ListSuites returns all suites. Only that of three devices is a sample.
func ListSuites() []Suite {
	return []Suite{
		{Name: "saves", Cases: listSaves("")},
		{Name: "saves with every flush published", Cases: publishEveryFlush(listSaves(""))},
		{Name: "stale saves with every flush published", Cases: prependSave(publishEveryFlush(listSaves("")))},
		{Name: "saves and a timer", Cases: listSaves(Timer), Event: Timer},
		{Name: "saves and a crash", Cases: listSaves(Crash), Event: Crash},
		{Name: "saves and a remote save", Cases: listSaves(RemoteSave), Event: RemoteSave},
		{Name: "saves and another stream", Cases: listSaves(Tag), Event: Tag},
		{Name: "saves of three devices", Cases: sampleSavesOfThreeDevices},
		{Name: "turns", Cases: listTurns, IsCooperative: true},
		{Name: "turns with every flush published", Cases: publishEveryFlush(listTurns), IsCooperative: true},
		{Name: "slots and logs", Cases: listSharedUpdates(""), IsCooperative: true},
		{Name: "slots and logs and a timer", Cases: listSharedUpdates(Timer), Event: Timer, IsCooperative: true},
	}
}

// interleavePairs returns every order of each pair of programs and of event, which may be empty.
func interleavePairs(pairs [][2]string, event Kind) iter.Seq[Case] {
	return func(yield func(Case) bool) {
		for _, pair := range pairs {
			for c := range interleave(parseProgram(pair[0]), parseProgram(pair[1]), parseProgram(string(event))) {
				if !yield(c) {
					return
				}
			}
		}
	}
}

func listSaves(event Kind) iter.Seq[Case] {
	var pairs [][2]string
	for index, first := range documentPrograms {
		for _, second := range documentPrograms[:index+1] {
			pairs = append(pairs, [2]string{first, second})
		}
	}
	return interleavePairs(pairs, event)
}

func listSharedUpdates(event Kind) iter.Seq[Case] {
	return interleavePairs([][2]string{
		{"open, write 0 1, flush, write 2 3, read, close", "open, write 1 2, write 3 4, flush, write 1 2, close"},
		{"open, write 4 5, flush, write 6 7, close", "open, write 7 8, read, write 5 6, flush, close"},
		{"open, write 0 1, size, write 0 1, close", "open, resize 8, write 6 7, flush, close"},
		{"open, append, append, flush, append, close", "open, append, flush, append, close"},
		{"open, append, close, open, append, close", "open, append, append, read, close"},
		{"open, append, flush, append, close", "open, write 0 1, flush, write 0 1, close"},
	}, event)
}

// publishEveryFlush returns the cases that have a flush, as if their programs stalled after each.
func publishEveryFlush(cases iter.Seq[Case]) iter.Seq[Case] {
	return func(yield func(Case) bool) {
		for c := range cases {
			var stalled Case
			for _, step := range c {
				if stalled = append(stalled, step); step.Kind == Flush {
					stalled = append(stalled, Step{MaxDeviceCount - 1, Operation{Kind: Timer}})
				}
			}
			if len(stalled) > len(c) && !yield(stalled) {
				return
			}
		}
	}
}

// prependSave makes every device of cases a stale editor.
func prependSave(cases iter.Seq[Case]) iter.Seq[Case] {
	save := ParseCase("C:overwrite, C:write 0 4, C:close")
	return func(yield func(Case) bool) {
		cases(func(c Case) bool { return yield(slices.Concat(save, c)) })
	}
}

func sampleSavesOfThreeDevices(yield func(Case) bool) {
	const caseCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	selectProgram := func() Program { return parseProgram(documentPrograms[random.IntN(len(documentPrograms))]) }
	for range caseCount {
		timers := slices.Repeat(Program{{Kind: Timer}}, random.IntN(3))
		if !yield(interleaveRandomly(random, selectProgram(), selectProgram(), selectProgram(), timers)) {
			return
		}
	}
}

// listTurns has two devices keep a database or a log open, and update it in three turns.
func listTurns(yield func(Case) bool) {
	turns := []string{"append", "read, write 0 1", "read, write 0 1, append", "read, write 0 3", "read, resize 0, write 0 2", "read, resize 0"}
	// Under a lock, a database also reuses and truncates pages that it has not read.
	lockedTurns := append(slices.Clone(turns), "read 0 1, write 0 3", "read 0 1, write 1 2, resize 2", "write 1 2")
	for _, style := range []struct {
		format string
		turns  []string
	}{{"%s", turns}, {"%s, flush", turns}, {"lock, %s, unlock", lockedTurns}, {"lock, %s, flush, unlock", lockedTurns}} {
		count := len(style.turns)
		for code := range 2 * count * count * count {
			c := ParseCase("A:open, B:open")
			for _, device := range []int{0, 1, 0} {
				for _, o := range parseProgram(fmt.Sprintf(style.format, style.turns[code%count])) {
					c = append(c, Step{device, o})
				}
				code /= count
			}
			if firstToClose := code; !yield(append(c, Step{firstToClose, Operation{Kind: Close}}, Step{1 - firstToClose, Operation{Kind: Close}})) {
				return
			}
		}
	}
}
