package record

// IsNotice reports whether r only announces a version that its successor marks as possibly overwritten.
// Such a report retains nothing, needs no action and expires.
func (r *Report) IsNotice() bool {
	return r.GetKind() == Report_KIND_POSSIBLY_OVERWRITTEN && r.Version == nil
}
