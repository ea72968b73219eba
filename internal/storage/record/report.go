package record

// IsNotice reports whether r only announces a version that history has. Such a report retains nothing, needs no action
// and expires.
func (r *Report) IsNotice() bool {
	switch r.GetKind() {
	case Report_KIND_POSSIBLY_OVERWRITTEN, Report_KIND_REPLACED_AUXILIARY_FILE, Report_KIND_UNPROVEN_SAVE:
		return r.Version == nil
	default:
		return false
	}
}

// IsAuxiliary reports whether r is a notice of a kind that ordinary work causes, and that is listed apart from conflicts.
func (r *Report) IsAuxiliary() bool {
	return r.GetKind() == Report_KIND_REPLACED_AUXILIARY_FILE || r.GetKind() == Report_KIND_UNPROVEN_SAVE
}
