package openfile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/interleaving"
)

func TestEveryInterleaving(t *testing.T) {
	if testing.Short() {
		t.Skip("enumerates 3 million cases")
	}
	for _, suite := range interleaving.ListSuites() {
		if suite.Event == interleaving.Tag { // Each stream has its own Stream.
			continue
		}
		t.Run(suite.Name, func(t *testing.T) {
			t.Parallel()
			var summary interleaving.Summary
			for c := range suite.Cases {
				summary.Add(newModelFile(), c, suite.IsCooperative)
			}
			if t.Log(&summary); summary.HasViolation() {
				t.Fail()
			}
		})
	}
}

// makeRandomCase returns stepCount requests of any kind, on a file of up to about 12 blocks.
func makeRandomCase(random *rand.Rand, stepCount int) (c interleaving.Case) {
	kinds := []interleaving.Kind{
		interleaving.Write, interleaving.Write, interleaving.Append, interleaving.Read, interleaving.Read, interleaving.Lock, interleaving.Resize,
		interleaving.Flush, interleaving.Flush, interleaving.Timer, interleaving.Load, interleaving.Close, interleaving.Abort,
	}
	var isOpen [interleaving.MaxDeviceCount]bool
	for range stepCount {
		device, start := random.IntN(len(isOpen)), random.IntN(10)
		o := interleaving.Operation{Kind: kinds[random.IntN(len(kinds))], Start: start, End: start + 1 + random.IntN(3)}
		if !isOpen[device] {
			o = interleaving.Operation{Kind: interleaving.Open}
		}
		isOpen[device] = o.Kind != interleaving.Close && o.Kind != interleaving.Abort
		c = append(c, interleaving.Step{Device: device, Operation: o})
	}
	return c
}

// The test avoids the rules for split saves and copies, which use the authors of published bytes. Compaction forgets those.
func TestCompactionChangesNoMerge(t *testing.T) {
	for seed := range uint64(5000) {
		c := makeRandomCase(rand.New(rand.NewPCG(seed, 0)), 5+int(seed/50))
		expectedFile, actualFile := newModelFile(), newModelFile()
		apply := func(step interleaving.Step) interleaving.Reply {
			actualFile.current.compact()
			expected, err := expectedFile.Apply(step)
			require.NoError(t, err, c)
			actual, err := actualFile.Apply(step)
			require.NoError(t, err, c)
			require.Equal(t, expected, actual, c)
			for _, f := range []*modelFile{expectedFile, actualFile} {
				var effects Effects
				f.current.releaseReplaced(func(r *replacedVersion) bool { return r.cause == causeSplitSave }, &effects)
				f.apply(effects)
				f.current.copies = nil
			}
			return expected
		}
		for _, step := range c {
			if step.Kind != interleaving.Lock {
				apply(interleaving.ResolveAppend(step, apply))
			}
			if step.Kind == interleaving.Open {
				apply(interleaving.Step{Device: step.Device, Operation: interleaving.Operation{Kind: interleaving.Read, End: 1}})
			}
		}
		expected, err := expectedFile.Finish()
		require.NoError(t, err, c)
		actual, err := actualFile.Finish()
		require.NoError(t, err, c)
		require.Equal(t, expected.Current, actual.Current, c)
		require.Equal(t, len(expected.Copies)+len(expected.Reported) > 0, len(actual.Copies)+len(actual.Reported) > 0, c)
	}
}

// Devices take random turns under a lock, and may lose their connection in any. The others then still share one content.
func TestLockedTurnsSurviveLostSessions(t *testing.T) {
	for seed := range uint64(2000) {
		c, file := makeRandomCase(rand.New(rand.NewPCG(seed, 2)), 5+int(seed%100)), newModelFile()
		apply := func(step interleaving.Step) interleaving.Reply {
			reply, err := file.Apply(step)
			require.NoError(t, err, "seed %d: %s", seed, c)
			return reply
		}
		readLocked := func(device int) string {
			apply(interleaving.Step{Device: device, Operation: interleaving.Operation{Kind: interleaving.Lock}})
			return apply(interleaving.Step{Device: device, Operation: interleaving.Operation{Kind: interleaving.Read, End: 1000}}).Content
		}
		var isOpen [interleaving.MaxDeviceCount]bool
		for index, step := range c {
			if step.Kind == interleaving.Write || step.Kind == interleaving.Append || step.Kind == interleaving.Resize {
				readLocked(step.Device)
			}
			apply(interleaving.ResolveAppend(step, apply))
			if isOpen[step.Device] = step.Kind != interleaving.Close && step.Kind != interleaving.Abort; step.Kind == interleaving.Open {
				readLocked(step.Device)
			} else if index%7 != 0 {
				continue
			}
			contents := map[string]bool{}
			for device := range isOpen {
				if isOpen[device] {
					contents[readLocked(device)] = true
				}
			}
			require.LessOrEqual(t, len(contents), 1, "seed %d: the devices read %v after %s", seed, contents, c[:index+1])
		}
		outcome, err := file.Finish()
		require.NoError(t, err, "seed %d: %s", seed, c)
		require.Empty(t, outcome.Copies, "seed %d: %s", seed, c)
	}
}

// Up to four devices take random turns under a lock, in which they may also close and reopen the file.
func TestLockedTurnsGiveAPlainFile(t *testing.T) {
	var summary interleaving.Summary
	for seed := range uint64(1000) {
		var c interleaving.Case
		for _, step := range makeRandomCase(rand.New(rand.NewPCG(seed, 1)), 5+int(seed%400)) {
			switch step.Kind {
			case interleaving.Abort:
				step.Kind = interleaving.Close
			case interleaving.Load: // It sees no unflushed writes.
				continue
			case interleaving.Write, interleaving.Append, interleaving.Resize:
				c = append(c, interleaving.Step{Device: step.Device, Operation: interleaving.Operation{Kind: interleaving.Lock}})
				c = append(c, interleaving.Step{Device: step.Device, Operation: interleaving.Operation{Kind: interleaving.Read, End: 1}})
			}
			c = append(c, step)
		}
		c = append(c, interleaving.ParseCase("A:open, A:lock, A:append, A:close")...)
		summary.Add(newModelFile(), c, true)
	}
	require.False(t, summary.HasViolation(), &summary)
}
