package pair

import (
	"cmp"
	"slices"
)

const reasonNotOpen = "this member has not opened the volume"

// GetStatus describes the gateway as a whole. It is protected if all volumes of both gateways are, and its role is
// RolePrimary only if clients belong at it.
func (g *Group) GetStatus() Status {
	var volumes []Status
	total := Status{Member: g.config.Member}
	for _, name := range g.config.VolumeNames {
		volume := g.GetVolumeStatus(name)
		if volumes = append(volumes, volume); !volume.IsProtected {
			total.Reason = cmp.Or(total.Reason, describeVolume(name, volume.Reason))
		}
		total.Peer, total.NeedsForce = cmp.Or(total.Peer, volume.Peer), total.NeedsForce || volume.NeedsForce
		total.LagBytes, total.SentBytes = total.LagBytes+volume.LagBytes, total.SentBytes+volume.SentBytes
		total.Epoch, total.TakeoverCount = max(total.Epoch, volume.Epoch), max(total.TakeoverCount, volume.TakeoverCount)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.hasSeveralVolumes() {
		total.Role = cmp.Or(combineRoles(volumes, func(s Status) Role { return s.Role }, g.service.Rank != 0), RoleWaiting)
		total.PeerRole = combineRoles(volumes, func(s Status) Role { return s.PeerRole }, total.Role != RolePrimary)
	} else {
		total = volumes[0]
	}
	if heard := g.gatherFacts().findLastHeard(); heard != nil {
		total.Reason = cmp.Or(total.Reason, heard.peer.Service.GetUnprotectedReason())
	}
	total.IsProtected = total.Reason == ""
	return total
}

// combineRoles returns the role of a gateway that has the results of getRole for its volumes, or "" if all are empty.
func combineRoles(volumes []Status, getRole func(Status) Role, mayServe bool) Role {
	hasRole := func(role Role) bool {
		return slices.ContainsFunc(volumes, func(s Status) bool { return getRole(s) == role })
	}
	if mayServe && hasRole(RolePrimary) {
		return RolePrimary
	}
	for _, role := range []Role{RoleRecovering, RoleCandidate, RoleStandby, RoleWaiting} {
		if hasRole(role) {
			return role
		}
	}
	if hasRole(RolePrimary) {
		return RoleWaiting
	}
	return ""
}

// GetVolumeStatus describes the member of the volume called name.
func (g *Group) GetVolumeStatus(name string) Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	index := slices.IndexFunc(g.volumes, func(volume *groupVolume) bool { return volume.name == name })
	if index < 0 {
		return Status{Member: g.config.Member, Role: RoleWaiting, Reason: reasonNotOpen}
	}
	status := g.volumes[index].member.GetStatus()
	mayServe := g.service.GetRank() != 0
	isStranded := status.Role == RolePrimary && !mayServe || status.PeerRole == RolePrimary && status.Role != RolePrimary && mayServe
	if g.hasSeveralVolumes() && isStranded {
		status.IsProtected = false
		status.Reason = "its primary is not the member that clients reach, so nobody serves it: " + cmp.Or(status.Reason, "a handover is due")
	}
	return status
}
