package record

// IsNotice reports whether r only announces a version that history has. Such a report retains nothing, needs no action
// and expires.
func (r *Report) IsNotice() bool {
	switch r.GetKind() {
	case Report_KIND_POSSIBLY_OVERWRITTEN, Report_KIND_REPLACED_AUXILIARY_FILE:
		return r.Version == nil
	default:
		return false
	}
}
