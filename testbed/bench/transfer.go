package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

var transferRatePattern = regexp.MustCompile(`\(average ([0-9.]+) `)

// programRun is the result of one run of the smbclient program.
type programRun struct {
	output                           string
	elapsedSeconds, serverCPUSeconds float64
}

func (t *trial) measureProgram(ctx context.Context, endpoint smbclient.Endpoint, localDirectory, commands string) (run programRun, err error) {
	cpuBefore, err := t.waitForIdleServer(ctx)
	if err != nil {
		return run, err
	}
	start := time.Now()
	if run.output, err = endpoint.RunProgram(ctx, localDirectory, commands); err != nil {
		return run, err
	}
	run.elapsedSeconds = time.Since(start).Seconds()
	cpuAfter, err := t.waitForIdleServer(ctx)
	run.serverCPUSeconds = cpuAfter - cpuBefore
	return run, err
}

// measurePipelinedTransfers copies a large file with the smbclient program. The Go
// client has one request in flight and signs slowly, so it cannot saturate a server.
func (t *trial) measurePipelinedTransfers(ctx context.Context, endpoint smbclient.Endpoint) error {
	for _, protection := range []string{"signed", "encrypted"} {
		endpoint.IsProgramEncrypted = protection == "encrypted"
		if label := "smbclient " + protection; t.options.Local.isSelected(label) {
			if err := t.measurePipelinedTransfer(ctx, endpoint, label, protection); err != nil {
				return fmt.Errorf("%s: %w", label, err)
			}
		}
	}
	return nil
}

func (t *trial) measurePipelinedTransfer(ctx context.Context, endpoint smbclient.Endpoint, label, fileName string) error {
	expected := workload.NewVersion(largeFileBytes)
	if err := os.WriteFile(filepath.Join(t.directory, fileName), expected.GenerateContent(), 0o600); err != nil {
		return err
	}
	for _, transfer := range []struct{ label, command string }{
		{label + " put 256 MiB, no flush", "put " + fileName},
		{label + " get 256 MiB", "get " + fileName + " " + os.DevNull},
	} {
		run, err := t.measureProgram(ctx, endpoint, t.directory, transfer.command)
		if err != nil {
			return err
		}
		match := transferRatePattern.FindStringSubmatch(run.output)
		if match == nil {
			return fmt.Errorf("smbclient printed no transfer rate: %s", run.output)
		}
		kibibytesPerSecond, err := strconv.ParseFloat(match[1], 64)
		if err != nil {
			return err
		}
		t.addValue(transfer.label+": MiB/s", kibibytesPerSecond/1024)
		t.addValue(transfer.label+": server CPU, µs/MiB", run.serverCPUSeconds*1e6/(largeFileBytes/mebibyte))
	}
	client := smbclient.New(endpoint)
	defer client.Close()
	actual, err := workload.ReadVersion(ctx, client, fileName)
	if err == nil && actual != expected {
		err = fmt.Errorf("the file that smbclient saved holds version %d, expected %d", actual.ID, expected.ID)
	}
	return err
}

// measureTreeCopy copies a tree into the share and out again with the smbclient program, and deletes it.
func (t *trial) measureTreeCopy(ctx context.Context, endpoint smbclient.Endpoint) error {
	sourceDirectory := t.options.Local.TreeDirectory
	outputDirectory, err := t.createDirectory("tree")
	if err != nil {
		return err
	}
	for _, step := range []struct{ label, localDirectory, commands string }{
		{"tree copy in", sourceDirectory, "mkdir tree; cd tree; mput *"},
		{"tree copy out", outputDirectory, "cd tree; mget *"},
		{"tree delete", outputDirectory, "deltree tree"},
	} {
		run, err := t.measureProgram(ctx, endpoint, step.localDirectory, "prompt off; recurse on; "+step.commands)
		if err != nil {
			return err
		}
		t.addValue(step.label+": s", run.elapsedSeconds)
		t.addValue(step.label+": server CPU, s", run.serverCPUSeconds)
	}
	client := smbclient.New(endpoint)
	defer client.Close()
	return errors.Join(compareTrees(os.DirFS(sourceDirectory), os.DirFS(outputDirectory)), client.Run(ctx, workload.OperationTimeout, func(share *smb2.Share) error {
		if _, err := share.Stat("tree"); !smbclient.IsNotFound(err) {
			return errors.Join(errors.New("the deleted tree is not reported as absent"), err)
		}
		return nil
	}))
}

// compareTrees checks that actual has every regular file of expected.
func compareTrees(expected, actual fs.FS) error {
	return fs.WalkDir(expected, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		expectedContent, expectedErr := fs.ReadFile(expected, filePath)
		actualContent, actualErr := fs.ReadFile(actual, filePath)
		if err = errors.Join(expectedErr, actualErr); err == nil && !bytes.Equal(expectedContent, actualContent) {
			err = fmt.Errorf("the copy of %q differs from the original", filePath)
		}
		return err
	})
}
