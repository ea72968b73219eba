package putbatch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/filesystem/namespace"
)

var noLimits = Limits{NameCount: 1 << 30, SizeBytes: 1 << 60}

// stepList describes changes as the uploader does.
type stepList []Step

func (l *stepList) add(name string, step Step) uint64 {
	step.ID, step.Key, step.SizeBytes = uint64(len(*l)+1), namespace.NewKey(1, name), 1
	*l = append(*l, step)
	return step.ID
}

func (l *stepList) addSave(name string) { l.add(name, Step{IsSave: true}) }

func (l *stepList) addRename(source, destination string) {
	id := l.add(destination, Step{IsSave: true, IsRemoval: true})
	l.add(source, Step{IsRemoval: true, DestinationID: id, PrerequisiteIDs: []uint64{id}})
}

// beginSave adds the steps of a save with a backup, except for the last rename.
func (l *stepList) beginSave(stem string) {
	l.add(stem+".tmp", Step{OpensGap: true, IsSaveStep: true})
	id := l.add(stem+".bak", Step{IsSave: true, IsSaveStep: true})
	l.add(stem+".dwg", Step{OpensGap: true, IsSaveStep: true, DestinationID: id, PrerequisiteIDs: []uint64{id}})
}

func (l *stepList) finishSave(stem string) {
	id := l.add(stem+".dwg", Step{IsSave: true, IsSaveStep: true})
	l.add(stem+".tmp", Step{IsSaveStep: true, DestinationID: id, PrerequisiteIDs: []uint64{id}})
}

func newRenumbering(fileCount int) (steps stepList) {
	for number := fileCount - 1; number >= 0; number-- {
		steps.addRename(fmt.Sprint(number), fmt.Sprint(number+1))
	}
	return steps
}

func TestCutEndsBetweenRenames(t *testing.T) {
	steps := newRenumbering(10)
	require.Len(t, Cut(steps, false, noLimits), 20)
	require.Len(t, Cut(steps, false, Limits{NameCount: 4, SizeBytes: 100}), 8)
	require.Len(t, Cut(steps, false, Limits{NameCount: 100, SizeBytes: 5}), 6)
	require.Len(t, Cut(steps, false, Limits{}), 2)
}

func TestCutEndsBeforeAnUnfinishedSave(t *testing.T) {
	var steps stepList
	steps.addSave("first")
	steps.beginSave("a")
	steps.addSave("second")
	require.Equal(t, []Step(steps[:1]), Cut(steps, false, noLimits))
	steps.finishSave("a")
	require.Equal(t, []Step(steps), Cut(steps, false, noLimits))
}

func TestCutLeavesOnlyTheLastOfOverlappingSaves(t *testing.T) {
	var steps stepList
	steps.beginSave("0")
	for number := range 40 {
		steps.beginSave(fmt.Sprint(number + 1))
		steps.finishSave(fmt.Sprint(number))
	}
	expected := slices.DeleteFunc(slices.Clone(steps), func(step Step) bool { return step.Key.Name[:2] == "40" })
	require.Equal(t, []Step(expected), Cut(steps, false, noLimits))
}

func TestCutShowsAGapOnlyIfItsSaveExceedsTheLimits(t *testing.T) {
	var steps stepList
	steps.beginSave("a")
	require.Empty(t, Cut(steps, false, noLimits))
	steps.addSave("other")
	steps.finishSave("a")
	require.Equal(t, []Step(steps[:3]), Cut(steps, false, Limits{NameCount: 3, SizeBytes: 100}))
	steps[1].IsBlocked = true
	require.Empty(t, Cut(steps, false, Limits{NameCount: 3, SizeBytes: 100}))
}

func TestCutTakesADestinationWithoutItsBlockedSource(t *testing.T) {
	steps := newRenumbering(3)
	steps[3].IsBlocked = true
	require.Equal(t, []Step(steps[:3]), Cut(steps, false, noLimits))
}

func TestOnlyLateSavesPassABlockedStep(t *testing.T) {
	var steps stepList
	steps.add("x.db", Step{IsSave: true, IsBlocked: true})
	steps.add("x.db-journal", Step{IsSave: true, IsLate: true})
	steps.add("deleted", Step{IsRemoval: true, IsLate: true})
	steps.add("late", Step{IsSave: true, IsLate: true})
	steps.addSave("recent")
	require.Equal(t, []Step{steps[3]}, Cut(steps, false, noLimits))
}

func TestCutNeedsNoStepOutsideItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var steps stepList
		drawName := func() string { return fmt.Sprint(rapid.IntRange(0, 30).Draw(t, "name")) }
		operations := []func(){
			func() { steps.addSave(drawName()) }, func() { steps.addRename(drawName(), drawName()) },
			func() { steps.beginSave(drawName()) }, func() { steps.finishSave(drawName()) },
		}
		for range rapid.IntRange(1, 80).Draw(t, "operation count") {
			operations[rapid.IntRange(0, len(operations)-1).Draw(t, "operation")]()
		}
		if index := rapid.IntRange(0, 2*len(steps)).Draw(t, "blocked index"); index < len(steps) {
			steps[index].IsBlocked = true
		}
		isCut := map[uint64]bool{}
		for _, step := range Cut(steps, false, Limits{NameCount: rapid.IntRange(1, 100).Draw(t, "name count"), SizeBytes: 1000}) {
			isCut[step.ID] = true
		}
		for index, step := range steps {
			if !isCut[step.ID] {
				require.True(t, step.IsBlocked || !isCut[step.DestinationID], "the rename of step %d is split", step.ID)
				continue
			}
			require.False(t, step.IsBlocked)
			for _, earlier := range steps[:index] {
				mayStayBehind := earlier.IsSaveStep && earlier.Key != step.Key && !slices.Contains(step.PrerequisiteIDs, earlier.ID)
				require.True(t, isCut[earlier.ID] || mayStayBehind, "step %d overtakes step %d", step.ID, earlier.ID)
			}
		}
	})
}

func BenchmarkCutAndReduceRenumbering(b *testing.B) {
	steps := newRenumbering(2048)
	for b.Loop() {
		Reduce(Cut(steps, false, noLimits), func(namespace.Key, uint64) bool { return true })
	}
}
