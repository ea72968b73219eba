package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/migration"
)

const maxMigrationConnections = 256

func newMigrateCommand() *cobra.Command {
	var options migration.Config
	command := &cobra.Command{
		Use:   "migrate //SERVER/SHARE[/DIRECTORY] //GATEWAY/SHARE[/DIRECTORY]",
		Short: "Copy a share from an SMB server to a gateway",
		Long: `Copies files with their ACLs, owners, times, attributes and named streams, and reads each copy back.
A later run copies the source's changes and deletions. It never replaces or deletes what was changed at the destination.
The passwords come from SITEFS_SOURCE_PASSWORD and SITEFS_DESTINATION_PASSWORD, or else from the terminal.`,
		Example: `  sitefs migrate //old/files //london/files --source-user 'CORP\backup' --destination-user admin`,
		Args:    cobra.ExactArgs(2),
	}
	c := &bucketCommand{Command: command}
	flags := command.Flags()
	flags.String("source-user", "", "`account` that can read every file of the source, as NAME or DOMAIN\\NAME")
	flags.String("destination-user", "", "local `account` in the gateway's smb.administrators")
	flags.IntVar(&options.ConnectionCount, "connections", 32, "`number` of connections to each server")
	flags.BoolVar(&options.ReadsContent, "read-content", false, "also read the copies whose size and write time have not changed")
	flags.BoolVar(&options.IsQuick, "quick", false, "do not read the source's files whose metadata has not changed; the exit code is then 3")
	command.MarkFlagsMutuallyExclusive("quick", "read-content")
	flags.BoolVar(&options.ConfirmsDeletions, "confirm-deletions", false, "also delete the copies that are reported as not-deleted")
	flags.StringVar(&options.SourceType, "source-type", "", "how the source checks access: `unix` or windows; needed unless it is Samba")
	flags.StringVar(&c.workDirectory, "work-directory", "", "`directory` for the record of what was copied (default: ~/.local/state/sitefs)")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if count := options.ConnectionCount; count < 1 || count > maxMigrationConnections {
			return fmt.Errorf("%w: --connections is %d, expected 1 to %d", errUsage, count, maxMigrationConnections)
		}
		if sourceType := options.SourceType; sourceType != "" && sourceType != migration.SourceUnix && sourceType != migration.SourceWindows {
			return fmt.Errorf("%w: --source-type is %q, expected %q or %q", errUsage, sourceType, migration.SourceUnix, migration.SourceWindows)
		}
		if options.Source, err = readLocation(command, "source", arguments[0]); err != nil {
			return err
		}
		if options.Destination, err = readLocation(command, "destination", arguments[1]); err != nil {
			return err
		}
		if options.Source.Overlaps(options.Destination) {
			return fmt.Errorf("%w: one of %s and %s contains the other", errUsage, options.Source, options.Destination)
		}
		if options.State, err = openMigrationState(c.workDirectory, options); err != nil {
			return err
		}
		c.start, options.OnFinding = time.Now(), c.printFinding
		return errors.Join(runMigration(c, migration.New(options)), options.State.Close(), c.outputErr)
	}
	return command
}

// readLocation parses the argument for role, which is "source" or "destination", and reads its password.
func readLocation(command *cobra.Command, role, argument string) (migration.Location, error) {
	location, err := migration.ParseLocation(argument, command.Flag(role+"-user").Value.String())
	if err != nil {
		return location, fmt.Errorf("%w: %w", errUsage, err)
	}
	if location.User == "" {
		return location, fmt.Errorf("%w: --%s-user is not set", errUsage, role)
	}
	variable := "SITEFS_" + strings.ToUpper(role) + "_PASSWORD"
	if location.Password = os.Getenv(variable); location.Password != "" {
		return location, nil
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return location, fmt.Errorf("%w: %s is not set, and standard input is not a terminal", errUsage, variable)
	}
	command.PrintErrf("%s at %s\n", location.User, location.Address)
	location.Password, err = readPassword(command)
	return location, err
}

// openMigrationState opens the store of one source and destination. It is locked against a second run.
func openMigrationState(workDirectory string, options migration.Config) (kv.Store, error) {
	if workDirectory == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return nil, fmt.Errorf("%w: --work-directory is not set, and %w", errUsage, err)
		}
		workDirectory = filepath.Join(home, ".local", "state", "sitefs")
	}
	hash := sha256.Sum256([]byte(options.Source.String() + "\x00" + options.Destination.String()))
	path := filepath.Join(workDirectory, fmt.Sprintf("migrate-%x", hash[:8]))
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	state, err := kv.OpenPebble(path, kv.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, fmt.Errorf("open %s, which only one run can use at a time: %w", path, err)
	}
	return state, nil
}

func runMigration(c *bucketCommand, run *migration.Migration) error {
	err := c.runWithProgress(run.Run, unitBytes, func() (any, int64, int64) {
		progress := run.Progress()
		return progress, progress.ProcessedBytes, progress.TotalBytes
	})
	if err != nil {
		return err
	}
	progress := run.Progress()
	c.printSummary(progress, func(output *textOutput) {
		output.printLine("Files: %d copied (%s), %d with new metadata, %d unchanged, %d deleted, in %d directories and %s.", progress.CopiedCount,
			humanize.IBytes(uint64(progress.CopiedBytes)), progress.UpdatedCount, progress.UnchangedCount, progress.DeletedCount, progress.DirectoryCount, c.getDuration())
	})
	if progress.ProblemCount > 0 {
		return fmt.Errorf("%w: %d; the migration is incomplete", errProblems, progress.ProblemCount)
	}
	if progress.UnreadCount > 0 {
		return fmt.Errorf("%w: %d files were not compared; omit --quick for the cut-over", errProblems, progress.UnreadCount)
	}
	return nil
}
