package files

import "sitefs/internal/filesystem/security"

// checkDenierLiveness has the clients checked whose opens of conflicting forbid access to refused. The caller holds mu.
func (n *node) checkDenierLiveness(refused *open, conflicting *stream, access uint32) {
	shareAccess := refused.shareAccess
	if conflicting != refused.stream {
		access, shareAccess = access&security.Delete, shareAll
	}
	for _, other := range n.opens {
		if other.stream != conflicting || other.state != openConnected {
			continue
		}
		var sharing shareCounts
		sharing.add(other.access, other.shareAccess, 1)
		if checker, isChecker := other.tree.session.identity.Connection.(LivenessChecker); isChecker && sharing.hasConflict(access, shareAccess) {
			checker.CheckLiveness()
		}
	}
}
