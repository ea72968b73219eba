//go:build interop

// Package desktop runs the desktop matrix against real gateway processes.
package desktop

import (
	"os"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/desktop"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// sample selects a third of the cells: every behavior with every application, each in one of the three common formats.
var sample = regexp.MustCompile(`/((autocad|libreoffice|notepad)/text|(indesign|photoshop|coreldraw)/layered|(word|archicad|preview)/compressed|large.*|upgraded|log|pages)$`)

func TestNoEditIsLostAndNoCopyIsNeedless(t *testing.T) {
	report, err := desktop.Run(t.Context(), desktop.Options{
		Cluster:     cluster.Options{BinaryDirectory: binaryDirectory, Directory: t.TempDir()},
		Filter:      sample,
		Concurrency: min(96, 24*runtime.NumCPU()),
	})
	require.NoError(t, err)
	report.WriteText(t.Output())
	for _, cell := range report.Cells {
		require.Equal(t, desktop.Counts{Cells: 1, Notices: cell.Notices}, cell.Counts, cell.Behavior+"/"+cell.Application)
	}
}
