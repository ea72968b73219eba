package main

import (
	"errors"
	"net/http"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/gateway"
	"sitefs/internal/storage/record"
)

// Exit codes. docs/cli.md lists them too.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitProblems    = 3
	exitUnreachable = 4
	exitNotFound    = 5
	exitNewerFormat = 6
	exitRetired     = 7
	exitInterrupted = 130
)

const exitCodeHelp = `Exit codes:
  0    success
  1    failure
  2    invalid arguments or configuration
  3    the command ran and found problems, or did only part of its work
  4    the gateway does not answer
  5    no such path, site or ID
  6    the data has a newer format: upgrade sitefs
  7    the gateway's site is retired
  130  interrupted`

var (
	// errUsage marks an invalid argument that a command finds by itself.
	errUsage = errors.New("invalid argument")
	// errProblems marks a command that ran to its end, and whose output says what is wrong.
	errProblems = errors.New("problems found")
)

// getExitCode classifies the error of a command that has started to run.
func getExitCode(err error) int {
	switch status := api.ConvertError(err).Status; {
	case errors.Is(err, errUsage), errors.Is(err, config.ErrInvalid), status == http.StatusBadRequest:
		return exitUsage
	case errors.Is(err, errProblems):
		return exitProblems
	case errors.Is(err, api.ErrUnreachable):
		return exitUnreachable
	case status == http.StatusNotFound:
		return exitNotFound
	case errors.Is(err, record.ErrNewerFormat):
		return exitNewerFormat
	case errors.Is(err, gateway.ErrRetired):
		return exitRetired
	}
	return exitFailure
}
