// Package api defines the admin interface's endpoints and messages, and is its client. Fields are
// only ever added.
package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
)

// The files in the state directory that hold the tokens. The metrics token opens /metrics alone.
const (
	AdminTokenFileName   = "admin-token"
	MetricsTokenFileName = "metrics-token"
)

// ReadToken returns the token in a token file.
func ReadToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	return strings.TrimSpace(string(data)), err
}

// Endpoint is a method and a path. The Request of a GET has only string fields and is sent as the
// query; any other is sent as the JSON body.
type Endpoint[Request, Response any] string

// Empty is a request or response without fields.
type Empty struct{}

// Error is the body of every failed request.
type Error struct {
	Status  int    `json:"status"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with an HTTP status.
func Errorf(status int, format string, arguments ...any) error {
	return &Error{status, fmt.Sprintf(format, arguments...)}
}

// ConvertError returns the message of err with the status of an *Error in it, or else 500.
func ConvertError(err error) *Error {
	if inner, ok := errors.AsType[*Error](err); ok {
		return &Error{inner.Status, err.Error()}
	}
	return &Error{http.StatusInternalServerError, err.Error()}
}

// DecodeQuery sets the fields of request from a URL query, and refuses unknown parameters.
func DecodeQuery(rawQuery string, request any) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return err
	}
	fields := map[string]string{}
	for name := range query {
		fields[name] = query.Get(name)
	}
	encoded, _ := json.Marshal(fields)
	decoder := json.NewDecoder(strings.NewReader(string(encoded)))
	decoder.DisallowUnknownFields()
	return decoder.Decode(request)
}

func encodeQuery(encodedRequest []byte) (string, error) {
	var fields map[string]string
	err := json.Unmarshal(encodedRequest, &fields)
	query := url.Values{}
	for name, value := range fields {
		query.Set(name, value)
	}
	return query.Encode(), err
}
