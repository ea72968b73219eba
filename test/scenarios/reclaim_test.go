package scenarios

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/site"
)

func (g *gateway) runReclaimCommand(_ client, command string, arguments []string) (string, error) {
	switch command {
	case "kill": // Unlike crash, it keeps the page cache.
		synctest.Wait()
		g.restartFrom(g.disks.cloneAfterKill())
		return "", nil
	case "store-record":
		return "", g.handles[arguments[0]].(vfs.ReclaimableHandle).StoreRecord(g.cluster.ctx, []byte(arguments[0]))
	case "reclaim":
		if err := g.site.WaitReady(g.cluster.ctx); err != nil {
			return "", err
		}
		handles, _ := g.site.Volume.TakeRecoveredHandles()
		slices.SortFunc(handles, func(a, b vfs.RecoveredHandle) int { return slices.Compare(a.ServerRecord, b.ServerRecord) })
		return joinDescriptions(handles, g.reclaimHandle), nil
	}
	return "", errUnknownCommand
}

func (d diskSet) cloneAfterKill() diskSet {
	clone := d.cloneAfterPowerLoss(nil)
	clone.files = d.files.Clone()
	return clone
}

func (g *gateway) restartFrom(disks diskSet) {
	g.cutPower(nil)
	g.disks = disks
	g.start()
}

func (g *gateway) reclaimHandle(recovered vfs.RecoveredHandle) string {
	name := string(recovered.ServerRecord)
	if recovered.Err != nil {
		return name + " lost"
	}
	if g.handles[name] = recovered.Handle; recovered.HasChanged {
		return name + " changed"
	}
	return name
}

// uninterruptedScripts begin with plan.dwg=0123456789 at every site. Each step states its result without a kill.
var uninterruptedScripts = map[string]string{
	"new file": "A open h new.dwg create; A write-at h 0 abc; A write-at h 3 def; A read-handle h => abcdef; A close h; " +
		"tree => new.dwg=abcdef, plan.dwg=0123456789",
	"flushed new file": "A open h new.dwg create; A write-at h 0 abc; A flush h; A.bob read new.dwg => abc; A write-at h 3 def; A flush h; A close h; " +
		"tree => new.dwg=abcdef, plan.dwg=0123456789",
	"empty new file": "A open h new.dwg create; A exists new.dwg => true; A close h; tree => new.dwg=, plan.dwg=0123456789",
	"overwrite":      "A open h plan.dwg truncate; A write-at h 0 abc; A.bob read plan.dwg => 0123456789; A write-at h 3 def; A close h; tree => plan.dwg=abcdef",
	"update with flushes": "A open h plan.dwg write; A write-at h 1 a; A flush h; A write-at h 3 b; wait 10s; A flush h; A write-at h 10 c; " +
		"A read-handle h => 0a2b456789c; A close h; tree => plan.dwg=0a2b456789c",
	"temporary file": "A open h plan.tmp create; A write-at h 0 abc; A rename-handle h plan.dwg; A write-at h 3 def; A close h; tree => plan.dwg=abcdef",
	"named stream": "A open h plan.dwg:tag create; A write-at h 0 abc; A flush h; A write-at h 1 x; A close h; sync; B read plan.dwg:tag => axc; " +
		"tree => plan.dwg=0123456789",
	"reader": "A.bob open r plan.dwg read; A.bob read-at r 0 2 => 01; A write plan.dwg abc; A rename plan.dwg moved.dwg; sync; " +
		"A.bob read-handle r => 0123456789; A.bob close r; tree => moved.dwg=abc",
	"reader of a replaced file": "A partition; A write plan.dwg abc; A.bob open r plan.dwg read; A write plan.tmp def; A rename plan.tmp plan.dwg; " +
		"A heal; sync; A.bob read-handle r => abc; A.bob close r; tree => plan.dwg=def",
	"rename by a colleague": "A open h plan.dwg write; A write-at h 0 ab; A.bob rename plan.dwg moved.dwg; A write-at h 2 cd; A close h; " +
		"tree => moved.dwg=abcd456789",
	"save of a file that is moved aside": "A.bob read plan.dwg; A open h plan.dwg write; A read-handle h; A.bob write save.tmp bob; " +
		"A.bob rename plan.dwg plan.bak; A.bob rename save.tmp plan.dwg; A write-at h 0 aaaaaaaaaa; A flush h; wait 10s; A.bob delete plan.bak; A close h; contents => aaaaaaaaaa, bob",
	"remote save": "A open h plan.dwg truncate; A write-at h 0 abc; B write plan.dwg remote; wait 5s; A write-at h 3 def; A read-handle h => abcdef; " +
		"A close h; contents => abcdef, remote",
	"remote save before the first write": "A open h plan.dwg write; B write plan.dwg remote; wait 5s; A read-handle h => 0123456789; " +
		"A write-at h 0 abcdefgh; A close h; contents => abcdefgh89, remote",
	"two appenders": "A open h plan.dwg write; A.bob open g plan.dwg write; A write-at h 10 a; A.bob write-at g 11 b; A write-at h 12 c; A flush h; " +
		"A.bob write-at g 13 d; A close h; A.bob close g; tree => plan.dwg=0123456789abcd",
	"disjoint updates": "A open h plan.dwg write; A.bob open g plan.dwg write; A.bob read-handle g; A write-at h 0 a; A.bob write-at g 9 b; A close h; " +
		"A.bob write-at g 8 c; A.bob read-handle g => a1234567cb; A.bob close g; tree => plan.dwg=a1234567cb",
	"stored updates beside an unflushed one": "A open h plan.dwg write; A write-at h 0 a; A.bob open g plan.dwg write; A.bob write-at g 9 b; " +
		"A.bob close g; wait 10s; A.bob open k plan.dwg write; A.bob write-at k 8 c; A.bob close k; wait 10s; A close h; tree => plan.dwg=a1234567cb",
	"update of an unflushed write": "A open h plan.dwg write; A write-at h 0 a; A.bob open g plan.dwg write; A.bob read-handle g => a123456789; " +
		"A.bob write-at g 0 b; A.bob close g; A read-handle h => b123456789; A close h; tree => plan.dwg=b123456789",
	"update after a partial read": "A.bob read plan.dwg; A.bob write plan.dwg bbbbbbbbbb; wait 10s; A open h plan.dwg write; A read-at h 0 2 => bb; " +
		"A write-at h 0 a; A close h; tree => plan.dwg=abbbbbbbbb",
	"two overwrites": "A.bob read plan.dwg; A open h plan.dwg truncate; A.bob open g plan.dwg truncate; A write-at h 0 abc; A.bob write-at g 0 uvw; " +
		"A write-at h 3 def; A close h; A.bob write-at g 3 xyz; A.bob close g; contents => abcdef, uvwxyz",
}

// runRecordedStep makes each handle that step opens reclaimable.
func (c *cluster) runRecordedStep(step string) {
	c.runScript(step)
	if fields := strings.Fields(step); len(fields) > 2 && fields[1] == "open" {
		c.runScript("A store-record " + fields[2])
	}
}

func TestKillAfterAnyStepChangesNoResult(t *testing.T) {
	for name, script := range uninterruptedScripts {
		steps := strings.Split(script, "; ")
		for killIndex := range steps { // The last index stands for a kill after every step.
			t.Run(fmt.Sprint(name, "/", killIndex), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript("share plan.dwg 0123456789")
					for index, step := range steps {
						c.runRecordedStep(step)
						if killIndex == index || killIndex == len(steps)-1 {
							c.runScript("A kill; A kill; A reclaim")
						}
					}
					c.runScript("A kill; A reclaim =>; A cut-off-saves =>; wait 10s; A journal-below 1 => true")
				})
			})
		}
	}
}

// Intermediate states may become copies too, as they do after a pause.
func TestKillKeepsBothSavesWithFlushedHeaders(t *testing.T) {
	steps := strings.Split("A.bob read plan.dwg; A open h plan.dwg write; A write-at h 0 aa; A flush h; A write-at h 2 aaaaaaaa; "+
		"A.bob open g plan.dwg write; A.bob write-at g 0 bb; A.bob flush g; A.bob write-at g 2 bbbbbbbb; A close h; A.bob close g", "; ")
	for killIndex := range steps {
		t.Run(fmt.Sprint(killIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share plan.dwg 0123456789")
				for index, step := range steps {
					if c.runRecordedStep(step); index == killIndex {
						c.runScript("A kill; A reclaim")
					}
				}
				c.runScript("A has-content aaaaaaaaaa => true; A has-content bbbbbbbbbb => true")
			})
		})
	}
}

// framewiseDisk writes each frame of a journal by itself, as the flushes of other clients can, and calls afterFrame.
type framewiseDisk struct {
	platform.Disk
	afterFrame func()
}

type framewiseFile struct {
	platform.File
	afterFrame func()
}

func (d framewiseDisk) Create(name string) (platform.File, error) {
	file, err := d.Disk.Create(name)
	if err != nil || !strings.HasPrefix(name, "journal/") {
		return file, err
	}
	return framewiseFile{file, d.afterFrame}, nil
}

func (f framewiseFile) WriteAt(data []byte, offset int64) (count int, err error) {
	const saltBytes = 8 // They begin every frame.
	for count < len(data) && err == nil {
		frame, _, _ := bytes.Cut(data[count+saltBytes:], data[:saltBytes])
		_, err = f.File.WriteAt(data[count:][:saltBytes+len(frame)], offset+int64(count))
		count += saltBytes + len(frame)
		f.afterFrame()
	}
	return count, err
}

// runWithKillAtFrame kills A within the request that writes its frameNumber-th frame, and then repeats that request,
// as a client does. It reports whether the requests of steps write so many frames.
func (c *cluster) runWithKillAtFrame(steps []string, frameNumber int64) (isKilled bool) {
	g := c.gateways[0]
	var isCounting atomic.Bool
	var frameCount atomic.Int64
	var killed atomic.Pointer[diskSet]
	g.adjustConfig = func(config *site.Config) {
		disks := g.disks
		config.Journal.Disk = framewiseDisk{config.Journal.Disk, func() {
			if isCounting.Load() && frameCount.Add(1) == frameNumber {
				killed.Store(new(disks.cloneAfterKill()))
			}
		}}
	}
	c.runScript("A kill; share plan.dwg 0123456789")
	for _, step := range steps {
		fields := strings.Fields(step)
		isCounting.Store(len(fields) > 2 && slices.Contains([]string{"write-at", "flush", "close"}, fields[1]))
		c.runRecordedStep(step)
		synctest.Wait()
		if isCounting.Store(false); isKilled || killed.Load() == nil {
			continue
		}
		isKilled = true
		g.restartFrom(*killed.Load())
		if c.runScript("A reclaim"); g.handles[fields[2]] != nil {
			c.runScript(step)
		} else if fields[1] != "close" {
			c.t.Fatalf("the handle is lost after a kill within %q", step)
		}
	}
	return isKilled
}

func TestKillWithinAnyRequestChangesNoResult(t *testing.T) {
	for name, script := range uninterruptedScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for frameNumber, isKilled := int64(1), true; isKilled; frameNumber++ {
				t.Run(fmt.Sprint(frameNumber), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						isKilled = startCluster(t, true).runWithKillAtFrame(strings.Split(script, "; "), frameNumber)
					})
				})
				isKilled = isKilled && frameNumber < 100
			}
		})
	}
}
