package scale

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	exportPrefix = "exported"
	// restoreAge lies between the two versions of a file.
	restoreAge           = "50d"
	maxOutputBytes       = 1 << 30
	readConcurrency      = 32
	memorySampleInterval = 10 * time.Millisecond
)

// CommandsOptions configures MeasureCommands.
type CommandsOptions struct {
	Cluster   cluster.Options
	FileCount int
	// ExportsToBucket selects a destination that needs no disk block per file.
	ExportsToBucket bool
}

// commandsRun runs commands at the only site of a deployment.
type commandsRun struct {
	*deployment
	volume *storedVolume
	report *Report
}

// counts holds expected numbers of a command's summary, by JSON field. arrayLength is that of an array.
type counts map[string]int64

const arrayLength = "length"

// MeasureCommands fills a volume with real entry objects and packs that are 40 days old, and measures
// the time, memory and requests of each command. It checks their counts, and the files of one project.
func MeasureCommands(ctx context.Context, options CommandsOptions) (report *Report, err error) {
	if options.FileCount < filesPerRevised {
		return nil, fmt.Errorf("the volume would have %d files, expected at least %d", options.FileCount, filesPerRevised)
	}
	report = &Report{logger: options.Cluster.Logger}
	d, err := launchDeployment(ctx, options.Cluster, "commands", 1)
	if err != nil {
		return nil, err
	}
	defer d.stop(&err)
	volume, err := d.storeVolume(ctx, options.FileCount, report)
	if err != nil {
		return nil, err
	}
	firstFile := volume.projectFiles[0].treeFile
	firstFile.size = int64(len(formatObjectContent(firstFile, 1)))
	if _, err := d.startSite(ctx, 0, cluster.Start, firstFile); err != nil {
		return nil, err
	}
	run := commandsRun{d, volume, report}
	restored, err := run.measureAdministration(ctx)
	if err == nil {
		err = run.measureCollection(ctx, restored)
	}
	if err != nil {
		return nil, err
	}
	fileCount := volume.fileCount + restored.deletedCount
	verified := counts{"files": fileCount, "findings": 0}
	if err = run.measureCommand(ctx, "verify", verified, "verify"); err == nil {
		err = run.measureExport(ctx, fileCount, options.ExportsToBucket)
	}
	if err != nil {
		return nil, err
	}
	return report, run.measureCommand(ctx, "verify --read-content", verified, "verify", "--read-content")
}

func (r commandsRun) measureExport(ctx context.Context, fileCount int64, exportsToBucket bool) error {
	destination := filepath.Join(r.options.Directory, exportPrefix)
	readFile := func(path string) ([]byte, error) { return os.ReadFile(filepath.Join(destination, path)) }
	if exportsToBucket {
		destination = "s3://" + r.Store().Bucket + "/" + exportPrefix
		readFile = func(path string) ([]byte, error) {
			object, err := r.bucket.Get(ctx, exportPrefix+"/"+path, objectstore.GetOptions{})
			return object.Body, err
		}
	}
	if err := r.measureCommand(ctx, "export", counts{"written_files": fileCount}, "export", destination); err != nil {
		return err
	}
	err := platform.ForEach(ctx, platform.System{}, len(r.volume.projectFiles), readConcurrency, func(_ context.Context, index int) error {
		file := r.volume.projectFiles[index]
		actual, err := readFile(file.getPath())
		if expected := formatObjectContent(file.treeFile, 1); err == nil && !bytes.Equal(actual, expected) {
			return fmt.Errorf("exported file %q holds %q, expected %q", file.getPath(), actual, expected)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.measureCommand(ctx, "export again", counts{"written_files": 0, "unchanged_files": fileCount}, "export", destination)
}

// measureAdministration runs the commands that the gateway serves, and returns the part of the
// volume that it has restored to the first versions.
func (r commandsRun) measureAdministration(ctx context.Context) (restored *storedVolume, err error) {
	restored = new(storedVolume)
	for _, file := range r.volume.projectFiles {
		restored.addFile(file)
	}
	revised, project := r.volume.projectFiles[filesPerRevised-1].getPath(), r.volume.project.path
	for _, step := range []struct {
		name      string
		expected  counts
		arguments []string
	}{
		{"status", nil, []string{"status"}},
		{"status of the root", counts{"pending_count": 0}, []string{"status", "/"}},
		{"conflicts", counts{arrayLength: r.volume.conflictCount}, []string{"conflicts"}},
		{"versions", counts{arrayLength: 2}, []string{"versions", revised}},
		{"pin of a project", counts{"cached_file_count": restored.fileCount}, []string{"pin", project}},
		{"unpin", nil, []string{"unpin", project}},
		{"restore of the root, dry run", counts{"restored_count": r.volume.revisedCount}, []string{"restore", "/", "--at", restoreAge, "--dry-run"}},
		{"restore of a project", counts{"restored_count": restored.revisedCount}, []string{"restore", project, "--at", restoreAge}},
		{"drain", nil, []string{"drain"}},
	} {
		if err := r.measureCommand(ctx, step.name, step.expected, step.arguments...); err != nil {
			return nil, err
		}
	}
	r.report.add("files in the project", float64(restored.fileCount), "")
	residentBytes, err := r.readPeakResidentBytes(0)
	r.report.add("gateway: peak resident memory", float64(residentBytes)/(1<<20), "MiB")
	return restored, err
}

// measureCollection runs gc with its defaults. The tombstones of the restored names were
// current until now, so they stay. Restored content of this size is inline, so it keeps no pack.
func (r commandsRun) measureCollection(ctx context.Context, restored *storedVolume) error {
	expected := counts{
		"deleted_versions":   r.volume.revisedCount,
		"deleted_tombstones": r.volume.deletedCount - restored.deletedCount,
		"deleted_packs":      r.volume.obsoletePackCount,
	}
	if err := r.measureCommand(ctx, "gc", expected, "gc"); err != nil {
		return err
	}
	if err := r.measureCommand(ctx, "gc again", counts{"deleted_versions": 0, "deleted_packs": 0, "read_headers": 0}, "gc"); err != nil {
		return err
	}
	return platform.ForEach(ctx, platform.System{}, len(r.volume.projectFiles), readConcurrency, func(ctx context.Context, index int) error {
		file := r.volume.projectFiles[index]
		return workload.WaitForContent(ctx, r.clients[0], file.getPath(), formatObjectContent(file.treeFile, 1), operationTimeout)
	})
}

// measureCommand runs sitefs, which must succeed, and compares its last line with expected.
func (r commandsRun) measureCommand(ctx context.Context, name string, expected counts, arguments ...string) error {
	command := r.NewProductCommand(ctx, slices.Concat(arguments, []string{"--json", "--config", r.Description().Sites[0].ConfigFile})...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.StdoutPipe()
	meter, start := workload.StartUsageMeter(ctx, r.Description()), time.Now()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	getPeakBytes := watchPeakBytes(command.Process.Pid)
	var lastLine []byte
	scanner := bufio.NewScanner(output)
	for scanner.Buffer(nil, maxOutputBytes); scanner.Scan(); {
		lastLine = append(lastLine[:0], scanner.Bytes()...)
	}
	peakBytes := getPeakBytes()
	if err := cmp.Or(scanner.Err(), command.Wait(), checkCounts(lastLine, expected)); err != nil {
		return fmt.Errorf("sitefs %q: %w\n%.1000s\n%s", arguments, err, lastLine, &diagnostics)
	}
	state := command.ProcessState
	r.report.add(name+": time", time.Since(start).Seconds(), "s")
	r.report.add(name+": processor time", (state.UserTime() + state.SystemTime()).Seconds(), "s")
	r.report.add(name+": peak resident memory", float64(peakBytes)/(1<<20), "MiB")
	usage := meter.Finish(ctx)
	for _, requestType := range []string{"get", "head", "put", "list", "delete"} {
		if count := usage.CountStoreRequests(requestType); count > 0 {
			r.report.add(name+": "+requestType, float64(count), "requests")
		}
	}
	return nil
}

// watchPeakBytes samples the peak resident memory of a process until the result is called. The figure
// that wait4 returns would include the memory of this process, from before the exec.
func watchPeakBytes(processID int) (stop func() int64) {
	result := make(chan int64)
	go func() {
		for peakBytes, ticks := int64(0), time.Tick(memorySampleInterval); ; {
			select {
			case result <- peakBytes:
				return
			case <-ticks:
				sampleBytes, _ := readProcessPeakBytes(processID) // It is 0 after the exit.
				peakBytes = max(peakBytes, sampleBytes)
			}
		}
	}()
	return func() int64 { return <-result }
}

// checkCounts looks for each expected number in line or in its field "counts".
func checkCounts(line []byte, expected counts) error {
	var value any
	if err := json.Unmarshal(line, &value); err != nil {
		return err
	}
	fields, _ := value.(map[string]any)
	if nested, isObject := fields["counts"].(map[string]any); isObject {
		fields = nested
	} else if array, isArray := value.([]any); isArray {
		fields = map[string]any{arrayLength: float64(len(array))}
	}
	for name, count := range expected {
		if fields[name] != float64(count) {
			return fmt.Errorf("%s is %v, expected %d", name, fields[name], count)
		}
	}
	return nil
}
