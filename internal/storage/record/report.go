package record

import "cmp"

// IsNotice reports whether r only announces a version that history has. Such a report retains nothing, and needs no action.
// An auxiliary one expires by its age, and any other with its version.
func (r *Report) IsNotice() bool {
	switch r.GetKind() {
	case Report_KIND_POSSIBLY_OVERWRITTEN, Report_KIND_REPLACED_AUXILIARY_FILE, Report_KIND_UNPROVEN_SAVE:
		return r.Version == nil
	default:
		return false
	}
}

// IsListedNotice reports whether r is a notice that is listed with conflicts, and sent to the author of its version.
func (r *Report) IsListedNotice() bool { return r.IsNotice() && !r.IsAuxiliary() }

// FindReplacedSaveID returns the save ID of the version that the notice r names. In a notice of release df049876 that
// stands for several saves, it is that of no version.
func (r *Report) FindReplacedSaveID() uint64 { return cmp.Or(r.GetReplacedSaveId(), r.GetId()) }

// IsAuxiliary reports whether r is a notice of a kind that ordinary work causes, and that is listed apart from conflicts.
func (r *Report) IsAuxiliary() bool {
	return r.GetKind() == Report_KIND_REPLACED_AUXILIARY_FILE || r.GetKind() == Report_KIND_UNPROVEN_SAVE
}
