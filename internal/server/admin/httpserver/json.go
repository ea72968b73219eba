package httpserver

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"sitefs/internal/server/admin/api"
)

// WriteError sends err as JSON, with the status of an *api.Error in it or else 500.
func WriteError(writer http.ResponseWriter, err error) {
	response := api.ConvertError(err)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(response.Status)
	_ = json.NewEncoder(writer).Encode(response)
}

// DecodeRequest reads the parameters of a request: the query of a GET, or else the JSON body.
func DecodeRequest(request *http.Request, parameters any) error {
	var err error
	if request.Method == http.MethodGet {
		err = api.DecodeQuery(request.URL.RawQuery, parameters)
	} else {
		decoder := json.NewDecoder(request.Body)
		decoder.DisallowUnknownFields()
		err = decoder.Decode(parameters)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return api.Errorf(http.StatusBadRequest, "invalid request: %v", err)
	}
	return nil
}

// HandleEndpoint serves endpoint with serve, for callers that have the admin token.
func HandleEndpoint[Request, Response any](s *Server, endpoint api.Endpoint[Request, Response], serve func(context.Context, Request) (Response, error)) {
	s.Handle(string(endpoint), func(writer http.ResponseWriter, request *http.Request) {
		var parameters Request
		var response Response
		err := DecodeRequest(request, &parameters)
		if err == nil {
			response, err = serve(request.Context(), parameters)
		}
		if err != nil {
			WriteError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(response)
	})
}
