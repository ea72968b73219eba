package notify

import (
	"fmt"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// Notice is an edit that is in no file on the share, as its author may know it.
type Notice struct {
	// ID is the same if the user is told twice. ReportID is the one that `sitefs conflicts` lists.
	ID       string `json:"id"`
	ReportID string `json:"report_id"`
	// Kind is api.KindPossiblyOverwritten, api.KindPossiblyInterrupted or api.KindCutOffSave.
	Kind string `json:"kind"`
	// Name is the file's name at Time, without its directory. It is empty if the user may not know it.
	Name string    `json:"name"`
	Time time.Time `json:"time"`
	// OtherUser has replaced the version at Site. Both are empty if the user may not know them.
	OtherUser string `json:"other_user"`
	Site      string `json:"site"`
}

func (n Notice) formatName(quoteName func(string) string) string {
	if n.Name == "" {
		return "a file"
	}
	return quoteName(n.Name)
}

func (n Notice) formatLine(quoteName func(string) string) string {
	name := n.formatName(quoteName)
	switch n.Kind {
	case api.KindCutOffSave:
		return fmt.Sprintf("Your save of %s is not in that file. It is kept as a cut-off save until it is recovered (report %s).", name, n.ReportID)
	case api.KindPossiblyInterrupted:
		return fmt.Sprintf("Your computer deleted %s, perhaps in a save that did not finish. It can be restored (report %s).", name, n.ReportID)
	}
	other := "someone"
	if n.OtherUser != "" {
		other = quoteName(n.OtherUser) + " at " + quoteName(n.Site)
	}
	return fmt.Sprintf("Your version of %s was replaced or deleted by %s, perhaps without your edits. It is in the file's history (report %s).", name, other, n.ReportID)
}

// describeNotices returns the subject, the first line and the items of a message that has notices.
func (m Message) describeNotices(quoteName func(string) string) (subject, introduction string, items []string) {
	subject = "Check your edits in " + m.Notices[0].formatName(quoteName)
	if len(m.Notices) > 1 {
		subject = "Check your edits in " + display.FormatCount(len(m.Notices), "file")
	}
	for _, item := range m.Notices {
		items = append(items, item.formatLine(quoteName))
	}
	return subject, "a file may lack an edit of yours. That edit was kept.", items
}
