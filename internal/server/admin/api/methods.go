package api

import (
	"fmt"
	"net/http"
	"strings"

	"sitefs/internal/server/admin/display"
)

// DescribeLastReport returns what is known about a site whose report is not current.
func (s Site) DescribeLastReport() string {
	return fmt.Sprintf("last reported at %s by its own clock, with %s", display.FormatTime(s.ReportTime), display.FormatCount(s.PendingCount, "unstored change"))
}

// Describe returns the size, author and time of v in one phrase.
func (v Version) Describe() string {
	action := display.FormatBytes(v.Size) + " saved"
	switch {
	case v.RenamedTo != "":
		action = "renamed to " + v.RenamedTo
	case v.IsDeleted:
		action = "deleted"
	case v.HasOtherAuthor():
		action += fmt.Sprintf(" by %s at %s, last changed", v.Author, v.AuthorSite)
	}
	return fmt.Sprintf("%s by %s at %s, %s", action, v.User, v.Site, display.FormatSaveTime(v.Time))
}

// HasOtherAuthor reports whether the user of v has kept the content that somebody else wrote.
func (v Version) HasOtherAuthor() bool { return v.Author != "" && v.Author != v.User }

// DescribeSize returns the size of v, or the reason why it has none.
func (v Version) DescribeSize() string {
	switch {
	case v.RenamedTo != "":
		return "renamed"
	case v.IsDeleted:
		return "deleted"
	}
	return display.FormatBytes(v.Size)
}

// ListUsers returns the users whose changes c is about.
func (c Conflict) ListUsers() []string {
	if c.Original == nil {
		return []string{c.User}
	}
	return []string{c.User, c.Original.User, c.Original.Author}
}

// Summarize returns c in one phrase, for the status of its file.
func (c Conflict) Summarize() string {
	if c.Kind == KindConflictCopy {
		return fmt.Sprintf("the save by %s at %s is in the conflict copy %s", c.User, c.Site, c.CopyPath)
	}
	return fmt.Sprintf("%s, %s at %s: %s", strings.ReplaceAll(c.Kind, "_", " "), c.User, c.Site, c.Detail)
}

// DescribeCopy is Version.Describe for the content of a conflict copy.
func (c Conflict) DescribeCopy() string {
	return Version{Time: c.Time, User: c.User, Site: c.Site, Size: c.Size}.Describe()
}

// GetOriginalID returns the ResolveRequest.OriginalID that matches c.
func (c Conflict) GetOriginalID() string {
	if c.Original == nil {
		return FormatID(0)
	}
	return c.Original.ID
}

// HasOriginal reports whether a file has the name that a conflict copy lost.
func (c Conflict) HasOriginal() bool { return c.Original != nil && !c.Original.IsDeleted }

// HoldsUnsavedContent reports whether dismissing c discards content that never became a version.
func (c Conflict) HoldsUnsavedContent() bool { return c.Kind == KindCutOffSave || c.Kind == KindDraft }

// ValidateKeep refuses an unknown choice.
func (r ResolveRequest) ValidateKeep() error {
	if r.Keep != KeepOriginal && r.Keep != KeepCopy && r.Keep != KeepBoth {
		return Errorf(http.StatusBadRequest, `keep is %q, expected "original", "copy" or "both"`, r.Keep)
	}
	return nil
}

// Validate refuses a request that is invalid, is about another version of the original than current.Original, or would
// leave no file or replace an unrelated one.
func (r ResolveRequest) Validate(current Conflict) error {
	switch err := r.ValidateKeep(); {
	case err != nil:
		return err
	case r.OriginalID != "" && r.OriginalID != current.GetOriginalID():
		return Errorf(http.StatusConflict, "%s has changed since the conflict was listed; nothing was changed", current.Path)
	case r.Keep != KeepBoth && current.IsPathReused:
		return Errorf(http.StatusConflict, "%s is now another file than the one that %s conflicted with: keep both, or rename or delete the copy on the share", current.Path, current.CopyPath)
	case r.Keep == KeepOriginal && !current.HasOriginal():
		return Errorf(http.StatusConflict, "%s has been deleted, so %s is the only content: keep the copy, or delete it on the share", current.Path, current.CopyPath)
	}
	return nil
}
