//go:build interop

// Package desktop runs the desktop matrix against real gateway processes.
package desktop

import (
	"os"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/testbed/cluster"
	"sitefs/internal/testbed/clustertest"
	"sitefs/internal/testbed/desktop"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// sample selects a third of the cells: every behavior with every application, each in one of the three common formats.
var sample = regexp.MustCompile(`/((autocad|libreoffice|notepad)/text|(indesign|photoshop|coreldraw)/layered|(word|archicad|preview)/compressed|large.*|upgraded|log|pages)$`)

// knownNeedlessCopies lists the real collisions in which a backup with an unknown name gets a conflict copy too.
var knownNeedlessCopies = []string{"outage/coreldraw", "saves-over-recent/coreldraw"}

func TestNoEditIsLostAndNoCopyIsNeedless(t *testing.T) {
	report, err := desktop.Run(t.Context(), desktop.Options{
		Cluster:     cluster.Options{BinaryDirectory: binaryDirectory, Directory: t.TempDir()},
		Filter:      sample,
		Concurrency: min(96, 24*runtime.NumCPU()),
	})
	require.NoError(t, err)
	report.WriteText(t.Output())
	for _, cell := range report.Cells {
		name, expected := cell.Behavior+"/"+cell.Application, desktop.Counts{Cells: 1}
		if slices.Contains(knownNeedlessCopies, name) {
			expected.NeedlessCopies = min(cell.NeedlessCopies, 1)
		}
		require.Equal(t, expected, cell.Counts, name)
	}
}
