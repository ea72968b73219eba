package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/gateway"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/rollback"
	"sitefs/internal/tools/stored"
)

const (
	barInterval = 200 * time.Millisecond
	// jsonProgressInterval is the time between progress messages with --json.
	jsonProgressInterval = 5 * time.Second
)

// bucketCommand is the plumbing of a command that works on the bucket alone.
type bucketCommand struct {
	*cobra.Command
	workDirectory string
	start         time.Time
	bar           *progressBar

	mu        sync.Mutex
	outputErr error
}

// bucketMessage is one line of --json output.
type bucketMessage struct {
	MessageType string  `json:"message_type"` // finding, change, progress or summary.
	Seconds     float64 `json:"seconds"`
	*stored.Finding
	Change *rollback.Change `json:"change,omitempty"`
	Counts any              `json:"counts,omitempty"`
}

// newBucketCommand makes command call run with the workspace that getTaskName names.
func newBucketCommand(command *cobra.Command, getTaskName func(arguments []string) (string, error), run func(*bucketCommand, *gateway.Workspace, []string) error) *cobra.Command {
	c := &bucketCommand{Command: command}
	command.Flags().StringVar(&c.workDirectory, "work-directory", "", "`directory` for a copy of the index and for what the next run reuses (default: work in state_directory)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		c.start = time.Now()
		taskName, err := getTaskName(arguments)
		if err != nil {
			return err
		}
		configuration, err := loadConfig(command)
		if err != nil {
			return err
		}
		workDirectory := cmp.Or(c.workDirectory, filepath.Join(configuration.StateDirectory, "work"))
		workspace, err := gateway.OpenWorkspace(command.Context(), configuration, workDirectory, taskName, configuration.NewLogger(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		return errors.Join(run(c, workspace, arguments), workspace.Close(), c.outputErr)
	}
	return limitRetries(command)
}

// parsePathFlag returns the path within the volume that the value of a flag names, also if it was copied from a client.
func parsePathFlag(command *cobra.Command, flagName string) (string, error) {
	configuration, err := loadConfig(command)
	if err != nil {
		return "", err
	}
	// The index is not loaded yet. Spaces and apostrophes around a name are literal after a slash or before one.
	path, err := api.SharePaths(configuration.SMB.GetSharePaths()).ResolvePath(command.Flag(flagName).Value.String(), func(string) bool { return false })
	if err != nil {
		return "", fmt.Errorf("%w: --%s: %w", errUsage, flagName, err)
	}
	return path, nil
}

// limitRetries makes command fail once the store has failed any one request for too long.
func limitRetries(command *cobra.Command) *cobra.Command {
	run := command.RunE
	timeout := command.Flags().Duration("retry-timeout", 5*time.Minute, "give up once a request to the store has failed for this `duration`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ctx := objectstore.WithRetryTimeout(command.Context(), *timeout)
		command.SetContext(ctx)
		err := run(command, arguments)
		if cause := context.Cause(ctx); errors.Is(cause, objectstore.ErrRetriesExhausted) {
			return cause
		}
		return err
	}
	return command
}

// runWithProgress calls run, and meanwhile shows what getProgress returns.
func (c *bucketCommand) runWithProgress(run func(context.Context) error, unit progressUnit, getProgress func() (counts any, current, total int64)) error {
	c.bar = startProgress(c.Command, c.Name(), unit)
	interval := barInterval
	if isJSON(c.Command) {
		interval = jsonProgressInterval
	}
	isDone := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-isDone:
				return
			case <-ticks:
			}
			counts, current, total := getProgress()
			c.bar.update(current, total)
			c.printMessage(bucketMessage{MessageType: "progress", Counts: counts}, func(*textOutput) {})
		}
	})
	err := run(c.Context())
	close(isDone)
	watcher.Wait()
	c.bar.close()
	c.bar.output = c.OutOrStdout()
	return err
}

func (c *bucketCommand) printMessage(message bucketMessage, printText func(*textOutput)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if message.Seconds = time.Since(c.start).Seconds(); isJSON(c.Command) {
		c.outputErr = cmp.Or(c.outputErr, printJSON(c.Command, message))
	} else {
		c.outputErr = cmp.Or(c.outputErr, writeText(c.bar.output, printText))
	}
}

func (c *bucketCommand) printFinding(finding stored.Finding) {
	c.printMessage(bucketMessage{MessageType: "finding", Finding: &finding}, func(output *textOutput) {
		output.printLine("%s: %s: %s", finding.Kind, finding.Subject, finding.Detail)
	})
}

func (c *bucketCommand) printSummary(counts any, printText func(*textOutput)) {
	c.printMessage(bucketMessage{MessageType: "summary", Counts: counts}, printText)
}

func (c *bucketCommand) getDuration() time.Duration {
	return time.Since(c.start).Round(100 * time.Millisecond)
}
