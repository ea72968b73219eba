package main

import (
	"github.com/spf13/cobra"

	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/gateway"
)

func newCopyManifestCommand() *cobra.Command {
	var writer bucketcopy.ManifestWriter
	command := &cobra.Command{
		Use:   "copy-manifest FILE",
		Short: "Record which versions of the imported objects a copy of the bucket holds",
		Long: `Run it on the original bucket right after copying that, and put FILE into the copy as
"copy-manifest" under store.prefix. It only lists the bucket.`,
		Example: "  sitefs copy-manifest manifest && rclone copyto --ignore-times manifest s3:firm-new/.sitefs/copy-manifest",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			keyCount, err := gateway.WriteCopyManifest(command.Context(), configuration, arguments[0], writer)
			if err != nil {
				return err
			}
			return printResult(command, map[string]int{"key_count": keyCount}, func(output *textOutput) {
				output.printLine("%s lists %s.", arguments[0], display.FormatCount(keyCount, "plain key"))
			})
		},
	}
	command.Flags().BoolVar(&writer.AssumesCopied, "assume-copied", false, "run on a copy whose original is gone, and take each object for its key's last import")
	return command
}
