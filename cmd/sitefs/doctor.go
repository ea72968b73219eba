package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/tools/doctor"
)

func newDoctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "doctor",
		Short:   "Check the bucket, permissions, clock, disk, sequencers and pair",
		Long:    "Check this site's environment and say how to fix each problem. The exit code is 3 after an error, and 0 after warnings.",
		Example: "  sitefs doctor\n  sitefs doctor --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			if err := configuration.ValidateGateway(); err != nil {
				return err
			}
			findings, err := doctor.Run(command.Context(), configuration)
			if err != nil {
				return err
			}
			findings = append(findings, doctor.CheckGateway(configuration, fetchOptionalStatus(command))...)
			err = printResult(command, findings, func(output *textOutput) {
				for _, finding := range findings {
					output.printRow(finding.Severity, finding.Check, finding.Detail)
					if finding.Fix != "" {
						output.printRow("", "", "Fix: "+finding.Fix)
					}
				}
			})
			if err == nil && slices.ContainsFunc(findings, func(finding doctor.Finding) bool { return finding.Severity == doctor.SeverityError }) {
				return errProblems
			}
			return err
		},
	}
}

// fetchOptionalStatus returns the zero value if the gateway is not running.
func fetchOptionalStatus(command *cobra.Command) api.Status {
	client, err := newAdminClient(command)
	if err != nil {
		return api.Status{}
	}
	ctx, cancel := context.WithTimeout(command.Context(), 5*time.Second)
	defer cancel()
	status, _ := api.GetStatus.Call(ctx, client, api.Empty{})
	return status
}
