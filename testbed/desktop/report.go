package desktop

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Counts sums the failures of some cells.
type Counts struct {
	Cells int `json:"cells"`
	// LostEdits counts saved edits that are in no file and in no retained version.
	LostEdits int `json:"lost_edits"`
	// MissingCopies counts cells in which an edit that must stay in a file is in none.
	MissingCopies  int `json:"missing_copies"`
	NeedlessCopies int `json:"needless_copies"`
	// NeedlessReports counts other entries of `sitefs conflicts`, in cells without a collision.
	NeedlessReports int `json:"needless_reports"`
	// Errors counts cells with a failed request, a wrong read, or sites that did not converge.
	Errors int `json:"errors"`
	// Notices counts the versions that are listed as possibly overwritten, in cells without a collision, as far as
	// getMaxNoticeCount permits them. They are no failures.
	Notices int `json:"notices"`
}

func (c *Counts) add(other Counts) {
	c.Cells += other.Cells
	c.LostEdits += other.LostEdits
	c.MissingCopies += other.MissingCopies
	c.NeedlessCopies += other.NeedlessCopies
	c.NeedlessReports += other.NeedlessReports
	c.Errors += other.Errors
	c.Notices += other.Notices
}

func (c Counts) hasFailure() bool { return c != Counts{Cells: c.Cells, Notices: c.Notices} }

func (c Counts) describeFailures() string {
	return fmt.Sprintf("%d lost edits, %d missing copies, %d needless copies, %d needless reports, %d errors",
		c.LostEdits, c.MissingCopies, c.NeedlessCopies, c.NeedlessReports, c.Errors)
}

func (c Counts) writeRow(table io.Writer, name string) {
	fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", name, c.Cells, c.LostEdits, c.MissingCopies, c.NeedlessCopies, c.NeedlessReports, c.Errors, c.Notices)
}

// CellResult is the result of one behavior with one application and one format.
type CellResult struct {
	Behavior    string `json:"behavior"`
	Application string `json:"application"`
	Format      string `json:"format"`
	Expected    string `json:"expected"`
	Counts
	// Files lists the final files, each with its edits as a binary number whose lowest bit is the first save.
	Files []string `json:"files"`
	Error string   `json:"error,omitempty"`
}

// Report is the result of Run. The cells of a behavior are adjacent.
type Report struct {
	Total Counts       `json:"total"`
	Cells []CellResult `json:"cells"`
}

// WriteText writes the failed cells, and then the counts of each behavior.
func (r *Report) WriteText(output io.Writer) {
	for _, result := range r.Cells {
		if name := result.Behavior + "/" + result.Application + "/" + result.Format; result.Error != "" {
			fmt.Fprintf(output, "%s: %s\n", name, result.Error)
		} else if result.hasFailure() {
			fmt.Fprintf(output, "%s: expected %s, got %s; files %q\n", name, result.Expected, result.describeFailures(), result.Files)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BEHAVIOR\tCELLS\tLOST EDITS\tMISSING COPIES\tNEEDLESS COPIES\tNEEDLESS REPORTS\tERRORS\tNOTICES")
	var subtotal Counts
	for index, result := range r.Cells {
		subtotal.add(result.Counts)
		if index+1 == len(r.Cells) || r.Cells[index+1].Behavior != result.Behavior {
			subtotal.writeRow(table, result.Behavior)
			subtotal = Counts{}
		}
	}
	r.Total.writeRow(table, "total")
	table.Flush()
}

// Err returns nil if every cell had its expected result.
func (r *Report) Err() error {
	if r.Total.hasFailure() {
		return fmt.Errorf("%s in %d cells", r.Total.describeFailures(), r.Total.Cells)
	}
	return nil
}
