package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/continuity"
	"sitefs/testbed/interleaving"
)

var (
	restartCaseCount = flag.Int("restart-cases", 20, "number of cases that TestRestartChangesNoResult draws from each suite")
	restartSeed      = flag.Uint64("restart-seed", 1, "seed of the variants and restart indexes of TestRestartChangesNoResult")
)

// These steps extend those of package interleaving.
const (
	setWriteTimeStep  interleaving.Kind = "set-time"
	pendingDeleteStep interleaving.Kind = "delete"
	cancelDeleteStep  interleaving.Kind = "undelete"
	restartStep       interleaving.Kind = "RESTART"
	takeoverStep      interleaving.Kind = "TAKEOVER"
)

// restartVariant is what a case has besides its steps.
type restartVariant struct {
	// hasRepeatedBytes makes each device write the original bytes to all blocks but one, as an editor does.
	hasRepeatedBytes bool
	streamSuffix     string
}

// restartedFile is an interleavedFile whose handles are reclaimable.
type restartedFile struct {
	interleavedFile
	hasRepeatedBytes bool
	isLocked, isOpen [interleaving.MaxDeviceCount]bool
	// hasRefusal is set from a device's refused write until its close.
	hasRefusal [interleaving.MaxDeviceCount]bool
}

func (f *restartedFile) getWrittenLetters(step interleaving.Step) (letters string) {
	editedIndex := step.Device * 3 % len(interleaving.Original)
	for index := step.Start; index < step.End; index++ {
		if f.hasRepeatedBytes && index != editedIndex && index < len(interleaving.Original) {
			letters += interleaving.Original[:1]
		} else {
			letters += string(interleaving.GetLetter(step.Device))
		}
	}
	return letters
}

// Apply makes the calls of the SMB server for step.
func (f *restartedFile) Apply(step interleaving.Step) (reply interleaving.Reply, err error) {
	ctx, handle := f.cluster.ctx, f.handles[step.Device]
	switch step.Kind {
	case interleaving.Write:
		return reply, handle.(vfs.FileHandle).WriteAt(ctx, encodeBlocks(f.getWrittenLetters(step), step.Start), int64(step.Start*blockBytes))
	case setWriteTimeStep:
		return reply, handle.SetMetadata(ctx, vfs.MetadataChange{WriteTime: new(int64(1) << 57)})
	case pendingDeleteStep:
		return reply, handle.(vfs.PendingDeleteRecorder).SetPendingDelete(ctx, false, new(f.getClient(step.Device).identity))
	case cancelDeleteStep:
		return reply, handle.(vfs.PendingDeleteRecorder).SetPendingDelete(ctx, false, nil)
	}
	reply, err = f.interleavedFile.Apply(step)
	reclaimable, _ := f.handles[step.Device].(vfs.ReclaimableHandle)
	switch step.Kind {
	case interleaving.Open, interleaving.Overwrite, interleaving.Lock, interleaving.Unlock:
		f.isOpen[step.Device], f.isLocked[step.Device] = true, step.Kind == interleaving.Lock
		err = errors.Join(err, reclaimable.StoreRecord(ctx, []byte(strconv.Itoa(step.Device))))
	case interleaving.QuerySize:
		err = errors.Join(err, reclaimable.ConfirmState())
	case interleaving.Refuse:
		f.hasRefusal[step.Device] = true
	case interleaving.Close, interleaving.Abort:
		f.isOpen[step.Device], f.isLocked[step.Device], f.hasRefusal[step.Device] = false, false, false
	}
	return reply, err
}

// restartAsStandby continues with the files that a standby has, and an index that lacks what was not synced.
func (g *gateway) restartAsStandby() {
	g.adjustConfig = func(config *site.Config) {
		config.Membership.Provenance, config.Membership.IsIndexBehind = continuity.ProvenanceStandby, true
	}
	g.restartFrom(g.disks.cloneAfterKill())
	g.adjustConfig = nil
}

// restart kills the gateway, and reports whether every open handle was reclaimed. Otherwise it aborts the others.
func (f *restartedFile) restart(isTakeover bool) (isReclaimed bool, err error) {
	g := f.cluster.gateways[0]
	if synctest.Wait(); isTakeover {
		g.restartAsStandby()
	} else {
		g.restartFrom(g.disks.cloneAfterKill())
	}
	if err := g.site.WaitReady(f.cluster.ctx); err != nil {
		return false, err
	}
	recovered, _ := g.site.Volume.TakeRecoveredHandles()
	var isResumed [interleaving.MaxDeviceCount]bool
	for _, next := range recovered {
		if next.Err != nil {
			next.DiscardRecord()
			continue
		}
		device, _ := strconv.Atoi(string(next.ServerRecord)) // Apply has written the number.
		if f.handles[device], isResumed[device] = next.Handle, true; f.isLocked[device] {
			next.RestoreLock(1<<30, 1)
		}
	}
	for device, handle := range f.handles {
		if f.isOpen[device] && !isResumed[device] && !f.hasRefusal[device] {
			err = fmt.Errorf("device %d cannot reclaim its handle, although no write of it was refused", device)
		}
		if isResumed != f.isOpen && isResumed[device] {
			_ = handle.Abort(f.cluster.ctx) // The case ends here.
		}
	}
	return isResumed == f.isOpen, err
}

// restartResult is all that clients and administrators can observe.
type restartResult struct {
	replies []string
	interleaving.Outcome
}

// runRestartCase returns nil if a reclaim is refused.
func (c *cluster) runRestartCase(directory string, variant restartVariant, steps interleaving.Case) (*restartResult, error) {
	f := &restartedFile{interleavedFile: interleavedFile{cluster: c, directory: directory, streamSuffix: variant.streamSuffix}, hasRepeatedBytes: variant.hasRepeatedBytes}
	err := f.create()
	hasRemoteSave := slices.ContainsFunc(steps, func(step interleaving.Step) bool { return step.Kind == interleaving.RemoteSave })
	if err == nil && hasRemoteSave {
		c.waitUntilConverged()
		_, err = c.gateways[1].getClient("remote").read(f.getName())
	}
	if err != nil {
		return nil, err
	}
	result := &restartResult{}
	apply := func(step interleaving.Step) interleaving.Reply {
		reply, err := f.Apply(step)
		if step.Kind != interleaving.Timer {
			result.replies = append(result.replies, fmt.Sprint(reply, err != nil))
		}
		return reply
	}
	for _, step := range steps {
		if step.Kind != restartStep && step.Kind != takeoverStep {
			apply(interleaving.ResolveAppend(step, apply))
		} else if isReclaimed, err := f.restart(step.Kind == takeoverStep); !isReclaimed {
			return nil, err
		}
	}
	result.Outcome, err = f.Finish()
	// A race with the upload decides whether another site's save makes a second copy of the same content, also without a restart.
	if slices.Sort(result.Copies); hasRemoteSave {
		result.Copies = slices.Compact(result.Copies)
	}
	slices.Sort(result.Reported)
	return result, err
}

// keepsAllOf reports whether r has the replies and the current content of expected, and keeps each other content as well.
func (r *restartResult) keepsAllOf(expected *restartResult) bool {
	isUnnamed := func(content string) bool { return content != r.Current && !slices.Contains(r.Copies, content) }
	isLost := func(content string) bool { return isUnnamed(content) && !slices.Contains(r.Reported, content) }
	return slices.Equal(r.replies, expected.replies) && r.Current == expected.Current && slices.Equal(r.Copies, expected.Copies) &&
		!slices.ContainsFunc(expected.Reported, isLost)
}

// listControls returns steps without their restarts. A restart takes time, so each may also become a pause.
func listControls(steps interleaving.Case) []interleaving.Case {
	index := slices.IndexFunc(steps, func(step interleaving.Step) bool { return step.Kind == restartStep || step.Kind == takeoverStep })
	if index < 0 {
		return []interleaving.Case{steps}
	}
	paused := slices.Clone(steps)
	paused[index].Kind = interleaving.Timer
	return append(listControls(slices.Delete(slices.Clone(steps), index, index+1)), listControls(paused)...)
}

// compareWithRestarts reports whether the handles are reclaimed, and then requires the result of a control.
func (c *cluster) compareWithRestarts(directory string, variant restartVariant, steps interleaving.Case) (isReclaimed bool) {
	actual, err := c.runRestartCase(directory, variant, steps)
	var results []restartResult
	for index, control := range listControls(steps) {
		var expected *restartResult
		if err == nil && actual != nil {
			expected, err = c.runRestartCase(fmt.Sprint(directory, "-control", index), variant, control)
		}
		if err != nil {
			c.t.Errorf("seed %d, %+v: %s: %v", *restartSeed, variant, steps, err)
		}
		if err != nil || actual == nil || actual.keepsAllOf(expected) {
			return actual != nil
		}
		results = append(results, *expected)
	}
	c.t.Errorf("seed %d, %+v: %s\n=> %+v\nexpected one of %+v", *restartSeed, variant, steps, *actual, results)
	return true
}

// addRestarts returns steps with one or two restarts, and perhaps a change of metadata and a delete that is cancelled.
func addRestarts(random *rand.Rand, steps interleaving.Case) interleaving.Case {
	steps = slices.Clone(steps)
	insertAfter := func(index int, kinds ...interleaving.Kind) {
		for _, kind := range slices.Backward(kinds) {
			steps = slices.Insert(steps, index+1, interleaving.Step{Device: steps[index].Device, Operation: interleaving.Operation{Kind: kind}})
		}
	}
	selectRestart := func() interleaving.Kind { return []interleaving.Kind{restartStep, takeoverStep}[random.IntN(2)] }
	if index := random.IntN(len(steps)); steps[index].Kind == interleaving.Write && random.IntN(2) == 0 {
		insertAfter(index, pendingDeleteStep, selectRestart(), cancelDeleteStep)
	} else {
		insertAfter(random.IntN(len(steps)-1), selectRestart())
	}
	if index := random.IntN(len(steps)); steps[index].Kind == interleaving.Write {
		insertAfter(index, setWriteTimeStep)
	}
	if random.IntN(2) == 0 {
		insertAfter(random.IntN(len(steps)-1), selectRestart())
	}
	return steps
}

func TestRestartKeepsSaveThatColleagueBuiltOn(t *testing.T) {
	steps := interleaving.ParseCase("A:overwrite, A:write 0 2, B:open, B:read, B:write 0 4, B:close, A:read 3 4, A:write 2 4, A:close")
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		for index := 1; index < len(steps); index++ {
			restart := interleaving.Step{Operation: interleaving.Operation{Kind: restartStep}}
			c.compareWithRestarts(fmt.Sprint("case", index), restartVariant{}, slices.Insert(slices.Clone(steps), index, restart))
		}
	})
}

// TestRestartChangesNoResult needs no oracle: it runs each case with and without restarts.
func TestRestartChangesNoResult(t *testing.T) {
	const casesPerCluster = 10
	for suiteIndex, suite := range interleaving.ListSuites() {
		if suite.Event == interleaving.Crash || strings.Contains(suite.Name, "timer") {
			continue
		}
		t.Run(suite.Name, func(t *testing.T) {
			t.Parallel()
			random, refusedCount := rand.New(rand.NewPCG(*restartSeed, uint64(suiteIndex))), 0
			for cases := range slices.Chunk(sampleCases(suite, *restartCaseCount), casesPerCluster) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					if c.gateways[2].cutPower(nil); suite.Event != interleaving.RemoteSave {
						c.gateways[1].cutPower(nil)
					}
					for index, steps := range cases {
						variant := restartVariant{hasRepeatedBytes: random.IntN(2) == 0, streamSuffix: []string{"", "", "", ":notes"}[random.IntN(4)]}
						if !c.compareWithRestarts(fmt.Sprint("case", index), variant, addRestarts(random, steps)) {
							refusedCount++
						}
					}
				})
			}
			t.Logf("%d of %d cases end with a refused reclaim", refusedCount, *restartCaseCount)
		})
	}
}
