package api

// ResolveConflicts resolves several conflict copies. It fails only if it selects none.
const ResolveConflicts Endpoint[ResolveManyRequest, []Resolution] = "POST /api/v1/conflicts/resolve-many"

// ResolveManyRequest selects the conflict copies whose copy or original is at or beneath Path, or else the one with ID.
type ResolveManyRequest struct {
	ResolveRequest
	Path   string `json:"path,omitempty"`
	DryRun bool   `json:"dry_run"`
}

// Resolution is what a request did, or would do, to one conflict.
type Resolution struct {
	Conflict Conflict `json:"conflict"`
	Keep     string   `json:"keep"`
	// Detail, if set, names those who lose access to the file.
	Detail string `json:"detail,omitempty"`
	// Error, if set, is why the conflict is unchanged.
	Error string `json:"error,omitempty"`
}
