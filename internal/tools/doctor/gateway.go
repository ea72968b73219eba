package doctor

import (
	"net/netip"

	"sitefs/internal/platform/floating"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
)

// CheckGateway returns the findings that depend on the gateway's status, which is zero if it is not running.
func CheckGateway(configuration *config.Config, status api.Status) []Finding {
	protection := checkProtection(configuration.Pair, status.Pair)
	protection.Check = api.PairCheck
	findings := []Finding{protection}
	for _, check := range status.Checks {
		if check.Name == api.SiteNameCheck && !check.IsHealthy {
			findings = append(findings, Finding{
				Check: check.Name, Severity: SeverityError, Detail: check.Detail,
				Fix: "drain and stop one of them, then give it another site name and an empty state_directory",
			})
		}
	}
	return findings
}

func checkProtection(pair config.Pair, status *api.PairStatus) Finding {
	if address, err := netip.ParseAddr(pair.FloatingAddress); err == nil {
		if _, err := floating.FindInterface(address); err != nil {
			return newProblem(SeverityError, "set pair.floating_address to an unused address of the members' subnet", "%v", err)
		}
	}
	switch {
	case status == nil && !pair.IsEnabled():
		return newProblem(SeverityWarning, "add a second gateway with `sitefs pair add`",
			"single gateway: losing its disk loses the saves that are not stored yet (seconds of work, or all since the start of a store outage), "+
				"and the office has no share while it is down")
	case status == nil:
		return newProblem(SeverityError, "start or restart the gateway", "unprotected: member %s is not running", pair.Member)
	case status.FloatingAddressError != "":
		return newProblem(SeverityError, "install floating-address.conf as docs/pairs.md says, and restart the gateway", "%s", status.Describe())
	case status.IsProtected:
		return newPass("%s", status.Describe())
	case status.PeerRole == "":
		return newProblem(SeverityError, "start the member at "+pair.Peer+", open that TCP port, and compare pair.secret", "%s", status.Describe())
	}
	return newProblem(SeverityWarning, "wait with `sitefs pair status --wait 1h`", "%s", status.Describe())
}
