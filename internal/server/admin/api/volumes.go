package api

import (
	"net/http"
	"net/url"
)

const (
	// VolumesPath precedes the name of a volume and any path of that volume's admin interface.
	VolumesPath = "/volumes/"
	// StatusVolumeNotRunning answers every request for a volume that is starting or has failed.
	StatusVolumeNotRunning = http.StatusBadGateway
	// RunningCheck fails while a volume is starting or has failed.
	RunningCheck = "running"
)

// ListVolumes exists only on a gateway with several volumes.
const ListVolumes Endpoint[Empty, []Volume] = "GET /api/v1/volumes"

// Volume is the state of one volume at a gateway.
type Volume struct {
	Name string `json:"name"`
	// Path is the prefix of the volume's endpoints and pages.
	Path   string   `json:"path"`
	Shares []string `json:"shares"`
	// Failure is the error that ended the volume's last start, until the next one is ready.
	Failure      string   `json:"failure,omitempty"`
	FailedChecks []string `json:"failed_checks"`
}

// GetVolumePath returns the prefix of the endpoints and pages of the volume with that name.
func GetVolumePath(name string) string { return VolumesPath + url.PathEscape(name) }

// SelectVolume returns a client whose requests go to the volume with that name.
func (c *Client) SelectVolume(name string) *Client {
	return &Client{baseURL: c.baseURL + GetVolumePath(name), token: c.token, http: c.http}
}
