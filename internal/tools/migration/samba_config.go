package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// Samba shows a client none of a share's options. On the server's own host, testparm prints them.

// shareOptions holds the options of a Samba share that differ from their defaults, by canonical name.
type shareOptions map[string]string

// accessOptionNames are the options that make Samba admit a user to less than the files' permissions do.
var accessOptionNames = []string{"valid users", "invalid users", "read list", "write list", "hosts allow", "hosts deny", "force user", "force group", "guest only",
	"preexec close", "root preexec close"}

// listSambaConfigPaths returns the configuration file of each running smbd. An empty path stands for the default one.
func listSambaConfigPaths() []string {
	paths := map[string]bool{}
	commandLines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	for _, commandLine := range commandLines {
		encoded, _ := os.ReadFile(commandLine) // The process may have ended.
		if arguments := strings.Split(string(encoded), "\x00"); filepath.Base(arguments[0]) == "smbd" {
			paths[findConfigArgument(arguments[1:])] = true
		}
	}
	return slices.Sorted(maps.Keys(paths))
}

func findConfigArgument(arguments []string) (path string) {
	for index, argument := range arguments {
		switch {
		case (argument == "-s" || argument == "--configfile") && index+1 < len(arguments):
			path = arguments[index+1]
		case strings.HasPrefix(argument, "--configfile="):
			path = strings.TrimPrefix(argument, "--configfile=")
		case strings.HasPrefix(argument, "-s"):
			path = strings.TrimPrefix(argument, "-s")
		}
	}
	return path
}

// readShareOptions returns nil if the configuration at configPath has no share with shareName.
func readShareOptions(ctx context.Context, configPath, shareName string) (shareOptions, error) {
	command := exec.CommandContext(ctx, "testparm", "--suppress-prompt")
	if configPath != "" {
		command.Args = append(command.Args, "--", configPath)
	}
	output, err := command.Output()
	if _, isExitError := errors.AsType[*exec.ExitError](err); err != nil && (!isExitError || len(output) == 0) { // A doubtful setting also gives exit code 1.
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	return parseShareOptions(string(output), shareName), nil
}

// parseShareOptions takes the output of testparm, whose global section comes first and holds the defaults of every share.
func parseShareOptions(output, shareName string) shareOptions {
	options, section, hasShare := shareOptions{}, "", false
	for line := range strings.Lines(output) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "[") {
			section = strings.Trim(line, "[]")
			hasShare = hasShare || strings.EqualFold(section, shareName)
		} else if name, value, isOption := strings.Cut(line, "="); isOption && (section == "global" || strings.EqualFold(section, shareName)) {
			options[strings.TrimSpace(name)] = strings.TrimSpace(value)
		}
	}
	if !hasShare {
		return nil
	}
	return options
}

// listAccessLimits returns the settings that may keep out a user whom the files' permissions admit.
func (o shareOptions) listAccessLimits() (settings []string) {
	for _, name := range accessOptionNames {
		if o[name] != "" && o[name] != "No" {
			settings = append(settings, name+" = "+o[name])
		}
	}
	// With these, Samba shows an ACL that admits everyone, and enforces the file's mode.
	for _, setting := range [][2]string{{"nt acl support", "No"}, {"acl_xattr:default acl style", "everyone"}} {
		if strings.EqualFold(o[setting[0]], setting[1]) {
			settings = append(settings, setting[0]+" = "+setting[1])
		}
	}
	for _, name := range []string{"include", "config file"} {
		if strings.Contains(o[name], "%") { // Its options differ by user or client.
			settings = append(settings, name+" = "+o[name])
		}
	}
	return settings
}

// storesResourceForksInFiles reports whether the share serves the file ._NAME as a named stream of NAME.
func (o shareOptions) storesResourceForksInFiles() bool {
	return slices.Contains(strings.Fields(o["vfs objects"]), "fruit") && (o["fruit:resource"] == "" || o["fruit:resource"] == "file")
}
