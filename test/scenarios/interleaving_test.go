package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
	"sitefs/testbed/interleaving"
)

var interleavingCount = flag.Int("interleavings", 500, "number of cases that TestInterleavings draws from each suite, or 0 for all")

const (
	blockBytes   = 512
	documentName = "plan.dat"
)

// encodeBlocks returns blocks that start with their letter, and have nothing else in common.
func encodeBlocks(letters string, firstIndex int) (data []byte) {
	for index, letter := range []byte(letters) {
		block := make([]byte, blockBytes)
		_, _ = rand.NewChaCha8([32]byte{letter, byte(firstIndex + index)}).Read(block) // It cannot fail.
		block[0] = letter
		data = append(data, block...)
	}
	return data
}

// decodeBlocks gives '?' for a damaged block.
func decodeBlocks(data []byte, firstIndex int) (letters string) {
	for block := range slices.Chunk(data, blockBytes) {
		switch letter := string(block[:1]); {
		case slices.Equal(block, encodeBlocks(letter, firstIndex+len(letters))):
			letters += letter
		case slices.Max(block) == 0:
			letters += string(interleaving.Hole)
		default:
			letters += "?"
		}
	}
	return letters
}

// interleavedFile is a stream of a file in its own directory at the first site.
type interleavedFile struct {
	cluster   *cluster
	directory string
	// streamSuffix is empty, or a colon and the stream's name.
	streamSuffix string
	handles      [interleaving.MaxDeviceCount]vfs.Handle
}

func (f *interleavedFile) getName() string { return f.directory + "/" + documentName + f.streamSuffix }

func (f *interleavedFile) getClient(device int) client {
	return f.cluster.gateways[0].getClient(fmt.Sprint("device", device))
}

func (f *interleavedFile) create() error {
	creator := f.getClient(interleaving.MaxDeviceCount)
	err := creator.makeDirectory(f.directory, nil)
	if f.streamSuffix != "" {
		err = errors.Join(err, creator.write(f.directory+"/"+documentName, []byte("data")))
	}
	err = errors.Join(err, creator.write(f.getName(), encodeBlocks(interleaving.Original, 0)))
	for device := range interleaving.MaxDeviceCount {
		_, readErr := f.getClient(device).read(f.getName())
		err = errors.Join(err, readErr)
	}
	return err
}

func (f *interleavedFile) Apply(step interleaving.Step) (reply interleaving.Reply, err error) {
	user, g := f.getClient(step.Device), f.cluster.gateways[0]
	switch step.Kind {
	case interleaving.Open, interleaving.Overwrite:
		isOverwrite := step.Kind == interleaving.Overwrite
		f.handles[step.Device], err = user.open(f.getName(), vfs.OpenOptions{IsForSave: true}, &vfs.DataOptions{Write: true, Truncate: isOverwrite})
	case interleaving.Load:
		data, err := user.read(f.getName())
		return interleaving.Reply{Content: decodeBlocks(data, 0)}, err
	case interleaving.Timer:
		time.Sleep(25 * time.Second) // Longer than any draft waits.
	case interleaving.Crash:
		g.injectFault("crash", "")
		err = g.site.WaitReady(user.ctx)
	case interleaving.RemoteSave:
		err = f.saveRemotely()
	case interleaving.Tag:
		err = user.write(f.directory+"/"+documentName+":tag", []byte("tag"))
	default:
		return applyRequest(user, f.handles[step.Device].(vfs.FileHandle), step)
	}
	return reply, err
}

func applyRequest(user client, handle vfs.FileHandle, step interleaving.Step) (reply interleaving.Reply, err error) {
	const maxSizeBytes = 32 * blockBytes
	offset, length := int64(step.Start*blockBytes), int64((step.End-step.Start)*blockBytes)
	switch step.Kind {
	case interleaving.Read:
		if step.End == 0 {
			length = maxSizeBytes
		}
		data, err := user.readRange(handle, offset, length)
		return interleaving.Reply{Content: decodeBlocks(data, step.Start)}, err
	case interleaving.QuerySize:
		info, err := handle.Info()
		return interleaving.Reply{Size: int(info.Size / blockBytes)}, err
	case interleaving.Write:
		letters := strings.Repeat(string(interleaving.GetLetter(step.Device)), step.End-step.Start)
		err = handle.WriteAt(user.ctx, encodeBlocks(letters, step.Start), offset)
	case interleaving.Refuse:
		handle.RecordRefusedWrite(offset, length)
	case interleaving.Resize:
		err = handle.Truncate(user.ctx, offset)
	case interleaving.Lock:
		handle.LockRange(1<<30, 1)
	case interleaving.Unlock:
		handle.UnlockRange(user.ctx, 1<<30, 1)
	case interleaving.Flush:
		err = handle.Flush(user.ctx)
	case interleaving.Close:
		err = handle.Close(user.ctx)
	case interleaving.Abort:
		err = handle.Abort(user.ctx)
	}
	return reply, err
}

// saveRemotely saves at the second site, whose user has loaded only the original.
func (f *interleavedFile) saveRemotely() error {
	err := f.cluster.gateways[1].getClient("remote").write(f.getName(), encodeBlocks(interleaving.Remote, 0))
	f.cluster.waitUntilConverged()
	return err
}

func (f *interleavedFile) Finish() (outcome interleaving.Outcome, err error) {
	f.cluster.waitUntilConverged()
	user := f.getClient(interleaving.MaxDeviceCount + 1)
	children, err := user.list(f.directory)
	for _, child := range children {
		data, readErr := user.read(f.directory + "/" + child.Name + f.streamSuffix)
		if err = errors.Join(err, readErr); child.Name == documentName {
			outcome.Current = decodeBlocks(data, 0)
		} else {
			outcome.Copies = append(outcome.Copies, decodeBlocks(data, 0))
		}
	}
	reported, reportErr := f.listReportedVersions(user)
	cutOff, recoveryErr := f.recoverCutOffSaves(user)
	outcome.Reported = append(reported, cutOff...)
	return outcome, errors.Join(err, reportErr, recoveryErr)
}

func (f *interleavedFile) recoverCutOffSaves(user client) (contents []string, err error) {
	saves, err := user.volume.ListCutOffSaves()
	for _, save := range saves {
		if strings.HasPrefix(save.Path, f.directory+"/") {
			path, recoveryErr := user.volume.RecoverCutOffSave(user.ctx, save.ID)
			data, readErr := user.read(path + f.streamSuffix)
			contents, err = append(contents, decodeBlocks(data, 0)), errors.Join(err, recoveryErr, readErr)
		}
	}
	return contents, err
}

// listReportedVersions returns the stored versions that have a notice.
func (f *interleavedFile) listReportedVersions(user client) (contents []string, err error) {
	reader := f.cluster.gateways[0].site.History
	children, err := reader.ResolvePath(f.directory + "/" + documentName)
	if err != nil {
		return nil, err
	}
	versions, err := reader.ListFileVersions(user.ctx, children[len(children)-1])
	reports, listErr := f.cluster.gateways[0].site.Index.ListReports()
	err = errors.Join(err, listErr)
	for _, listed := range versions {
		version := listed.Version.Version
		if !slices.ContainsFunc(reports, func(report *record.Report) bool { return report.Id == version.SaveId }) {
			continue
		}
		data := make([]byte, version.Content.GetSize())
		count, readErr := user.volume.ReadNode(user.ctx, replica.Node{Version: version}, strings.TrimPrefix(f.streamSuffix, ":"), data, 0)
		contents, err = append(contents, decodeBlocks(data[:count], 0)), errors.Join(err, readErr)
	}
	return contents, err
}

// sampleCases returns up to count cases of suite, or all if count is 0.
func sampleCases(suite interleaving.Suite, count int) (sample []interleaving.Case) {
	random, seenCount := rand.New(rand.NewPCG(1, 1)), 0
	for c := range suite.Cases {
		if seenCount++; count == 0 || len(sample) < count {
			sample = append(sample, c)
		} else if index := random.IntN(seenCount); index < count {
			sample[index] = c
		}
	}
	return sample
}

func checkInterleavings(t *testing.T, suite interleaving.Suite, streamSuffix string) {
	const casesPerCluster = 25
	var summary interleaving.Summary
	for cases := range slices.Chunk(sampleCases(suite, *interleavingCount), casesPerCluster) {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.gateways[2].cutPower(nil)
			if suite.Event != interleaving.RemoteSave {
				c.gateways[1].cutPower(nil)
			}
			for index, item := range cases {
				file := &interleavedFile{cluster: c, directory: fmt.Sprint("case", index), streamSuffix: streamSuffix}
				err := file.create()
				if err == nil && suite.Event == interleaving.RemoteSave {
					c.waitUntilConverged()
					_, err = c.gateways[1].getClient("remote").read(file.getName())
				}
				if err != nil {
					t.Fatal(err)
				}
				summary.Add(file, item, suite.IsCooperative)
			}
		})
	}
	if t.Log(&summary); summary.HasViolation() {
		t.Fail()
	}
}

// TestInterleavings holds the real file system to the requirements that internal/filesystem/openfile meets as a model.
func TestInterleavings(t *testing.T) {
	for _, suite := range interleaving.ListSuites() {
		for name, streamSuffix := range map[string]string{"data": "", "named stream": ":notes"} {
			t.Run(suite.Name+"/"+name, func(t *testing.T) {
				t.Parallel()
				checkInterleavings(t, suite, streamSuffix)
			})
		}
	}
}

// A sample rarely has a case in which a save goes on over another's bytes.
func TestInterleavedSavesAreKept(t *testing.T) {
	var cases []interleaving.Case
	for _, steps := range []string{
		"A:overwrite, A:write 1 4, A:flush, B:open, B:write 2 4, B:flush, B:write 0 2, A:read, A:write 0 1, A:close, B:close",
		"A:overwrite, A:write 1 4, A:flush, B:load, B:overwrite, B:write 0 4, A:read, A:write 0 1, A:close, B:close",
		"A:open, A:write 0 2, A:flush, B:open, B:read, B:write 0 2, A:read 2 3, A:write 2 4, B:flush, B:write 2 4, B:close, A:close",
		"A:open, A:write 0 2, B:open, B:read, B:write 0 2, B:flush, B:write 2 4, A:read, A:write 2 4, A:close, B:close",
		"B:open, B:write 1 5, B:flush, A:load, A:overwrite, B:size, B:write 0 1, A:write 0 4, A:close, B:close",
		"A:open, B:open, A:write 0 2, A:flush, B:write 0 4, B:close, A:read, A:write 2 4, A:flush, A:close",
	} {
		cases = append(cases, interleaving.ParseCase(steps))
	}
	for _, streamSuffix := range []string{"", ":notes"} {
		checkInterleavings(t, interleaving.Suite{Cases: slices.Values(cases)}, streamSuffix)
	}
}

func TestStaleIncrementAfterReadIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &interleavedFile{cluster: startCluster(t, true), directory: "case"}
		if err := file.create(); err != nil {
			t.Fatal(err)
		}
		file.cluster.waitUntilConverged()
		steps := "B:open, B:write 4 8, B:close, C:timer, A:open, A:read 0 1, A:write 4 5, A:close"
		_, outcome := interleaving.Check(file, interleaving.ParseCase(steps), false)
		if outcome.Current != "ooooA" || !slices.Equal(outcome.Copies, []string{"ooooBBBB"}) {
			t.Errorf("outcome is %+v, expected ooooA with the copy ooooBBBB", outcome)
		}
	})
}
