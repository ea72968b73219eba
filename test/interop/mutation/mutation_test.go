//go:build interop

// Package mutation shows that the simulation notices the removal of each rule that the promises
// depend on. It builds the simulation with one rule removed and expects a seed to fail.
package mutation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/simulation"
)

func TestSimulationFailsWithoutEachRule(t *testing.T) {
	checkMutations(t, mutations, simulation.Options{})
	checkMutations(t, pairMutations, simulation.Options{HasPairs: true})
}

func checkMutations(t *testing.T, mutations map[string]mutation, mode simulation.Options) {
	for rule, mutation := range mutations {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			options := mode
			options.Seed = findViolatingSeed(t, filepath.Join(buildMutant(t, mutation.edits, "./test/interop/mutation/search"), "search"), mutation.expectedFailure, mode)
			_, err := simulation.Run(options)
			require.NoError(t, err, "the seed also fails with the rule in place")
		})
	}
}

func findViolatingSeed(t *testing.T, program, expectedFailure string, mode simulation.Options) (seed uint64) {
	command := exec.CommandContext(t.Context(), program, expectedFailure, strconv.FormatBool(mode.HasPairs), strconv.FormatBool(mode.HasSMBClients), strconv.FormatBool(mode.HasExtendedWorkload),
		strconv.FormatUint(max(mode.Seed, 1), 10))
	command.Env = append(os.Environ(), "GOGC=1000") // Runs keep little, so collections would dominate.
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("%.200s", output)
	_, err = fmt.Sscanf(string(output), "seed %d:", &seed)
	require.NoError(t, err)
	return seed
}

// buildMutant returns the directory that holds the programs of packages, built with edits.
func buildMutant(t *testing.T, edits []edit, packages ...string) (directory string) {
	directory = t.TempDir()
	output, err := runGoWithEdits(t, edits, "build", append([]string{"-o", directory}, packages...)...)
	require.NoError(t, err, "%s", output)
	return directory
}

// runGoWithEdits runs a command of the go tool on the repository as edits change it.
func runGoWithEdits(t *testing.T, edits []edit, command string, arguments ...string) (output []byte, err error) {
	repository, err := filepath.Abs("../../..")
	require.NoError(t, err)
	directory, replacements := t.TempDir(), map[string]string{}
	for index, edit := range edits {
		path := filepath.Join(repository, "internal", edit.path)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.original), "occurrences of %q in %s", edit.original, edit.path)
		replacements[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return exec.CommandContext(t.Context(), "go", append([]string{command, "-C", repository, "-overlay", overlayPath}, arguments...)...).CombinedOutput()
}
