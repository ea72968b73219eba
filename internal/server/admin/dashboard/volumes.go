package dashboard

import (
	"net/http"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
)

// AddVolumeList serves the first page of a gateway with several volumes. It links to the dashboard of each.
func AddVolumeList(server *httpserver.Server, siteName string, logins *Logins, listVolumes func() []api.Volume) {
	d := newDashboard(server, logins)
	server.HandlePublic("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		if d.sessions.find(request) == nil {
			d.render(writer, http.StatusUnauthorized, &page{Name: "login"})
			return
		}
		d.render(writer, http.StatusOK, &page{Name: "volumes", Status: api.Status{Site: siteName}, Volumes: listVolumes()})
	})
	// A bookmark from when the gateway had one volume does not say which it means.
	server.HandlePublic("/", func(writer http.ResponseWriter, request *http.Request) { d.redirect(writer, request, "/") })
}
