package main

import (
	"context"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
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
			configuration, err := loadGatewayConfig(command)
			if err == nil {
				err = configuration.ValidateGateway()
			}
			if err == nil {
				configuration, err = selectVolume(command, fetchAppliedConfig(command, configuration))
			}
			if err != nil {
				return err
			}
			findings, err := doctor.Run(command.Context(), configuration)
			if err != nil {
				return err
			}
			findings = append(findings, checkRunningGateway(command, configuration)...)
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

// checkRunningGateway accepts a gateway that is not running, but not one that runs without the volume.
func checkRunningGateway(command *cobra.Command, view *config.Config) []doctor.Finding {
	ctx, cancel := context.WithTimeout(command.Context(), optionalQueryTimeout)
	defer cancel()
	var status api.Status
	client, err := newAdminClient(command)
	if err == nil {
		status, err = api.GetStatus.Call(ctx, client, api.Empty{})
	}
	findings := doctor.CheckGateway(view, status)
	if err == nil {
		return findings
	}
	if failure := api.ConvertError(err); failure.Status == api.StatusVolumeNotRunning || failure.Status == http.StatusNotFound {
		findings = append(findings, doctor.Finding{Check: api.RunningCheck, Severity: doctor.SeverityError, Detail: failure.Message, Fix: "see the gateway's log"})
	}
	return findings
}
