package main

import (
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/gateway"
)

func newBeginBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "begin-backup NAME DIRECTORY",
		Short: "Keep gc and gateways from deleting what a backup reads",
		Long: `The script in docs/backup.md runs it. NAME identifies the backup's destination, and DIRECTORY must be empty.
It receives the backup's instant and the pointer to its snapshot. The hold lasts until end-backup, or for 30 days.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			instant, err := gateway.BeginBackup(command.Context(), configuration, arguments[0], arguments[1])
			if err != nil {
				return err
			}
			return printResult(command, map[string]time.Time{"instant": instant}, func(output *textOutput) {
				output.printLine("The backup's instant is %s.", instant.UTC().Format(time.RFC3339))
			})
		},
	}
}

func newEndBackupCommand() *cobra.Command {
	var keepsHold bool
	command := &cobra.Command{
		Use:   "end-backup DIRECTORY",
		Short: "Release the hold of begin-backup, and fail if it has not lasted",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			return gateway.EndBackup(command.Context(), configuration, arguments[0], keepsHold)
		},
	}
	command.Flags().BoolVar(&keepsHold, "keep-hold", false, "only check that the hold has lasted, so that no other backup starts yet")
	return command
}
